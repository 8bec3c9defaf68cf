package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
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

// afterWithdrawing is how long a transaction that has given up a request or a lock stays out of the search. Until others
// have been given its locks, they still think that they wait for it. That takes a trip each way.
const afterWithdrawing = 500 * time.Millisecond

// Two requests for several rows can take one shared lock from each other for ever, while a real deadlock lies behind
// it. So one wait overtakes at most maxOvertakes times. Many probes find the same cycle at once, and all those within
// overtakeEvery count as one.
const (
	maxOvertakes  = 4
	overtakeEvery = 300 * time.Millisecond
)

// errWithdrawn ends a wait whose transaction has chosen rpc.Withdraw.
var errWithdrawn = errors.New("the request for locks was withdrawn")

// errPrevailedOver is not kv.ErrDeadlock, since the cycle may exist only because a recall locks for many at once.
var errPrevailedOver = fmt.Errorf("%w: it held a row for which older transactions had long waited", kv.ErrConflict)

// waiter says how a request for locks may stop waiting.
type waiter struct {
	canWithdraw bool
	// check, if not nil, is asked now and then whether to go on. It is given a holder that is in the way, or zero.
	check func(holder base.TxnID) error
}

// wait is a transaction's edges in the wait-for graph. Coordinator.mu guards it.
type wait struct {
	shares     []blockedShare
	passed     map[base.TxnID]uint64 // for each initiator, the latest round that has been passed on
	firstRound uint64                // no probe that the transaction has started in this wait has a lower one
	verdict    error                 // why the wait is to end, once a deadlock has been found

	overtakes  int
	overtookAt time.Duration

	// See queueing.go.
	movedAt     time.Duration  // when it began, or last came nearer to its turn
	holderMoved bool           // one that it waits for has said so of itself
	borrowed    base.Timestamp // the age of an older transaction that waits for it, or zero
	hastenedAt  time.Duration  // when its leaseholders were last told of that
}

// blockedShare is one range's share of the request, while it waits for other transactions.
type blockedShare struct {
	rpc.Footprint
	holders []base.TxnID
	remedy  rpc.Remedy
}

// waitForLocks sends a Lock request, and passes each range's final answer to granted. It may do that twice.
func (t *Txn) waitForLocks(
	ctx context.Context, request rpc.Request, w waiter, granted func(rpc.Footprint, *rpc.Reply),
) error {
	if t.askedLocks || len(request.Items) > 1 || t.givesWay { // a recall keeps its members from their other rows
		request.Flags |= rpc.Holding
	}
	t.register(request.Time)
	request.Owner = t.owner
	c := t.c
	var holder base.TxnID
	waited := false // so c.mu is not taken for a lock that is free
	sentAt := c.cfg.Host.Now()
	queue := queueWatch{t: t, sentAt: sentAt, movedAt: sentAt}
	call := &route.Call{Request: request, Check: func() error {
		if waited {
			if err := t.verdict(); err != nil {
				return err
			} else if err := t.checkUseOfWait(); err != nil {
				return err
			}
		}
		if w.check == nil {
			return nil
		}
		return w.check(holder)
	}}
	err := t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		// This answer only shows a row. The holder may have got the lock from an earlier try that had the same id, and
		// still think that it waits for that.
		onlyShows := !waited && request.Flags&(rpc.ShowRow|rpc.Holding) == rpc.ShowRow
		if reply.Status != rpc.Waiting {
			granted(share, reply)
		} else {
			waited = true
			holder = reply.Holders[0]
			t.noteShownRow(reply)
			if err := queue.note(share, reply); err != nil {
				return err
			}
			if reply.Time != 0 {
				t.recheckEarly(reply.Time)
			}
		}
		if waited && !onlyShows && c.cfg.Host.Now() >= t.quietUntil {
			t.setEdges(blockedShare{share, reply.Holders, t.remedy(w, reply)})
		}
		return nil
	})
	queue.end()
	t.justWaited = waited
	if waited {
		c.mu.Lock()
		t.wait = nil
		if c.waiting[t.options.Session] == t {
			delete(c.waiting, t.options.Session)
		}
		c.mu.Unlock()
	}
	if err == errWithdrawn {
		t.quietUntil = c.cfg.Host.Now() + afterWithdrawing
	} else if err == kv.ErrDeadlock {
		c.deadlocks.Add(1)
	}
	return err
}

// remedy returns what the transaction could do about a deadlock through the holders that a reply names.
func (t *Txn) remedy(w waiter, reply *rpc.Reply) rpc.Remedy {
	switch {
	case t.insists && !reply.Shared:
		return rpc.Prevail
	case w.canWithdraw && !t.insists:
		return rpc.Withdraw
	case reply.Shared && t.hasExclusive:
		return rpc.OvertakeFirst
	case reply.Shared:
		return rpc.OvertakeSharers
	}
	return rpc.Abort
}

func (t *Txn) verdict() error {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if t.wait == nil {
		return nil
	}
	return t.wait.verdict
}

// setEdges replaces what is known of one share's wait, and looks for a cycle through the new holders, if any.
func (t *Txn) setEdges(share blockedShare) {
	c := t.c
	c.mu.Lock()
	if t.wait == nil {
		t.wait = &wait{passed: map[base.TxnID]uint64{}, firstRound: c.probes + 1, movedAt: c.cfg.Host.Now()}
		if t.options.Session != 0 {
			c.waiting[t.options.Session] = t
		}
	}
	t.wait.shares = slices.DeleteFunc(t.wait.shares, func(old blockedShare) bool {
		return old.Bounds().Overlaps(share.Bounds())
	})
	var questions []rpc.Question
	if len(share.holders) > 0 {
		t.wait.shares = append(t.wait.shares, share)
		questions = t.startProbe()
	}
	c.mu.Unlock()
	for _, holder := range share.holders {
		if holder.Compare(t.owner) > 0 { // if this edge closes a cycle, it is for the youngest to find
			questions = append(questions, rpc.Question{About: holder, Kind: rpc.StartProbe})
		}
	}
	c.ask(questions)
}

