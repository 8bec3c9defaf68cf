// Package membership knows who is in the cluster: each node's id, region, addresses and standing.
//
// A node must find its peers before any range can serve, so the membership table cannot live only in a range.
// Every node keeps the whole table, and tables are merged in any order, any number of times:
//
//	n1: {1 2 3}          n1 pings n2 with its Digest; they differ, so each Offers its table
//	n2: {1 2:leaving}    both end with {1 2:leaving 3}
//
// Rows are only added, a Status only rises, and addresses carry a Version, so all nodes converge.
// The one thing that gossip cannot do is to give out an id or a bucket only once: Admit does that in a
// transaction. Whether a member is alive is package liveness's business.
package membership

import (
	"hash/fnv"
	"slices"
	"sync"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// View is the membership table at one moment. It is never modified.
type View struct {
	Members []Member // in order of id, Removed ones included
	Digest  uint64   // equal on two nodes when their Members are

	encoded []byte
}

// NewView returns a view of the members, which may be in any order.
func NewView(members ...Member) *View {
	t, _ := memberList(nil).merge(members...)
	return t.view()
}

func (t memberList) view() *View {
	encoded := codec.Append(nil, &t)
	h := fnv.New64a()
	h.Write(encoded)
	return &View{Members: t, Digest: h.Sum64(), encoded: encoded}
}

// Member looks a node up.
func (v *View) Member(id base.NodeID) (Member, bool) {
	if i, ok := memberList(v.Members).find(id); ok {
		return v.Members[i], true
	}
	return Member{}, false
}

// Admitted returns the member that an applicant has become, in case it did not get the answer.
func (v *View) Admitted(a Applicant) (Member, bool) { return memberList(v.Members).admitted(a) }

// UnacceptedRegions returns the regions that wait for an operator, in order.
func (v *View) UnacceptedRegions() (regions []string) {
	for _, m := range v.Members {
		if m.Status == Active && m.Unaccepted {
			regions = append(regions, m.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// Replaced reports whether a later member has had m's address.
func (v *View) Replaced(m Member) bool {
	return slices.ContainsFunc(v.Members, func(other Member) bool { return other.ID > m.ID && other.Address == m.Address })
}

// ReplacedBefore returns the members that had been replaced by the time that a node was admitted. It leaves out
// those whose addresses have ever changed, as a shared address then shows nothing.
func (v *View) ReplacedBefore(id base.NodeID) (replaced []base.NodeID) {
	last := map[string]Member{}
	for _, m := range v.Members {
		if old, ok := last[m.Address]; ok && m.ID <= id && old.Status == Removed && m.Version+old.Version == 0 {
			replaced = append(replaced, old.ID)
		}
		last[m.Address] = m
	}
	return replaced
}

// Occupied reports whether a member that has not been removed has an address.
func (v *View) Occupied(address string) bool {
	return slices.ContainsFunc(v.Members, func(m Member) bool { return m.Status != Removed && m.Address == address })
}

// Config is what a Membership table needs.
type Config struct {
	Self    base.NodeID
	Network host.Network
	// Saved is what an earlier run last gave to Save, or nil.
	Saved []byte
	// Save stores the table, in the order of its calls. It must not wait, modify its argument or call Merge.
	Save func([]byte)
	// Changed is called after View has changed, with no lock held, perhaps from many tasks at once.
	Changed func()
}

// Table is one node's copy of the table. It is safe for concurrent use.
type Table struct {
	cfg  Config
	view atomic.Pointer[View]

	mu  sync.Mutex // orders changes
	own *Member    // this run's addresses, once Merge has told them
}

// New returns a membership table that holds what was saved.
func New(cfg Config) *Table {
	var t memberList
	if len(cfg.Saved) > 0 {
		assert.NoError(codec.Decode(cfg.Saved, &t), "reading the saved roster")
	}
	r := &Table{cfg: cfg}
	r.view.Store(t.view())
	return r
}

// View returns the present table. It takes no lock.
func (r *Table) View() *View { return r.view.Load() }

// Merge takes in what this node has learned other than by gossip.
//
// The first account of Self that it is given tells the addresses of this run. Whenever the table says
// otherwise, now or after later gossip, the membership table puts them back under a higher Version.
func (r *Table) Merge(members ...Member) { r.merge(members, true) }

func (r *Table) merge(members []Member, local bool) {
	r.mu.Lock()
	for i := 0; local && r.own == nil && i < len(members); i++ {
		if m := members[i]; m.ID == r.cfg.Self {
			r.own = &m
		}
	}
	t, changed := memberList(r.View().Members).merge(members...)
	if i, ok := t.find(r.cfg.Self); ok && r.own != nil && compareAddresses(t[i], *r.own) != 0 {
		r.own.Version = t[i].Version + 1
		t, changed = t.merge(*r.own)
	}
	if changed {
		v := t.view()
		r.view.Store(v)
		if r.cfg.Save != nil {
			r.cfg.Save(v.encoded)
		}
	}
	r.mu.Unlock()
	if changed && r.cfg.Changed != nil {
		r.cfg.Changed()
	}
}

// Offer sends the whole table to a node whose Digest differs.
func (r *Table) Offer(to base.NodeID) {
	r.cfg.Network.Send(to, host.Live, host.MembershipPort, r.View().encoded)
}

// Announce merges the result of Admit or SetStatus, and sends the rows that were news to every member,
// so that they need not wait for gossip.
func (r *Table) Announce(members ...Member) {
	before := r.View()
	r.Merge(members...)
	after := r.View()
	var news memberList
	for _, m := range after.Members {
		if old, _ := before.Member(m.ID); old != m {
			news = append(news, m)
		}
	}
	if len(news) == 0 {
		return
	}
	message := codec.Append(nil, &news)
	for _, m := range after.Members {
		if m.ID != r.cfg.Self && m.Status != Removed {
			r.cfg.Network.Send(m.ID, host.Live, host.MembershipPort, message)
		}
	}
}

// Receive takes a message for host.MembershipPort.
func (r *Table) Receive(_ base.Process, message []byte) {
	var t memberList
	if codec.Decode(message, &t) == nil {
		r.merge(t, false)
	}
}
