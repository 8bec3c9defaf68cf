package cataloglease

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

// A holder's row cannot be read while the catalog's range fails over, so the lease that it gives must be long. To end
// sooner when its node is lost, a lease also needs a short grant from a majority of a panel of guarantors, which are
// nodes in different regions. That needs no range, and so no failover.
//
//	holder  --ask: "I read my row, unmarked, at R"-->  guarantor   grants until GrantTerm from now
//	changer --stop: "that row was marked at M"------>  guarantor   says until when it has granted, and from now on
//	                                                             refuses the holder unless R is above M
//
// Any two majorities of a panel share a guarantor, so the changer learns where the marked holder's lease ends. If it
// reaches no majority, it waits for Term after the mark.
//
// A guarantor stores nothing. After a restart it takes every holder as marked at that moment, and as having a full grant.
//
// Each holder lists its panels in a second row, which only it writes. It uses the last one, and keeps an earlier one in
// the list until the grants from that are past. A changer must hear from them all.

const (
	// GrantTerm is the length of a grant, and so about how long a schema change waits for a node that is lost. It lets a
	// holder miss its guarantors for 2.7 s, which is longer than it keeps the cluster's time without them.
	GrantTerm = 4 * time.Second
	// askEvery spaces the requests for a grant that is due.
	askEvery = 300 * time.Millisecond
	// guarantorTimeout bounds a wait for the guarantors' answers: a few trips.
	guarantorTimeout = time.Second
	// A holder that runs takes a mark off within renewEvery and a commit. Its guarantors are told only of an older one.
	staleMark = 2 * renewEvery

	panelsPrefix = kv.CatalogLeasePrefix + "guarantors "
)

// panel is the guarantors of one lease. A node counts as often as it is named. An empty panel sets no limit.
type panel []base.NodeID

// majorityUntil returns the highest timestamp that a majority of the panel reaches. A guarantor that is not in until
// counts as unknown.
func (p panel) majorityUntil(until map[base.NodeID]base.Timestamp, unknown base.Timestamp) base.Timestamp {
	if len(p) == 0 {
		return base.MaxTimestamp
	}
	ends := make([]base.Timestamp, len(p))
	for i, node := range p {
		ends[i] = cmp.Or(until[node], unknown)
	}
	slices.Sort(ends)
	return ends[(len(p)-1)/2]
}

// panels is the value of a holder's second row.
type panels []panel

// Code is the row's binary form.
func (p *panels) Code(c *codec.Coder) {
	codec.Slice(c, (*[]panel)(p), func(one *panel, c *codec.Coder) { codec.Uints(c, (*[]base.NodeID)(one)) })
}

// decodePanels takes a missing row, which is what an earlier version has left, as one empty panel.
func decodePanels(row []byte) (list panels) {
	if row == nil || codec.Decode(row, &list) != nil || len(list) == 0 {
		return panels{nil}
	}
	return list
}

func (p panels) last() panel { return p[len(p)-1] }

func panelsKey(p base.Process) base.Key { return panelsPrefix + holderKey(p)[len(holderPrefix):] }

// The kinds of guarantorMessage, with the meaning of the timestamp that each gives for a holder.
const (
	askKind     kind = 0 // the sender read its row at this timestamp, and found no mark
	grantKind   kind = 1 // the receiver has a grant until this
	stopKind    kind = 2 // the holder's row was marked at this
	stoppedKind kind = 3 // no grant to the holder from before its mark goes beyond this
)

// guarantorMessage travels on host.GuarantorPort. Any may be lost, late or repeated.
type guarantorMessage struct {
	Kind    kind
	Round   uint64 // of a stop
	Holders []holderAt
}

type holderAt struct {
	Process base.Process
	Time    base.Timestamp
}

// Code is the message's binary form.
func (m *guarantorMessage) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	codec.Uint(c, &m.Round)
	codec.Slice(c, &m.Holders, func(h *holderAt, c *codec.Coder) {
		c.Process(&h.Process)
		codec.Uint(c, &h.Time)
	})
}

