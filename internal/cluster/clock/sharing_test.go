package clock

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

type batchingNetwork struct {
	host.Network
	gaps map[base.NodeID]time.Duration

	beforeFrame func()
	sent        int
}

func (n *batchingNetwork) FrameGap(with base.NodeID) time.Duration { return n.gaps[with] }

func (n *batchingNetwork) BeforeFrame(_ base.NodeID, do func()) bool {
	n.beforeFrame = do
	return true
}

func (n *batchingNetwork) Send(base.NodeID, host.Class, host.Port, []byte) { n.sent++ }

func TestAllWhoComeBetweenTwoFramesShareTheRoundThatLeavesWithTheSecond(t *testing.T) {
	network := &batchingNetwork{}
	now := time.Millisecond
	s := New(Config{Host: host.Machine{}, Network: network, Monotonic: func() time.Duration { return now }})
	r := &s.rounds
	r.witnesses = []base.NodeID{2, 3}
	r.panel.neighbours = r.witnesses
	arrive := func() {
		for range 4 {
			now += sharedRoundGap
			s.addWaiter(s.Moment())
		}
	}
	for frames := 1; frames < 4; frames++ {
		arrive()
		network.beforeFrame()
		if network.sent != 2*frames || r.wanted >= s.Moment() {
			t.Fatalf("%d frames had %d questions; some waiter has none: %v", frames, network.sent, r.wanted >= s.Moment())
		}
	}
	arrive()
	now = r.sharing.frameDue
	s.tendIfDue()
	if r.wanted >= s.Moment() {
		t.Error("a frame that does not come holds the round up")
	}
}

func TestASharedRoundMayBeSlowOnlyAsFarAsItsFramesAreHeld(t *testing.T) {
	const trip = 13 * time.Millisecond
	for gap, works := range map[time.Duration]bool{time.Millisecond: false, 6 * time.Millisecond: true} {
		gaps := map[base.NodeID]time.Duration{2: time.Millisecond, 3: gap, 4: time.Second}
		s := &Service{cfg: Config{Network: &batchingNetwork{gaps: gaps}}}
		s.rounds.witnesses = []base.NodeID{2, 3}
		sharing := &s.rounds.sharing
		sharing.begin(time.Second)
		sharing.end(&round{shared: true, slack: s.slackOf(true)}, trip)
		if got := sharing.works(time.Second + sharingPatience); got != works {
			t.Errorf("with a witness's frames %v apart, a round of %v is taken for quick: %v", gap, trip, got)
		}
	}
}
