package backup

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/network/transport"
)

// ahead reports snapshots kv.ClosedAfter late, so that the archive reaches the present of a clock that counts commits.
type ahead struct{ kv.DB }

func (db ahead) Begin(options kv.Options) kv.FullTxn { return aheadTxn{db.DB.Begin(options)} }

type aheadTxn struct{ kv.FullTxn }

func (t aheadTxn) Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	at, err := t.FullTxn.Snapshot(ctx, atLeast)
	return at.Add(kv.ClosedAfter), err
}

// outrun is a cluster in which, once, the archiver of another copy of a place takes the changes that are asked for
// and moves the hold, so that they are collected.
type outrun struct {
	kv.Cluster
	server *Server
	hold   atomic.Pointer[string] // set to make it happen
	done   atomic.Bool
}

func (c *outrun) Changes(ctx context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	hold := c.hold.Load()
	if hold == nil || query.Through <= query.After || c.done.Load() {
		return c.Cluster.Changes(ctx, query)
	}
	if _, err := c.server.moveArchive(ctx, *hold, query.Through); err != nil {
		return kv.ChangePage{}, err
	}
	c.done.Store(true)
	return kv.ChangePage{}, kv.ErrTooOld
}

func TestAnArchiverTakesABackupIfItsHoldHasMovedOnWithoutIt(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	db := memkv.New()
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	server := &Server{DB: db, Cluster: unlisted{db}, Queueing: func() time.Duration { return 0 },
		WallClock: time.Now, ClusterID: "cluster", Log: slog.New(slog.DiscardHandler)}
	cluster := &outrun{Cluster: unlisted{db}, server: server}
	segments := &Server{DB: ahead{db}, Cluster: cluster, WallClock: time.Now, ClusterID: "cluster", Log: server.Log}
	answer := func(ctx context.Context, body []byte) []byte {
		if op(body[0]) == opArchive {
			return segments.Answer(ctx, body)
		}
		return server.Answer(ctx, body)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer transport.Serve(listener, nil, func(context.Context, transport.Caller, string, json.RawMessage) (any, error) {
		return transport.Answerer(answer), nil
	}).Close()
	node, err := Dial(t.Context(), transport.Dialer{}, listener.Addr().String())
	must(err)
	defer node.Close()
	a, err := Open(t.Context(), t.TempDir(), true)
	must(err)
	defer a.Close()

	ctx, stop := context.WithTimeout(t.Context(), 90*time.Second)
	ended := make(chan error, 1)
	go func() {
		defer stop()
		ended <- (&Archiver{Node: node, Archive: a, Every: 50 * time.Millisecond, Log: log}).Run(ctx)
	}()
	defer func() {
		stop()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	}()
	awaitPeriods := func(want int) {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if periods, _ := a.Periods(ctx); len(periods) >= want {
				return
			}
		}
		t.Fatalf("fewer than %d periods can be restored", want)
	}
	awaitPeriods(1)
	hold, err := a.holdName(ctx)
	must(err)
	cluster.hold.Store(&hold)
	awaitPeriods(2)
}
