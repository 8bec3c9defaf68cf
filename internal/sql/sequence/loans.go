package sequence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A sequence that is in use has one node that holds the right to it, and the row names that node. The others do not move
// the row, which would end the right. They borrow their blocks from the holder's:
//
//	node --so many values, at 100--> holder    its right lasts beyond 100, and it has heard of every setval up to then
//	     <-----41 and 42, at 103----
//
// That is one trip, and it stays inside the region if only one region draws. All values still come from one counter, so
// they rise from each answer to the next with no wait. And the holder sees every call, so it is the one to decide that
// the sequence needs a schedule, or that the right should move: see sharing.go.
//
// A loan stands in for a reservation, and its timestamp for that one's commit. If the holder refuses or is silent, the
// node goes to the row after all. Any reservation there is in order, since it lies beyond the right.

// Peers is the other nodes.
type Peers interface {
	// Send may lose the message. The receiving node passes it to Allocators.Receive.
	Send(to base.NodeID, message []byte)
	Running(base.Process) bool
	RegionOf(base.NodeID) string
}

const (
	// maxLoanWait is how long a node waits for a holder, whose right will have ended by then if it is lost.
	maxLoanWait = rightLength
	// maxRefills is how often a loan waits for the holder's next block, which others may use up first.
	maxRefills = 3
)

type messageKind uint8

const (
	askKind    messageKind = 0 // for a loan
	lentKind   messageKind = 1
	refuseKind messageKind = 2
	followKind messageKind = 3 // the sequence has just got a schedule
)

// message is all that nodes say to each other about sequences.
type message struct {
	kind       messageKind
	id         uint64       // of the request
	to         base.Process // so that no later process of the node takes it for its own
	sequence   catalog.ID
	isHot      bool           // whole transactions on hot rows draw at the borrower
	definition string         // as the borrower has it
	now        base.Timestamp // the borrower's witnessed time
	behind     base.Timestamp // the least that will do, or that of the values
	block                     // in a request only its count; with a count of zero, next is the sequence's last value
}

// Code implements codec.Message.
func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.kind)
	codec.Uint(c, &m.id)
	c.Process(&m.to)
	codec.Uint(c, &m.sequence)
	c.Bool(&m.isHot)
	codec.String(c, &m.definition)
	codec.Uint(c, &m.now)
	codec.Uint(c, &m.behind)
	codec.Uint(c, &m.next)
	codec.Uint(c, &m.count)
}

func (q *Allocators) send(m *message) { q.cfg.Peers.Send(m.to.Node, codec.Append(nil, m)) }

// Receive takes a message from another node's Allocators. It does not wait.
func (q *Allocators) Receive(from base.Process, data []byte) {
	m := new(message)
	if codec.Decode(data, m) != nil || m.to != q.self {
		return
	}
	switch m.kind {
	case askKind: // each node has one such request for a sequence at a time, and one for each reader of its position
		go q.answer(from, m)
	case lentKind, refuseKind:
		q.requests.deliver(m)
	case followKind:
		go q.catchUp(m.sequence)
	}
}

// requests is those that the node waits to have answered.
type requests struct {
	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan *message
}

func (r *requests) add() (uint64, chan *message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == nil {
		r.waiting = map[uint64]chan *message{}
	}
	r.lastID++
	answer := make(chan *message, 1)
	r.waiting[r.lastID] = answer
	return r.lastID, answer
}

func (r *requests) remove(id uint64) chan *message {
	r.mu.Lock()
	defer r.mu.Unlock()
	answer := r.waiting[id]
	delete(r.waiting, id)
	return answer
}

func (r *requests) deliver(m *message) {
	if answer := r.remove(m.id); answer != nil {
		answer <- m
	}
}

var errNoLoan = errors.New("the holder of the sequence's right has lent no values")

