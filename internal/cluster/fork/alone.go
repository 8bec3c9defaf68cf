package fork

import (
	"math"
	"slices"

	"regionfast/internal/base"
)

// A sole voter's commits are on one disk. Nothing can save them if that disk goes back, but the loss need not be
// silent. So once another member runs, such an entry commits only when a member has stored a later step:
//
//	entry is logged --> AskForStep --> the step is logged, synced and told --> Told --> Noted rises --> entry commits
//
// A copy that lacks the entry then lacks the step too, and is Behind.

// Noted returns how many of the node's steps another member has stored. It is the highest number if none need be.
func (g *Guard) Noted() uint64 {
	if len(g.cfg.Members()) == 1 {
		return math.MaxUint64
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	// A member that has never been heard of may have died as it joined, and only a commit can replace it.
	hasRun := func(peer base.NodeID) bool {
		_, isMet := g.held[peer]
		return peer != g.cfg.Self && (isMet || g.timelines.of(peer).Length > 0 || len(g.past.Runs.of(peer)) > 0)
	}
	if !g.KeepsTimeline() || !slices.ContainsFunc(g.oldest(maxTimelines), hasRun) {
		return math.MaxUint64
	}
	return g.noted()
}

func (g *Guard) noted() (steps uint64) {
	for _, length := range g.stored {
		steps = max(steps, length)
	}
	return steps
}

// AskForStep returns the number of a step that has yet to be taken. StepIfAsked takes it.
func (g *Guard) AskForStep() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asked = g.own().Length + 1
	return g.asked
}

// IsAwaited reports whether a step has been asked for, and no member has stored it.
func (g *Guard) IsAwaited() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.asked > g.noted()
}

// StepIfAsked takes a step that has been asked for. As in Observe, it waits for the last to be known.
func (g *Guard) StepIfAsked() {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch own := g.own(); {
	case own.Length >= g.asked:
	case own.Voters != 1:
		g.branch(1)
	case g.noted() >= own.Length:
		g.step()
	}
}

// Told takes a peer's word that it has stored so many of the node's steps. A handshake does not wait for the disk.
func (g *Guard) Told(peer base.NodeID, steps uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stored[peer] = max(g.stored[peer], min(steps, g.held[peer]))
}

// Durable returns how many steps the node's Account tells of.
func (g *Guard) Durable() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.durable.Length
}
