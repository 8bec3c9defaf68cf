package clock

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// A machine can show that a folder is the one that last ran on it, but not that the node has run nowhere else since.
// Only the node's peers can. So a node takes a higher boot each time that it starts in recovery, as it does on any
// other machine, and the time servers store every node's boot as they store the ceiling:
//
//	machine 1:  boot 4 ...... killed                           boot 4 again: a seat has stored 5, so this folder is old
//	machine 2:                boot 5, stored by three seats ...
//
// A process is confirmed once three seats that are not its own have stored its boot, or a cold quorum has. Until then
// it has no time, takes no seat, and its replicas do nothing. So a boot under which anything was promised is known to
// one of any three seats, and a folder with a lower one meets it before it is confirmed.
type boot struct {
	count uint32 // zero if the node has never started in recovery
	run   uint32 // that took it, as two copies of a folder may take the same count
}

func (b boot) after(o boot) bool {
	return cmp.Or(cmp.Compare(b.count, o.count), cmp.Compare(b.run, o.run)) > 0
}

func (b *boot) Code(c *codec.Coder) {
	codec.Uint(c, &b.count)
	if b.count != 0 {
		codec.Uint(c, &b.run)
	}
}

type nodeBoot struct {
	node base.NodeID
	boot
}

// A bootTable holds the highest known boot of each node. It is never modified, and nil is the empty one.
type bootTable struct {
	boots []nodeBoot // in order of node
	hash  uint64
}

func (t *bootTable) Code(c *codec.Coder) {
	codec.Slice(c, &t.boots, func(b *nodeBoot, c *codec.Coder) {
		codec.Uint(c, &b.node)
		b.boot.Code(c)
	})
}

func newBootTable(boots []nodeBoot) *bootTable {
	t := &bootTable{boots: boots}
	h := fnv.New64a()
	h.Write(codec.Append(nil, t))
	t.hash = h.Sum64()
	return t
}

func (t *bootTable) all() []nodeBoot {
	if t == nil {
		return nil
	}
	return t.boots
}

// digest is equal for equal tables, so that a reply need carry its table only to a poller that has another.
func (t *bootTable) digest() uint64 {
	if t == nil {
		return 0
	}
	return t.hash
}

func findBoot(boots []nodeBoot, node base.NodeID) (int, bool) {
	return slices.BinarySearchFunc(boots, node, func(b nodeBoot, node base.NodeID) int { return cmp.Compare(b.node, node) })
}

func (t *bootTable) of(node base.NodeID) boot {
	if i, found := findBoot(t.all(), node); found {
		return t.boots[i].boot
	}
	return boot{}
}

// with returns a table that has the news among some boots. It is t itself if there is none.
func (t *bootTable) with(boots ...nodeBoot) *bootTable {
	var merged []nodeBoot
	for _, b := range boots {
		if !b.after(t.of(b.node)) {
			continue
		}
		if merged == nil {
			merged = slices.Clone(t.all())
		}
		if i, found := findBoot(merged, b.node); found {
			merged[i] = b
		} else {
			merged = slices.Insert(merged, i, b)
		}
	}
	if merged == nil {
		return t
	}
	return newBootTable(merged)
}

func (t *bootTable) covers(o *bootTable) bool { return t.with(o.all()...) == t }

// bootRecord is what a node stores of boots.
type bootRecord struct {
	boot  boot // the folder's own
	boots *bootTable
}

func (r *bootRecord) Code(c *codec.Coder) {
	r.boot.Code(c)
	t := bootTable{boots: r.boots.all()}
	t.Code(c)
	if c.Reading() {
		r.boots = r.boots.with(t.boots...)
	}
}

// holderBoots returns the boot of each seat's holder.
func (d *durable) holderBoots() (boots [Seats]boot) {
	for i, t := range d.holders {
		boots[i] = d.boots.of(t.node)
	}
	return boots
}

// doubtDisk is for a disk that may be an older copy. It answers for nothing from here on, and takes a new boot.
func (m *machine) doubtDisk() {
	m.memory = memory{}
	m.stored.memory = memory{}
	m.boot = boot{m.boots.of(m.self.Node).count + 1, m.self.Incarnation}
	m.boots = m.boots.with(nodeBoot{m.self.Node, m.boot})
	m.views = views{} // they had stored the last boot
}

// learnBoots takes the boots in a message.
//
// A higher boot than a confirmed process's own is of a run that was never confirmed, and so promised nothing. The
// process must not outbid it at once, as its disk would answer for a boot that three seats have not stored: see outbid.
func (m *machine) learnBoots(from base.NodeID, msg *message) {
	m.boots = m.boots.with(msg.boots.all()...).with(nodeBoot{from, msg.boot})
	if !m.confirmed && m.boots.of(m.self.Node).after(m.boot) {
		m.doubtDisk()
		m.out.outdated = true
	}
}

// outbid gets a confirmed process above a boot of a run that was never confirmed, or its next mere restart would count
// as a reboot. It makes a higher one known, and takes that as its own only once three other seats have stored it.
func (m *machine) outbid(now time.Duration) {
	highest := m.boots.of(m.self.Node)
	if !m.confirmed || !highest.after(m.boot) {
		return
	}
	if highest != m.bid {
		m.bid = boot{highest.count + 1, m.self.Incarnation}
		m.boots = m.boots.with(nodeBoot{m.self.Node, m.bid})
		return
	}
	stored := m.views.where(now, func(v *view) bool { return v.speaking && v.reply.pollerBoot == m.bid })
	if (stored &^ m.heldBy(m.self.Node)).size() >= majority {
		m.boot = m.bid
	}
}

// mayRelyOn reports whether a reply may give this process time or a seat.
func (m *machine) mayRelyOn(reply *message) bool { return m.confirmed || reply.pollerBoot == m.boot }

// memoryOf returns what a node's disk can answer for. That is nothing if the node has since run from another copy,
// whether it has found that out or not.
func (m *machine) memoryOf(node base.NodeID, reply *message) memory {
	if !reply.confirmed && m.boots.of(node).after(reply.boot) {
		return memory{}
	}
	return reply.memory
}

// Boot returns a number that rises with the node's boot, but for the rare two that differ only in their runs' low bits.
func (s *Service) Boot() uint32 {
	const runBits = 12 // which leaves room for a million boots
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.m.boot.count<<runBits | s.m.boot.run>>(32-runBits)
}
