package sql

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestASequenceThatHasCycledGoesOnFromItsLastValue(t *testing.T) {
	const length = 3000
	busy, db := open(t, fmt.Sprintf("CREATE SEQUENCE s MAXVALUE %d CYCLE", length))
	quiet := connect(t, newEngine(t, db, db))
	quiet.must("SELECT nextval('s'), nextval('s')") // which leaves values over
	reserved := busy.number("SELECT last_value FROM s")
	last := 0
	for range length {
		last = busy.number("SELECT nextval('s')")
	}
	if last != reserved {
		t.Fatalf("a whole round from %d ended at %d", reserved, last)
	}
	var symptom error
	if next := quiet.number("SELECT nextval('s')"); next != last+1 {
		symptom = fmt.Errorf("%d came after %d", next, last)
	}
	knownbug.Expect(t, "new-cycle-repeats-early", symptom)
}
