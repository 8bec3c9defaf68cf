package lease

import (
	"testing"
	"time"
)

func TestACandidateThatAdmitsARivalsRequestDoesNotAlsoAskForVotes(t *testing.T) {
	g := newGroup()
	for _, m := range g.replicas[1:] {
		m.lapsing = true
		m.call(m.Tick)
	}
	g.run(300 * time.Millisecond)
	m := g.on(3)
	if c := m.election.campaign; c == nil || c.voting || !c.hasPreVotes(m.situation()) {
		t.Fatal("it has not gathered its pre-votes early")
	}
	var fx Effects
	m.Receive(m.situation(), Message{Kind: Vote, From: g.on(4).id, Term: 3, Log: m.log}, &fx)
	m.lapsed = true
	m.Tick(m.situation(), &fx)
	if fx.Admit.Kind != Vote || fx.StartVote != 0 {
		t.Errorf("it admits %v, and asks for votes in term %d", fx.Admit, fx.StartVote)
	}
}
