package session

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"testing"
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
	if next := quiet.number("SELECT nextval('s')"); next != last+1 {
		t.Errorf("%d came after %d", next, last)
	}
}

// Another node sets the sequence to the value that it shows there, which is the end of this node's block.
func TestAReservationDoesNotGiveBackValuesBelowASetval(t *testing.T) {
	for _, cache := range []int{1, 100} {
		other, db := open(t, fmt.Sprintf("CREATE SEQUENCE s CACHE %d", cache))
		c, hook := meddled(t, db)
		c.must("SELECT nextval('s'), nextval('s')")
		c.must("ALTER SEQUENCE s MAXVALUE 1000000") // so that the node's next call reserves, whatever it has in hand
		c.must("SELECT FROM s")
		set := other.number("SELECT last_value FROM s")
		hook.meddle = func() {
			if !reserving() {
				return
			}
			hook.meddle = nil
			other.must(fmt.Sprintf("SELECT setval('s', %d)", set))
		}
		if next := c.number("SELECT nextval('s')"); next <= set || hook.meddle != nil {
			t.Errorf("with CACHE %d, %d came after a setval of %d", cache, next, set)
		}
	}
}

func reserving() bool { return bytes.Contains(debug.Stack(), []byte("/sequence.(*Allocators).move(")) }
