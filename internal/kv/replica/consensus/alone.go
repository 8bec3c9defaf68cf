package consensus

import "math"

// A Notary has another node note that this one has got further. A sole voter waits for that before each commit, or its
// disk could go back to before the commit, and nobody would know. Package fork has the steps.
type Notary interface {
	// AskForStep returns the number of a step that comes after all that the log now holds.
	AskForStep() uint64
	// Noted returns the last step that another node has stored, or NoNeed. The owner calls Synced after it has risen.
	Noted() uint64
}

// NoNeed lets a sole voter commit by itself.
const NoNeed = math.MaxUint64

// awaitedStep is a step that lets a sole voter commit up to an index.
type awaitedStep struct{ step, index uint64 }

// parked is a group that has nothing to commit until a step is noted.
type parked struct {
	group *Group
	step  uint64
}

// NeedsNotary reports whether a leader's own disk, though a majority, is not enough for a commit.
func (g *Group) NeedsNotary() bool {
	notary := g.scheduler.Notary
	return g.lead.needed == 0 && notary != nil && g.owner.Members().FewestVoters() == 1 && notary.Noted() != NoNeed
}

// notarized returns how much such a leader may commit of what it has synced, and asks for a step for the rest.
func (g *Group) notarized(synced uint64) uint64 {
	s, awaited := g.scheduler, &g.lead.awaited
	if awaited.index <= g.commit {
		*awaited = awaitedStep{s.Notary.AskForStep(), synced}
		s.parked = append(s.parked, parked{g, awaited.step})
	}
	if s.Notary.Noted() < awaited.step {
		return g.commit
	}
	return awaited.index
}

// unpark schedules the groups whose steps have been noted.
func (s *Scheduler) unpark() {
	noted := s.Notary.Noted()
	waiting := s.parked[:0]
	for _, p := range s.parked {
		if p.step > noted {
			waiting = append(waiting, p)
		} else if p.group.running {
			p.group.schedule()
		}
	}
	clear(s.parked[len(waiting):])
	s.parked = waiting
}
