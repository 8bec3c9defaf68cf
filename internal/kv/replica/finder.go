package replica

import (
	"math/bits"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/state"
)

// finder finds a shard's replicas for the data path. A look in shard.replicas waits for memory twice, cannot be begun
// early, and gives only the replica. Here a range has one slot, which can be fetched while a batch is being decoded,
// and from which the replica, its log and its state are fetched together.
//
// It is a hash table with linear probing, at most half full. The zero value is empty.
type finder struct {
	slots []slot // a power of two
	used  int
}

type slot struct {
	id      base.RangeID
	replica *replica // nil if the slot is free
	log     *raftlog.Group
	state   *state.State
}

// home returns where the search for a range begins. The ids of one shard have the same low bits.
func (f *finder) home(id base.RangeID) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	home, _ := bits.Mul64(uint64(id)*goldenRatio, uint64(len(f.slots)))
	return int(home)
}

func (f *finder) next(i int) int { return (i + 1) & (len(f.slots) - 1) }

// search returns the index of a range's slot, or of the free one that it would take. There must be slots.
func (f *finder) search(id base.RangeID) int {
	i := f.home(id)
	for f.slots[i].replica != nil && f.slots[i].id != id {
		i = f.next(i)
	}
	return i
}

// expect has a range's slot fetched.
func (f *finder) expect(id base.RangeID) {
	if f.used > 0 {
		prefetch.Value(&f.slots[f.home(id)])
	}
}

// find returns a range's replica, or nil.
func (f *finder) find(id base.RangeID) *replica {
	if f.used == 0 {
		return nil
	}
	return f.slots[f.search(id)].replica
}

// want is wantOf for a range, which may have no replica here.
func (f *finder) want(id base.RangeID, p parts) want {
	if f.used == 0 {
		return want{}
	}
	s := &f.slots[f.search(id)]
	if p&(logPart|unappliedPart|followersPart) != 0 {
		prefetch.Value(s.log)
	}
	if p&statePart != 0 {
		s.state.Warm()
	}
	return wantOf(s.replica, p)
}

// add takes a replica whose range has none yet.
func (f *finder) add(r *replica) {
	f.used++
	if old := f.slots; 2*f.used > len(old) {
		f.slots = make([]slot, max(2*len(old), 16))
		for _, s := range old {
			if s.replica != nil {
				f.slots[f.search(s.id)] = s
			}
		}
	}
	f.slots[f.search(r.of)] = slot{id: r.of, replica: r, log: r.log, state: r.state}
}

// remove frees a range's slot, if it has one, and puts back those that a search may have passed it for.
func (f *finder) remove(id base.RangeID) {
	if f.used == 0 {
		return
	}
	i := f.search(id)
	if f.slots[i].replica == nil {
		return
	}
	f.used--
	f.slots[i] = slot{}
	for i = f.next(i); f.slots[i].replica != nil; i = f.next(i) {
		moved := f.slots[i]
		f.slots[i] = slot{}
		f.slots[f.search(moved.id)] = moved
	}
}
