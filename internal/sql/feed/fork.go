package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// After a cold start, a second reader may use a slot before its own consumer comes back. That moves Vouched over the
// positions of a lost history, if there is one (see history.go). So the slot remembers where the histories would have
// parted, and a position after that must be one that this history could have sent:
//
//	------ After -- cold start -- x --- commit --- x -------- x --->     x: where a keepalive may be
//
// A commit is looked up. Keepalives keep to a grid that starts from the moment at which the slot was first used again.
// So a lost position passes only if it falls on the very microsecond of either.

// fork is a cold start, as a slot has met it.
type fork struct {
	After base.Timestamp // all histories share the positions up to here
	Met   base.Timestamp // a point of the keepalives' grid
}

const (
	// keepaliveGrid is 67 ms.
	keepaliveGrid = kv.ChangeTick << 16
	// forkLife is how long after a fork positions are in doubt, and so how long a consumer may stay away.
	forkLife = 7 * 24 * time.Hour
	// maxForks and maxProven keep a slot small. The oldest are forgotten.
	maxForks, maxProven = 8, 8
)

// noteFork is called before Vouched first moves in a new clock epoch.
func (s *Slot) noteFork(now base.Timestamp) {
	if s.Vouched != 0 {
		s.Forks = appendLatest(s.Forks, fork{After: max(s.Vouched, s.Confirmed), Met: kv.FloorTick(now)}, maxForks)
	}
}

func appendLatest[T any](list []T, latest T, most int) []T {
	return append(slices.Clip(list[max(len(list)-most+1, 0):]), latest)
}

// sayable returns the last position, up to a given one, that a keepalive may name.
func (s *Slot) sayable(position base.Timestamp) base.Timestamp {
	for _, f := range slices.Backward(s.Forks) {
		if position > f.Met.Add(forkLife) {
			break
		} else if position > f.After {
			return max(position-(position-f.Met)&(keepaliveGrid-1), kv.FloorTick(f.After))
		}
	}
	return position
}

// doubts reports whether a starting point is good only if a commit is found there.
func (s *Slot) doubts(from base.Timestamp) bool {
	return s.sayable(from) != from && from != s.Confirmed &&
		!slices.Contains(s.Proven, from) && !slices.Contains(s.Proven, from+kv.ChangeTick)
}

// noteProven spares a position the look-up, which fails once its history has been collected.
func (s *Slot) noteProven(position base.Timestamp) {
	if s.sayable(position) != position && !slices.Contains(s.Proven, position) {
		s.Proven = appendLatest(s.Proven, position, maxProven)
	}
}

// noteStart is called with a starting point that has been accepted. A reader that has a position of its own from before
// a fork is the slot's consumer, and has nothing of a lost history.
func (s *Slot) noteStart(from base.Timestamp) {
	if from > s.Created && from != s.Confirmed && from != s.RestartLSN() {
		s.Forks = slices.DeleteFunc(s.Forks, func(f fork) bool { return from <= f.After })
	}
	s.noteProven(from)
}

// hasCommitAt reports whether a starting point is in the tick of a commit, or is the LSN of one of its changes.
func (s Source) hasCommitAt(
	ctx context.Context, slot *Slot, lsn, now base.Timestamp, selects selection,
) (bool, error) {
	found := errors.New("found")
	from := kv.FloorTick(lsn)
	through := from + kv.ChangeTick
	if isSpare(lsn) { // the LSNs of a large transaction reach back from its commit: see lsn.go
		through += 2 * maxSpares
	}
	through = kv.FloorTick(min(through, now.Add(-kv.ClosedAfter)))
	after := from - kv.ChangeTick
	var numbers numbering
	if after >= slot.Confirmed {
		numbers.taken = slot.Taken
	}
	d, err := s.newDecoder(ctx, after, selects)
	inside := err == nil && d.joined != nil // then the earlier changes are not counted
	for err == nil && d.position < through {
		d.allTables = slot.SendsAllTables()
		d.working = func() {}
		query := d.query(through, pageBytes)
		var page kv.ChangePage
		if page, err = kv.WholeChanges(ctx, s.DB, s.Cluster, query); err != nil {
			break
		}
		err = d.decode(ctx, query, page, func(t *transaction) error {
			if t.begun {
				return nil
			}
			numbers.number(t)
			if t.end <= from+kv.ChangeTick || t.lsnOf(0) <= lsn {
				return found
			}
			return nil
		})
		if inside && (d.joined == nil || d.joined.end != 0) {
			return true, nil
		}
	}
	if errors.Is(err, found) || errors.Is(err, kv.ErrTooOld) {
		return errors.Is(err, found), nil
	}
	return false, err
}
