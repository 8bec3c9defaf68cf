package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"regionfast/internal/kv"
)

// putBack returns a cluster of the same id with another history, whose time has run past that of the tests' others.
func putBack(t *testing.T) *fragile { return newFragile(t).goOn() }

func (f *fragile) goOn() *fragile {
	f.put(kv.FirstTableKey+"later", "a payment")
	for range 1000 {
		f.put("\x02filler", "")
	}
	return f
}

func TestAPlaceTakesNothingFromAClusterThatLacksItsLastBackup(t *testing.T) {
	f := newFragile(t)
	ctx, a := t.Context(), f.place()
	_, err := Take(ctx, f.Client, a, nil, Options{})
	ok(t, err)
	parent, err := a.Chain(ctx, 0)
	ok(t, err)
	other := putBack(t)
	_, incremental := Take(ctx, other.Client, a, parent, Options{})
	_, full := Take(ctx, other.Client, a, nil, Options{})
	_, archive := other.archiver(a).begin(ctx)
	for _, err := range []error{incremental, full, archive} {
		if !errors.Is(err, errPutBack) {
			t.Errorf("got %v", err)
		}
	}
}

// archiveUntil runs an archiver until its place satisfies a condition.
func archiveUntil(t *testing.T, r *Archiver, done func() bool) {
	t.Helper()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	go func() {
		for ctx.Err() == nil && !done() {
			time.Sleep(5 * time.Millisecond)
		}
		stop()
	}()
	if err := r.Run(ctx); !errors.Is(ctx.Err(), context.Canceled) {
		t.Fatal(err)
	}
}

// hasPeriod is a condition for archiveUntil.
func hasPeriod(t *testing.T, a *Archive) func() bool {
	return func() bool {
		periods, _ := a.Periods(t.Context())
		return len(periods) > 0
	}
}

func TestAPlaceTakesNothingFromAClusterThatLacksItsLastSegment(t *testing.T) {
	f := newFragile(t)
	a := f.place()
	archiveUntil(t, f.archiver(a), hasPeriod(t, a))
	ok(t, os.RemoveAll(filepath.Join(a.folder, folderOf(1))))
	if _, err := Take(t.Context(), putBack(t).Client, a, nil, Options{}); !errors.Is(err, errPutBack) {
		t.Errorf("a backup, which the other history's segments could follow, got %v", err)
	}
}

// backUpWithoutReceipt takes a place's first backup as older versions did.
func (f *fragile) backUpWithoutReceipt(a *Archive) {
	ctx := f.t.Context()
	m, err := Take(ctx, f.Client, a, nil, Options{})
	f.must(err)
	m.Receipt = Receipt{}
	f.must(os.RemoveAll(filepath.Join(a.folder, "turns")))
	f.must(a.store.remove(ctx, manifestName(1)))
	f.must(a.putManifest(ctx, m))
}

func TestWhatFollowsABackupWithoutAReceiptIsExactInAnyHistory(t *testing.T) {
	ctx := t.Context()
	for _, byArchiver := range []bool{false, true} {
		f := newFragile(t)
		for range 10 {
			f.put(kv.FirstTableKey+"undone", "a payment")
		}
		a, other := f.place(), newFragile(t)
		_, err := other.archiver(a).begin(ctx) // its hold is from before the histories parted
		ok(t, err)
		f.backUpWithoutReceipt(a)
		parent, err := a.Chain(ctx, 0)
		ok(t, err)
		if _, err := Take(ctx, other.Client, a, parent, Options{}); !errors.Is(err, errPutBack) {
			t.Errorf("a cluster that has yet to reach the backup's timestamp got %v", err)
		}
		if byArchiver {
			archiveUntil(t, other.goOn().archiver(a), func() bool { return a.CheckPresent(ctx, 2) == nil })
		} else {
			_, err = Take(ctx, other.goOn().Client, a, parent, Options{})
			ok(t, err)
		}
		chain, err := a.Chain(ctx, 2)
		ok(t, err)
		var keys []string
		for row, err := range a.rows(ctx, chain.files(tableKeys), tableKeys) {
			ok(t, err)
			keys = append(keys, string(row.key[1:]))
		}
		if len(chain.Manifests) != 2 || len(keys) != 1 || keys[0] != "later" {
			t.Errorf("a chain of %d backups has the rows %q", len(chain.Manifests), keys)
		}
	}
}
