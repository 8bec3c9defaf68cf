package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"regionfast/internal/kv"
)

// quirk is how a store departs from S3. It may pass the request on.
type quirk func(w http.ResponseWriter, r *http.Request, s3 http.Handler)

// quirkyStore returns the URL of a place on loopback.
func quirkyStore(t *testing.T, serve quirk) string {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	memory := s3mem.New()
	ok(t, memory.CreateBucket("bucket"))
	s3 := gofakes3.New(memory).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, s3) }))
	t.Cleanup(server.Close)
	return "s3://bucket/place?region=us-east-1&use_path_style=true&endpoint=" + server.URL
}

func opened(t *testing.T, place string) *Archive {
	a, err := Open(t.Context(), place, true)
	ok(t, err)
	t.Cleanup(a.Close)
	return a
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func fails(t *testing.T, err error, saying string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Errorf("got %v, and want an error with %q", err, saying)
	}
}

func TestAStoreThatReplacesFilesIsRefused(t *testing.T) {
	place := quirkyStore(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		r.Header.Del("If-None-Match")
		s3.ServeHTTP(w, r)
	})
	f, ctx := newFragile(t), t.Context()
	fails(t, opened(t, place).Unlock(ctx, newKeys(t), true), "If-None-Match")
	_, err := Take(ctx, f.Client, opened(t, place), nil, Options{})
	fails(t, err, "If-None-Match")
	_, err = f.archiver(opened(t, place)).begin(ctx)
	fails(t, err, "If-None-Match")

	// These are the parameters that the manual gives for such stores.
	alone := opened(t, place+"&single_writer=true&request_checksum_calculation=when_required"+
		"&response_checksum_validation=when_required")
	m, err := Take(ctx, f.Client, alone, nil, Options{})
	ok(t, err)
	if err := alone.putManifest(ctx, m); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second manifest of one number got %v", err)
	}
}

func TestAWriteSurvivesALostReplyAndAConflict(t *testing.T) {
	var writes atomic.Int32
	a := opened(t, quirkyStore(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if r.Method != http.MethodPut {
			s3.ServeHTTP(w, r)
			return
		}
		switch writes.Add(1) {
		case 1:
			s3.ServeHTTP(httptest.NewRecorder(), r)
			refuse(w, http.StatusInternalServerError, "InternalError")
		case 2:
			refuse(w, http.StatusConflict, "ConditionalRequestConflict")
		default:
			s3.ServeHTTP(w, r)
		}
	}))
	ok(t, a.put(t.Context(), "file", []byte("rows")))
	if err := a.put(t.Context(), "file", []byte("other rows")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("another write of that name got %v", err)
	}
}

func TestABackupInColdStorageStopsOnlyThoseWhoNeedIt(t *testing.T) {
	var cold atomic.Value
	cold.Store("nothing")
	a := opened(t, quirkyStore(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, cold.Load().(string)) {
			refuse(w, http.StatusForbidden, "InvalidObjectState")
		} else {
			s3.ServeHTTP(w, r)
		}
	}))
	f, ctx := newFragile(t), t.Context()
	f.put(kv.FirstTableKey+"row", "a payment")
	for range 2 {
		_, err := Take(ctx, f.Client, a, nil, Options{})
		ok(t, err)
		cold.Store(folderOf(1))
	}
	_, err := f.archiver(a).begin(ctx)
	ok(t, err)
	chain, err := a.Chain(ctx, 0)
	ok(t, err)
	ok(t, chain.Verify(ctx, Options{}))

	cold.Store(folderOf(2))
	_, err = a.Chain(ctx, 0)
	fails(t, err, "cold storage")
}

// moveBehindLink moves a part of a place elsewhere, leaves a link to it, and returns where it is.
func moveBehindLink(t *testing.T, path string) string {
	elsewhere := filepath.Join(t.TempDir(), "elsewhere")
	ok(t, os.Rename(path, elsewhere))
	ok(t, os.Symlink(elsewhere, path))
	return elsewhere
}

// The archive ends at 60 s, and the second backup is from 40 s.
func TestAnyPartOfAPlaceMayBeALinkAndIsMissedIfItLeadsNowhere(t *testing.T) {
	for _, part := range []string{".", "000002", "changes", "changes/00000"} {
		a := archiveWithClock(t, 0)
		backedUp(t, a, 2, 0, 40)
		elsewhere := moveBehindLink(t, filepath.Join(a.folder, part))
		a = opened(t, a.folder)
		if n, err := countChanges(t, a, Moment{}); n != 20 || err != nil {
			t.Errorf("with %s a link, the latest moment is %d changes after a backup: %v", part, n, err)
		}
		ok(t, os.Rename(elsewhere, elsewhere+".unmounted"))
		_, err := a.ChainTo(t.Context(), Moment{})
		fails(t, err, "leads nowhere")
	}
}

// A link to itself stands in for a folder that cannot be read, since root can read any.
func TestAFolderThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	for _, part := range []string{"000002", "changes/00001", "keys"} {
		a := archiveWithClock(t, 0)
		path := filepath.Join(a.folder, part)
		ok(t, os.Symlink(path, path))
		err := a.Unlock(t.Context(), nil, false)
		if err == nil {
			_, err = a.ChainTo(t.Context(), Moment{})
		}
		fails(t, err, part)
	}
}

func TestAManifestCannotNameAFileOutsideItsPlace(t *testing.T) {
	a := opened(t, filepath.Join(t.TempDir(), "place"))
	ok(t, os.WriteFile(filepath.Join(a.folder, "..", "outside"), []byte("rows"), 0o600))
	_, err := a.get(t.Context(), "../outside")
	fails(t, err, "leads out")
}
