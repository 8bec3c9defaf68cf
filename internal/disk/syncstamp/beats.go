package syncstamp

import (
	"math"
	"sync/atomic"

	"regionfast/internal/base"
)

// Beats show that a machine has been put back to a snapshot, with its memory. The stamp page and the folder then agree,
// and only another machine can know better. So a node counts beats beside its page and sends them with its pings. Its
// peers keep the last one beside theirs, and repeat it when they connect:
//
//	node 3   beat 70, snapshot, beat 71 ... 95        put back: beat 70
//	node 4   has heard 95                             "I have heard 95", so node 3 goes into recovery
//
// A peer that has lost what it heard has rebooted, and is in recovery itself. The upper half of a beat stands for
// the node's boot, which rises with each start in recovery: see boots.go in package clock.
// Beats are safe for concurrent use.
type Beats struct {
	own     atomic.Uint64
	putBack atomic.Uint64 // 1 from when that is found out until the next start
	// heard is indexed by node id, modulo its length. Two nodes that share a place may go unheard, or into recovery.
	heard [4094]atomic.Uint64
}

// noBeat stands for the beat of a node that has started in recovery, and has yet to beat. It is behind no other.
const noBeat = math.MaxUint64

// Own returns the node's last beat, or zero.
func (b *Beats) Own() uint64 {
	if own := b.own.Load(); own != noBeat {
		return own
	}
	return 0
}

// Beat counts one. A node must not beat while it is out of touch with the cluster, or a snapshot would catch up unseen.
// Only one goroutine may call it.
func (b *Beats) Beat(boot uint32) { b.own.Store(max(b.Own(), uint64(boot)<<32) + 1) }

// Hear notes another node's beat.
func (b *Beats) Hear(node base.NodeID, beat uint64) {
	for place := b.placeOf(node); ; {
		old := place.Load()
		isLate := beat == 0 || beat>>32 == old>>32 && beat < old
		if isLate || place.CompareAndSwap(old, beat) {
			return
		}
	}
}

// Heard returns the last beat of another node, for its Check.
func (b *Beats) Heard(node base.NodeID) uint64 { return b.placeOf(node).Load() }

// Forget drops what has been heard of other nodes. The node must be in recovery.
func (b *Beats) Forget() {
	for i := range b.heard {
		b.heard[i].Store(0)
	}
}

// NotePutBack is Check for a node that has been shown in another way to have been put back.
func (b *Beats) NotePutBack() { b.putBack.Store(1) }

func (b *Beats) placeOf(node base.NodeID) *atomic.Uint64 { return &b.heard[int(node)%len(b.heard)] }

// Check takes the last beat that a peer has heard from this node, and reports whether the node may go on. Once it may
// not, the page no longer vouches for the folder.
func (b *Beats) Check(heard uint64) (current bool) {
	if heard > b.own.Load() {
		b.putBack.Store(1)
	}
	return b.putBack.Load() == 0
}
