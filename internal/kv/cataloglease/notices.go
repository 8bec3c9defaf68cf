package cataloglease

import (
	"context"
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

// This file is the messages, and what a holder does with them.

type kind uint8

const (
	noticeKind kind = 0 // the sender may commit a change to Writes below Time
	probeKind  kind = 1 // asks for an ack as a notice does, but binds the holder to nothing
	ackKind    kind = 2 // the sender has vouched for timestamps up to Time
	doneKind   kind = 3 // the change committed at Time, or never will if that is zero
	openKind   kind = 4 // the sender may commit changes below Time, to any entries but the Writes of the ack
	recallKind kind = 5 // asks for the end of the sender's open notices
)

// maxEntries bounds a notice at about 40 kB. A larger change is announced as one to everything.
const maxEntries = 4096

// message travels on host.CatalogPort. Any may be lost, late or repeated.
type message struct {
	Kind   kind
	Round  uint64
	Time   base.Timestamp
	Writes kv.Footprint
	Since  base.Timestamp // of a notice: the change commits only if no holder's row is written after this
}

// Code is the message's binary form.
func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	codec.Uint(c, &m.Round)
	codec.Uint(c, &m.Time)
	codec.Uint(c, &m.Since)
	c.Bool(&m.Writes.All)
	entries := slices.Sorted(slices.Values(m.Writes.Entries()))
	codec.Uints(c, &entries)
	if c.Reading() {
		for _, entry := range entries {
			m.Writes.Add(entry)
		}
	}
}

// roundID names a notice or a probe.
type roundID struct {
	changer base.Process
	round   uint64
}

// notice is a change that may commit, or has committed, and that the cache may lack.
type notice struct {
	id     roundID
	writes *kv.Footprint
	until  base.Timestamp // a cache that has been loaded at this timestamp has the change, if it ever commits
	since  base.Timestamp // as in its message
	number uint64         // in the order of arrival, from one

	kept     *kv.Footprint // of an open notice: the only entries that it does not affect
	recalled bool
}

func (n *notice) affects(reads *kv.Footprint) bool {
	return n.writes.Overlaps(reads) || n.kept != nil && reads.Exceeds(n.kept)
}

// affected returns the entries that some notices affect.
func affected(notices []notice) *kv.Footprint {
	entries := new(kv.Footprint)
	for _, n := range notices {
		entries.Merge(n.writes)
		if n.kept != nil {
			entries.AllBut = append(entries.AllBut, n.kept)
		}
	}
	return entries
}

// owedAck is an ack that waits for attempts which were under way when it was asked for.
type owedAck struct {
	id       roundID
	writes   *kv.Footprint
	waitsFor map[*kv.Footprint]bool // keys of Lease.holds
}

type outgoing struct {
	to      base.NodeID
	message message
}

// send delivers a message to this node directly, so that a change is over here by the time that its commit returns.
// The caller must not hold l.mu.
func (l *Lease) send(to base.NodeID, m *message) {
	data := codec.Append(nil, m)
	if to == l.cfg.Self.Node {
		l.Receive(l.cfg.Self, data)
		return
	}
	l.cfg.Network.Send(to, host.Live, host.CatalogPort, data)
}

// Receive takes a message for host.CatalogPort.
func (l *Lease) Receive(from base.Process, data []byte) {
	var m message
	if codec.Decode(data, &m) != nil {
		return
	}
	var acks []outgoing
	id := roundID{from, m.Round}
	l.mu.Lock()
	switch m.Kind {
	case noticeKind:
		l.startNotingUse()
		l.addNotice(notice{id: id, writes: &m.Writes, until: m.Time, since: m.Since})
		acks = l.oweAck(id, &m.Writes)
	case probeKind:
		acks = l.oweAck(id, &m.Writes)
	case ackKind:
		l.noteAck(from, &m)
	case doneKind:
		l.endNotice(id, m.Time)
	case openKind:
		l.startNotingUse()
		acks = l.takeOpenNotice(id, &m)
	case recallKind:
		l.recallOpenNotices()
		acks = l.endOpenNotices()
	}
	l.mu.Unlock()
	l.sendAll(acks)
}

func (l *Lease) sendAll(messages []outgoing) {
	for _, m := range messages {
		l.send(m.to, &m.message)
	}
}

func (l *Lease) findNotice(id roundID) int {
	return slices.IndexFunc(l.notices, func(n notice) bool { return n.id == id })
}

func (l *Lease) addNotice(n notice) {
	if l.findNotice(n.id) < 0 {
		l.lastNotice++
		n.number = l.lastNotice
		l.notices = append(l.notices, n)
		l.noticesChanged()
	}
}

