package backup

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/kv"
)

// eachFile visits the files of a place that is a folder.
func eachFile(t *testing.T, a *Archive, visit func(path string, modified time.Time) error) {
	ok(t, filepath.WalkDir(a.folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(path, info.ModTime())
	}))
}

var longAgo = time.Unix(1e9, 0)

func makeOld(path string, _ time.Time) error { return os.Chtimes(path, longAgo, longAgo) }

func expire(path string, modified time.Time) error {
	if modified.After(longAgo) {
		return nil
	}
	return os.Remove(path)
}

func TestTheLastBackupOutlivesTheExpiryOfAllOlderFiles(t *testing.T) {
	f, keys, ctx := newFragile(t), newKeys(t), t.Context()
	f.put(kv.FirstTableKey+"row", "a payment")
	a := reopened(t, f.place(), keys)
	archiveUntil(t, f.archiver(a), hasPeriod(t, a))
	hold, err := a.holdName(ctx)
	ok(t, err)
	eachFile(t, a, makeOld)
	_, err = Take(ctx, f.Client, a, nil, Options{})
	ok(t, err)
	eachFile(t, a, expire)

	a = reopened(t, a, keys)
	chain, err := a.Chain(ctx, 0)
	ok(t, err)
	ok(t, chain.Verify(ctx, Options{}))
	if now, err := a.holdName(ctx); now != hold {
		t.Errorf("the archive has lost its id: %v", err)
	}
}

func TestARunningArchiverMendsAPlaceWhoseBackupAndRingHaveExpired(t *testing.T) {
	f, keys, ctx := newFragile(t), newKeys(t), t.Context()
	a := reopened(t, f.place(), keys)
	r := f.archiver(a)
	r.tendEvery = 20 * time.Millisecond
	expired := false
	archiveUntil(t, r, func() bool {
		restorable := hasPeriod(t, a)()
		if restorable && !expired {
			expired = true
			for _, name := range []string{ringName(1), manifestName(1)} {
				if err := a.store.remove(ctx, name); err != nil {
					t.Error(err)
				}
			}
			return false
		}
		return restorable
	})
	_, err := reopened(t, a, keys).ChainTo(ctx, Moment{})
	ok(t, err)
}

func TestARenewalDoesNotBringBackARingThatHasBeenRotatedAway(t *testing.T) {
	keys, ctx := newKeys(t), t.Context()
	var other *Archive
	var rotation sync.Once
	place := quirkyStore(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, ringName(1)) && r.Header.Get("If-None-Match") == "" {
			rotation.Do(func() {
				if err := other.Rotate(ctx, keys); err != nil {
					t.Error(err)
				}
			})
		}
		s3.ServeHTTP(w, r)
	})
	a := opened(t, place)
	other = opened(t, place)
	ok(t, errors.Join(a.Unlock(ctx, keys, true), other.Unlock(ctx, keys, true), a.renew(ctx)))
	if rings, err := a.rings(ctx); len(rings) != 1 || rings[0] != ringName(2) {
		t.Errorf("the place has the rings %v: %v", rings, err)
	}
}

func TestAPlaceThatHasLostItsRingIsNotTakenForAPlainOne(t *testing.T) {
	f, keys, ctx := newFragile(t), newKeys(t), t.Context()
	a := reopened(t, f.place(), keys)
	_, err := Take(ctx, f.Client, a, nil, Options{})
	ok(t, err)
	ok(t, a.store.remove(ctx, ringName(1)))
	fails(t, opened(t, a.folder).Unlock(ctx, keys, true), "lost its key ring")
	_, err = Take(ctx, f.Client, reopened(t, a, nil), nil, Options{})
	fails(t, err, "lost its key ring")
}

func TestABackupFailsIfFilesThatItNeedsGoMeanwhile(t *testing.T) {
	for _, gone := range []int{1, 2} {
		f := newFragile(t)
		ctx, a := t.Context(), f.place()
		_, err := Take(ctx, f.Client, a, nil, Options{})
		ok(t, err)
		parent, err := a.Chain(ctx, 0)
		ok(t, err)
		f.put(kv.FirstTableKey+"row", "a payment")
		prune := func(_ string, done, total int64) {
			if done == total {
				_ = os.RemoveAll(filepath.Join(a.folder, folderOf(gone))) // or the backup finishes
			}
		}
		_, err = Take(ctx, f.Client, a, parent, Options{Progress: prune})
		fails(t, err, "is missing")
	}
}
