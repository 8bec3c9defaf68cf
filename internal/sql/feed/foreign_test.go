package feed

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

var errBegun = errors.New("the stream has begun")

// hangsUp is a Conn that ends a stream as soon as it begins.
type hangsUp struct{ Conn }

func (hangsUp) CopyBoth() error { return errBegun }

// A consumer is ahead of a cluster whose folders have been put back, and keeps trying until the time has caught up.
func TestAPositionThatWasOnceAheadOfThePresentStaysRefused(t *testing.T) {
	ctx, db := t.Context(), memkv.New()
	clock := &paused{DB: db}
	source := Source{DB: clock, Cluster: db, WallClock: time.Now, Issued: new(IssuedLSNs)}
	slot, err := source.CreateSlot(ctx, Slot{Name: "s", Database: catalog.DefaultDatabase, Plugin: textPlugin})
	if err != nil {
		t.Fatal(err)
	}
	request := &Request{Slot: "s", Session: 1, Database: catalog.DefaultDatabase}
	request.From = kv.CeilTick(slot.Confirmed.Add(time.Minute))
	for _, clock.pause = range []time.Duration{0, time.Hour} {
		if err := source.Stream(ctx, request, hangsUp{}); sqlerr.CodeOf(err) != sqlerr.InvalidParameterValue {
			t.Errorf("after %v the consumer got: %v", clock.pause, err)
		}
	}
	request.From = 0
	if err := source.Stream(ctx, request, hangsUp{}); !errors.Is(err, errBegun) {
		t.Errorf("a consumer with no position of its own got: %v", err)
	}
}

func TestAKnownTickVouchesOnlyForThePositionsThatWereGivenOut(t *testing.T) {
	const tick, tag = kv.ChangeTick, 2
	const sent, confirmed, issued, change = 300 * tick, 200 * tick, 400 * tick, 500*tick - 3
	slot := Slot{Confirmed: confirmed, Forks: forks{{After: 100 * tick, Met: 101 * tick, Tag: tag}}}
	slot.noteProven(sent)
	slot.noteStart(issued)
	slot.noteStart(change)
	for lsn, doubted := range map[base.Timestamp]bool{
		sent + tag: false, sent + tag + 1: false, sent - 1: false, sent: true, sent + 1: true, sent + tag + 2: true,
		confirmed: false, confirmed + tag: false, confirmed + tag + 2: true,
		issued: false, issued + tag: true, issued - 1: true,
		change: false, kv.FloorTick(change): true, kv.FloorTick(change) + tag: true,
	} {
		if slot.doubts(lsn) != doubted {
			t.Errorf("tick %d plus %d should be doubted: %t", lsn/tick, lsn%tick, doubted)
		}
	}
}
