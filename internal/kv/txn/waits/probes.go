package waits

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// Deadlocks are found by edge chasing (Chandy, Misra and Haas). A waiter sends a probe to those that it waits for, and
// they pass it on, but only to transactions older than its initiator. If it comes back, the initiator is the youngest
// of a cycle, and the only one to act.
//
// Some cycles exist only because we lock more boldly than PostgreSQL: additions share a lock, a request goes to all
// its ranges at once, and some reads wait for a turn. Those are ended with no error. On its way the probe notes the
// waiter with the best rpc.Remedy, and the initiator fails only if there is none.

// A session may have several transactions, such as those that hold its advisory locks. While it waits through one of
// them, the others wait for that one. They have no wait of their own, so its wait stands in for theirs.

// Two requests for several rows can take one shared lock from each other for ever, while a real deadlock lies behind
// it. So one wait overtakes at most maxOvertakes times. Many probes find the same cycle at once, and all those within
// overtakeEvery count as one.
const (
	maxOvertakes  = 4
	overtakeEvery = 300 * time.Millisecond
)

// ErrWithdrawn ends a wait whose transaction has chosen rpc.Withdraw.
var ErrWithdrawn = errors.New("the request for locks was withdrawn")

// ErrRequeues ends a wait whose transaction has chosen rpc.Requeue.
var ErrRequeues = errors.New("the request for locks has made way")

// errOvertaken is not kv.ErrDeadlock, since in PostgreSQL the others would have waited for the addition.
var errOvertaken = fmt.Errorf("%w: one transaction has locked a row that another had added to", kv.ErrConflict)

// errForRecall is not kv.ErrDeadlock, since the cycle may exist only because a recall locks for many at once.
var errForRecall = fmt.Errorf("%w: it held a row for which older transactions had long waited", kv.ErrConflict)

// Verdict returns why the wait is to end, once a deadlock has been found.
func (v *Vertex) Verdict() error {
	v.g.mu.Lock()
	defer v.g.mu.Unlock()
	if v.wait == nil {
		return nil
	}
	return v.wait.verdict
}

// SetEdges replaces what is known of one share's wait, and looks for a cycle through the new holders, if any.
func (v *Vertex) SetEdges(keys rpc.Footprint, holders []base.TxnID, remedy rpc.Remedy) {
	share := blockedShare{keys, holders, remedy}
	g := v.g
	g.mu.Lock()
	if v.wait == nil {
		v.wait = &wait{passed: map[base.TxnID]uint64{}, firstRound: g.probes + 1, movedAt: g.cfg.Host.Now()}
	}
	if v.options.Session != 0 { // each time, since a wait in the background may have taken its place and ended
		g.waiting[v.options.Session] = v
	}
	v.wait.shares = slices.DeleteFunc(v.wait.shares, func(old blockedShare) bool {
		return old.Bounds().Overlaps(share.Bounds())
	})
	var questions []rpc.Question
	if len(share.holders) > 0 {
		v.wait.shares = append(v.wait.shares, share)
		questions = v.startProbe()
	}
	g.mu.Unlock()
	for _, holder := range share.holders {
		if holder.Compare(v.owner) > 0 { // if this edge closes a cycle, it is for the youngest to find
			questions = append(questions, rpc.Question{About: holder, Kind: rpc.StartProbe})
		}
	}
	g.ask(questions)
}

// startProbe returns the first questions of a new search. The caller holds g.mu, and the transaction waits.
func (v *Vertex) startProbe() []rpc.Question {
	v.g.probes++
	return v.passOn(rpc.Question{Kind: rpc.Probe, Initiator: v.owner, Round: v.g.probes})
}

// passOn returns a copy of a probe for each holder that it is to visit next. The caller holds g.mu.
func (v *Vertex) passOn(probe rpc.Question) (questions []rpc.Question) {
	if v.wait.passed[probe.Initiator] >= probe.Round {
		return nil // it has come by another path
	}
	v.wait.passed[probe.Initiator] = probe.Round
	for _, share := range v.wait.shares {
		next := probe
		exhausted := share.remedy != rpc.Withdraw && v.wait.overtakes == maxOvertakes
		if share.remedy > next.Remedy && !exhausted {
			next.Breaker = v.owner
			next.Remedy = share.remedy
		}
		for _, holder := range share.holders {
			if holder.Compare(probe.Initiator) <= 0 {
				next.About = holder
				questions = append(questions, next)
			}
		}
	}
	return questions
}

// passToSibling answers a question about a transaction that does not wait itself, although its session may. The caller
// holds g.mu.
func (v *Vertex) passToSibling(q rpc.Question) []rpc.Question {
	sibling := v.g.waiting[v.options.Session]
	switch {
	case sibling == nil:
	case q.Kind == rpc.StartProbe && sibling.owner.Compare(v.owner) < 0:
		v.g.probes++
		return sibling.passOn(rpc.Question{Kind: rpc.Probe, Initiator: v.owner, Round: v.g.probes})
	case q.Kind != rpc.Probe:
	case q.Initiator == sibling.owner, q.Initiator == v.owner:
		return sibling.closeCycle(q)
	case sibling.owner.Compare(q.Initiator) < 0:
		return sibling.passOn(q)
	}
	return nil
}

// closeCycle acts on a probe that has come back to its initiator's session. The caller holds g.mu.
func (v *Vertex) closeCycle(probe rpc.Question) []rpc.Question {
	switch {
	case probe.Round < v.wait.firstRound: // it is of an earlier wait
	case probe.Remedy == rpc.FailForRecall:
		v.endWait(errForRecall)
	case probe.Remedy == rpc.FailAsOvertaken:
		v.endWait(errOvertaken)
	case probe.Remedy != rpc.Abort:
		return []rpc.Question{{About: probe.Breaker, Kind: rpc.BreakCycle}}
	default:
		v.endWait(kv.ErrDeadlock)
	}
	return nil
}

// breakCycle uses the transaction's remedies, and returns the requests that they need. The caller holds g.mu.
func (v *Vertex) breakCycle() (overtakes []rpc.Request) {
	now := v.g.cfg.Host.Now()
	if now-v.wait.overtookAt < overtakeEvery {
		return nil
	}
	v.wait.overtookAt = now
	v.wait.overtakes = min(v.wait.overtakes+1, maxOvertakes)
	for _, share := range v.wait.shares {
		switch share.remedy {
		case rpc.Withdraw:
			v.endWait(ErrWithdrawn)
		case rpc.Requeue:
			v.endWait(ErrRequeues)
		case rpc.OvertakeSharers, rpc.OvertakeFirst:
			overtakes = append(overtakes, rpc.Request{Kind: rpc.Overtake, Owner: v.owner, Footprint: share.Outline()})
		}
	}
	return overtakes
}

func (v *Vertex) endWait(verdict error) {
	v.wait.verdict = verdict
	v.signal.Notify()
}
