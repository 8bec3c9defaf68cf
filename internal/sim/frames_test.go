package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// On a real cluster, how many messages share a frame depends on how starved its machines are. This counts them in
// simulated time, with no CPU budget. At 15 nodes a region each layout takes some minutes and 3 GB:
//
//	go test ./internal/sim -run TestFramesForATransfer -frames 15 -v -timeout 0
var (
	framesNodes = flag.Int("frames", 0, "run TestFramesForATransfer with so many nodes in each region")
	framesRate  = flag.Float64("frames-rate", 400, "transfers a second for each node there")
)

// frameCounter packs messages into frames as a busy node's transport does: a link writes what has gathered, and its
// next Live frame is at least a millisecond later, or two if it is for another region.
type frameCounter struct {
	writtenAt map[frameLink]time.Duration // of the link's latest frame, which may be in the future
	regionOf  func(base.NodeID) world.Region
	messages  int
	frames    map[string]int // by what their first message is
}

type frameLink struct {
	from, to base.NodeID
	class    host.Class
}

func (f *frameCounter) note(now time.Duration, m world.Message) {
	f.messages++
	link := frameLink{m.From.Node, m.To, m.Class}
	last := f.writtenAt[link]
	if now <= last {
		return
	}
	f.writtenAt[link] = now
	if m.Class == host.Live {
		gap := ms
		if f.regionOf(link.from) != f.regionOf(link.to) {
			gap = 2 * ms
		}
		f.writtenAt[link] = max(now, last+gap)
	}
	switch m = unwrap(m); {
	case isRequest(m):
		f.frames["requests"]++
	case m.Port == host.ReplyPort:
		f.frames["replies"]++
	case replication(m):
		f.frames["replication"]++
	default:
		f.frames["others"]++
	}
}

func TestFramesForATransfer(t *testing.T) {
	if *framesNodes == 0 {
		t.Skip("takes minutes; run it with -frames")
	}
	const warmUp, measured = 1500 * ms, 800 * ms // outcomes are acknowledged up to 1.4 s after the commit
	for name, layout := range map[string]ledgerLayout{
		"apart":    {rangesPerRegion: 200},
		"together": {rangesPerRegion: 400, together: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := &plan{
				limits: replica.DefaultLimits, deadAfter: time.Hour, orphanedAfter: time.Minute,
				syncTime: 2 * ms, hotRows: 1, holdsUnhurried: true,
			}
			for i := range *framesNodes * world.Regions {
				p.nodes = append(p.nodes, world.Region(i%world.Regions))
			}
			p.episodes = []episode{func(c *cluster) {
				rate := *framesRate * float64(len(p.nodes))
				c.settle()
				l := c.openLedger(rate, layout)
				c.pass(5 * second) // until the news of the splits has spread, and pings are no longer hurried
				for _, n := range c.nodes {
					l.openAll(n) // or the clients would still be logging in when the count ends
				}
				l.offer(rate)
				c.pass(warmUp)
				counter := &frameCounter{writtenAt: map[frameLink]time.Duration{}, frames: map[string]int{}}
				counter.regionOf = func(id base.NodeID) world.Region { return c.node(id).region }
				before := len(l.payments)
				c.tap = func(m world.Message) { counter.note(c.Now(), m) }
				c.pass(measured)
				c.tap = nil
				transfers := len(l.payments) - before
				t.Log(counter.report(transfers))
				if counter.messages < 8*transfers { // one range's four followers are each sent a record, and answer
					t.Errorf("only %d messages were counted, so most transfers were not sent", counter.messages)
				}
				l.close()
			}}
			if result := run(*first, p); result.Err != nil {
				t.Errorf("%.2000v", result.Err)
			}
		})
	}
}

func (f *frameCounter) report(transfers int) string {
	each := func(count int) float64 { return float64(count) / float64(transfers) }
	text, frames := "", 0
	for _, kind := range slices.Sorted(maps.Keys(f.frames)) {
		text += fmt.Sprintf(", %s %.1f", kind, each(f.frames[kind]))
		frames += f.frames[kind]
	}
	return fmt.Sprintf("%d transfers, each with %.1f messages in %.1f frames%s",
		transfers, each(f.messages), each(frames), text)
}
