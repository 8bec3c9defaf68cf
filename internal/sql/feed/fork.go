package feed

import (
	"context"
	"errors"
	"math/rand/v2"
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
//
// A lost commit may still share its tick with a new one. So each fork draws a tag, which is added to the positions from
// which a consumer resumes: those of keepalives, and the ends of transactions. It is less than half a tick, and so
// changes nothing of what they mean. A lost position passes only if its history has drawn the same tag too.

// fork is a cold start, as a slot has met it.
type fork struct {
	After base.Timestamp // all histories share the positions up to here
	Met   base.Timestamp // a point of the keepalives' grid
	Tag   base.Timestamp `json:",omitempty"`
}

// forks are in order.
type forks []fork

// at returns the fork that puts the end of a tick in doubt, or nil.
func (list forks) at(position base.Timestamp) *fork {
	for i, f := range slices.Backward(list) {
		if position > f.Met.Add(forkLife) {
			break
		} else if position > f.After {
			return &list[i]
		}
	}
	return nil
}

// tagged returns the LSN that stands for the end of a tick.
func (list forks) tagged(position base.Timestamp) base.Timestamp {
	if f := list.at(position); f != nil {
		return position + f.Tag
	}
	return position
}

// isTagged reports whether an LSN stands for the end of a tick. Some consumers add one to theirs.
func (list forks) isTagged(lsn base.Timestamp) bool {
	return lsn&^1 == list.tagged(kv.FloorTick(lsn))
}

// avoidTag moves a spare LSN out of the tag's way, so that no change shares its LSN with the end of a transaction.
func (list forks) avoidTag(lsn base.Timestamp) base.Timestamp {
	if lsn <= list.tagged(kv.FloorTick(lsn)) {
		return lsn - 1
	}
	return lsn
}

// drawTag returns an even number. It is not the tag with which the slot would have gone on without a cold start, nor
// that of a gap.
func (s *Slot) drawTag() base.Timestamp {
	for {
		tag := 2 + 2*rand.N(halfTick/2-1)
		taken := len(s.Forks) > 0 && tag == s.Forks[len(s.Forks)-1].Tag
		if !taken && !slices.ContainsFunc(s.Gaps, func(g stretch) bool { return g.Tag == tag }) {
			return tag
		}
	}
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
		latest := fork{After: max(s.Vouched, s.Confirmed), Met: kv.FloorTick(now), Tag: s.drawTag()}
		s.Forks = appendLatest(s.Forks, latest, maxForks)
	}
}

func appendLatest[T any](list []T, latest T, most int) []T {
	return append(slices.Clip(list[max(len(list)-most+1, 0):]), latest)
}

// sayable returns the last position, up to a given one, that a keepalive may name.
func (s *Slot) sayable(position base.Timestamp) base.Timestamp {
	if f := s.Forks.at(position); f != nil {
		return max(position-(position-f.Met)&(keepaliveGrid-1), kv.FloorTick(f.After))
	}
	return position
}

// doubts reports whether a starting point is good only if a commit is found there.
func (s *Slot) doubts(lsn base.Timestamp) bool {
	from := kv.FloorTick(lsn)
	switch {
	case s.Forks.at(from) == nil || lsn&^1 == s.Confirmed || lsn == s.RestartLSN():
		return false
	case s.Forks.isTagged(lsn):
		return from != s.Confirmed && s.sayable(from) != from && !slices.Contains(s.Proven, from)
	case slices.Contains(s.Proven, lsn|1):
		return false
	}
	// Only a change's LSN lies just below the end of its commit. The end itself is sent with its tag.
	return lsn == from || isSpare(lsn) || !slices.Contains(s.Proven, kv.CeilTick(lsn))
}

// noteStart is noteProven for a starting point that has been accepted. One without the tag, such as a change's LSN or an
// answer for the current LSN, shows nothing about the rest of its tick. So it is kept whole, and odd, unlike a tick.
func (s *Slot) noteStart(lsn base.Timestamp) {
	if !s.Forks.isTagged(lsn) {
		s.noteProven(lsn | 1)
	} else if from := kv.FloorTick(lsn); s.sayable(from) != from {
		s.noteProven(from)
	}
}

// noteProven spares the end of a commit the look-up, which fails once its history has been collected.
func (s *Slot) noteProven(position base.Timestamp) {
	if s.Forks.at(kv.FloorTick(position)) != nil && !slices.Contains(s.Proven, position) {
		s.Proven = appendLatest(s.Proven, position, maxProven)
	}
}

// mayHaveSent looks a starting point up for a new stream, and then for the slot's earlier ones, since a consumer keeps
// its position when it changes its publications.
func (s Source) mayHaveSent(
	ctx context.Context, slot *Slot, request *Request, now base.Timestamp, selects selection,
) (bool, error) {
	found, err := s.hasCommitAt(ctx, slot, request.From, now, selects)
	for _, f := range slices.Backward(slot.Followed) {
		if !found && err == nil && !slices.Equal(f.Names, request.publications) {
			found, err = s.hasCommitAt(ctx, slot, request.From, now, f.selection(*request))
		}
	}
	return found, err
}

// hasCommitAt reports whether a starting point is the end of a transaction, or the LSN of its commit or of a change.
func (s Source) hasCommitAt(
	ctx context.Context, slot *Slot, lsn, now base.Timestamp, selects selection,
) (bool, error) {
	found := errors.New("found")
	from := kv.FloorTick(lsn)
	through := from + kv.ChangeTick
	if isSpare(lsn) || isSpare(lsn+1) { // the LSNs of a large transaction reach back from its commit: see lsn.go
		through += 2 * maxSpares
	}
	through = kv.FloorTick(min(through, now.Add(-kv.ClosedAfter)))
	after := from - kv.ChangeTick
	numbers := numbering{forks: slot.Forks}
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
			if t.end == from && slot.Forks.isTagged(lsn) || t.lsnOf(0) <= lsn && lsn < t.end {
				return found
			}
			return nil
		})
		if inside && (d.joined == nil || d.joined.end != 0) {
			return true, nil
		}
	}
	if errors.Is(err, found) {
		return true, nil
	} else if errors.Is(err, kv.ErrTooOld) {
		// A subscriber resumes from the last transaction that changed something there, however old. Only the tag is left.
		return slot.Forks.isTagged(lsn) && from <= slot.Confirmed, nil
	}
	return false, err
}
