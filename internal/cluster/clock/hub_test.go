package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"regionfast/internal/base"
)

// Five time servers have counters that are far apart, and change their witnesses at random. Any poll may be lost, and
// either of its ways may take no time. Every set of seats that a node hears gives an Earliest.
func TestAHubAttestsAboveAllThatIsPast(t *testing.T) {
	gains := 0
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var servers [Seats]*machine
		for i := range servers {
			m := newMachine(base.Process{Node: base.NodeID(i + 1)}, durable{})
			for seat := range m.holders {
				m.holders[seat].node = base.NodeID(seat + 1)
			}
			m.seats[i].speaking = true
			m.counter.value = base.Timestamp(time.Hour + time.Duration(r.Int64N(int64(100*ms))))
			servers[i] = m
		}
		var past base.Timestamp
		for now := second; now < 40*second; now += 100 * ms {
			for i, server := range servers {
				if r.IntN(30) == 0 {
					server.naming.wanted = (seatSet(min(r.IntN(8), 1)) | 1<<r.IntN(Seats)) &^ (1 << i) // mostly seat 0
				}
				reply := message{isReply: true, asked: now}
				reply.named, reply.pledged = server.nameWitnesses(now)
				for _, poller := range servers {
					if poller == server || r.IntN(8) == 0 || (i == 0 || poller == servers[0]) && r.IntN(2) == 0 {
						at := server.counter.at(now)
						wayBack, wayOut := time.Duration(r.IntN(2))*40*ms, time.Duration(r.IntN(2))*40*ms
						poller.views[i] = view{reply: reply, speaking: true, bounds: bounds{now, at.Add(-wayBack), at.Add(wayOut)}}
					}
				}
			}
			for _, m := range servers {
				heard := m.views.speaking(now) &^ (1 << r.IntN(2*Seats))
				if heard.size() >= majority {
					past = max(past, m.views.span(now, heard).low)
				}
			}
			for i, m := range servers {
				if !m.running(now) {
					continue
				}
				latest := m.views.span(now, m.views.speaking(now)).high
				if attested := m.abovePast(now, latest); attested < past {
					t.Fatalf("seed %d: at %v, seat %d attests %v below what is past", seed, now, i, past.Sub(attested))
				} else if attested < latest {
					gains++
				}
			}
		}
	}
	if gains < 1000 {
		t.Errorf("a hub attested below its Latest only %d times", gains)
	}
}
