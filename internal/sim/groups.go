package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/history"
)

// This file ships orders to the executor of hot rows, and runs them there, as package sql does with transactions.

// Paths counts how often a run took the paths of speculation and group commit, to show that the checks met them.
type Paths struct {
	Speculations, LostSpeculations int64
	Shipped, LostShipments         int64
	Groups, Members                int64 // that committed
	RefusedGroups, Recalls         int64
}

// Add adds another run's counts.
func (p *Paths) Add(other Paths) {
	p.Speculations += other.Speculations
	p.LostSpeculations += other.LostSpeculations
	p.Shipped += other.Shipped
	p.LostShipments += other.LostShipments
	p.Groups += other.Groups
	p.Members += other.Members
	p.RefusedGroups += other.RefusedGroups
	p.Recalls += other.Recalls
}

// shipment is an order on its way through the executor. Only its number crosses the network.
type shipment struct {
	order    *order
	at       time.Duration // when it was sent
	started  bool
	executor *node // where it has started
	written  bool  // a run of it may have committed
	forsworn bool  // its gateway has been told that it has not committed
	err      error // for the client

	spent     time.Duration // see kv.Deadline
	contended bool          // see kv.GroupMember
	mayReturn bool          // see kv.Exactness
}

// enterToShip gives an order that may be shipped its ticket.
func (s *session) enterToShip(o *order) error {
	s.ticket = s.db.NewTicket(func() uint64 {
		o.fingerprint = cmp.Or(o.fingerprint, s.c.rand.Uint64())
		return o.fingerprint
	})
	if !o.isCounted {
		return nil
	}
	return s.ticket.Enter(s.ctx)
}

// errDeferred is as a receipt of package sql that sends a transaction back for a reason that passes.
var errDeferred = fmt.Errorf("%w: the executor cannot run it yet", kv.ErrWrongAssumption)

// ship reports whether an order has come to its end at the executor, and with what error.
func (s *session) ship(o *order, mayReturn bool) (done bool, err error) {
	c := s.c
	sent := &shipment{order: o, at: c.Now(), mayReturn: mayReturn}
	if deadline := s.queueing.Bound(); deadline != nil {
		deadline.BeginRun()
		deadline.Adopt(o.queuedFor)
		sent.spent = deadline.Spent()
		defer func() {
			deadline.LoseRun()
			deadline.Adopt(sent.spent)
		}()
	}
	c.shipments = append(c.shipments, sent)
	_, err = s.groups.Ship(s.ctx, binary.AppendUvarint(nil, uint64(len(c.shipments)-1)), s.ticket)
	if err == nil {
		err = sent.err
	}
	sent.forsworn = err != nil && !errors.Is(err, kv.ErrAmbiguous)
	if sent.forsworn && sent.written {
		c.fail("a shipped transaction may have committed, and its gateway was told: %v", err)
	}
	return !errors.Is(err, kv.ErrNoExecutor) && !errors.Is(err, kv.ErrWrongAssumption), err
}

// serveShipments lets a node that has just started run shipped orders.
func (c *cluster) serveShipments(n *node) {
	process, db, cached, views := n.process, n.DB(), n.catalog, n.views
	n.Groups().Serve(func(ctx context.Context, request []byte, member kv.GroupMember) []byte {
		number, _ := binary.Uvarint(request)
		sent := c.shipments[number]
		if sent.started || sent.forsworn {
			c.fail("a shipped transaction runs again, or after its gateway was told that it had not")
		}
		sent.started = true
		sent.executor = n
		s := &session{c: c, ctx: ctx, process: process, db: db, cached: cached, views: views, began: base.LongAgo, beganAt: sent.at}
		sent.err = s.runAsMember(sent, member)
		sent.contended = member.Contended()
		return nil
	})
}

func (s *session) runAsMember(sent *shipment, member kv.GroupMember) error {
	if s.c.Now() < s.c.defersUntil {
		return errDeferred
	}
	s.offer = &kv.Speculation{Start: func() bool { return true }, Member: member}
	s.exactness.MayReturn = sent.mayReturn
	if sent.order.limited {
		s.queueing = &kv.Queueing{Deadline: kv.Deadline{Now: s.process.Now}}
		s.queueing.Deadline.Adopt(sent.spent)
		defer func() { sent.spent = s.queueing.Deadline.Spent() }()
	}
	for {
		sent.written = true
		err := s.run(sent.order, true)
		sent.written = s.record.Outcome != history.Failed
		if sent.written && sent.forsworn {
			s.c.fail("its gateway was told that this had not committed: %v", s.record)
		}
		if errors.Is(err, errDeclined) || errors.Is(err, errAbandoned) || errors.Is(err, kv.ErrKeyUsed) {
			err = s.confirm(member, err)
		}
		if !errors.Is(err, kv.ErrRunAgain) {
			return err
		} else if err := member.Next(s.ctx); err != nil {
			return err
		}
	}
}

// confirm shows the client a run that has failed, once a group has validated it.
func (s *session) confirm(member kv.GroupMember, verdict error) error {
	t := s.record
	t.Err = nil
	if err := member.Confirm(s.ctx); err != nil {
		return err
	}
	t.Guessed = false
	t.Withheld = 0
	t.End = s.c.Now()
	t.Err = verdict
	return verdict
}

// onSealed notes the members of a group, so that they can be given its outcome.
func (c *cluster) onSealed(owner base.TxnID, runs []kv.FullTxn) {
	var members []*history.Txn
	for i, run := range runs {
		if t := c.memberRuns[run]; t.Outcome == history.Unknown { // the others only confirm their reads
			t.Rank = i
			members = append(members, t)
		}
	}
	c.groupMembers[owner] = members
}
