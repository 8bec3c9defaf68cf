package route

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
)

func TestAReplyThatCannotBeReadCostsOnlyItself(t *testing.T) {
	l := newLeaseholder(host.Machine{})
	requests, dropped := 0, 0
	l.router.cfg.Unreadable = func(base.NodeID, host.Port) { dropped++ }
	var replies []byte
	l.serve = func(q *rpc.Request) {
		replies = codec.AppendSized(replies, &rpc.Reply{ID: q.ID, Status: 200})
		replies = codec.AppendSized(replies, &rpc.Reply{ID: q.ID, Rows: make([]rpc.Row, 1)})
		if requests++; requests == 3 {
			go l.router.Receive(2, replies)
		}
	}
	call := overThreeRanges(rpc.Get, 1)
	call.Signal = host.Machine{}.NewSignal()
	err := l.router.Do(t.Context(), call, Handlers{})
	if err != nil || dropped != 3 {
		t.Errorf("the call ends with %v, and %d replies count as dropped", err, dropped)
	}
}
