package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// restarted is a cluster that has had some cold starts, and has collected all its history.
type restarted struct {
	kv.Cluster
	epoch uint32
}

func (c *restarted) ClockEpoch() uint32 { return c.epoch }

func (c *restarted) Changes(context.Context, kv.ChangeQuery) (kv.ChangePage, error) {
	return kv.ChangePage{}, kv.ErrTooOld
}

// oneMemo is the Memos of a machine with one slot.
type oneMemo struct{ kept memo }

func (m *oneMemo) Read(_ string, value any) error  { *value.(*memo) = m.kept; return nil }
func (m *oneMemo) Write(_ string, value any) error { m.kept = value.(memo); return nil }

func TestAMemoShowsEveryLostPositionAndNoOther(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster := new(restarted)
		st := &stream{Source: Source{Cluster: cluster, Memos: new(oneMemo)}}
		slot := &Slot{Created: kv.ChangeTick}
		use := func(times int, coldStart bool) (sent []base.Timestamp) {
			for i := range times {
				if coldStart && i == 0 || random.IntN(3) == 0 {
					cluster.epoch++
				}
				st.vouch(slot, slot.Vouched+1000*kv.ChangeTick)
				st.remember(slot)
				sent = append(sent, slot.Forks.tagged(slot.Vouched))
			}
			return sent
		}
		sound := use(1+random.IntN(60), true)
		if slot.noteGaps(st.memoOf(slot)) {
			t.Fatalf("seed %d: one history has the gaps %v", seed, slot.Gaps)
		}
		copied, epoch := *slot, cluster.epoch
		lost := use(1+random.IntN(maxEras), false)
		*slot, cluster.epoch = copied, epoch
		slot.noteGaps(st.memoOf(slot))
		sound = append(sound, use(1+random.IntN(maxForks), true)...) // over the same ticks
		if slices.ContainsFunc(sound, slot.mayBeOfGap) {
			t.Fatalf("seed %d: a position of this history is refused", seed)
		}
		for _, lsn := range lost {
			if commit := kv.FloorTick(lsn) - 1; !slot.mayBeOfGap(lsn) || !slot.mayBeOfGap(commit) {
				t.Fatalf("seed %d: the lost position %v passes", seed, lsn)
			}
		}
	}
}

func TestASubscriberResumesFromATransactionWhoseHistoryIsCollected(t *testing.T) {
	ctx, db := t.Context(), memkv.New()
	clock, cluster := &paused{DB: db}, &restarted{Cluster: db, epoch: 1}
	source := Source{DB: clock, Cluster: cluster, WallClock: time.Now, Issued: new(IssuedLSNs)}
	if _, err := source.CreateSlot(ctx, Slot{Name: "s", Database: catalog.DefaultDatabase, Plugin: textPlugin}); err != nil {
		t.Fatal(err)
	}
	cluster.epoch, clock.pause = 2, time.Hour
	slot, err := source.edit(ctx, "s", func(txn kv.Txn, slot *Slot) error {
		source.vouch(slot, slot.Confirmed)
		slot.Confirmed += 1000 * keepaliveGrid
		slot.put(txn)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	own := slot.Forks.tagged(slot.Confirmed - keepaliveGrid/2)
	for _, from := range []base.Timestamp{own, own ^ 2 + kv.ChangeTick} {
		err := source.Stream(ctx, &Request{Slot: "s", From: from, Session: 1, Database: catalog.DefaultDatabase}, hangsUp{})
		if errors.Is(err, errBegun) != (from == own) {
			t.Errorf("from %v, where %v was sent: %v", from, own, err)
		}
	}
}

func TestAMemoShowsThatASlotHasComeBackAfterItWasMadeAgain(t *testing.T) {
	st := &stream{Source: Source{Cluster: new(restarted), Memos: new(oneMemo)}}
	confirm := func(created base.Timestamp) *Slot {
		slot := &Slot{Created: created * kv.ChangeTick, Confirmed: created * kv.ChangeTick}
		st.vouch(slot, slot.Confirmed+10*kv.ChangeTick)
		slot.Confirmed += kv.ChangeTick
		st.slot = slot
		st.noteDelivery(slot.Confirmed)
		return slot
	}
	isUndone := func(slot Slot) bool {
		slot.noteGaps(st.memoOf(&slot))
		return slot.Undone
	}
	first, _, third := confirm(100), confirm(200), confirm(300)
	if !isUndone(*first) || isUndone(*third) {
		t.Errorf("the first slot is undone: %v, and the latest: %v", isUndone(*first), isUndone(*third))
	}
	if isUndone(Slot{Created: 150 * kv.ChangeTick}) {
		t.Error("a slot that was made after the folders had been put back is undone")
	}
	st.remember(first) // the last note of its stream comes late
	if isUndone(*third) {
		t.Error("a late note has undone the latest slot")
	}
}
