package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/server/admin"
)

// waitBounds, in seconds, are closest together around the round trips between regions.
var waitBounds = [...]float64{.001, .002, .005, .01, .02, .03, .04, .05, .06, .07, .08, .09, .1, .12, .14, .16, .2, .25, .3, .5, 1, 2, 5, 10}

// failureKinds sorts the errors of Commit. The last takes all the rest.
var failureKinds = [...]struct {
	label string
	err   error
}{
	{"ambiguous", kv.ErrAmbiguous}, {"conflict", kv.ErrConflict}, {"deadlock", kv.ErrDeadlock}, {"unavailable", kv.ErrUnavailable},
	{"overloaded", kv.ErrOverloaded}, {"disk_full", kv.ErrDiskFull}, {"other", nil},
}

// meteredDB times the commits of SQL transactions that write. Those that only read commit at once, and would drown them.
type meteredDB struct {
	kv.DB
	counts    [len(waitBounds) + 1]atomic.Uint64
	totalWait atomic.Int64
	failed    [len(failureKinds)]atomic.Uint64
	sampler   sampler
	history   commitHistory
}

func (db *meteredDB) Begin(options kv.Options) kv.FullTxn {
	return &meteredTxn{FullTxn: db.DB.Begin(options), db: db, sampled: rand.N(sampleOneIn) == 0}
}

func (db *meteredDB) waits() admin.Histogram {
	h := admin.Histogram{Bounds: waitBounds[:]}
	for i := range db.counts {
		h.Counts = append(h.Counts, db.counts[i].Load())
	}
	return h
}

func (db *meteredDB) failures() (total uint64) {
	for i := range db.failed {
		total += db.failed[i].Load()
	}
	return total
}

func (db *meteredDB) note(wait time.Duration, err error) {
	switch {
	case err == nil:
		bucket, _ := slices.BinarySearch(waitBounds[:], wait.Seconds())
		db.counts[bucket].Add(1)
		db.totalWait.Add(int64(wait))
	case errors.Is(err, kv.ErrWrongAssumption), errors.Is(err, kv.ErrKeyUsed): // answers, not failures
	default:
		for i, kind := range failureKinds {
			if kind.err == nil || errors.Is(err, kind.err) {
				db.failed[i].Add(1)
				return
			}
		}
	}
}

type meteredTxn struct {
	kv.FullTxn
	db    *meteredDB
	wrote bool

	sampled bool
	keys    []base.Key // that it writes, if it is sampled
}

func (t *meteredTxn) writes(key base.Key) {
	t.wrote = true
	if t.sampled && len(t.keys) < maxTxnKeys && !slices.Contains(t.keys, key) {
		t.keys = append(t.keys, key)
	}
}

// Recycle leaves this handle empty, so that a late call could not reach another client's transaction.
func (t *meteredTxn) Recycle() {
	if inner, ok := t.FullTxn.(kv.Recyclable); ok {
		t.FullTxn = nil
		inner.Recycle()
	}
}

func (t *meteredTxn) Put(key base.Key, value []byte) {
	t.writes(key)
	t.FullTxn.Put(key, value)
}

func (t *meteredTxn) Do(ctx context.Context, ops []kv.Op) error {
	for i := range ops {
		if ops[i].Kind == kv.Delta {
			t.writes(ops[i].Key)
		}
	}
	return t.FullTxn.Do(ctx, ops)
}

func (t *meteredTxn) Commit(ctx context.Context) error {
	if !t.wrote {
		return t.FullTxn.Commit(ctx)
	}
	began := time.Now()
	err := t.FullTxn.Commit(ctx)
	t.db.note(time.Since(began), err)
	if t.sampled && err == nil {
		t.db.sampler.noteWrites(t.keys)
	}
	return err
}
