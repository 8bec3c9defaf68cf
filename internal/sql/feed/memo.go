package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// A slot goes back with the data folders, so it cannot know what it has sent since. The machine that sent it can: before a
// stream sends anything, it notes how far it may go in a memo outside the folder. What a memo has and its slot lacks is a gap:
//
//	slot   |-- era 1 --|-- era 2 --|-- era 4 -------------->
//	memo               |-- era 2 ------|-- era 3 --|            the rest of 2, and all of 3, are gaps

// Memos are small records that a machine keeps outside its data folder. Read leaves value alone if there is none.
type Memos interface {
	Read(name string, value any) error
	Write(name string, value any) error
}

// era is the use of a slot between two cold starts. No two histories have one ID for different eras.
type era struct {
	ID    uint64
	Since base.Timestamp
}

// stretch is some positions of one era.
type stretch struct {
	Era            uint64
	After, Through base.Timestamp
	Tag            base.Timestamp // see fork
	Delivered      base.Timestamp `json:"Confirmed"` // no transaction above it has been sent
}

// memo is what one machine has sent of a slot, in the latest eras.
type memo struct {
	Created base.Timestamp
	Sent    []stretch
	Former  []base.Timestamp `json:",omitempty"` // when the latest dropped slots of that name were created
}

// maxEras keeps slots and memos small. The oldest are forgotten.
const maxEras = 8

func (s *Slot) beginEra() {
	s.Eras = appendLatest(s.Eras, era{ID: rand.Uint64(), Since: max(s.Vouched, s.Confirmed)}, maxEras)
}

// gapOf returns the part of a stretch that is not of the slot's history, which may be empty.
func (s *Slot) gapOf(sent stretch) stretch {
	i := slices.IndexFunc(s.Eras, func(e era) bool { return e.ID == sent.Era })
	switch {
	case i >= 0 && i+1 < len(s.Eras):
		sent.After = s.Eras[i+1].Since
	case i >= 0:
		sent.After = max(s.Vouched, s.Confirmed)
	case len(s.Eras) == maxEras && sent.Through <= s.Eras[0].Since: // it may have been forgotten
		sent.After = sent.Through
	}
	return sent
}

// noteGaps compares the slot with a memo, and reports whether that had news.
func (s *Slot) noteGaps(m memo) (changed bool) {
	for _, sent := range m.Sent {
		gap := s.gapOf(sent)
		known := slices.ContainsFunc(s.Gaps, func(g stretch) bool { return g.Era == gap.Era && g.Through >= gap.Through })
		if gap.Through > gap.After && !known {
			s.Gaps = withStretch(s.Gaps, gap)
			s.Undone = s.Undone || gap.Delivered > gap.After
			changed = true
		}
	}
	return changed
}

// withStretch puts a stretch in place of an earlier one of its era.
func withStretch(list []stretch, latest stretch) []stretch {
	i := slices.IndexFunc(list, func(s stretch) bool { return s.Era == latest.Era })
	if i < 0 {
		return appendLatest(list, latest, maxEras)
	}
	latest.Delivered = max(latest.Delivered, list[i].Delivered)
	latest.Through = max(latest.Through, list[i].Through)
	list[i] = latest
	return list
}

// mayBeOfGap reports whether a lost history may have sent an LSN. It has sent none with another history's tag.
func (s *Slot) mayBeOfGap(lsn base.Timestamp) bool {
	from := kv.FloorTick(lsn)
	return slices.ContainsFunc(s.Gaps, func(g stretch) bool {
		return g.After < from && from <= g.Through && (lsn&^1 == from+g.Tag || !s.Forks.isTagged(lsn))
	})
}

// acceptGaps takes an operator's word that the consumer is right up to the confirmed position.
func (s *Slot) acceptGaps() {
	s.Undone = false
	for i := range s.Gaps {
		s.Gaps[i].After = max(s.Gaps[i].After, s.Confirmed)
	}
}

func (s *Slot) errUndone() error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "replication slot %q has gone back in time", s.Name).
		WithDetail("It has sent transactions since the copies to which the data folders were put back.").
		WithHint("Drop the slot, and start the consumer again from a new snapshot. " +
			"To go on all the same, call pg_replication_slot_advance with its confirmed_flush_lsn.")
}

func memoName(slot *Slot) string { return slot.Name + ".slot" }

// memoOf returns an empty memo if the machine has none that it can read, as one that has been replaced would.
func (s Source) memoOf(slot *Slot) memo {
	var m memo
	switch {
	case s.Memos == nil || s.Memos.Read(memoName(slot), &m) != nil:
	case m.Created == slot.Created:
		return m
	case slices.Contains(m.Former, slot.Created): // it has come back, so all that its successor sent is lost
		return memo{Created: slot.Created, Sent: m.Sent}
	case m.Created != 0 && m.Created < slot.Created:
		return memo{Created: slot.Created, Former: appendLatest(m.Former, m.Created, maxEras)}
	}
	return memo{Created: slot.Created}
}

// memoLocks keep a stream's last note from overwriting the first of the next.
var memoLocks [MaxSlots]sync.Mutex

// remember notes how far the stream may send, once the slot has stored that. A temporary slot ends with its session.
func (st *stream) remember(slot *Slot) {
	if st.Memos == nil || slot.Owner != 0 {
		return
	}
	current, last := slot.Eras[len(slot.Eras)-1], kv.FloorTick(slot.Vouched)
	lock := &memoLocks[slot.Created/kv.ChangeTick%MaxSlots]
	lock.Lock()
	defer lock.Unlock()
	m := st.memoOf(slot)
	m.Sent = withStretch(m.Sent, stretch{
		Era: current.ID, After: current.Since, Through: slot.Vouched, Tag: slot.Forks.tagged(last) - last,
		Delivered: base.Timestamp(st.delivered.Load()),
	})
	if err := st.Memos.Write(memoName(slot), m); err != nil {
		st.warnOnce.Do(func() {
			st.Log.Warn("cannot note a slot's position outside the data folder; check REGIONFAST_PEERS_DIR", "error", err)
		})
	}
}

// noteDelivery is called before any part of a transaction is sent, since a consumer may keep what it never confirms. One
// note covers all that the present claim allows, so there is at most one for each renewal.
func (st *stream) noteDelivery(end base.Timestamp) {
	if int64(end) > st.delivered.Load() {
		st.delivered.Store(max(st.claimedAt.Load(), int64(end)))
		st.remember(st.slot)
	}
}

// ReportGaps has the slots learn of the gaps that this machine knows, as their consumers may come back to another.
func (s Source) ReportGaps(ctx context.Context) error {
	if s.Memos == nil {
		return nil
	}
	slots, err := s.Slots(ctx)
	for _, listed := range slots {
		if !listed.noteGaps(s.memoOf(listed)) {
			continue
		}
		_, err := s.edit(ctx, listed.Name, func(txn kv.Txn, slot *Slot) error {
			slot.noteGaps(s.memoOf(slot))
			slot.put(txn)
			return nil
		})
		if err != nil && sqlerr.CodeOf(err) != sqlerr.UndefinedObject {
			return err
		}
	}
	return err
}
