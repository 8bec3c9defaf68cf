package priority_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/sim/world"
)

const (
	ms       = time.Millisecond
	runTime  = 5 * time.Second
	settling = 3 * time.Second
)

// node is a simulated process with a scheduler.
type node struct {
	*world.Process
	w         *world.World
	scheduler *priority.Scheduler
	load      priority.Load

	longestWait time.Duration // of a short transaction, once the shares have settled
}

// newNode returns a process with so many cores, of which its scheduler is told that it may use a quota.
func newNode(t *testing.T, cores int, quota float64) *node {
	n := &node{w: world.New(1)}
	t.Cleanup(n.w.Close)
	n.Process = n.w.Start(1, world.USEast)
	n.SetCPU(world.CPU{Cores: cores})
	n.scheduler = priority.NewScheduler(n.Process, quota)
	n.Go(func() {
		for {
			n.load.CoreWait = n.oversleep(25 * ms)
			n.load.Used = n.CPUTime()
			n.scheduler.Observe(n.load)
		}
	})
	return n
}

func (n *node) oversleep(d time.Duration) time.Duration {
	due := n.w.Now() + d
	_ = host.Sleep(context.Background(), n, d)
	return n.w.Now() - due
}

// serve starts short transactions that take so many cores.
func (n *node) serve(cores float64) {
	n.load.Serving = true
	n.w.Every(ms, func() {
		due := n.w.Now()
		n.Go(func() {
			n.Compute(time.Duration(cores * float64(ms)))
			if due > settling {
				n.longestWait = max(n.longestWait, n.w.Now()-due)
			}
		})
	})
}

// query starts endless statements in a line. After the run, the result is the cores that they have had.
func (n *node) query(sessions int, line priority.Line, mayRest bool) *float64 {
	const tick = 20 * time.Microsecond
	cores := new(float64)
	for range sessions {
		work := n.scheduler.NewWork(func() (priority.Line, bool) { return line, mayRest })
		n.Go(func() {
			for {
				n.Compute(tick)
				if n.w.Now() > settling {
					*cores += float64(tick) / float64(runTime)
				}
				work.Tick(context.Background())
			}
		})
	}
	return cores
}

// run lets the shares settle, and then lets runTime pass.
func (n *node) run() { n.w.Run(settling + runTime) }

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.15*want {
		t.Errorf("%s had %.2f cores, want about %.2f", what, got, want)
	}
}

func TestBulkWorkGetsWhatTransactionsLeave(t *testing.T) {
	for _, c := range []struct{ transactions, bulk float64 }{{0.05, 0.89}, {0.4, 0.49}, {0.8, 0.1}} {
		n := newNode(t, 1, 1)
		n.serve(c.transactions)
		bulk := n.query(16, priority.Line{}, true)
		n.run()
		near(t, "bulk work", *bulk, c.bulk)
		if n.longestWait > 15*ms {
			t.Errorf("at a load of %.2f, a transaction waited for %v", c.transactions, n.longestWait)
		}
	}
}

func TestWorkThatMayNotRestDelaysTransactions(t *testing.T) {
	n := newNode(t, 1, 1)
	n.serve(0.4)
	n.query(16, priority.Line{}, false)
	n.run()
	if n.longestWait < 150*ms {
		t.Errorf("behind sixteen time slices, a transaction waited only for %v", n.longestWait)
	}
}

func TestBulkWorkFillsANodeThatHasNothingElse(t *testing.T) {
	for _, sessions := range []int{1, 16} {
		n := newNode(t, 4, 4)
		bulk := n.query(sessions, priority.Line{}, true)
		n.run()
		if want := float64(min(sessions, 4)); *bulk < 0.97*want {
			t.Errorf("%d sessions had %.2f cores of %.0f", sessions, *bulk, want)
		}
	}
}

func TestBulkWorkKeepsWithinAQuota(t *testing.T) {
	n := newNode(t, 8, 1.5)
	n.serve(0.6)
	bulk := n.query(16, priority.Line{}, true)
	n.run()
	near(t, "bulk work", *bulk, 0.73)
}

func TestRolesDivideTheShareEvenly(t *testing.T) {
	n := newNode(t, 1, 1)
	n.serve(0.4)
	many := n.query(16, priority.Line{ID: 1}, true)
	one := n.query(1, priority.Line{ID: 2}, true)
	n.run()
	near(t, "the role with one session", *one, *many)
	near(t, "both", *one+*many, 0.49)
}

func TestWhatOneRoleLeavesGoesToAnother(t *testing.T) {
	n := newNode(t, 8, 8)
	many := n.query(16, priority.Line{ID: 1}, true)
	one := n.query(1, priority.Line{ID: 2}, true)
	n.run()
	near(t, "the role with one session", *one, 1)
	near(t, "the other", *many, 7)
}

