package replica

import (
	"strings"
	"testing"

	"regionfast/internal/base"
)

func TestALogThatIsCutForAnAbsentNodeIsNotCopiedAsWell(t *testing.T) {
	w := newStill(t)
	r := w.serving().r
	log := w.cfg.Log
	commit := func(from, to base.Timestamp) {
		for i := from; i < to; i++ {
			w.commit(txnAt(firstTxn.Time+i), base.Key(strings.Repeat("k", 1000+int(i))))
		}
	}
	commit(0, 40)
	old := log.Bytes()
	r.stored.durable = r.state.Applied
	commit(40, 50)
	recent := log.Bytes() - old + 2*log.SegmentBytes()
	if len(log.Oldest(recent)) != 1 {
		t.Fatal("the range has no entry in the oldest segments")
	}
	before := log.Bytes()
	w.unpinLog(1, recent)
	if grown := log.Bytes() - before; grown > 0 || len(log.Oldest(recent)) > 0 {
		t.Errorf("the log has grown by %d bytes, and these still pin its oldest segments: %v", grown, log.Oldest(recent))
	}
}
