package clock

import (
	"testing"

	"regionfast/internal/base"
)

// An earlier run took a higher boot than this one, and died before it was confirmed.
func TestAConfirmedNodeGetsAboveAStrayBootOnceThreeSeatsHaveStoredThat(t *testing.T) {
	own := boot{count: 4, run: 1}
	stray := boot{count: 4, run: 9}
	m := newMachine(base.Process{Node: 1, Incarnation: 1}, durable{serverTable: spreadSeats(), bootRecord: bootRecord{boot: own}})
	hear := func(stored int, known boot) {
		for seat := 1; seat < Seats; seat++ {
			reply := intactReply(seat)
			reply.speaking.add(seat)
			reply.counter = firstTimestamp
			reply.pollerBoot = own
			if seat <= stored {
				reply.pollerBoot = known
				reply.boots = newBootTable([]nodeBoot{{1, known}})
			}
			m.receive(second, base.Process{Node: base.NodeID(seat + 1)}, reply)
		}
		m.tick(second, nil)
	}
	hear(0, own)
	hear(1, stray)
	for stored := range majority + 1 {
		hear(stored, m.boots.of(1))
		if above := m.boot.after(stray); above != (stored == majority) {
			t.Errorf("%d seats have stored a higher boot, and its own is %v", stored, m.boot)
		}
	}
	if m.out.outdated || m.boots.of(1) != m.boot {
		t.Errorf("its boot is %v and the highest is %v, so a restart would put it in doubt", m.boot, m.boots.of(1))
	}
}
