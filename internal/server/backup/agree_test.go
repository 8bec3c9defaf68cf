package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// carelessPlace returns a place whose store ignores If-None-Match, and leaves out the requests that a function refuses.
func carelessPlace(t *testing.T, refuses func(*http.Request) bool) *Archive {
	return opened(t, quirkyStore(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		r.Header.Del("If-None-Match")
		if refuses(r) {
			refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			s3.ServeHTTP(w, r)
		}
	})+"&single_writer=true")
}

func TestOneOfSeveralWritersGetsANameInAStoreThatReplacesFiles(t *testing.T) {
	a := carelessPlace(t, func(*http.Request) bool {
		time.Sleep(rand.N(2 * time.Millisecond))
		return false
	})
	for i := range 8 {
		for _, name := range []string{claimName(i), ringName(i), turnName("cluster", int64(i))} {
			var writers sync.WaitGroup
			errs := make([]error, 3)
			for w := range errs {
				writers.Go(func() { errs[w] = a.putAsIs(t.Context(), name, fmt.Append(nil, w)) })
			}
			writers.Wait()
			stored, err := a.getAsIs(t.Context(), name)
			ok(t, err)
			for w, err := range errs {
				if won := fmt.Sprint(w) == string(stored); won && err != nil || !won && !errors.Is(err, fs.ErrExist) {
					t.Fatalf("%s is that of writer %s, and writer %d got %v", name, stored, w, err)
				}
			}
		}
	}
}

func TestAWriterThatDiesLeavesItsNameFreeOrWhole(t *testing.T) {
	var left atomic.Int64
	a := carelessPlace(t, func(r *http.Request) bool { return r.Method == http.MethodPut && left.Add(-1) < 0 })
	for writes := range 4 {
		name := claimName(writes)
		left.Store(int64(writes))
		_ = a.putAsIs(t.Context(), name, []byte("dead")) // it may not get that far
		left.Store(100)
		outcome := a.putAsIs(t.Context(), name, []byte("next"))
		stored, err := a.getAsIs(t.Context(), name)
		ok(t, err)
		if (outcome == nil) != (string(stored) == "next") || outcome != nil && !errors.Is(outcome, fs.ErrExist) {
			t.Errorf("after %d writes, the next got %v, and the file has %q", writes, outcome, stored)
		}
	}
}
