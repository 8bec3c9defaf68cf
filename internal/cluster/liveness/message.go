package liveness

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/health"
)

// Gossip is what a node says of itself with each ping.
type Gossip struct {
	Fit             bool           // it has time and its disk works, so it may hold leases
	Draining        bool           // it wants no leases
	HasRoom         bool           // it has CPU to spare for a lost region's leases
	Health          health.Report  // what is wrong with it, and the delays by which its active peers judge themselves
	BacklogAge      time.Duration  // how long the transactions that it admits have waited: see package admission
	BacklogRate     int            // always zero, which keeps older builds from yielding to this node
	Reach           time.Duration  // about the round trip to its farthest peer, or far more while on probation
	Serving         bool           // its leases are in use by clients
	StoreBehind     bool           // loads should pause for its store
	Moving          bool           // it has ranges that wait for their turn to move
	Transferring    bool           // it has leases that do
	Membership      uint64         // digest of its membership table
	Published       uint64         // how many changes it has published to the directory
	Unreported      []base.NodeID  // these may be behind in any range that it leads, whatever the directory says
	Finished        Finished       // the commit attempts of this run whose outcomes need not be kept
	Orphaned, Swept base.Timestamp // see txn.Sweeps
	Beat            uint64         // see syncstamp.Beats
	Leg             uint32         // see fork.Guard.Leg; zero unless the cluster has version.LegsInPings
	Links           []Link         // its active peers that answer
}

// Caveats are why a node that answers may not be counted on for a majority. They come with its pongs, so that a node
// which must know how things are now can ask: see Tracker.Canvass.
type Caveats struct {
	Stopping bool // it has been drained, or is finding out whether it may be
	InDoubt  bool // some of its replicas may not vote, as its disk may be an older copy
	Unfit    bool // it has no time, or its disk is stalled
	// Unreached is its active peers that do not answer it. The Tracker fills that in. It is never modified.
	Unreached []base.NodeID
}

// Finished is a set of one gateway's commit attempts, by the timestamps in their ids: all that are below a
// watermark, except those in a few intervals.
type Finished struct {
	Below  base.Timestamp
	Except []Interval
}

// Interval is the timestamps from First to Last, both included.
type Interval struct{ First, Last base.Timestamp }

// Contains reports whether an attempt is in the set.
func (f Finished) Contains(attempt base.Timestamp) bool {
	excepts := func(i Interval) bool { return i.First <= attempt && attempt <= i.Last }
	return attempt < f.Below && !slices.ContainsFunc(f.Except, excepts)
}

// Link is an active peer that answers, and how far off it is.
type Link struct {
	Node      base.NodeID
	RoundTrip time.Duration
	Supports  bool // not so for a while after a restart, until its promise to the last run has lapsed
}

// sameFitness reports whether two pings say the same of whether their sender may hold leases, and why.
func (g *Gossip) sameFitness(other *Gossip) bool {
	return g.Fit == other.Fit && g.Draining == other.Draining && g.Health.SameVerdict(other.Health)
}

// Reaches returns the round trip to a node, if that is among the links.
func (g *Gossip) Reaches(node base.NodeID) (time.Duration, bool) {
	if i := slices.IndexFunc(g.Links, func(l Link) bool { return l.Node == node }); i >= 0 {
		return g.Links[i].RoundTrip, true
	}
	return 0, false
}

// SupportedBy reports whether a node answers and gives its support.
func (g *Gossip) SupportedBy(node base.NodeID) bool {
	return slices.ContainsFunc(g.Links, func(l Link) bool { return l.Node == node && l.Supports })
}

// message is a ping, a pong or some bulletins. Sent is the sender's monotonic clock, and Echo the receiver's own, from
// the last message that the sender had of run EchoRun.
type message struct {
	Pong       bool
	Sent, Echo time.Duration
	EchoRun    uint32
	Past       base.Timestamp // the sender's, by which a node whose clock has been paused soon finds that out
	Support    Support        // in a pong
	Caveats    Caveats        // in a pong

	// In a ping.
	Gossip   Gossip
	Watching bool          // the sender pings often, and wants support
	Missing  []base.NodeID // the sender watches these, and they are late
	PassOn   bool          // the receiver is to make a bulletin of it

	Bulletins []bulletin // if there are any, nothing else is set
}

func (m *message) Code(c *codec.Coder) {
	codec.Slice(c, &m.Bulletins, (*bulletin).Code)
	if len(m.Bulletins) > 0 {
		return
	}
	codec.Uint(c, &m.Sent)
	codec.Uint(c, &m.Echo)
	codec.Uint(c, &m.EchoRun)
	codec.Uint(c, &m.Past)
	if c.Bool(&m.Pong) {
		codec.Uint(c, &m.Support.Epoch)
		codec.Uint(c, &m.Support.Until)
		c.Bool(&m.Caveats.Stopping)
		c.Bool(&m.Caveats.InDoubt)
		c.Bool(&m.Caveats.Unfit)
		codec.Uints(c, &m.Caveats.Unreached)
		return
	}
	c.Bool(&m.Watching)
	c.Bool(&m.PassOn)
	codec.Uints(c, &m.Missing)
	m.Gossip.Code(c)
}

// codeTransferringAndLeg puts the two in one number, which is a Boolean's byte if there is no leg.
func (g *Gossip) codeTransferringAndLeg(c *codec.Coder) {
	both := uint64(g.Leg) << 1
	if g.Transferring {
		both++
	}
	codec.Uint(c, &both)
	if c.Reading() {
		g.Transferring, g.Leg = both&1 == 1, uint32(both>>1)
	}
}

// Code is gossip's binary form.
func (g *Gossip) Code(c *codec.Coder) {
	c.Bool(&g.Fit)
	c.Bool(&g.Draining)
	c.Bool(&g.HasRoom)
	codec.Uint(c, &g.BacklogAge)
	codec.Uint(c, &g.BacklogRate)
	codec.Uint(c, &g.Reach)
	g.Health.Code(c)
	c.Bool(&g.Serving)
	c.Bool(&g.StoreBehind)
	c.Bool(&g.Moving)
	g.codeTransferringAndLeg(c)
	codec.Uint(c, &g.Membership)
	codec.Uint(c, &g.Published)
	codec.Uints(c, &g.Unreported)
	codec.Uint(c, &g.Finished.Below)
	codec.Slice(c, &g.Finished.Except, func(i *Interval, c *codec.Coder) {
		codec.Uint(c, &i.First)
		codec.Uint(c, &i.Last)
	})
	codec.Uint(c, &g.Orphaned)
	codec.Uint(c, &g.Swept)
	codec.Uint(c, &g.Beat)
	codec.Slice(c, &g.Links, func(l *Link, c *codec.Coder) {
		codec.Uint(c, &l.Node)
		codec.Uint(c, &l.RoundTrip)
		c.Bool(&l.Supports)
	})
}
