package replica

import (
	"encoding/binary"
	"testing"
	"time"
)

func TestADiskInDoubtDoesNotTrustItsNoteOfTheSupportPeriod(t *testing.T) {
	w := newStill(t)
	w.cfg.Log.SetNote(supportNote, binary.BigEndian.AppendUint64(nil, uint64(time.Millisecond)))
	cfg := *w.cfg
	for _, cfg.Recovering = range []bool{true, false} { // and then a mere restart, before the wait was over
		st, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if got := time.Duration(st.support.stored.Load()); got != longestSupportPeriod {
			t.Errorf("it would wait out promises of %v", got)
		}
		for _, s := range st.shards {
			s.close()
		}
	}
}
