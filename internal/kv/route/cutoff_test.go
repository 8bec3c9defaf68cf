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

func TestACommitInDoubtIsGivenUpOnlyToSaveAScarceConnection(t *testing.T) {
	const failover = 1700 * time.Millisecond
	for name, c := range map[string]struct{ keyed, silent, loginsQueue, givenUp bool }{
		"all of it":             {true, true, true, true},
		"no idempotency key":    {false, true, true, false},
		"a slow leaseholder":    {true, false, true, false},
		"connections to be had": {true, true, false, false},
	} {
		faketime.Test(t, func(t *testing.T) {
			r := limitedRouter(failover)
			r.cfg.Limiter.SetLoginsQueue(c.loginsQueue)
			began := time.Now()
			r.cfg.Answering = func(base.Process) bool { return !c.silent || time.Since(began) < 300*time.Millisecond }
			call := overThreeRanges(rpc.Prepare, 0)
			call.Signal = r.cfg.Host.NewSignal()
			call.Repeatable = c.keyed
			if err := r.Admit(t.Context(), call, r.cfg.Limiter.NewTicket(nil)); err != nil {
				t.Fatal(err)
			}
			err := r.Do(t.Context(), call, Handlers{})
			took := time.Since(began)
			inTime := errors.Is(err, kv.ErrOverloaded) && took <= admission.AnswerWithin+lastLook && !call.Undelivered()
			if c.givenUp && !inTime || !c.givenUp && err != nil {
				t.Errorf("with %s, the commit ended after %v in %v", name, took, err)
			}
			time.Sleep(2 * failover) // for the watcher to end
		})
	}
}
