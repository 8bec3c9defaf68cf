package txn

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A client is told that its transaction has ended before the release of its locks reaches their leaseholders. That only
// delays those who wait. But one who will not wait would be told of a lock that it knows to be free. So before it
// gives up, it asks the holder's gateway, and tries again if the holder has ended. It must not release that lock
// itself, since a transaction that is retried keeps its id.

const (
	// holderAnswerTime is three trips to the farthest region. A holder whose gateway is silent counts as running.
	holderAnswerTime = 500 * time.Millisecond
	// maxEndedHolders bounds the tries of one call of Do, at a lock that passes from one short transaction to the next.
	maxEndedHolders = 8
)

// inquiry is a transaction's question about a holder. Coordinator.mu guards it.
type inquiry struct {
	holder          base.TxnID
	answered, ended bool
}

// holderHasEnded reports whether the holder that has refused an entry its lock has ended, so that it may ask again.
func (t *Txn) holderHasEnded(ctx context.Context, e *buffer.Entry) bool {
	c := t.c
	holder, named := t.refusedBy[e.Key]
	if !named || t.endedHolders == maxEndedHolders {
		return false
	}
	asked := &inquiry{holder: holder}
	c.mu.Lock()
	t.inquiry = asked
	c.mu.Unlock()
	c.ask([]rpc.Question{{About: holder, Kind: rpc.HasEnded, Initiator: t.owner}})

	var answer inquiry
	for end := c.cfg.Host.Now() + holderAnswerTime; !answer.answered && c.cfg.Host.Now() < end && ctx.Err() == nil; {
		t.signal.Wait(ctx, end-c.cfg.Host.Now())
		c.mu.Lock()
		answer = *asked
		c.mu.Unlock()
	}
	if answer.ended {
		t.endedHolders++
	}
	return answer.ended
}

// noteRefusals takes in the holders that a range has named, one for each lock that it has not granted.
func (t *Txn) noteRefusals(share rpc.Footprint, reply *rpc.Reply) {
	holders := reply.Holders
	for i := 0; i < len(reply.Rows) && len(holders) > 0; i++ {
		it, got := &share.Items[i], reply.Rows[i]
		if got.Granted || it.Mode != rpc.Write && (!it.OnlyShares() || got.Written != 0) {
			continue
		}
		if t.refusedBy == nil {
			t.refusedBy = map[base.Key]base.TxnID{}
		}
		t.refusedBy[share.Items[i].Key] = holders[0]
		holders = holders[1:]
	}
}

// answerHasEnded returns the answer to rpc.HasEnded. t is nil if the transaction has ended.
func answerHasEnded(t *Txn, q rpc.Question) []rpc.Question {
	answer := rpc.Question{About: q.Initiator, Kind: rpc.HolderRuns, Initiator: q.About}
	if t == nil {
		answer.Kind = rpc.HolderEnded
	}
	return []rpc.Question{answer}
}

// noteAnswer takes in such an answer. The caller holds c.mu.
func (t *Txn) noteAnswer(q rpc.Question) {
	if t.inquiry != nil && t.inquiry.holder == q.Initiator {
		t.inquiry.answered = true
		t.inquiry.ended = q.Kind == rpc.HolderEnded
		t.signal.Notify()
	}
}
