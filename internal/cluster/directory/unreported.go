package directory

// A publisher's gossip names the nodes that may be behind although its entries do not say so. It drops a name once the
// entries do, but a ping can overtake a batch. So the publisher keeps the name until it has sent those entries, and each
// reader until it has them.

import (
	"slices"

	"regionfast/internal/base"
)

// unreported is a publisher's names, with those that it has dropped for changes that have not come this far.
type unreported struct {
	named []base.NodeID
	all   []base.NodeID // never modified in place
	until uint64        // the change after which all is named
}

// update takes the present names, which leave out only what the changes up to some number tell.
func (u *unreported) update(named []base.NodeID, changes uint64) {
	if slices.Equal(named, u.named) {
		return
	}
	u.named = named
	u.until = max(u.until, changes)
	u.all = slices.Compact(slices.Sorted(slices.Values(slices.Concat(u.all, named))))
}

// after returns the names for one who has the changes up to some number.
func (u *unreported) after(changes uint64) []base.NodeID {
	if changes >= u.until {
		u.all = u.named
	}
	return u.all
}

// Gossip takes the nodes that this one's entries leave unreported. It returns how many changes have been sent, and the
// nodes that those leave unreported.
func (d *Directory) Gossip(named []base.NodeID) (published uint64, unreported []base.NodeID) {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	d.unreported.update(named, d.changes.Load())
	published = d.Published()
	return published, d.unreported.after(published)
}

// Unreported returns the nodes that may be behind in any range whose entry here is by another node's process.
func (d *Directory) Unreported(by base.Process) []base.NodeID {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	switch s := d.sources[by.Node]; {
	case s == nil:
		return nil
	case s.run != by.Incarnation:
		return s.unreportedEarlier
	default:
		return s.unreported.after(s.have)
	}
}
