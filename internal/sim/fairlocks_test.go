package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// lockHolder is the client of one transaction. It only counts the times that it is asked to give way.
type lockHolder struct {
	party base.Party
	asked int
	end   func()
}

func (h *lockHolder) Took(int64)                              {}
func (h *lockHolder) Reclaim(int64, int64, func() int64) bool { return false }
func (h *lockHolder) Party() base.Party                       { return h.party }
func (h *lockHolder) GiveWay()                                { h.asked++ }

func TestAnIdleHolderOfALeaseholdersMemoryGivesWayToASmallerOne(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.LockBytes = 1 << 20 }, func(c *cluster) {
		gateways := without(c.nodes, c.pin(world.USEast))
		serial := 0
		// lock locks so many keys of 4 KB, and leaves the transaction open.
		lock := func(n *node, party base.Party, keys int) (*lockHolder, error) {
			h := &lockHolder{party: party}
			serial++
			return h, c.runIn(n, "the locks are answered", func() error {
				txn := n.DB().Begin(kv.Options{Holder: h})
				h.end = func() { n.process.Go(txn.Rollback) }
				var ops []kv.Op
				for i := range keys {
					key := base.Key(fmt.Sprintf("y%d-%03d%s", serial, i, strings.Repeat("x", 4000)))
					ops = append(ops, kv.Op{Kind: kv.Lock, Key: key})
				}
				return txn.Statement(t.Context(), func() error { return txn.Do(t.Context(), ops) })
			})
		}
		app, other, admin := base.Party{Role: 1}, base.Party{Role: 2}, base.Party{Role: 3, Superuser: true}
		for _, round := range []struct {
			name     string
			party    base.Party
			holdings []int // the first is the largest
			moves    bool  // the lease does, before the smaller transaction comes
			givesWay bool
		}{
			{"one of another role", other, []int{200}, false, true},
			{"one of the same role", app, []int{200}, false, true},
			{"many of another role", other, []int{80, 76, 76, 60}, false, true},
			{"many of the same role", app, []int{80, 76, 76, 60}, false, false},
			{"a superuser's", admin, []int{200}, false, false},
			{"the database's own", base.Party{}, []int{200}, false, false},
			{"many that another leaseholder granted", other, []int{80, 76, 76, 60}, true, true},
		} {
			var holders []*lockHolder
			for i, keys := range round.holdings {
				h, err := lock(gateways[i%2], round.party, keys)
				if err != nil {
					c.fail("%s: a holder got %v", round.name, err)
				}
				holders = append(holders, h)
			}
			if round.moves {
				c.pin(world.USCentral)
			}
			smaller, err := lock(gateways[2], app, 80)
			if round.givesWay && err != nil || !round.givesWay && !errors.Is(err, kv.ErrOutOfMemory) {
				c.fail("%s: the smaller transaction got %v", round.name, err)
			}
			c.pass(6 * second) // a hog is asked again, since a question may be lost
			for i, h := range append(holders, smaller) {
				if isHog := i == 0 && round.givesWay; isHog && h.asked < 2 || !isHog && h.asked > 0 {
					c.fail("%s: transaction %d was asked %d times to give way", round.name, i, h.asked)
				}
				h.end()
			}
			c.pass(second)
		}
	})
}
