package sqltest

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv/memkv"
)

func TestAVariableKeepsTheValueOfAColumnThatIsReplaced(t *testing.T) {
	c := connect(t, serve(t, memkv.New()), "admin")
	for _, change := range []string{"DROP cents", "RENAME cents TO old"} {
		migration := "ALTER TABLE rate " + change + "; ALTER TABLE rate ADD cents bigint; UPDATE rate SET cents = r.cents"
		expect(t, c, rates+`
			DO $$ DECLARE r rate%ROWTYPE; BEGIN SELECT * INTO r FROM rate; `+migration+`; END $$`)
		var symptom error
		switch got, err := c.Play("SELECT cents FROM rate"); {
		case err != nil || len(got) != 3:
			t.Fatalf("got %q, %v", got, err)
		case got[1] == "NULL":
			symptom = errors.New("NULL was committed in place of 250, after " + change)
		case got[1] != "250":
			t.Fatalf("got %q", got)
		}
		knownbug.Expect(t, "TH1", symptom)
	}
}
