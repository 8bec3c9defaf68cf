//go:build planted

package clock

import (
	"testing"

	"regionfast/internal/check/planted"
)

// plantedBugs each take one rule out of the protocol.
var plantedBugs = []struct{ name, file, right, wrong string }{
	{"earliest from two slots", "bounds.go", "lows[n-majority]", "lows[n-majority+1]"},
	{"latest from two slots", "bounds.go", "highs[majority-1]", "highs[majority-2]"},
	{"drift of one clock only", "doc.go", "Drift = 1000", "Drift = 200"},
	{"drift without slewing", "doc.go", "Drift = 1000", "Drift = 400"},
	{"expiry from arrival", "bounds.go", "v.reply.asked + expiry", "max(v.reply.asked, v.bounds.at) + expiry"},
	{"time above the ceiling", "bounds.go", "b.high <= s.ceiling", "true"},
	{"ceiling of one slot", "bounds.go", "ceilings[n-majority]", "ceilings[n-1]"},
	{"reply to an earlier run", "machine.go", "msg.run == m.self.Incarnation && msg.asked <= now && now < msg.asked+expiry", "true"},
	{"keeper does not wait", "server.go", "s.quietUntil = now + outlastExpiry", "s.quietUntil = now"},
	{"keeper does not tell three", "server.go", "v.speaking && v.reply.servers.holders[i] == m.holders[i]", "v.speaking"},
	{"keeper starts below latest", "server.go", "m.views.span(now, anew).high", "m.views.span(now, anew).low"},
	{"keeper never slews", "server.go", "m.counter.steer(now, median.Sub(own))", "m.counter.steer(now, 0)"},
	{"replaced keeper counts", "moves.go", "m.leaveSeat(i)", "m.seats[i] = seat{}"},
	{"one keeper moves a slot", "moves.go", "agreed.size() < majority", "agreed.size() < 1"},
	{"a moving slot answers for nothing", "cold.go", "range m.tenures(i) {", "range m.holders[i : i+1] {"},
	{"a doubted disk did not speak", "cold.go", "!stored.sure() || t.generation < stored.sureFrom[i]", "false"},
	{"a former keeper need not agree", "cold.go", "case !counts(reply):", "case t == m.holders[i] && !counts(reply):"},
	{"doubt is ignored", "service.go", "if cfg.Recovering {", "if false {"},
	{"doubt is not stored", "service.go", "if !needed {", "if !needed || s.recoveringUnsaved && func() bool { s.step(func(now time.Duration) { s.recoveringUnsaved = false; s.m.saved(now, d) }); return true }() {"},
	{"cold start from two", "cold.go", "accounted.size() >= majority", "accounted.size() >= majority-1"},
	{"cold start from any three", "cold.go", " || (slots|lost).size() < Seats", ""},
	{"cold start from one old disk", "cold.go", "m.cold.forced || !m.crowded() && lost == 0", "true"},
	{"cold start does not wait", "cold.go", "c.openAt = now + outlastExpiry", "c.openAt = now"},
	{"cold start does not jump", "cold.go", "m.ceiling.Add(ColdJump)", "m.ceiling"},
	{"old era goes on", "machine.go", "reply.speaking.has(i) && reply.servers.epoch == m.epoch", "reply.speaking.has(i)"},
	{"an outdated witness counts", "boots.go", "!reply.confirmed && m.boots.of(node).after(reply.boot)", "false"},
	{"a stray boot stays the highest", "machine.go", "m.outbid(now)", ""},
	{"a bid is taken before it is stored", "boots.go", "v.reply.pollerBoot == m.bid", "true"},
	{"time before the boot is stored", "boots.go", "m.confirmed || reply.pollerBoot == m.boot", "true"},
	{"cold start before the boots are stored", "cold.go", "r.holderBoots == boots", "(r.holderBoots == boots || true)"},
	{"latest may fall", "service.go", "raise(&s.latest, max(t.Latest, t.Earliest))", "max(t.Latest, t.Earliest)"},
}

// TestPlantedBugs builds the package with each bug in turn, and demands that its other tests fail.
//
//	go test -tags planted -run TestPlantedBugs -v ./internal/cluster/clock
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			planted.Build(t, bug.file, bug.right, bug.wrong).MustFail(t)
		})
	}
}

func TestPlantedBugsStillFit(t *testing.T) {
	for _, bug := range plantedBugs {
		planted.Source(t, bug.file, bug.right)
	}
}