// tell sends a message to each of some guarantors once. The caller must not hold l.mu.
func (l *Lease) tell(guarantors []base.NodeID, m *guarantorMessage) {
	data := codec.Append(nil, m)
	for _, node := range slices.Compact(slices.Sorted(slices.Values(guarantors))) {
		if node == l.cfg.Self.Node {
			l.ReceiveAsGuarantor(l.cfg.Self, data)
		} else {
			l.cfg.Network.Send(node, host.Control, host.GuarantorPort, data)
		}
	}
}

// ReceiveAsGuarantor takes a message for host.GuarantorPort.
func (l *Lease) ReceiveAsGuarantor(from base.Process, data []byte) {
	var m guarantorMessage
	if codec.Decode(data, &m) != nil || len(m.Holders) == 0 {
		return
	}
	var reply *guarantorMessage
	l.mu.Lock()
	switch m.Kind {
	case askKind:
		reply = l.grant(m.Holders[0])
	case grantKind:
		l.noteGrant(from.Node, m.Holders[0])
	case stopKind:
		reply = l.stopGranting(&m)
	case stoppedKind:
		l.noteStopped(from.Node, &m)
	}
	l.mu.Unlock()
	if reply != nil {
		l.tell([]base.NodeID{from.Node}, reply)
	}
}

// The rest of this file is in three parts: the guarantor, the holder and the changer.

// guarantor is this process's part in the leases of others. Lease.mu guards it.
type guarantor struct {
	since   base.Timestamp // above all that an earlier run of this node has seen past; zero until it has had time
	holders map[base.Process]testimony
}

// testimony is what a guarantor knows of one holder.
type testimony struct{ markedAt, grantedUntil base.Timestamp }

// guarantorTime returns the cluster's time, without which a guarantor is silent. The caller holds l.mu.
func (l *Lease) guarantorTime() (base.Interval, bool) {
	now, ok := l.cfg.Clock.Now()
	if ok && l.guarantor.since == 0 {
		l.guarantor.since = now.Latest
	}
	return now, ok
}

// forgetEndedLeases drops what no longer limits any lease.
func (l *Lease) forgetEndedLeases() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, ok := l.guarantorTime()
	if !ok {
		return
	}
	maps.DeleteFunc(l.guarantor.holders, func(_ base.Process, t testimony) bool {
		return max(t.grantedUntil, t.markedAt.Add(Term)) < now.Earliest
	})
	maps.DeleteFunc(l.stopped, func(h holder, _ base.Timestamp) bool { return h.leaseEnd() < now.Earliest })
}

func (l *Lease) grant(ask holderAt) *guarantorMessage {
	now, ok := l.guarantorTime()
	t := l.guarantor.holders[ask.Process]
	// A mark is forgotten after Term. A grant would still let the holder vouch for the time before that.
	if !ok || ask.Time < max(t.markedAt, l.guarantor.since, now.Earliest.Add(-Term)) {
		return nil
	}
	t.grantedUntil = now.Earliest.Add(GrantTerm)
	l.guarantor.holders[ask.Process] = t
	return &guarantorMessage{Kind: grantKind, Holders: []holderAt{{ask.Process, t.grantedUntil}}}
}

func (l *Lease) stopGranting(stop *guarantorMessage) *guarantorMessage {
	if _, ok := l.guarantorTime(); !ok {
		return nil
	}
	reply := &guarantorMessage{Kind: stoppedKind, Round: stop.Round}
	for _, h := range stop.Holders {
		t := l.guarantor.holders[h.Process]
		t.markedAt = max(t.markedAt, h.Time)
		l.guarantor.holders[h.Process] = t
		reply.Holders = append(reply.Holders, holderAt{h.Process, max(t.grantedUntil, l.guarantor.since.Add(GrantTerm))})
	}
	return reply
}

