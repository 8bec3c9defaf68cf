package fork

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// This file is the part of the Guard that keeps Runs.

// saveRunsEvery is in the node's own beats, so it is half a second.
const saveRunsEvery = 5

// HearBeat takes a beat that a process has sent, which may be this one. The first may be its predecessor's.
func (g *Guard) HearBeat(from base.Process, beat uint64) {
	if beat == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	isNew := g.noteRun(Run{from.Node, from.Incarnation, beat, beat})
	if isNew || from.Node == g.cfg.Self && beat%saveRunsEvery == 0 {
		g.saveRuns()
	}
}

// noteRun takes news of a node's present run, and reports whether that is the first to show a beat of its own.
func (g *Guard) noteRun(r Run) (isNew bool) {
	before, isFollowed := g.present[r.Of]
	if !isFollowed && !g.isAmongOldest(r.Of, maxRunners) {
		return false
	}
	if before.is(r) {
		r = r.joined(before)
	}
	g.present[r.Of] = r
	return g.runs.add(r)
}

// learnRuns takes those of a sound peer.
func (g *Guard) learnRuns(peer Account) {
	if peer.Present.Of == peer.Of && peer.Present.Last != 0 {
		g.noteRun(peer.Present)
	}
	for _, r := range peer.Runs {
		g.runs.add(r)
	}
	g.runs = g.runs.latest(g.oldest(maxRunners))
}

func (g *Guard) saveRuns() {
	g.runs = g.runs.latest(g.oldest(maxRunners))
	g.cfg.SaveRuns(codec.Append(nil, &g.runs))
}

// isOverheard reports whether a peer knows of a beat that this node has yet to count. That peer may never have heard
// this node itself, or may have been rebooted since, so its stamp page need not show it.
func (g *Guard) isOverheard(peer Account) bool {
	own := g.cfg.Beat()
	return own != 0 && slices.ContainsFunc(peer.Runs.of(g.cfg.Self), func(r Run) bool {
		return bootOf(r.Last) == bootOf(own) && r.Last > own
	})
}
