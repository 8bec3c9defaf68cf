package sim

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// inTurn makes one statement of several.
func inTurn(parts ...statement) statement {
	return func(s *session) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			err = parts[i](s)
		}
		return err
	}
}

func fencing(span base.Span) statement {
	return func(s *session) error {
		_, err := s.txn.Fence(s.ctx, []kv.KeySet{{Span: span}})
		return err
	}
}

func reserving(span base.Span) statement {
	return func(s *session) error {
		_, err := s.txn.Reserve(s.ctx, []kv.KeySet{{Span: span}}, false)
		return err
	}
}

// rewritingScanned writes each row of a span that the statement has scanned, with no lock.
func rewritingScanned(span base.Span) statement {
	return func(s *session) error {
		for _, step := range s.unseen {
			for _, r := range step.Rows {
				if span.Contains(r.Key) {
					s.put(r.Key, s.c.newRow((row.Find(r.Row, balance).Int+7)%30))
				}
			}
		}
		return nil
	}
}

// jobSpan returns a span that is not empty, and a key in it.
func (c *cluster) jobSpan() (base.Span, base.Key) {
	key := c.key()
	span := oneOf(c.rand, accounts, c.span(), c.span())
	if !span.Contains(key) || c.oneIn(3) {
		span = base.Prefix(key)
	}
	return span, key
}

// jobPause is a job's own work, for which the writers of its spans rightly wait. Two long ones in a row would use up the
// time for a recovery with no fault at all, so one that begins while a recovery is timed is short.
func (c *cluster) jobPause() statement {
	length := upTo(c.rand, oneOf(c.rand, 10*ms, 300*ms, 300*ms, 6*second))
	return func(s *session) error {
		if c.timingRecovery {
			return pausing(min(length, 300*ms))(s)
		}
		return pausing(length)(s)
	}
}

// fencedJob changes all the rows of a span.
func fencedJob(c *cluster, o *order) {
	span, _ := c.jobSpan()
	o.speculative = false
	o.whole = true
	o.statements = []statement{inTurn(fencing(span), scanning(span, 0, false), c.jobPause(), rewritingScanned(span))}
}

// reservedJob reads anywhere, and commits at its snapshot. Now and then it strays from its reservation.
func reservedJob(c *cluster, o *order) {
	span, key := c.jobSpan()
	if c.oneIn(8) {
		key = c.key()
	}
	o.speculative = false
	o.whole = true
	o.key = ""
	vouched := inTurn(vouching([]base.Span{accounts}, 100, kv.Wait), scanningInPieces(accounts))
	o.statements = []statement{
		inTurn(reserving(span), oneOf(c.rand, vouched, scanning(accounts, 0, false), c.reading())),
		c.jobPause(),
		oneOf(c.rand, c.reading(), changing(false, c.anyAccount(), new(row.Delta))),
		oneOf(c.rand, overwriting(key), inserting(key), deleting(key), changing(false, key, c.add(c.amount())),
			inTurn(scanning(span, 0, false), rewritingScanned(span))),
	}
}

// runWithBatchJobs runs a seed in which about a fifth of the transactions are such jobs.
func runWithBatchJobs(seed uint64) Result {
	p := randomPlan(seed)
	for range 1 + len(p.programs)/8 {
		p.programs = append(p.programs, reservedJob, oneOfTwo(seed, reservedJob, fencedJob))
	}
	p.programs = append(p.programs, oneOfTwo(seed/2, reporting, ingestion))
	return run(seed, p)
}

func oneOfTwo[T any](seed uint64, even, odd T) T { return [...]T{even, odd}[seed%2] }

// TestBatchJobsAmongOtherTransactions takes -seeds and -first, and runs a quarter as many as TestSeeds.
func TestBatchJobsAmongOtherTransactions(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(*first, (*seeds+3)/4, runWithBatchJobs, func(seed uint64, r Result) bool {
		if r.Err != nil {
			headline, _, _ := strings.Cut(r.Err.Error(), "\n\n")
			t.Errorf("seed %d: %.2000s", seed, headline)
		}
		return r.Err == nil
	})
}

// payUntil sends a payment from some region every 50 ms until a job has ended, and returns them. In between it calls meanwhile.
func (c *cluster) payUntil(job func() *call, meanwhile func(round int)) (_ *call, payments []*call) {
	var k *call
	for round := 0; k == nil || !k.ended(); round++ {
		if round == 10 {
			k = job()
		}
		payment := &order{whole: c.oneIn(2), prompt: true, statements: []statement{adding("a0"), adding("d0")}}
		payments = append(payments, c.send(oneOf(c.rand, c.nodes...), payment))
		meanwhile(round)
		c.pass(50 * ms)
	}
	return k, payments
}

var payers, saved = base.Span{Start: "a", End: "e"}, base.Span{Start: "f", End: "g"}

func (c *cluster) sendJob(n *node, parts ...statement) *call {
	return c.send(n, &order{prompt: true, statements: []statement{inTurn(parts...)}})
}