func (l *Lease) endNotice(id roundID, committed base.Timestamp) {
	i := l.findNotice(id)
	if i < 0 {
		return
	}
	if committed == 0 {
		l.notices = slices.Delete(l.notices, i, i+1)
		l.noticesChanged()
		return
	}
	// The catalog is loaded only when a transaction needs it, or within renewEvery. Otherwise every statement of a
	// migration would have every node read all of it.
	l.notices[i].until = committed
	l.wakeWaiters()
}

// endOrphanedNotices brings forward the end of the notices whose changers are gone, which may be most of a minute away.
// Such a changer's row is soon marked, and its change cannot commit above that write.
func (l *Lease) endOrphanedNotices(ctx context.Context) error {
	l.mu.Lock()
	notices := slices.Clone(l.notices)
	l.mu.Unlock()
	if !slices.ContainsFunc(notices, func(n notice) bool { return !l.cfg.Running(n.id.changer) }) {
		return nil
	}
	holders, _, err := l.readHolders(ctx)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.notices {
		for _, h := range holders {
			if n := &l.notices[i]; h.written > n.since {
				n.until = min(n.until, h.written)
			}
		}
	}
	l.wakeWaiters()
	return nil
}

// dropLoadedNotices drops the notices of changes that are in the cache by now, or will never commit.
func (l *Lease) dropLoadedNotices() {
	had := len(l.notices)
	if had == 0 {
		return
	}
	readAt := l.cache.ReadAt()
	l.notices = slices.DeleteFunc(l.notices, func(n notice) bool {
		if n.until > readAt {
			return false
		}
		l.cache.Invalidate(n.writes)
		return true
	})
	if len(l.notices) < had {
		l.noticesChanged()
	}
}

func (l *Lease) noticesChanged() {
	l.unsure = nil
	if len(l.notices) > 0 {
		l.unsure = affected(l.notices)
	}
	l.wakeWaiters()
}

// affectedBefore returns the entries of the notices that came before the one with a number. The caller holds l.mu.
func (l *Lease) affectedBefore(number uint64) *kv.Footprint {
	later := slices.IndexFunc(l.notices, func(n notice) bool { return n.number >= number })
	if later < 0 {
		return l.unsure
	}
	return affected(l.notices[:later])
}

// hasEndedNotice reports whether loading the catalog now would drop a notice that overlaps some reads.
func (l *Lease) hasEndedNotice(reads *kv.Footprint) bool {
	now, ok := l.cfg.Clock.Now()
	return ok && slices.ContainsFunc(l.notices, func(n notice) bool {
		return n.until <= now.Latest && n.affects(reads)
	})
}

// oweAck returns the ack for a notice or a probe if no attempt under way is in its way, and otherwise keeps it.
func (l *Lease) oweAck(id roundID, writes *kv.Footprint) []outgoing {
	i := slices.IndexFunc(l.owed, func(o owedAck) bool { return o.id == id })
	if i < 0 {
		i = len(l.owed)
		l.owed = append(l.owed, owedAck{id, writes, map[*kv.Footprint]bool{}})
		l.endHolds(writes)
		for reads := range l.holds {
			if reads.Overlaps(writes) {
				l.owed[i].waitsFor[reads] = true
			}
		}
	}
	owed := l.owed[i]
	// An attempt whose window is past can commit only below the change.
	if now, ok := l.cfg.Clock.Now(); ok {
		maps.DeleteFunc(owed.waitsFor, func(reads *kv.Footprint, _ bool) bool { return l.holds[reads].before < now.Earliest })
	}
	if len(owed.waitsFor) > 0 {
		return nil
	}
	l.owed = slices.Delete(l.owed, i, i+1)
	return l.ack(owed)
}

// acksFreedBy returns the acks that waited for nothing but one attempt, which has ended.
func (l *Lease) acksFreedBy(reads *kv.Footprint) (acks []outgoing) {
	l.owed = slices.DeleteFunc(l.owed, func(owed owedAck) bool {
		delete(owed.waitsFor, reads)
		if len(owed.waitsFor) > 0 {
			return false
		}
		acks = append(acks, l.ack(owed)...)
		return true
	})
	return acks
}

// ack returns nothing while an undecided attempt could still commit above the change. The changer asks again.
func (l *Lease) ack(owed owedAck) []outgoing {
	if now, ok := l.cfg.Clock.Now(); ok && now.Earliest > l.undecidedUntil {
		l.undecided = kv.Footprint{}
	}
	if l.undecided.Overlaps(owed.writes) {
		return nil
	}
	return []outgoing{{owed.id.changer.Node, message{Kind: ackKind, Round: owed.id.round, Time: l.vouched}}}
}