// startProbe returns the first questions of a new search. The caller holds c.mu, and the transaction waits.
func (t *Txn) startProbe() []rpc.Question {
	t.c.probes++
	return t.passOn(rpc.Question{Kind: rpc.Probe, Initiator: t.owner, Round: t.c.probes})
}

// passOn returns a copy of a probe for each holder that it is to visit next. The caller holds c.mu.
func (t *Txn) passOn(probe rpc.Question) (questions []rpc.Question) {
	if t.wait.passed[probe.Initiator] >= probe.Round {
		return nil // it has come by another path
	}
	t.wait.passed[probe.Initiator] = probe.Round
	for _, share := range t.wait.shares {
		next := probe
		exhausted := share.remedy != rpc.Withdraw && t.wait.overtakes == maxOvertakes
		if share.remedy > next.Remedy && !exhausted {
			next.Breaker = t.owner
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

func (c *Coordinator) ask(questions []rpc.Question) {
	for i := range questions {
		q := &questions[i]
		c.cfg.Network.Send(q.About.Gateway.Node, host.Live, host.CoordinatorPort, codec.Append(nil, q))
	}
}

// Receive takes a message for host.CoordinatorPort.
func (c *Coordinator) Receive(from base.Process, message []byte) {
	var q rpc.Question
	if codec.Decode(message, &q) != nil {
		return
	}
	var questions []rpc.Question
	var requests []rpc.Request
	var hog kv.Holder
	c.mu.Lock()
	t := c.locking[q.About]
	switch {
	case q.Kind == rpc.HasEnded:
		questions = answerHasEnded(t, q)
	case t == nil:
	case q.Kind == rpc.GiveWay:
		hog = t.options.Holder
	case q.Kind == rpc.HolderRuns || q.Kind == rpc.HolderEnded:
		t.noteAnswer(q)
	case q.Kind == rpc.Hurry:
		questions, requests = t.answerHurry(q)
	case t.wait == nil:
		questions = t.passToSibling(q)
	case q.Kind == rpc.StartProbe:
		questions = t.startProbe()
	case q.Kind == rpc.BreakCycle:
		requests = t.breakCycle()
	case q.Kind == rpc.HolderMoves:
		t.wait.holderMoved = true
	case q.Kind != rpc.Probe:
	case q.Initiator != t.owner:
		questions = t.passOn(q)
	default:
		questions = t.closeCycle(q)
	}
	c.mu.Unlock()

	c.ask(questions)
	for _, request := range requests {
		c.cfg.Router.Post(request)
	}
	if hog != nil {
		hog.GiveWay()
	}
	if t == nil && (q.Kind == rpc.StillWanted || q.Kind == rpc.GiveWay) {
		release := &rpc.Request{Kind: rpc.Release, Range: q.Range, Owner: q.About}
		c.cfg.Network.Send(from.Node, host.Live, rpc.Port(q.Range), codec.Append([]byte{rpc.RequestTag}, release))
	}
}

// passToSibling answers a question about a transaction that does not wait itself, although its session may. The caller
// holds c.mu.
func (t *Txn) passToSibling(q rpc.Question) []rpc.Question {
	sibling := t.c.waiting[t.options.Session]
	switch {
	case sibling == nil:
	case q.Kind == rpc.StartProbe && sibling.owner.Compare(t.owner) < 0:
		t.c.probes++
		return sibling.passOn(rpc.Question{Kind: rpc.Probe, Initiator: t.owner, Round: t.c.probes})
	case q.Kind != rpc.Probe:
	case q.Initiator == sibling.owner, q.Initiator == t.owner:
		return sibling.closeCycle(q)
	case sibling.owner.Compare(q.Initiator) < 0:
		return sibling.passOn(q)
	}
	return nil
}

// closeCycle acts on a probe that has come back to its initiator's session. The caller holds c.mu.
func (t *Txn) closeCycle(probe rpc.Question) []rpc.Question {
	switch {
	case probe.Round < t.wait.firstRound: // it is of an earlier wait
	case probe.Remedy == rpc.Prevail:
		t.endWait(errPrevailedOver)
	case probe.Remedy != rpc.Abort:
		return []rpc.Question{{About: probe.Breaker, Kind: rpc.BreakCycle}}
	default:
		t.endWait(kv.ErrDeadlock)
	}
	return nil
}

// breakCycle uses the transaction's remedies, and returns the requests that they need. The caller holds c.mu.
func (t *Txn) breakCycle() (overtakes []rpc.Request) {
	now := t.c.cfg.Host.Now()
	if now-t.wait.overtookAt < overtakeEvery {
		return nil
	}
	t.wait.overtookAt = now
	t.wait.overtakes = min(t.wait.overtakes+1, maxOvertakes)
	for _, share := range t.wait.shares {
		switch share.remedy {
		case rpc.Withdraw:
			t.endWait(errWithdrawn)
		case rpc.OvertakeSharers, rpc.OvertakeFirst:
			overtakes = append(overtakes, rpc.Request{Kind: rpc.Overtake, Owner: t.owner, Footprint: share.Outline()})
		}
	}
	return overtakes
}

func (t *Txn) endWait(verdict error) {
	t.wait.verdict = verdict
	t.signal.Notify()
}
