package feed

import (
	"context"
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// paused is a database whose time has gone on by a pause.
type paused struct {
	kv.DB
	pause time.Duration
}

func (db *paused) Begin(options kv.Options) kv.FullTxn {
	return pausedTxn{db.DB.Begin(options), db.pause}
}

type pausedTxn struct {
	kv.FullTxn
	pause time.Duration
}

func (t pausedTxn) Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	at, err := t.FullTxn.Snapshot(ctx, atLeast)
	return at.Add(t.pause), err
}

// A node that was paused goes on where it was, and has yet to hear that another has taken the slot over.
func TestAStreamSendsNothingOnceItsClaimMayHaveLapsed(t *testing.T) {
	db, ctx := memkv.New(), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	clock := &paused{DB: db}
	source := Source{DB: clock, Cluster: db, WallClock: time.Now, LargePage: new(LargePage)}
	_, err := source.CreateSlot(ctx, Slot{Name: "s", Database: catalog.DefaultDatabase, Plugin: "test_decoding"})
	must(err)
	st := &stream{Source: source, request: &Request{Slot: "s", Session: 1, Database: catalog.DefaultDatabase}}
	selects, err := st.claim(ctx)
	must(err)
	st.decoder, err = source.newDecoder(ctx, st.slot.Confirmed, selects)
	must(err)

	clock.pause = 2 * claimLife
	if _, err := st.sendPage(ctx); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("after the pause, the stream got %v", err)
	}
	must(st.store(ctx, 1))
	_, err = st.sendPage(ctx)
	must(err)
}