// ask completes a request for a loan, and returns the answer. The node must have been witnessed since the values were called for.
func (q *Allocators) ask(ctx context.Context, table *catalog.Table, request message) (*message, error) {
	now, err := q.lease.Now(ctx)
	if err != nil {
		return nil, err
	} else if !q.cfg.Peers.Running(request.to) {
		return nil, errNoLoan
	}
	id, answer := q.requests.add()
	defer q.requests.remove(id)
	request.kind, request.id = askKind, id
	request.sequence, request.definition = table.ID, fmt.Sprint(*table.Sequence)
	request.now, request.behind = now, max(now, request.behind)
	q.send(&request)
	select {
	case m := <-answer:
		if m.kind == lentKind {
			return m, nil
		}
	case <-time.After(maxLoanWait):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return nil, errNoLoan
}

// borrow makes a reservation from a holder's block.
func (q *Allocators) borrow(r *reservation, holder base.Process) error {
	o := r.ordered
	o.mu.Lock()
	r.gather()
	r.epoch = o.epoch
	r.beganAt = time.Now()
	request := message{to: holder, isHot: o.hot.isRecent(), block: block{count: r.size()}}
	o.repeaters = 0
	o.mu.Unlock()
	if len(r.served) == 0 {
		return errNobodyWaits
	}
	for _, w := range r.served {
		request.behind = max(request.behind, w.behind)
	}
	loan, err := q.ask(q.life(), r.table, request)
	if err != nil {
		return err
	}
	r.lender = holder
	r.right, r.owned, r.granted = false, false, grants{} // of a move that has failed
	r.reserved = reserved{loan.block, loan.behind}
	return nil
}

// answer serves another node's request for a loan.
func (q *Allocators) answer(from base.Process, asked *message) {
	ctx, cancel := context.WithTimeout(q.life(), maxLoanWait)
	defer cancel()
	reply := &message{kind: refuseKind, id: asked.id, to: from}
	defer q.send(reply)
	q.mu.Lock()
	a := q.blocks[asked.sequence]
	q.mu.Unlock()
	if a == nil {
		return
	}
	if _, err := q.lease.Confirm(ctx, asked.now, catalog.Position(asked.sequence)); err != nil {
		return
	}
	o := &a.ordered
	if q.shouldYield(o, from, asked) {
		q.giveUpRight(o)
		for o.isServing() && sleep.For(ctx, time.Millisecond) == nil { // so that the other node finds the row free
		}
		return
	}
	for range maxRefills {
		refill := q.lend(o, asked, reply)
		if refill == nil {
			return
		} else if _, err := o.await(ctx, refill, new(Drawing)); err != nil {
			return
		}
	}
}

// shouldYield counts a request, and reports whether the node should give its right up.
func (q *Allocators) shouldYield(o *ordered, from base.Process, asked *message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.right.until == 0 {
		return false
	} else if asked.definition != fmt.Sprint(o.def) {
		return true
	} else if asked.count == 0 {
		return false
	}
	if asked.isHot {
		o.hot.provenAt = time.Now()
	}
	q.noteCaller(o, from.Node)
	return o.callers.areElsewhere(q.self.Node, q.region())
}

// lend fills in the reply if the node's right covers the request. If that takes a reservation, it returns a waiter.
func (q *Allocators) lend(o *ordered, asked, reply *message) *waiter {
	o.mu.Lock()
	defer o.mu.Unlock()
	isCovered := asked.behind < o.right.until
	switch {
	case !isCovered && !o.right.isKept || asked.definition != fmt.Sprint(o.def):
	case asked.count == 0 && isCovered && o.handed.Called: // see ordered.show
		o.floor = o.handed
		reply.kind, reply.next = lentKind, o.handed.Last
	case asked.count <= 0:
	case o.rest.count == 0 || !isCovered:
		w := &waiter{table: o.right.table, want: asked.count, isForLoan: true, mayTryAgain: true, done: make(chan struct{})}
		o.waiters = append(o.waiters, w)
		q.startServing(o)
		return w
	default:
		reply.kind = lentKind
		reply.block = block{o.rest.next, min(asked.count, o.rest.count)}
		reply.behind, _ = o.right.use(asked.behind, reply.count)
		o.handed = reply.end(&o.def)
		o.rest = block{o.handed.Last + o.def.Increment, o.rest.count - reply.count}
	}
	return nil
}

// errLookAgain ends a reservation that has found the row in other hands, and has noted whose.
var errLookAgain = errors.New("the sequence has a holder or a schedule")

// maxLookingFor is how long a reservation keeps looking at a locked row before it queues. It outlasts a lost holder's right.
const maxLookingFor = 2 * rightLength

// reserveOrBorrow serves a reservation from the holder of the right if there is one, and otherwise from the row.
//
// Nodes that queued for the row's lock would each keep it for a trip, only to find that one of the first has taken the
// right. So a node that finds the row locked reads it instead.
func (q *Allocators) reserveOrBorrow(r *reservation) error {
	o := r.ordered
	for {
		if holder := o.takeLender(); holder != (base.Process{}) {
			if err := q.borrow(r, holder); !errors.Is(err, errNoLoan) {
				return err
			}
			r.refusedBy = holder
		}
		wait := kv.SkipLocked
		if r.hasSchedule || time.Since(r.askedAt) > maxLookingFor {
			wait = kv.Wait
		}
		r.epoch = o.era()
		err := q.moveUnlessLocked(q.life(), r.table, r, wait, r.advance)
		if errors.Is(err, errPositionLocked) {
			err = q.lookAtRow(r)
		}
		if !errors.Is(err, errLookAgain) {
			return err
		}
	}
}

// lookAtRow is redirect without the row's lock. It always returns an error.
func (q *Allocators) lookAtRow(r *reservation) error {
	read, err := q.readRow(q.life(), r.table)
	if err != nil {
		return err
	}
	now, err := q.lease.Now(q.life())
	if err != nil {
		return err
	}
	granted := q.grantsIn(read.Row, read.Written)
	r.ordered.mu.Lock()
	err = r.redirect(&granted, now)
	r.ordered.mu.Unlock()
	if err == nil {
		err = sleep.For(q.life(), time.Millisecond) // the row's leaseholder may be this very node
	}
	return cmp.Or(err, errLookAgain)
}

// redirect sends the waiters to the holder or the schedule that the row names. It returns nil if some are left for a
// block from the row. The caller holds the mutex.
func (r *reservation) redirect(granted *grants, now base.Timestamp) error {
	o := r.ordered
	self := r.node.self
	r.gather()
	if r.epoch == o.epoch && granted.turnFrom(tickOf(now), r.table, self).span != nil {
		r.hasSchedule = true
		o.schedule.adopt(r.table, *granted)
		r.served = sendToSchedule(r.served)
	}
	holder := granted.holder
	switch {
	case len(r.served) == 0:
		return errNobodyWaits
	case now < granted.until && holder != (base.Process{}) && holder != self && holder != r.refusedBy:
		o.lender, o.lentAt = holder, time.Now()
		return errLookAgain
	}
	return nil
}

// takeLender returns the node that probably has the right, or zero, and forgets it.
func (o *ordered) takeLender() (holder base.Process) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.lentAt) < inUseFor {
		holder = o.lender
	}
	o.lender = base.Process{}
	return holder
}
