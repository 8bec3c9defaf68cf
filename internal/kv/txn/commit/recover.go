package commit

import (
	"errors"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

const (
	// maxOvertaking is the budget for recoveries of transactions whose gateway still answers. Such a gateway is nearly
	// always just slow, and recovering its transactions would add a dozen requests to each, just when there is no room.
	// The budget is not zero, because a gateway may be unable to reach a range that others can.
	maxOvertaking = 8
	// An attempt across more than wideRanges is left to the anchor's leaseholder, which has a record of it too.
	// Otherwise every node would ask every range, in the middle of a failover. The others ask the anchor every
	// anchorPoll, and step in after route.CallTimeout.
	wideRanges, anchorPoll = 64, 250 * time.Millisecond
)

// recovery is the settling of one attempt by this node, for all its ranges that ask. Committer.mu guards it.
type recovery struct {
	outcome *rpc.Request      // the Resolve, without a footprint; nil until it is known
	waiting []rpc.Footprint   // the shares that have asked for it meanwhile, but for the first
	asked   map[base.Key]bool // their first keys
	flags   rpc.Flags         // of its queries; they never change
}

// Recover settles an attempt whose gateway seems to be gone, for a range that has a record of this share of it.
// It does not wait. Any number of nodes may do this at once, and the gateway may be alive after all: each only
// finds out what is already so, or makes an abort certain before anyone can have seen a commit.
//
// salvaged says that the range has been through an unsafe recovery. It may then have lost an outcome that the others have
// since dropped, so they also look for the attempt's rows.
func (c *Committer) Recover(id base.TxnID, anchor base.Key, share rpc.Footprint, salvaged bool) {
	overtakes := c.cfg.Working(id.Gateway)
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.recovering[id]; r != nil {
		c.joinRecovery(r, share)
		return
	}
	if c.sending[id] || overtakes && c.overtaking >= maxOvertaking {
		return // the range asks again
	}
	r := &recovery{asked: map[base.Key]bool{share.First(): true}}
	if salvaged {
		r.flags = rpc.Recovered
	}
	c.recovering[id] = r
	if overtakes {
		c.overtaking++
	}
	c.cfg.Host.Go(func() {
		if c.recover(r, id, anchor, share) == nil { // otherwise the range asks again
			c.recoveries.Add(1)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.recovering, id)
		if overtakes {
			c.overtaking--
		}
	})
}

// joinRecovery has one more range told the outcome. An anchor that has the outcome no longer lists the participants,
// so a recovery knows of no range but those that ask. The caller holds c.mu.
func (c *Committer) joinRecovery(r *recovery, share rpc.Footprint) {
	if outcome := r.outcome; outcome != nil {
		c.cfg.Host.Go(func() { c.postOutcome(*outcome, share) })
	} else if !r.asked[share.First()] {
		r.asked[share.First()] = true
		r.waiting = append(r.waiting, share)
	}
}

// postOutcome does not wait for an answer. If the message is lost, the range asks again.
func (c *Committer) postOutcome(resolve rpc.Request, share rpc.Footprint) {
	resolve.Footprint = share.Outline()
	c.cfg.Router.Post(resolve)
}

func (c *Committer) recover(r *recovery, id base.TxnID, anchor base.Key, share rpc.Footprint) error {
	at, whole, err := c.learnOutcome(id, anchor, r.flags)
	if err != nil {
		return err
	}
	outcome := rpc.Request{Kind: rpc.Resolve, Flags: rpc.Recovered, Txn: id, Time: at}
	c.mu.Lock()
	r.outcome = &outcome
	waiting := r.waiting
	c.mu.Unlock()

	resolve := outcome
	resolve.Footprint = whole
	if whole.Empty() {
		resolve.Footprint = share.Outline()
		for _, other := range waiting {
			c.postOutcome(outcome, other)
		}
	}
	return c.send(resolve, nil)
}

// learnOutcome returns an attempt's commit timestamp, or zero for an abort. If the anchor did not have the outcome, it
// also returns the keys of all the participants.
func (c *Committer) learnOutcome(
	id base.TxnID, anchor base.Key, flags rpc.Flags,
) (at base.Timestamp, whole rpc.Footprint, err error) {
	reply, err := c.askAnchor(id, anchor, flags)
	if err != nil || isOutcome(&reply) {
		return committedAt(&reply), rpc.Footprint{}, err
	}
	if len(reply.AllKeys) == 0 {
		return 0, rpc.Footprint{}, errors.New("the anchor has no list of the participants")
	}
	if whole, err = reply.AllKeys.Unpack(); err != nil {
		return 0, rpc.Footprint{}, err
	}
	giveUp := c.cfg.Host.Now() + route.CallTimeout
	for wide := c.isWide(whole); wide && !c.leads(anchor) && c.cfg.Host.Now() < giveUp; {
		if err := host.Sleep(c.life, c.cfg.Host, anchorPoll); err != nil {
			return 0, rpc.Footprint{}, err
		}
		reply, err = c.askAnchor(id, anchor, flags|rpc.OutcomeOnly)
		if err != nil || isOutcome(&reply) {
			return committedAt(&reply), rpc.Footprint{}, err
		}
	}
	at, err = c.findOut(id, whole, flags)
	return at, whole, err
}

func (c *Committer) askAnchor(id base.TxnID, anchor base.Key, flags rpc.Flags) (answer rpc.Reply, err error) {
	query := rpc.Request{Kind: rpc.QueryTxn, Flags: flags, Txn: id}
	query.Items = []rpc.Item{{Key: anchor}}
	err = c.send(query, func(_ rpc.Footprint, reply *rpc.Reply) error {
		answer = *reply
		return nil
	})
	return answer, err
}

// isOutcome reports whether the answer to a QueryTxn settles the attempt.
func isOutcome(reply *rpc.Reply) bool { return reply.Status != rpc.OK || reply.Committed }

// committedAt returns the commit timestamp in such an answer, or zero for an abort.
func committedAt(reply *rpc.Reply) base.Timestamp {
	if reply.Status != rpc.OK {
		return 0
	}
	return reply.Time
}

// isWide reports whether some keys lie in more than wideRanges.
func (c *Committer) isWide(rest rpc.Footprint) bool {
	for range wideRanges {
		entry := c.cfg.Router.RangeOf(rest.First())
		if entry == nil {
			return false
		}
		_, rest = rest.Cut(entry.Span.End)
		if rest.Empty() {
			return false
		}
	}
	return true
}

// leads reports whether the directory has this node as a key's leaseholder.
func (c *Committer) leads(key base.Key) bool {
	entry := c.cfg.Router.RangeOf(key)
	return entry != nil && entry.Publisher == c.cfg.Self
}

var errSettled = errors.New("the outcome is known")

// findOut asks every participant, and returns the commit timestamp once it is past, or zero for an abort. A
// participant with no record first makes sure that it never will have one.
func (c *Committer) findOut(id base.TxnID, whole rpc.Footprint, flags rpc.Flags) (at base.Timestamp, err error) {
	query := rpc.Request{Kind: rpc.QueryTxn, Flags: flags, Txn: id, Footprint: whole}
	isRefused := false
	err = c.send(query, func(_ rpc.Footprint, reply *rpc.Reply) error {
		at = max(at, reply.Time)
		switch {
		case reply.Status != rpc.OK && flags&rpc.Recovered != 0: // it may have forgotten, and another may have a row
			isRefused = true
		case reply.Status != rpc.OK:
			isRefused = true
			return errSettled
		case reply.Committed:
			isRefused = false
			return errSettled
		}
		return nil
	})
	if err != nil && err != errSettled {
		return 0, err
	} else if isRefused || at == 0 {
		return 0, nil
	}
	return at, c.WaitPast(c.life, c.cfg.Host.NewSignal(), at)
}
