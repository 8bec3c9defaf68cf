package waits

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// holderAnswerTime is three trips to the farthest region. A holder whose gateway is silent counts as running.
const holderAnswerTime = 500 * time.Millisecond

// inquiry is a transaction's question about a holder. Graph.mu guards it.
type inquiry struct {
	holder          base.TxnID
	answered, ended bool
}

// HasEnded asks the gateway of a holder whether that has ended, and waits a while for the answer.
func (v *Vertex) HasEnded(ctx context.Context, holder base.TxnID) bool {
	g := v.g
	asked := &inquiry{holder: holder}
	g.mu.Lock()
	v.inquiry = asked
	g.mu.Unlock()
	g.ask([]rpc.Question{{About: holder, Kind: rpc.HasEnded, Initiator: v.owner}})

	var answer inquiry
	for end := g.cfg.Host.Now() + holderAnswerTime; !answer.answered && g.cfg.Host.Now() < end && ctx.Err() == nil; {
		v.signal.Wait(ctx, end-g.cfg.Host.Now())
		g.mu.Lock()
		answer = *asked
		g.mu.Unlock()
	}
	return answer.ended
}

// answerHasEnded returns the answer to rpc.HasEnded. v is nil if the transaction has ended.
func answerHasEnded(v *Vertex, q rpc.Question) []rpc.Question {
	answer := rpc.Question{About: q.Initiator, Kind: rpc.HolderRuns, Initiator: q.About}
	if v == nil {
		answer.Kind = rpc.HolderEnded
	}
	return []rpc.Question{answer}
}

// noteEndedOrNot takes in such an answer. The caller holds g.mu.
func (v *Vertex) noteEndedOrNot(q rpc.Question) {
	if v.inquiry != nil && v.inquiry.holder == q.Initiator {
		v.inquiry.answered = true
		v.inquiry.ended = q.Kind == rpc.HolderEnded
		v.signal.Notify()
	}
}
