package route

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

// limitedRouter returns a router whose one leaseholder, node 2, takes some time over each request.
func limitedRouter(takes time.Duration) *Router {
	h := bubble{start: time.Now()}
	l := newLeaseholder(h)
	l.serve = func(q *rpc.Request) { l.reply(takes, rpc.Reply{ID: q.ID}) }
	r := l.router
	r.cfg.Limiter = admission.NewLimiter(1, h)
	r.cfg.Answering = func(base.Process) bool { return true }
	r.cfg.CutOff = func() bool { return false }
	return r
}

func (r *Router) admitAndDo(t *testing.T, call *Call, ticket *admission.Ticket) {
	call.Signal = r.cfg.Host.NewSignal()
	err := r.Admit(t.Context(), call, ticket)
	if err == nil {
		err = r.Do(t.Context(), call, Handlers{})
	}
	if err != nil {
		t.Error(err)
	}
}

func TestALateCommitKeepsItsCreditsOnlyWhileItsLeaseholdersAnswer(t *testing.T) {
	for answers, want := range map[bool]int{true: 1, false: 0} {
		faketime.Test(t, func(t *testing.T) {
			r := limitedRouter(3 * admission.CreditLife)
			silentFrom := time.Now().Add(time.Millisecond)
			r.cfg.Answering = func(base.Process) bool { return answers || time.Now().Before(silentFrom) }
			time.AfterFunc(2*admission.CreditLife, func() {
				if held := r.cfg.Limiter.OwnCreditsInUse(); held != want {
					t.Errorf("it holds %d credits, where its leaseholder answers pings: %t", held, answers)
				}
			})
			r.admitAndDo(t, overThreeRanges(rpc.Prepare, 0), r.cfg.Limiter.NewTicket(nil))
			if held := r.cfg.Limiter.Stats().AdmissionCredits; held != 0 {
				t.Errorf("%d credits outlast the call", held)
			}
			time.Sleep(time.Second) // for the watcher to end
		})
	}
}

func TestACallBeforeThePreparesDoesNotGiveTheirCreditsAway(t *testing.T) {
	for takes, want := range map[time.Duration]int64{admission.CreditLife / 5: 2, 2 * admission.CreditLife: 0} {
		faketime.Test(t, func(t *testing.T) {
			r := limitedRouter(takes)
			ticket := r.cfg.Limiter.NewTicket(nil)
			prepares := overThreeRanges(rpc.Prepare, 0)
			if err := r.Admit(t.Context(), prepares, ticket); err != nil {
				t.Fatal(err)
			}
			prepares.LeaveCredits()
			first := overThreeRanges(rpc.Recheck, 0)
			first.BeforePrepares = true
			r.admitAndDo(t, first, ticket)
			if held := r.cfg.Limiter.Stats().AdmissionCredits; held != want {
				t.Errorf("after a call of %v the ticket has %d credits", takes, held)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestARetryIsRefusedBeforeItRunsWhileItsLeaseholderIsFull(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		r := limitedRouter(0)
		limiter := r.cfg.Limiter
		signal := r.cfg.Host.NewSignal()
		// try reports whether a transaction's statements have run, and how its admission has ended.
		try := func(fingerprint uint64, grant int) (ran bool, err error) {
			limiter.TakeGrant(2, grant)
			ticket := limiter.NewTicket(func() uint64 { return fingerprint })
			defer func() { ticket.End(err == nil) }()
			if err := r.Enter(t.Context(), ticket, signal); err != nil {
				return false, err
			}
			return true, r.Admit(t.Context(), overThreeRanges(rpc.Prepare, 0), ticket)
		}
		for i, step := range []struct {
			fingerprint uint64
			grant       int
			runs        bool
			ends        error
		}{
			{7, 0, true, kv.ErrOverloaded},
			{7, 0, false, kv.ErrOverloaded},
			{7, 0, false, kv.ErrOverloaded},
			{7, 1, true, nil},
			{8, 0, true, kv.ErrOverloaded},
		} {
			if ran, err := try(step.fingerprint, step.grant); ran != step.runs || !errors.Is(err, step.ends) {
				t.Errorf("try %d ran: %t, and ended with %v", i, ran, err)
			}
		}
		if held := limiter.Stats().AdmissionCredits; held != 0 {
			t.Errorf("%d credits are still held", held)
		}
	})
}