func TestOnlyWorkThatHasRunLongIsBulk(t *testing.T) {
	n := newNode(t, 1, 1)
	var charged []bool
	n.Go(func() {
		work := n.scheduler.NewWork(func() (priority.Line, bool) { return priority.Line{}, true })
		for _, statement := range []struct {
			ticks int
			each  time.Duration
		}{{200, 10 * ms}, {4000, time.Microsecond}, {8000, time.Microsecond}, {4000, time.Microsecond}, {10, 0}} {
			before := n.scheduler.Stats().BulkCPU
			work.Begin()
			for range statement.ticks {
				_ = host.Sleep(context.Background(), n, statement.each)
				work.Tick(context.Background())
			}
			charged = append(charged, n.scheduler.Stats().BulkCPU > before)
		}
	})
	n.run()
	// One that only waits; a short one; a long one; a short one just after that; a tiny one.
	if want := []bool{false, false, true, true, false}; !slices.Equal(charged, want) {
		t.Errorf("these statements were bulk: %v, want %v", charged, want)
	}
}

func TestACancelledStatementEndsItsRest(t *testing.T) {
	n := newNode(t, 1, 1)
	ctx, cancel := context.WithCancel(context.Background())
	ended := false
	n.Go(func() {
		n.scheduler.Pay(ctx, priority.Line{}, ms)
		for range 100 {
			n.Go(func() { n.scheduler.Pay(ctx, priority.Line{}, time.Second) })
		}
		n.oversleep(ms)
		n.Go(func() { n.oversleep(time.Second); cancel() })
		n.scheduler.Pay(ctx, priority.Line{}, ms)
		ended = ctx.Err() != nil
	})
	n.run()
	if !ended {
		t.Error("a rest of 100 s did not end when its statement was cancelled")
	}
}

func TestLoginsAreSlowedOnlyByABacklog(t *testing.T) {
	for backlog, want := range map[bool]float64{false: 1, true: 0.25} {
		n := newNode(t, 1, 1)
		n.load.Backlog = backlog
		for range 8 {
			n.Go(func() {
				for {
					n.scheduler.Login(context.Background(), ms)
					n.Compute(ms)
				}
			})
		}
		began := n.w.Now()
		n.run()
		near(t, "logins", n.CPUTime().Seconds()/(n.w.Now()-began).Seconds(), want)
	}
}

func TestLoginsQueueOnlyWhileManyHaveToWait(t *testing.T) {
	n := newNode(t, 1, 1)
	for _, perSecond := range []int{4, 32, 0} {
		for range 3 {
			for range perSecond {
				n.scheduler.NoteQueuedLogin()
			}
			n.w.Run(900 * ms)
		}
		if got := n.scheduler.LoginsQueue(); got != (perSecond == 32) {
			t.Errorf("with %d waiting in each second, LoginsQueue is %v", perSecond, got)
		}
	}
}

// The node's queues stay short here, as admission keeps them in an overload.
func TestLoginsGetLeastWhileACrowdWaitsForCredits(t *testing.T) {
	n := newNode(t, 1, 1)
	n.load.Serving = true
	var used time.Duration
	n.Go(func() {
		for {
			n.scheduler.Login(context.Background(), ms)
			n.Compute(ms)
			used += ms
		}
	})
	for _, c := range []struct {
		crowded bool
		cores   float64
	}{{true, 0.04}, {false, 1}} {
		n.load.Crowded = c.crowded
		n.load.Backlog = c.crowded
		n.w.Run(settling)
		used = 0
		n.w.Run(runTime)
		near(t, fmt.Sprintf("with a crowd %v, logins", c.crowded), used.Seconds()/runTime.Seconds(), c.cores)
	}
}

// A wait of 10 ms with idle cores is that of a busy host, where a pool must still be able to grow.
func TestAShortWaitSlowsLoginsOnlyOnFullCores(t *testing.T) {
	for _, full := range []bool{false, true} {
		n := newNode(t, 1, 1)
		s := priority.NewScheduler(n, 1)
		n.Go(func() {
			for used := time.Duration(0); ; used += 25 * ms {
				s.Observe(priority.Load{Used: used, CoreWait: 10 * ms, Serving: true, Full: full})
				_ = host.Sleep(context.Background(), n, 25*ms)
			}
		})
		n.w.Run(settling)
		logins := 0
		n.Go(func() {
			for ; logins < 500; logins++ {
				s.Login(context.Background(), ms)
			}
		})
		n.w.Run(time.Second)
		if slowed := logins < 150; slowed != full {
			t.Errorf("with full cores %v, %d logins began in a second", full, logins)
		}
	}
}