func TestAFencedJobWinsBesidePaymentsAndThroughASplit(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "d0"))
		c.splitAt(c.nodes[0], "c")
		gateway := c.pin(world.USEast)
		job, _ := c.payUntil(func() *call {
			return c.sendJob(gateway, fencing(payers), scanning(payers, 0, false), pausing(3*second), rewritingScanned(payers))
		}, func(round int) {
			if round == 30 {
				c.splitAt(gateway, "b5", "d5")
			}
		})
		c.mustEndWith(job, nil)
	})
}

func TestAReservedJobStopsNoPayment(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "d0"))
		c.pin(world.USEast)
		job, payments := c.payUntil(func() *call {
			return c.sendJob(c.nodes[0], reserving(saved), scanning(payers, 0, false), pausing(5*second), overwriting("f0", "f9"))
		}, func(int) {})
		c.mustEndWith(job, nil)
		for _, k := range payments[:len(payments)-30] {
			if !k.done || k.err != nil {
				c.fail("%v has waited for the job", k.record)
			}
		}
	})
}

// The history's check finds any reader that has missed the job's writes.
func TestAReservationOutlivesItsLeaseholderAndASplit(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		holder, gateway := c.pin(world.USEast), c.in(world.EUWest)[0]
		job := c.sendJob(gateway, reserving(saved), scanning(accounts, 0, false), pausing(5*second), overwriting("f0", "f9"))
		c.pass(second)
		c.splitAt(gateway, "f5")
		c.kill(holder)
		c.pass(3 * second)
		for _, staleness := range []time.Duration{0, 2 * second} {
			c.send(c.in(world.USWest)[0], &order{staleness: staleness, statements: []statement{scanning(saved, 0, false)}})
		}
		c.mustEndWith(job, nil)
	})
}

func TestAReservationEndsBeforeItsReadersGiveUp(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		reader := c.pin(world.USEast)
		for _, dies := range []bool{false, true} {
			gateway := c.in(world.EUWest)[0]
			job := c.sendJob(gateway, reserving(saved), pausing(12*second), overwriting("f0"))
			c.pass(second)
			if dies {
				c.kill(gateway)
			}
			c.mustEndWith(c.send(reader, &order{statements: []statement{scanning(saved, 0, false)}}), nil)
			if !dies {
				c.mustEndWith(job, kv.ErrConflict)
			}
		}
	})
}

// The reader has its record where the job is to write, and gets its timestamp later, from a range that is slow.
func TestAReservationDoesNotPassACommitUnderWay(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		slow, gateway := c.pinSpan(payers, world.EUCentral), c.pinSpan(saved, world.USEast)
		hesitant := inTurn(doing(kv.Op{Key: "f0"}), pausing(second), overwriting("a0"))
		reader := c.sendJob(gateway, hesitant)
		c.pass(950 * ms)
		c.Partition(ids([]*node{gateway}), ids([]*node{slow}), world.Hold)
		c.pass(150 * ms)
		job := c.sendJob(gateway, reserving(saved), pausing(3*second), overwriting("f0"))
		c.pass(200 * ms)
		c.Heal()
		c.within(patience, "both end", func() bool { return reader.ended() && job.ended() })
	})
}

// mustReserve fails unless it gets its reservation.
func mustReserve(span base.Span, yields bool) statement {
	return func(s *session) error {
		isReserved, err := s.txn.Reserve(s.ctx, []kv.KeySet{{Span: span}}, yields)
		if !isReserved {
			s.c.fail("the reservation was refused: %v", err)
		}
		return err
	}
}

func TestAReservationOutwaitsAReadLease(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustEndWith(c.sendJob(c.leaseRates(), mustReserve(rates, false), overwriting("r0")), nil)
	})
}

func TestAReservationThatYieldsHoldsUpNoReader(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		gateway := c.pin(world.USEast)
		c.mustEndWith(c.sendJob(gateway, mustReserve(saved, true), pausing(4*second), overwriting("f0")), nil)
		c.pass(second)
		job := c.sendJob(gateway, mustReserve(saved, true), pausing(4*second), overwriting("f0"))
		c.pass(second)
		read := c.sendJob(gateway, scanning(saved, 0, false))
		c.within(second, "the read ends", read.ended)
		c.mustEndWith(job, kv.ErrConflict)
	})
}

// Both of the job's rows are in one range. At its snapshot, its write would come before a commit that has not seen it.
func TestAJobThatWritesOutsideItsReservationDoesNotCommitInThePast(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		gateway := c.pin(world.USEast)
		c.commitNow(gateway, writing(10, "a0"))
		job := c.sendJob(gateway, mustReserve(saved, false), getting("a0"), pausing(2*second), overwriting("a0", "f0"))
		c.pass(second)
		c.mustEndWith(c.sendJob(gateway, getting("a0"), overwriting("b0")), nil)
		c.mustEndWith(job, kv.ErrConflict)
	})
}
