package clock

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// A small cluster waits for a silent node until that has lost its time (loans.go). One that ends in good order spares it
// the wait: it gives its time up for good, and says how far that had come.

// Leave ends this process's time, and tells the other time servers and its witnesses.
func (s *Service) Leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.left = true
	s.reading.Store(&reading{})
	farewell := timeAnswer{past: s.Past()}
	farewell.Code(s.beginMessage(farewellTag))
	for _, node := range s.rounds.panel.candidates(slices.Clone(s.rounds.witnesses), 0) {
		s.sendMessage(s.cfg.AnyWay, node, host.Control)
	}
}

func (s *Service) takeFarewell(from base.Process, farewell timeAnswer) {
	s.NotePast(farewell.past)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.m.loans.end(from.Node)
	s.m.loansAbroad.end(from)
	if c := s.m.contacts[from.Node]; c.loan.run == from.Incarnation {
		c.loan.until = 0
		s.m.contacts[from.Node] = c
	}
	s.rounds.panel.gone = from
	s.tendBy(s.cfg.Monotonic())
}
