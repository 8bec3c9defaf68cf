package sim

// One locked or busy row holds up only the payments that use it, even if the executor runs all the others too.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
)

// shoppers is clients whose payments fall due at a fixed rate. Each sends its payment again until it has committed.
type shoppers struct {
	due         map[*order]time.Duration // of the unfinished payments
	longest     time.Duration            // that a finished one has waited
	committedAt []time.Duration
}

// startShoppers has payments fall due at some gateways in turn, for a while.
func (c *cluster) startShoppers(gateways []*node, rate int, length time.Duration, makeUp func() *order) *shoppers {
	p := &shoppers{due: map[*order]time.Duration{}}
	for i := range int(length * time.Duration(rate) / second) {
		c.After(time.Duration(i)*second/time.Duration(rate), func() {
			o := makeUp()
			o.isCounted = true
			p.due[o] = c.Now()
			p.pay(c, gateways[i%len(gateways)], o)
		})
	}
	return p
}

// retried is the errors after which a client sends its payment again. A node that cancels a shipment has lost touch.
var retried = []error{kv.ErrOverloaded, kv.ErrAmbiguous, kv.ErrUnavailable, kv.ErrConflict, context.Canceled}

func (p *shoppers) pay(c *cluster, n *node, o *order) {
	k := c.send(n, o)
	var look func()
	look = func() {
		switch {
		case !k.done:
			c.After(25*ms, look)
		case slices.ContainsFunc(retried, func(err error) bool { return errors.Is(k.err, err) }):
			c.After(100*ms+c.upTo(200*ms), func() { p.pay(c, n, o) })
		case k.err != nil:
			c.fail("a payment has got %v", k.err)
		default:
			p.longest = max(p.longest, c.Now()-p.due[o])
			p.committedAt = append(p.committedAt, c.Now())
			delete(p.due, o)
		}
	}
	look()
}

func (p *shoppers) areDone() bool { return len(p.due) == 0 }

// longestWait includes the payments that are still waiting.
func (p *shoppers) longestWait(now time.Duration) time.Duration {
	longest := p.longest
	for _, due := range p.due {
		longest = max(longest, now-due)
	}
	return longest
}

// payingTo returns the maker of shipped payments to one row.
func payingTo(key base.Key) func() *order {
	return func() *order { return shipped(updating(key, kv.Lock, kv.Wait)) }
}

// idleOnOneCore is idle on nodes whose work takes time.
func idleOnOneCore(p *plan) {
	idle(p)
	p.cores = 1
}

// computing returns the maker of shipped payments to any of some rows, each run of which keeps a core busy.
func (c *cluster) computing(cost time.Duration, keys ...base.Key) func() *order {
	work := func(s *session) error {
		s.process.Compute(cost)
		return nil
	}
	return func() *order { return shipped(updating(oneOf(c.rand, keys...), kv.Lock, kv.Wait), work) }
}

// The rows have more waiters than the executor has room for. When the locks end, those are two seconds' work.
func TestWaitersForLockedRowsHoldUpNoOtherRow(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idleOnOneCore, func(c *cluster) {
		shops := []base.Key{"a0", "a1", "a2", "a3", "a4"}
		for _, shop := range shops {
			c.send(c.nodes[0], teller(7*second, shop))
		}
		c.pass(second)
		waiters := c.startShoppers(c.nodes, 900, 5500*ms, c.computing(300*µs, shops...))
		others := c.startShoppers(c.nodes, 20, 10*second, c.computing(300*µs, "b0"))
		c.pass(10 * second)
		if wait := others.longestWait(c.Now()); wait > second {
			c.fail("a payment to another row has waited for %v", wait)
		}
		c.within(2*second, "all commit", waiters.areDone)
	})
}

// overloadExecutor offers twice what the executor's one core can run, and fails unless that keeps its job and most of
// its rate.
func (c *cluster) overloadExecutor(keyOf func(payment int) base.Key) {
	const cost, length = 2 * ms, 3 * second
	sent := 0
	payments := c.startShoppers(c.nodes[1:], int(2*second/cost), length, func() *order {
		sent++
		return c.computing(cost, keyOf(sent))()
	})
	c.pass(length)
	c.within(2*length, "all commit", payments.areDone)
	for _, sent := range c.shipments {
		if sent.started && sent.executor != c.nodes[0] {
			c.fail("the executor was choked, so that %v took its place", sent.executor)
		}
	}
}

func TestAnExecutorThatIsShortForNoOneRowIsNotChoked(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idleOnOneCore, func(c *cluster) {
		c.overloadExecutor(func(payment int) base.Key { return base.Key(fmt.Sprint("a0/", payment)) })
	})
}

func (c *cluster) countShipped() (count int64) {
	for _, n := range c.nodes {
		count += n.Stats().Shipped
	}
	return count
}

// The merchant's payments take 2 ms each, so it commits 500 a second. It is offered twice that.
func TestABusyRowKeepsItsRateAndHoldsUpNoOtherRow(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		const peak, length = 500, 4 * second
		work := func(s *session) error { return host.Sleep(s.ctx, s.process, second/peak) }
		began := c.Now()
		merchant := c.startShoppers(c.nodes, 2*peak, length, func() *order {
			return shipped(updating("a0", kv.Lock, kv.Wait), work)
		})
		others := c.startShoppers(c.nodes, 50, length, payingTo("b0"))
		c.pass(length / 2)
		before := c.countShipped()
		c.pass(length / 2)
		if shipped := c.countShipped() - before; shipped > peak*3 {
			c.fail("%d payments were shipped in 2 s, so the gateways do not hold the excess back", shipped)
		}
		if wait := others.longestWait(c.Now()); wait > second {
			c.fail("a payment to another row has waited for %v", wait)
		}
		c.within(10*second, "all commit", merchant.areDone)
		const all = 2 * peak * int(length/second)
		lastOfMost := merchant.committedAt[all*9/10] - began - 500*ms // less the trips of the first
		if rate := float64(all*9/10) / lastOfMost.Seconds(); rate < 0.9*peak {
			c.fail("the merchant has committed %.0f payments a second", rate)
		}
		if merchant.longest > length+2*second {
			c.fail("a payment has waited for %v, so the backlog was not served in order", merchant.longest)
		}
	})
}

// On one core, all members wait in one run queue. journal/rows-accounts.md describes this open bug.
func TestARowThatFillsTheExecutorsCoreHoldsUpNoOtherRow(t *testing.T) {
	slowtest.Skip(t)
	var symptom error
	runScenarioUnder(t, 1, 1, idleOnOneCore, func(c *cluster) {
		merchant := c.startShoppers(c.nodes[1:], 1000, 3*second, c.computing(2*ms, "a0"))
		others := c.startShoppers(c.nodes[1:], 20, 3*second, c.computing(ms, "b0"))
		c.pass(3 * second)
		c.within(time.Minute, "all commit", func() bool { return merchant.areDone() && others.areDone() })
		if others.longest > second {
			symptom = fmt.Errorf("a payment to another row has waited for %v", others.longest)
		}
	})
	knownbug.Expect(t, "K59", symptom)
}
