package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
)

func TestALazyDeadlineEndsAsAPlainOneDoes(t *testing.T) {
	first := rand.Uint64()
	for seed := first; seed < first+2000 && !t.Failed(); seed++ {
		faketime.Test(t, func(t *testing.T) { compareDeadlines(t, seed) })
	}
}

// compareDeadlines lets one thing end both contexts. If two had by the first look, either would be a right cause.
func compareDeadlines(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	parent, cancelParent := context.WithCancelCause(context.WithValue(context.Background(), t, seed))
	defer cancelParent(nil)
	deadline := time.Now().Add(time.Second)
	plain, stopPlain := context.WithDeadline(parent, deadline)
	defer stopPlain()
	lazy := &lazyDeadline{parent: parent, deadline: deadline}
	defer lazy.stop()
	pairs := [][2]context.Context{{lazy, plain}}
	looks := []func(context.Context) any{
		func(ctx context.Context) any { return ctx.Err() },
		func(ctx context.Context) any { return context.Cause(ctx) },
		func(ctx context.Context) any { return ctx.Value(t) },
		func(ctx context.Context) any { return fmt.Sprint(ctx.Deadline()) },
		func(ctx context.Context) any {
			select {
			case <-ctx.Done():
				return true
			default:
				return false
			}
		},
	}
	endsAt := random.IntN([]int{3, 80}[seed%2])
	kinds := 1 + random.IntN(len(looks))
	for step := range endsAt + 8 {
		if step == endsAt {
			[]func(){
				func() { time.Sleep(time.Second) },
				func() { cancelParent(errors.New("gone")) },
				func() { stopPlain(); lazy.stop(); time.Sleep(time.Second) },
			}[random.IntN(3)]()
			synctest.Wait()
			kinds = len(looks)
		} else if random.IntN(60) == 0 {
			ofLazy, stopOne := context.WithCancel(lazy)
			defer stopOne()
			ofPlain, stopOther := context.WithCancel(plain)
			defer stopOther()
			pairs = append(pairs, [2]context.Context{ofLazy, ofPlain})
		}
		look, pair := random.IntN(kinds), pairs[random.IntN(len(pairs))]
		if got, want := looks[look](pair[0]), looks[look](pair[1]); got != want {
			t.Fatalf("seed %d, step %d, look %d: got %v, want %v", seed, step, look, got, want)
		}
	}
}
