package fork

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// This file is the part of the Guard that keeps the Past.
//
// A gap in a node's runs is taken for a second history, and a build that keeps no Past would leave gaps. So a run is
// noted only on the word of its own node, which gives none until it can no longer go back to such a build.

const (
	// saveRunsEvery is in the node's own beats, so it is half a second.
	saveRunsEvery = 5
	// shortestLeg is two seconds, so that a peer's several connections, or several peers, begin one leg between them.
	shortestLeg = 20
)

// following is the last run, or the last leg, that has been heard of each node. It may not have beaten yet.
type following map[base.NodeID]Run

// note takes news of such a run, and returns all that is known of it.
func (f following) note(r Run) Run {
	if before := f[r.Of]; before.is(r) {
		r = r.joined(before)
	}
	f[r.Of] = r
	return r
}

// HearBeat takes the beat and the leg in a ping. The first beat of a run or a leg may be its predecessor's. A node
// that names no leg keeps no runs.
func (g *Guard) HearBeat(from base.Process, leg uint32, beat uint64) {
	if leg == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.removals.hear(from.Node)
	if g.noteBeat(from, leg, beat) {
		g.saveRuns()
	}
}

// CountBeat takes this process's own beat: the one at which it starts, and then each that it counts.
func (g *Guard) CountBeat(self base.Process, beat uint64) {
	if beat == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ownBeat = beat
	if !g.cfg.IsFinalized() {
		return
	}
	if g.legs[self.Node].Incarnation == 0 {
		g.beginLeg(beat)
	}
	isNew := g.noteBeat(self, g.legs[self.Node].Incarnation, beat)
	if isNew || beat%saveRunsEvery == 0 {
		g.saveRuns()
	}
	g.cutLeg()
}

// cutLeg begins a leg if the node has met a peer during the present one, unless that is still short.
func (g *Guard) cutLeg() {
	if leg := g.legs[g.cfg.Self]; g.hasMetInLeg && leg.Last-leg.After >= shortestLeg {
		g.beginLeg(leg.Last)
	}
}

func (g *Guard) beginLeg(after uint64) {
	g.legs[g.cfg.Self] = Run{g.cfg.Self, uint32(g.cfg.Random()) | 1, after, after}
	g.hasMetInLeg = false
}

// Leg returns the id of the node's present leg, or zero, and its last beat. A ping must carry the two as they are at
// one moment.
func (g *Guard) Leg() (id uint32, beat uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.legs[g.cfg.Self].Incarnation, g.ownBeat
}

// noteBeat reports whether a beat is the first that a run or a leg has counted.
func (g *Guard) noteBeat(from base.Process, leg uint32, beat uint64) (isNew bool) {
	_, isFollowed := g.present[from.Node]
	if beat == 0 || !isFollowed && !g.isAmongOldest(from.Node, maxRunners) {
		return false
	}
	isNew = g.past.Runs.add(g.present.note(Run{from.Node, from.Incarnation, beat, beat}))
	return leg != 0 && g.past.Legs.add(g.legs.note(Run{from.Node, leg, beat, beat})) || isNew
}

// learnPast takes that of a sound peer.
func (g *Guard) learnPast(peer Account) {
	if r := peer.Present; r.Of == peer.Of {
		g.noteBeat(base.Process{Node: r.Of, Incarnation: r.Incarnation}, 0, r.After)
	}
	for _, r := range peer.Past.Runs {
		g.past.Runs.add(r)
	}
	for _, leg := range peer.Past.Legs {
		g.past.Legs.add(leg)
	}
	g.past = g.latestPast()
}

// latestPast returns a copy of as much as is kept.
func (g *Guard) latestPast() Past {
	nodes := g.runners()
	return Past{g.past.Runs.latest(nodes, maxRuns), g.past.Legs.latest(nodes, maxLegs)}
}

func (g *Guard) saveRuns() {
	g.past = g.latestPast()
	g.cfg.SaveRuns(codec.Append(nil, &g.past))
}

// isOverheard reports whether a peer knows of a beat that this node has yet to count. That peer may never have heard
// this node itself, or may have been rebooted since, so its stamp page need not show it.
func (g *Guard) isOverheard(peer Account) bool {
	own := g.cfg.Beat()
	return own != 0 && slices.ContainsFunc(peer.Past.Runs.of(g.cfg.Self), func(r Run) bool {
		return bootOf(r.Last) == bootOf(own) && r.Last > own
	})
}
