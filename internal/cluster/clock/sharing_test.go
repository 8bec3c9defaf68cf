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
}

func (n batchingNetwork) FrameGap(with base.NodeID) time.Duration { return n.gaps[with] }

func TestASharedRoundMayBeSlowOnlyAsFarAsItsFramesAreHeld(t *testing.T) {
	const trip = 13 * time.Millisecond
	for gap, works := range map[time.Duration]bool{time.Millisecond: false, 6 * time.Millisecond: true} {
		gaps := map[base.NodeID]time.Duration{2: time.Millisecond, 3: gap, 4: time.Second}
		s := &Service{cfg: Config{Network: batchingNetwork{gaps: gaps}}}
		s.rounds.witnesses = []base.NodeID{2, 3}
		sharing := &s.rounds.sharing
		sharing.begin(time.Second)
		sharing.end(&round{shared: true, slack: s.slackOf(true)}, trip)
		if got := sharing.works(time.Second + sharingPatience); got != works {
			t.Errorf("with a witness's frames %v apart, a round of %v is taken for quick: %v", gap, trip, got)
		}
	}
}
