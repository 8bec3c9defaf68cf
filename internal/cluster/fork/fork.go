// Package fork keeps two histories of one cluster apart.
//
// A cluster begins on one disk. While a range has fewer than Enough voters, copies of their folders could commit by
// themselves, and so begin a second history with the first one's terms, indexes and ids. No rule of Raft holds across
// the two. So there is one rule here: a folder may exchange messages only if it has got as far as its peers know it to
// have got, and by the same way.
//
// For that each of the oldest nodes keeps a Timeline, much as PostgreSQL does. It stores each step before it tells its
// peers, so no crash or loss of power can make a folder seem old:
//
//	n1:  starts -- admits n2 to n5 -- . . . -- every range has three voters     what the others hold
//	        \
//	         a copy, put back, serves alone                                     it has parted from that
//
// A folder that lacks only the end of its timeline gives up its data, unless that may be the only copy of some rows.
// One that has parted stops. A node takes a step when every range has Enough voters, and its last when they have more.
// The recovery of each replica allows for any later copy, unless its stamp page is put back with it: see past.go.
package fork

import (
	"slices"

	"regionfast/internal/base"
)

// Enough is the fewest voters of which one folder, once it has been put back, cannot commit without a current one.
// Two folders can, unless there are more.
const Enough = 3

// Account is what a node tells another before they exchange messages.
type Account struct {
	Of        base.NodeID
	Timelines Timelines
	Voters    int         // as in Timeline, for a folder that has none of its own
	Lone      bool        // it knows of no other member, past or present
	Partner   base.NodeID // the other of the two oldest members, if it is one of those
	Serving   bool        // its replicas have been at work in this run
	Vouched   bool        // its machine says that the folder is the one that last served there
	Narrow    bool        `json:",omitempty"` // some replica in the folder has no more than Enough voters
	Past      Past        `json:",omitzero"`
	Present   Run         `json:",omitzero"` // its own, which may not have beaten yet
}

// A Verdict is what becomes of a node that meets another.
type Verdict uint8

// The verdicts. After any but the first, the two nodes must exchange no message.
const (
	Sound     Verdict = iota
	Apart             // the peer is at fault, or nobody can tell which is
	Behind            // the node's folder is an old copy, but may have rows that no other has
	Outgrown          // it is an old copy, and its ranges have since gained voters
	Forked            // it is an old copy, and has served, or may have and must keep its data
	PutBack           // its machine has been put back to a snapshot, and has not been seen to serve since
	Overruled         // it has served in a second history, and the peer's is the one that goes on
)

// judge returns the verdict on a node by its timeline.
func (a Account) judge(peer Account) Verdict {
	own := a.Timelines.of(a.Of)
	known := peer.Timelines.of(a.Of)
	if own.Length == 0 {
		own.Voters = a.Voters
	}
	// If a range's only other voter is the partner, that folder may have been put back too. Even the partner's
	// own account does not rule that out, since an old folder learns the newer timelines of others.
	mayBeOnlyCopy := own.Voters >= known.Voters || known.Voters == 2 && a.Partner != 0
	switch {
	case a.Lone && known.Length == 0: // the peer joined under a release that had no timelines
		return Forked
	case haveParted(own, known) && own.Voters < Enough && own.Voters <= known.Voters:
		return Forked
	case slices.ContainsFunc(a.Timelines, func(t Timeline) bool { return haveParted(t, peer.Timelines.of(t.Of)) }):
		return Apart
	case own.Length >= known.Length:
		return Sound
	case own.Voters == Enough && known.Voters == Enough && own.Length > 0 && a.Narrow:
		return Outgrown // with one more such copy it is a majority, and nothing need show that they have served
	case own.Voters == Enough && known.Voters > 1:
		return Sound
	case own.Voters == 2 && known.Voters == 2 && peer.Of == a.Partner: // it can have committed nothing without that peer
		return Sound
	case a.Serving, a.Vouched && mayBeOnlyCopy: // its whole machine has been put back
		return Forked
	case mayBeOnlyCopy:
		return Behind
	}
	return Outgrown
}
