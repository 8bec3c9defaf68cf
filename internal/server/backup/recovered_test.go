package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/row"
	"regionfast/internal/network/transport"
)

// fragile is a node whose cluster can go through an unsafe recovery, just before some request.
type fragile struct {
	*Client
	t      *testing.T
	db     *memkv.DB
	before atomic.Pointer[op]
}

// unlisted is a cluster that names no nodes, since nobody must call the made-up addresses of package memkv.
type unlisted struct{ kv.Cluster }

func (unlisted) Nodes() []kv.NodeStatus { return nil }

func newFragile(t *testing.T) *fragile {
	f := &fragile{t: t, db: memkv.New()}
	serverOn := func(db kv.DB) *Server {
		return &Server{DB: db, Cluster: unlisted{f.db}, Queueing: func() time.Duration { return 0 },
			WallClock: time.Now, ClusterID: "cluster", Log: slog.New(slog.DiscardHandler)}
	}
	server, segments := serverOn(f.db), serverOn(ahead{f.db})
	answer := func(ctx context.Context, body []byte) []byte {
		if at := f.before.Load(); at != nil && *at == op(body[0]) && f.before.CompareAndSwap(at, nil) {
			f.recover()
		}
		if op(body[0]) == opArchive {
			return segments.Answer(ctx, body)
		}
		return server.Answer(ctx, body)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.must(err)
	served := transport.Serve(listener, nil, func(context.Context, transport.Caller, string, json.RawMessage) (any, error) {
		return transport.Answerer(answer), nil
	})
	t.Cleanup(func() { served.Close() })
	f.Client, err = Dial(t.Context(), transport.Dialer{}, listener.Addr().String())
	f.must(err)
	t.Cleanup(f.Close)
	return f
}

func (f *fragile) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fragile) put(key base.Key, value string) {
	err := kv.Update(f.t.Context(), f.db, func(txn kv.Txn) error {
		txn.Put(key, row.Append(nil, row.Field{Kind: row.Opaque, Bytes: []byte(value)}))
		return nil
	})
	if err != nil {
		f.t.Error(err)
	}
}

// recover loses all the tables' rows, and notes that as the mending of the catalog does.
func (f *fragile) recover() {
	f.db.LoseCommits(tableKeys, 0)
	f.put(retention.RecoveryKey, fmt.Sprint(f.db.UnsafeRecoveries()))
}

func (f *fragile) place() *Archive {
	a, err := Open(f.t.Context(), f.t.TempDir(), true)
	f.must(err)
	f.t.Cleanup(a.Close)
	return a
}

func TestNoBackupBuildsOnOneFromBeforeAnUnsafeRecovery(t *testing.T) {
	f := newFragile(t)
	ctx, a := t.Context(), f.place()
	f.put(kv.FirstTableKey+"lost", "a payment")
	_, err := Take(ctx, f.Client, a, nil, Options{})
	f.must(err)
	parent, err := a.Chain(ctx, 0)
	f.must(err)
	f.recover()
	if _, err := Take(ctx, f.Client, a, parent, Options{}); !errors.Is(err, errTaken) {
		t.Errorf("an incremental backup, which would keep the lost row, got %v", err)
	}

	a = f.place()
	_, err = Take(ctx, f.Client, a, nil, Options{})
	f.must(err)
	parent, err = a.Chain(ctx, 0)
	f.must(err)
	_, err = Take(ctx, f.Client, a, parent, Options{})
	f.must(err)
}

func TestABackupFailsIfAnUnsafeRecoveryComesMeanwhile(t *testing.T) {
	f := newFragile(t)
	f.put(kv.FirstTableKey+"lost", "a payment")
	f.before.Store(new(opRead))
	if _, err := Take(t.Context(), f.Client, f.place(), nil, Options{}); !errors.Is(err, ErrUnfinished) {
		t.Errorf("the backup got %v", err)
	}
}

func TestARestoreFailsIfAnUnsafeRecoveryComesMeanwhile(t *testing.T) {
	f := newFragile(t)
	ctx, a := t.Context(), f.place()
	f.put(kv.FirstTableKey+"lost", "a payment")
	_, err := Take(ctx, f.Client, a, nil, Options{})
	f.must(err)
	chain, err := a.Chain(ctx, 0)
	f.must(err)
	target := newFragile(t)
	target.before.Store(new(opFinish))
	if _, err := chain.Restore(ctx, target.Client, Options{}); err == nil || !strings.Contains(err.Error(), "unsafe") {
		t.Errorf("the restore got %v", err)
	}
}

func TestAnArchiveEndsAtAnUnsafeRecovery(t *testing.T) {
	f := newFragile(t)
	a := f.place()
	f.before.Store(new(opMoveArchive))
	for range 2 { // and when it is started again
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		archiver := &Archiver{Node: f.Client, Archive: a, Every: 20 * time.Millisecond, Log: slog.New(slog.DiscardHandler)}
		err := archiver.Run(ctx)
		stop()
		if !errors.Is(err, errTaken) {
			t.Fatalf("the archiver got %v", err)
		}
	}
}

func (f *fragile) archiver(a *Archive) *Archiver {
	return &Archiver{Node: f.Client, Archive: a, Every: 20 * time.Millisecond, Log: slog.New(slog.DiscardHandler)}
}