func TestBulkWorkYieldsWhenTheCoresAreNotAllThere(t *testing.T) {
	n := newNode(t, 1, 2) // another program has the second
	n.serve(0.6)
	n.query(16, priority.Line{}, true)
	n.run()
	if n.longestWait > 50*ms {
		t.Errorf("a transaction waited for %v", n.longestWait)
	}
}

func TestScansYieldToWaitsOnOtherNodes(t *testing.T) {
	const rows, trip = 50_000, 100 * ms // 30 ms of the ranges' CPU
	for _, c := range []struct {
		load  priority.Load
		cores float64
	}{
		{priority.Load{PeerWait: 10 * ms}, 4.8},
		{priority.Load{Serving: true, PeerWait: ms}, 4.8},
		{priority.Load{Serving: true, PeerWait: 10 * ms}, 0.1},
		{priority.Load{Serving: true, PeerWait: 10 * ms, Peers: 24}, 0.5},
	} {
		n := newNode(t, 1, 1)
		n.load = c.load
		var scanned time.Duration
		for range 16 {
			work := n.scheduler.NewWork(func() (priority.Line, bool) { return priority.Line{}, true })
			n.Go(func() {
				for {
					n.oversleep(trip)
					if n.w.Now() > settling {
						scanned += 30 * ms
					}
					work.AddScanned(context.Background(), rows)
				}
			})
		}
		n.run()
		near(t, fmt.Sprintf("at %+v, scans", c.load), scanned.Seconds()/runTime.Seconds(), c.cores)
	}
}

func TestLoginsGetTheirShareOfTheCoresThatAreReallyThere(t *testing.T) {
	n := newNode(t, 1, 4) // other programs have three
	n.load.Backlog = true
	n.Go(func() { n.Compute(time.Hour) })
	var used time.Duration
	for range 32 {
		n.Go(func() {
			for {
				n.scheduler.Login(context.Background(), ms)
				n.Compute(ms)
				if n.w.Now() > settling {
					used += ms
				}
			}
		})
	}
	n.run()
	near(t, "logins", used.Seconds()/(n.w.Now()-settling).Seconds(), 0.25)
}

func TestTheCollectionOfOldVersionsMakesWayForANewBacklog(t *testing.T) {
	n := newNode(t, 1, 1)
	n.serve(0.8)
	n.load.Backlog = true
	cores := n.query(1, priority.Line{Kind: priority.Collection}, true)
	n.run()
	if *cores == 0 || *cores > 0.03 {
		t.Errorf("it had %.3f cores", *cores)
	}
}

func TestUpkeepOnAFullNodeGetsFromATenthToAHalfByItsUrgency(t *testing.T) {
	for urgency, want := range map[priority.Urgency]float64{0: 0.1, 0.25: 0.2, 0.5: 0.3, priority.MostUrgent: 0.5} {
		n := newNode(t, 2, 1) // the second core keeps the transactions out of its way
		n.serve(0.9)
		var ran time.Duration
		n.Go(func() {
			work := n.scheduler.NewUpkeep(priority.Line{Kind: priority.Upkeep}, func() priority.Urgency { return urgency })
			for {
				const tick = 2 * time.Microsecond
				n.Compute(tick)
				if n.w.Now() > settling {
					ran += tick
				}
				work.Tick(context.Background())
			}
		})
		n.w.Run(runTime)
		if got := ran.Seconds() / (runTime - settling).Seconds(); got < 0.7*want || got > 1.2*want {
			t.Errorf("at an urgency of %v it got %.2f cores, and not about %v", urgency, got, want)
		}
	}
}

func TestOnlyUpkeepThatIsNotUrgentWaitsWhileItIsHeld(t *testing.T) {
	defer priority.HoldUpkeep(false)
	for _, kind := range []string{"upkeep", "urgent upkeep", "statement"} {
		n := newNode(t, 1, 1)
		urgency := priority.MostUrgent
		if kind == "upkeep" {
			urgency = 0.9
		}
		work := n.scheduler.NewUpkeep(priority.Line{Kind: priority.Upkeep}, func() priority.Urgency { return urgency })
		if kind == "statement" {
			work = n.scheduler.NewWork(func() (priority.Line, bool) { return priority.Line{}, true })
		}
		var ran time.Duration
		n.Go(func() {
			for {
				const tick = 2 * time.Microsecond
				n.Compute(tick)
				ran += tick
				work.Tick(context.Background())
			}
		})
		for _, held := range []bool{true, false} {
			priority.HoldUpkeep(held)
			ran = 0
			n.w.Run(time.Second)
			if waited := ran < 10*time.Millisecond; waited != (held && kind == "upkeep") {
				t.Errorf("held: %v; the %s has run for %v", held, kind, ran)
			}
		}
	}
}
