package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

func TestManyOutcomesOutgrowNoEntryOrBatch(t *testing.T) {
	const longestMessage = 64 << 10
	w := newStill(t)
	w.cfg.Limits.Sizes = longestMessage
	l := w.serving()
	for i := range base.Timestamp(longestMessage / 16) {
		l.state.Outcomes.Set(txnAt(soon+i), soon)
	}
	if b := l.shape.MergePayload(); b.Rows != nil || len(codec.Append(nil, b)) > longestMessage {
		t.Error("the range offers a merge whose entry could not be sent")
	}
	if status := w.call(prepareOf(firstTxn, "a")).Status; status != rpc.Backlogged {
		t.Errorf("yet another prepare has status %d", status)
	}
	if copies := l.shape.SplitsAtOnce(); copies > 1 {
		t.Errorf("one split would copy them %d times", copies)
	}
}

func TestLargeMessagesOfOneTurnAreNotJoined(t *testing.T) {
	const longestMessage = 64 << 10
	w := newStill(t)
	w.cfg.Limits.Sizes = longestMessage
	var link heldLink
	w.cfg.Network = &link
	for range 2 {
		w.loop.Send(1, &wire.Message{Kind: wire.Inventoried, Body: make([]byte, longestMessage*5/8)})
		w.loop.Reply(1, &rpc.Reply{Status: rpc.Stored, Voters: make([]directory.ReplicaID, longestMessage*5/8)})
	}
	w.flush()
	total := 0
	for _, sent := range link.messages {
		total += len(sent)
		if len(sent) > longestMessage {
			t.Errorf("a message has %d bytes", len(sent))
		}
	}
	if total < 4*longestMessage*5/8 {
		t.Errorf("only %d bytes were sent", total)
	}
}
