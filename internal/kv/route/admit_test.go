package route

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

// gateway returns the router of node 1, whose only range is led by a node. Only node 1 answers.
func gateway(leaseholder base.NodeID, cutOff bool) *Router {
	h := bubble{start: time.Now()}
	ranges := new(directory.Map)
	ranges.Learn(&directory.Entry{
		Descriptor: &directory.Descriptor{ID: 1, Span: base.Everything},
		Leased:     true, Publisher: base.Process{Node: leaseholder},
	})
	return New(Config{
		Host: h, Directory: ranges, Limiter: admission.NewLimiter(1, h),
		Answering: func(p base.Process) bool { return p.Node == 1 },
		Running:   func(p base.Process) bool { return p.Node == 1 },
		Wanted:    func(*directory.Descriptor) {},
		CutOff:    func() bool { return cutOff },
	})
}

// offer starts so many commits each millisecond for two seconds. It returns the longest wait of those that were due
// in the first second, and how many ended with an error.
func offer(t *testing.T, r *Router, perMillisecond int, refusal error) (longest time.Duration, refused int64) {
	var mu sync.Mutex
	var count atomic.Int64
	var calls sync.WaitGroup
	for tick := range 2000 {
		for range perMillisecond {
			calls.Go(func() {
				request := rpc.Request{Kind: rpc.Prepare, Footprint: rpc.Footprint{Items: []rpc.Item{{Key: "a"}}}}
				call := &Call{Request: request, Signal: r.cfg.Host.NewSignal()}
				began := time.Now()
				err := r.Admit(t.Context(), call, r.cfg.Limiter.NewTicket(nil))
				if tick >= 1000 {
					return
				}
				if errors.Is(err, refusal) {
					count.Add(1)
				}
				mu.Lock()
				defer mu.Unlock()
				longest = max(longest, time.Since(began))
			})
		}
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	return longest, count.Load()
}

func TestNoneOfManyCallsWithoutALeaseholderOutwaitsItsClient(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		longest, refused := offer(t, gateway(2, false), 1, kv.ErrOverloaded)
		if longest > admission.AnswerWithin || refused != 1000 {
			t.Errorf("%d of 1000 were refused, and the longest wait was %v", refused, longest)
		}
	})
}

func TestWhileLoginsQueueEvenAFewCallsAreRefusedInTime(t *testing.T) {
	for loginsQueue, want := range map[bool]error{true: kv.ErrOverloaded, false: kv.ErrUnavailable} {
		faketime.Test(t, func(t *testing.T) {
			r := gateway(2, false)
			r.cfg.Limiter.SetLoginsQueue(loginsQueue)
			request := rpc.Request{Kind: rpc.Prepare, Footprint: rpc.Footprint{Items: []rpc.Item{{Key: "a"}}}}
			call := &Call{Request: request, Signal: r.cfg.Host.NewSignal()}
			began := time.Now()
			err := r.Admit(t.Context(), call, r.cfg.Limiter.NewTicket(nil))
			if waited := time.Since(began); !errors.Is(err, want) || loginsQueue != (waited <= admission.AnswerWithin) {
				t.Errorf("with logins in a queue %v, a lone call ended after %v in %v", loginsQueue, waited, err)
			}
		})
	}
}

// The leaseholder comes back just before the first calls would be refused, and has no credit for most of them.
func TestAWaitForALeaseholderShortensTheWaitForCredits(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		r := gateway(2, false)
		back := time.Now().Add(admission.MaxWait - 20*time.Millisecond)
		r.cfg.Answering = func(base.Process) bool { return time.Now().After(back) }
		longest, _ := offer(t, r, 2, kv.ErrOverloaded)
		if longest > admission.AnswerWithin+admission.MaxWait/4 {
			t.Errorf("the longest wait was %v", longest)
		}
	})
}

// The first calls are admitted and never end, as their commits find no majority.
func TestABusyNodeThatIsCutOffSendsItsClientsAway(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		longest, refused := offer(t, gateway(1, true), 1, kv.ErrUnavailable)
		if longest > 0 || refused != 1000-busyClients {
			t.Errorf("%d of 1000 were refused, and the longest wait was %v", refused, longest)
		}
	})
}

// Nothing follows the burst, so the refusals alone bring the crowd down to its limit.
func TestNoneOfABurstWithoutALeaseholderOutwaitsItsClient(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		r := gateway(2, false)
		began := time.Now()
		var calls sync.WaitGroup
		for i := range 2 * 256 {
			calls.Go(func() {
				time.Sleep(time.Duration(i) * 100 * time.Microsecond)
				request := rpc.Request{Kind: rpc.Prepare, Footprint: rpc.Footprint{Items: []rpc.Item{{Key: "a"}}}}
				call := &Call{Request: request, Signal: r.cfg.Host.NewSignal()}
				_ = r.Admit(t.Context(), call, r.cfg.Limiter.NewTicket(nil))
			})
		}
		calls.Wait()
		if took := time.Since(began); took > admission.AnswerWithin {
			t.Errorf("the last was answered after %v", took)
		}
	})
}

func TestAShorthandedNodeSendsOnlyThoseAwayThatItRefuses(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		r := gateway(1, false)
		r.cfg.Shorthanded = func() bool { return true }
		r.cfg.Limiter.SetLoginsQueue(true)
		_, refused := offer(t, r, 1, kv.ErrShorthanded) // no call gives its credit back
		if want := 1000 - r.cfg.Limiter.Stats().AdmissionWindow; refused != want {
			t.Errorf("%d were sent away, where %d found no credit", refused, want)
		}
	})
}

// Another region's gateway would find the range as busy, and a pool that left this node would take all its payments along.
func TestARefusalNamesABusyRangeAndSendsNoClientAway(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		r := limitedRouter(0)
		r.cfg.Shorthanded = func() bool { return true }
		limiter := r.cfg.Limiter
		limiter.SetLoginsQueue(true)
		var err error
		var ticket *admission.Ticket
		for range 100 { // no commit ends
			ticket = limiter.NewTicket(nil)
			if err = r.Explain(ticket, ticket.Acquire(t.Context(), []base.NodeID{2}, 7)); err != nil {
				break
			}
			ticket.NoteCommit([]admission.Share{{Node: 2, Range: 7, Took: admission.CreditLife}})
		}
		if !errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrShorthanded) || !strings.Contains(err.Error(), "range 7 is busy") {
			t.Errorf("the refusal is %v", err)
		}
	})
}