// standing is what this process's lease rests on. Lease.mu guards it.
type standing struct {
	rowReadAt base.Timestamp // its row had no mark then, and its cache had every change that it had no notice of
	panels    panels         // as of rowReadAt
	// earlierEnd is where the lease ended when the last panel came into use.
	earlierEnd base.Timestamp
	grants     map[base.NodeID]base.Timestamp
	askedAt    time.Duration
}

// standOn makes a reading of this process's rows the basis of its lease. The caller holds l.mu.
func (l *Lease) standOn(rows ownRows) {
	s := &l.standing
	if rows.readAt <= s.rowReadAt {
		return
	}
	if s.panels != nil && !slices.Equal(s.panels.last(), rows.panels.last()) {
		s.earlierEnd = l.end
	}
	s.rowReadAt = rows.readAt
	s.panels = rows.panels
	l.extend()
}

// extend moves the end of the lease as far as both the row and the guarantors allow. The caller holds l.mu.
func (l *Lease) extend() {
	s := &l.standing
	if s.panels == nil || l.resigned {
		return
	}
	end := min(s.rowReadAt.Add(Term), s.panels.last().majorityUntil(s.grants, 0))
	if end > l.end {
		l.end = end
		l.wakeWaiters()
	}
}

func (l *Lease) noteGrant(from base.NodeID, grant holderAt) {
	if grant.Process == l.cfg.Self {
		l.standing.grants[from] = max(l.standing.grants[from], grant.Time)
		l.extend()
	}
}

// askForGrants asks the guarantors, if that is due. A node that has no time does not ask, so one that can speak but not
// hear loses its lease too.
func (l *Lease) askForGrants(spacing time.Duration) {
	now, ok := l.cfg.Clock.Now()
	l.mu.Lock()
	s := &l.standing
	due := ok && s.panels != nil && !l.resigned && l.cfg.Host.Now()-s.askedAt >= spacing &&
		s.panels.last().majorityUntil(s.grants, 0) <= now.Earliest.Add(GrantTerm-renewEvery)
	if !due {
		l.mu.Unlock()
		return
	}
	s.askedAt = l.cfg.Host.Now()
	guarantors := s.panels.last()
	ask := &guarantorMessage{Kind: askKind, Holders: []holderAt{{l.cfg.Self, s.rowReadAt}}}
	l.mu.Unlock()
	l.tell(guarantors, ask)
}

// awaitGrants asks the guarantors now, and waits a little for the lease to reach beyond a timestamp.
func (l *Lease) awaitGrants(ctx context.Context, beyond base.Timestamp) {
	l.askForGrants(0)
	signal := l.cfg.Host.NewSignal()
	l.mu.Lock()
	granted := l.end > beyond
	if !granted {
		l.waiters = append(l.waiters, signal)
	}
	l.mu.Unlock()
	if !granted {
		signal.Wait(ctx, askEvery)
	}
}

// wantedPanel returns the guarantors that this process should have, or nil if it knows of none.
func (l *Lease) wantedPanel() panel {
	if l.cfg.Guarantors == nil {
		return nil
	}
	return slices.Sorted(slices.Values(l.cfg.Guarantors()))
}

// tendPanels adds a panel to this process's list if it should have other guarantors, or drops those that are out of use.
func (l *Lease) tendPanels(ctx context.Context) error {
	wanted := l.wantedPanel()
	now, ok := l.cfg.Clock.Now()
	l.mu.Lock()
	s := l.standing
	l.mu.Unlock()
	if !ok || s.panels == nil {
		return nil
	}
	list := s.panels
	if now.Earliest > s.earlierEnd {
		list = panels{list.last()}
	}
	if wanted != nil && !slices.Equal(wanted, list.last()) {
		list = append(slices.Clip(list), wanted)
	} else if len(list) == len(s.panels) {
		return nil
	}

	txn := l.cfg.DB.Begin(kv.Options{})
	defer txn.Rollback()
	ops := []kv.Op{{Kind: kv.Get, Key: panelsKey(l.cfg.Self)}}
	if err := txn.Do(ctx, ops); err != nil || ops[0].Written > s.rowReadAt {
		return err // the lease may yet come to stand on what has been written since
	}
	txn.Put(ops[0].Key, codec.Append(nil, &list))
	return txn.Commit(ctx)
}

