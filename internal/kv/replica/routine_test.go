package replica

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// The range is named while the attempt is young, so it sets no timer. Nothing is written after that.
func TestARecordThatWasOnTimeIsStillRecoveredIfItsGatewayGoes(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.mustPrepare(firstTxn, rpc.Footprint{Items: []rpc.Item{{Key: "k", Mode: rpc.Write, Row: []byte{}}}})
	l.tickFollowers()
	l.published = &directory.Entry{Descriptor: l.state.Descriptor, Leased: true, FullyReplicated: true}
	l.routineUntil = w.loop.Now + routineFor
	l.r.due, w.timers, w.closing.written = 0, nil, nil

	l.beforeClosing()
	if l.r.due != 0 {
		t.Error("a commit that goes well has set a timer")
	}

	abandoned := false
	w.cfg.Running = func(base.Process) bool { return false }
	w.cfg.Abandoned = func(*state.PreparedTxn, bool) { abandoned = true }
	for after := time.Duration(0); after <= idleTick; after += busyUpdateInterval {
		w.cfg.Clock = stillClock{ahead: base.Timestamp(after)}
		w.loop.Now = stillNow + after
		w.sendUpdates()
	}
	if !abandoned {
		t.Errorf("after %v, nothing has looked at the record", idleTick)
	}
}
