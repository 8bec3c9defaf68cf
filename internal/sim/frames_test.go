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
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// On a real cluster, how many messages share a frame depends on how starved its machines are. This counts them in
// simulated time, with no CPU budget. At 15 nodes a region each layout takes some minutes and 3 GB:
//
//	go test ./internal/sim -run TestFramesInALargeCluster -frames 15 -v -timeout 0
var (
	framesNodes = flag.Int("frames", 0, "run TestFramesInALargeCluster with so many nodes in each region")
	framesRate  = flag.Float64("frames-rate", 400, "transfers a second for each node there")
)

// frameCounter packs messages into frames as a busy node's transport does: a link writes what has gathered, and its
// next Live frame is at least a millisecond later, or two if it is for another region.
type frameCounter struct {
	writtenAt                map[frameLink]time.Duration // of the link's latest frame, which may be in the future
	regionOf                 func(base.NodeID) world.Region
	transfers, messages, all int
	frames                   map[string]int // by what their first message is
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
	f.all++
	switch m = unwrap(m); {
	case link.class == host.Control:
		f.frames["control"]++
	case m.Port == host.ClockPort:
		f.frames["witnesses"]++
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

// framesOfALedger offers transfers to a cluster, and counts their frames.
func framesOfALedger(t *testing.T, nodesPerRegion int, ratePerNode float64, layout ledgerLayout, abroad clock.AbroadPolicy) *frameCounter {
	const warmUp, measured = 1500 * ms, 800 * ms // outcomes are acknowledged up to 1.4 s after the commit
	p := &plan{
		limits: replica.DefaultLimits, deadAfter: time.Hour, orphanedAfter: time.Minute,
		syncTime: 2 * ms, hotRows: 1, holdsUnhurried: true, witnessAbroad: abroad,
	}
	for i := range nodesPerRegion * world.Regions {
		p.nodes = append(p.nodes, world.Region(i%world.Regions))
	}
	counter := &frameCounter{writtenAt: map[frameLink]time.Duration{}, frames: map[string]int{}}
	p.episodes = []episode{func(c *cluster) {
		rate := ratePerNode * float64(len(p.nodes))
		c.settle()
		l := c.openLedger(rate, layout)
		c.pass(5 * second) // until the news of the splits has spread, and pings are no longer hurried
		for _, n := range c.nodes {
			l.openAll(n) // or the clients would still be logging in when the count ends
		}
		l.offer(rate)
		c.pass(warmUp)
		counter.regionOf = func(id base.NodeID) world.Region { return c.node(id).region }
		before := len(l.payments)
		c.tap = func(m world.Message) { counter.note(c.Now(), m) }
		c.pass(measured)
		c.tap = nil
		counter.transfers = len(l.payments) - before
		l.close()
	}}
	if result := run(*first, p); result.Err != nil {
		t.Fatalf("%.2000v", result.Err)
	}
	t.Log(counter.report())
	if counter.messages < 8*counter.transfers { // one range's four followers are each sent a record, and answer
		t.Errorf("only %d messages were counted, so most transfers were not sent", counter.messages)
	}
	return counter
}

// The bounds are a tenth above what was counted when they were set.
func TestFramesForATransfer(t *testing.T) {
	slowtest.Skip(t)
	for _, most := range []struct {
		abroad            clock.AbroadPolicy
		frames, onControl float64
	}{{clock.AbroadNever, 14.0, 0.5}, {clock.AbroadByDefault, 15.0, 1.4}} { // a far answer is a frame, and an attestation a record
		f := framesOfALedger(t, 3, 300, ledgerLayout{rangesPerRegion: 12, together: true}, most.abroad)
		if all, control := f.each(f.all), f.each(f.frames["control"]); all > most.frames || control > most.onControl {
			t.Errorf("a transfer takes %.1f frames, %.1f of them on Control; the bounds are %+v", all, control, most)
		}
	}
}

func TestFramesInALargeCluster(t *testing.T) {
	if *framesNodes == 0 {
		t.Skip("takes minutes; run it with -frames")
	}
	for name, layout := range map[string]ledgerLayout{
		"apart":    {rangesPerRegion: 200},
		"together": {rangesPerRegion: 400, together: true},
	} {
		t.Run(name, func(t *testing.T) { framesOfALedger(t, *framesNodes, *framesRate, layout, clock.AbroadByDefault) })
	}
}

func (f *frameCounter) each(count int) float64 { return float64(count) / float64(f.transfers) }

func (f *frameCounter) report() string {
	text := ""
	for _, kind := range slices.Sorted(maps.Keys(f.frames)) {
		text += fmt.Sprintf(", %s %.1f", kind, f.each(f.frames[kind]))
	}
	return fmt.Sprintf("%d transfers, each with %.1f messages in %.1f frames%s",
		f.transfers, f.each(f.messages), f.each(f.all), text)
}