// stopRound is a changer's question to the guarantors of some marked holders. Lease.mu guards it.
type stopRound struct {
	signal  host.Signal
	granted map[base.Process]map[base.NodeID]base.Timestamp
}

func (l *Lease) noteStopped(from base.NodeID, m *guarantorMessage) {
	r := l.stopRounds[m.Round]
	if r == nil {
		return
	}
	for _, h := range m.Holders {
		if granted := r.granted[h.Process]; granted != nil {
			granted[from] = max(granted[from], h.Time)
		}
	}
	r.signal.Notify()
}

// leaseEnd is holder.leaseEnd, or what the holder's guarantors have said.
func (l *Lease) leaseEnd(h holder) base.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(h.leaseEnd(), cmp.Or(l.stopped[h], base.MaxTimestamp))
}

// stopGrants tells the guarantors of the marks among some holders, which were read at a timestamp, and notes where those
// leases end. A failure only leaves them their longer end.
func (l *Lease) stopGrants(ctx context.Context, holders []holder, readAt base.Timestamp) {
	marked := slices.DeleteFunc(slices.Clone(holders), func(h holder) bool {
		recent := readAt.Sub(h.written) < staleMark && l.cfg.Running(h.process)
		return !h.marked || recent || h.leaseEnd() <= readAt || l.leaseEnd(h) < h.leaseEnd()
	})
	if len(marked) == 0 {
		return
	}
	lists, err := l.readPanels(ctx, marked)
	if err != nil {
		return
	}
	r := &stopRound{l.cfg.Host.NewSignal(), map[base.Process]map[base.NodeID]base.Timestamp{}}
	stop := &guarantorMessage{Kind: stopKind}
	var guarantors []base.NodeID
	for i, h := range marked {
		r.granted[h.process] = map[base.NodeID]base.Timestamp{}
		stop.Holders = append(stop.Holders, holderAt{h.process, h.written})
		guarantors = append(guarantors, slices.Concat(lists[i]...)...)
	}
	l.mu.Lock()
	l.lastRound++
	stop.Round = l.lastRound
	l.stopRounds[stop.Round] = r
	l.mu.Unlock()

	l.tell(guarantors, stop)
	giveUp := l.cfg.Host.Now() + guarantorTimeout
	for len(guarantors) > 0 && !l.noteEnds(r, marked, lists) && l.cfg.Host.Now() < giveUp && ctx.Err() == nil {
		r.signal.Wait(ctx, giveUp-l.cfg.Host.Now())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.stopRounds, stop.Round)
}

// noteEnds notes the end of each lease whose panels have all answered, and reports whether that is all of them.
func (l *Lease) noteEnds(r *stopRound, marked []holder, lists []panels) (all bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all = true
	for i, h := range marked {
		var end base.Timestamp
		for _, p := range lists[i] {
			end = max(end, p.majorityUntil(r.granted[h.process], base.MaxTimestamp))
		}
		if end == base.MaxTimestamp {
			all = false
		} else {
			l.stopped[h] = end
		}
	}
	return all
}

func (l *Lease) readPanels(ctx context.Context, holders []holder) ([]panels, error) {
	txn := l.cfg.DB.Begin(kv.Options{})
	defer txn.Rollback()
	ops := make([]kv.Op, len(holders))
	for i, h := range holders {
		ops[i] = kv.Op{Kind: kv.Get, Key: panelsKey(h.process)}
	}
	err := txn.Do(ctx, ops)
	lists := make([]panels, len(ops))
	for i := range ops {
		lists[i] = decodePanels(ops[i].Row)
	}
	return lists, err
}
