package fork

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Timelines end once a cluster has grown. A second history can still begin after that, if machines are put back with
// their stamp pages, and are a majority with some that were away. Their beats show it (see syncstamp.Beats), since each
// process of a node counts on from where the last one stopped:
//
//	run A: beats 1 to 70 -- snapshot -- run B: beats 71 to 95      what some nodes have heard
//	                             \
//	                              run C: beats 71 to 80            what the others have
//
// Two runs of one node never share a beat in one history. A run beats only once the time servers have confirmed it,
// which is before its replicas do anything, so a snapshot that is turned away at once begins no history.
//
// A process that is resumed with its memory begins no run, but it needs new connections. So a run is cut into *legs*,
// with random ids, wherever its node meets a peer. Legs are compared in the same way, and are forgotten sooner.

// A Past is kept of the oldest maxRunners members, and of some that have been removed: see removals.go. It has at most
// maxRuns and maxLegs, which adds 4 KiB to a handshake.
const maxRunners, maxRuns, maxLegs = 32, 96, 64

// Past is what a node knows of the beats of one history.
type Past struct {
	Runs, Legs Runs `json:",omitempty"`
}

// Code is the binary form.
func (p *Past) Code(c *codec.Coder) {
	p.Runs.Code(c)
	p.Legs.Code(c)
}

func (p Past) of(node base.NodeID) Past { return Past{p.Runs.of(node), p.Legs.of(node)} }

// without returns a copy that lacks all that another has.
func (p Past) without(other Past) Past {
	without := func(own, others Runs) Runs {
		return slices.DeleteFunc(slices.Clone(own), func(r Run) bool { return slices.ContainsFunc(others, r.is) })
	}
	return Past{without(p.Runs, other.Runs), without(p.Legs, other.Legs)}
}

// contradicts reports whether two accounts of one node prove that it has been in two histories.
func (p Past) contradicts(other Past) bool {
	return p.Runs.contradict(other.Runs) || p.Legs.contradict(other.Legs)
}

// storedBeats take three seconds. A loss of power may take a shorter run from its own node's log, and leave it in that
// of a peer, which would then be kept out for good.
const storedBeats = 30

// partsFrom reports whether two accounts of one node are to be taken for those of two histories.
func (p Past) partsFrom(other Past) bool {
	return p.contradicts(other) || p.Runs.strayFrom(other.Runs, storedBeats) || other.Runs.strayFrom(p.Runs, storedBeats)
}

// maxPutBack is how many machines may be put back. If more have been, it was meant for the whole cluster.
const maxPutBack = 2

// hasMajority reports whether the history of a node that has been put back is that of most nodes. It counts itself, and
// those that it has heard later than its peer has. Others that were put back too count only if they are many.
func (a Account) hasMajority(peer Account) bool {
	var nodes []base.NodeID
	for _, r := range slices.Concat(a.Past.Runs, peer.Past.Runs) {
		nodes = append(nodes, r.Of)
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	putBack, followers := 1, 0
	for _, node := range nodes {
		switch own, known := a.Past.of(node), peer.Past.of(node); {
		case node == a.Of:
		case own.partsFrom(known) || own.Runs.strayFrom(known.Runs, 1):
			putBack++
		case own.Runs.lastBeat() > known.Runs.lastBeat():
			followers++
		}
	}
	if putBack <= maxPutBack {
		putBack = 1
	}
	return putBack+followers > len(nodes)/2
}

// judgePast returns the verdict on a node by its beats. Two histories are settled where a node that has run in both is
// met. Its side stays if that is the larger, and otherwise it changes sides, and so makes the other side the larger.
// inherited is what the node has adopted in that way.
func (a Account) judgePast(peer Account, inherited Past) Verdict {
	own, known := a.Past.of(a.Of), peer.Past.of(a.Of)
	isPutBack := own.without(inherited).contradicts(known) || own.Runs.strayFrom(known.Runs, 1)
	told, heard := peer.Past.of(peer.Of), a.Past.of(peer.Of)
	isParted := func(r Run) bool { return a.Past.of(r.Of).partsFrom(peer.Past.of(r.Of)) }
	switch {
	case isPutBack && !a.hasMajority(peer):
		return Overruled
	case isPutBack:
		return Apart
	case told.contradicts(heard) && peer.hasMajority(a): // only a proof costs it its data
		return Overruled
	case told.Runs.strayFrom(heard.Runs, 1), slices.ContainsFunc(a.Past.Runs.latestOfEach(), isParted):
		return Apart
	}
	return Sound
}
