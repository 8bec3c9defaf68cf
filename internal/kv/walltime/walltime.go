// Package walltime translates between the wall clock and the cluster's own time, so that a user can name a past moment.
//
// The two run at nearly the same speed, but the wall clock may be set. And the cluster's time stands still during an
// outage, and then jumps by 10 to 40 s into a new clock epoch. So one node compares them every few seconds, and stores
// a mark whenever they have drifted Tolerance apart:
//
//	wall clock   12:00:00 ------------ 12:10:00  (outage)  12:30:00 ------->
//	timestamp         100 ----------------- 700                 735 ------->
//	marks               ^ epoch 1                                 ^ epoch 2
//
// A time between two marks is counted from the earlier one. So a translation is as good as that node's wall clock was,
// to within Tolerance and the uncertainty of the cluster's time. No transaction's correctness depends on any of this.
package walltime

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Tolerance is how far the wall clock may drift from the last mark before there is a new one.
const Tolerance = 50 * time.Millisecond

// Marks are kept for longer than any history is. A clock that drifts by 1,000 ppm makes 14,000 in that time.
const keepFor = 8 * 24 * time.Hour

// maxDrift is the most by which two marks may disagree without the wall clock having been set.
const maxDrift = time.Second

// A cold start moves the cluster's time on by clock.ColdJump at least. Unless disks have stalled, it adds the 20 to
// 30 s by which the ceiling was ahead. So much of the time before an epoch's start belongs to no epoch.
const leastJump, leastUsualJump, greatestJump = 10 * time.Second, 30 * time.Second, 40 * time.Second

// A mark's key ends with its timestamp. Its row is the wall clock's reading in Unix nanoseconds, and then the epoch.
const markPrefix base.Key = "\x02wall"

// Mark is one moment on both clocks.
type Mark struct {
	At   base.Timestamp
	Wall time.Time
	// Epoch is kv.Cluster.ClockEpoch. It is zero in the marks of earlier versions, each of which may begin an epoch.
	Epoch uint32
}

// timestamp returns the timestamp at a reading, if both clocks ran evenly between this mark and then.
func (m Mark) timestamp(wall time.Time) base.Timestamp {
	const century = 100 * 365 * 24 * time.Hour // so that the sum cannot overflow
	return m.At.Add(min(max(wall.Sub(m.Wall), -century), century))
}

// gain returns how much further the wall clock has moved than the cluster's time, by a later mark.
func (m Mark) gain(later Mark) time.Duration { return later.Wall.Sub(m.Wall.Add(later.At.Sub(m.At))) }

func (m Mark) sameEpoch(other Mark) bool { return m.Epoch != 0 && m.Epoch == other.Epoch }

// Timeline is marks in order of timestamp. Its methods need at least one.
type Timeline []Mark

// Wall returns the wall clock's reading at a timestamp.
func (t Timeline) Wall(at base.Timestamp) time.Time {
	i := len(t) - 1
	for i > 0 && t[i].At > at {
		i--
	}
	return t[i].Wall.Add(at.Sub(t[i].At))
}

// Timestamps returns the timestamps that a reading of the wall clock may stand for, the latest first. A reading that is
// still to come gives a timestamp that is, and one of an outage gives the state in which the cluster stopped.
//
// There is exactly one unless the clock has been set. It may then have skipped the reading, or have had it twice. Time
// that it spent being wrong counts only if no other has the reading, where that is known: see wasWrong.
func (t Timeline) Timestamps(wall time.Time) []base.Timestamp {
	// These count in this order.
	var found, whileWrong, skipped, whileDown []base.Timestamp
	setBy := t.settings()
	rightAgain := base.MaxTimestamp
	for i, m := range slices.Backward(t) {
		at := m.timestamp(wall)
		begun := !wall.Before(m.Wall)
		within := true
		if i < len(t)-1 {
			next := t[i+1]
			within = at < next.At || m.gain(next) <= maxDrift && wall.Before(next.Wall)
			if !m.sameEpoch(next) {
				rightAgain = next.At
				// The end of the stretch is what the cluster's time jumped over, and gives way to the next epoch.
				inNext := found != nil || whileWrong != nil &&
					(at >= next.At.Add(-leastUsualJump) || !wall.Before(next.Wall.Add(setBy[i+1])))
				if inNext && at >= m.lastMoment(next, setBy[i+1]) {
					rightAgain = m.At
					continue
				}
				at = min(at, next.before(wall))
				if begun && wall.Before(next.Wall) {
					whileDown = append(whileDown, at)
				}
			} else if within {
				at = min(at, next.At)
			}
		}
		isRight := setBy[i].Abs() <= maxDrift
		switch {
		case begun && within && t.wasWrong(i, setBy):
			whileWrong = append(whileWrong, at)
		case begun && within:
			if found == nil || found[len(found)-1].Sub(at) > maxDrift {
				found = append(found, at)
			}
		case begun && isRight && at < rightAgain, !begun && i == 0 && (isRight || wall.Before(m.Wall.Add(setBy[i]))):
			skipped = append(skipped, at)
		}
		if isRight {
			rightAgain = m.At
		}
	}
	if found != nil {
		return found
	}
	others := slices.Concat(skipped, whileWrong, whileDown)
	return others[:min(len(others), 1)]
}

// settings returns, for each mark, how far the wall clock has since been set within its epoch.
func (t Timeline) settings() []time.Duration {
	setBy := make([]time.Duration, len(t))
	for i := len(t) - 2; i >= 0; i-- {
		if !t[i].sameEpoch(t[i+1]) {
			continue
		}
		setBy[i] = setBy[i+1]
		if gain := t[i].gain(t[i+1]); gain.Abs() > maxDrift {
			setBy[i] += gain
		}
	}
	return setBy
}

// wasWrong reports whether the clock is known to have been wrong at a mark: it has since been set to agree with what it
// read earlier in the epoch, or it began the epoch behind.
func (t Timeline) wasWrong(i int, setBy []time.Duration) bool {
	if setBy[i].Abs() <= maxDrift {
		return false
	}
	for j := i - 1; j >= 0 && t[j].sameEpoch(t[i]); j-- {
		if setBy[j].Abs() <= maxDrift {
			return true
		}
	}
	return setBy[i] > 0
}

// lastMoment returns about where an epoch ended, given its last mark and the next epoch's first. That is only known to
// within some seconds, which count as the epoch's if the clock has been set back by more than any jump explains.
func (m Mark) lastMoment(next Mark, setBy time.Duration) base.Timestamp {
	jumps := time.Duration(1)
	if m.Epoch != 0 && next.Epoch > m.Epoch {
		jumps = time.Duration(next.Epoch - m.Epoch)
	}
	if m.gain(next)+max(setBy, 0) < -jumps*greatestJump-maxDrift {
		return next.At.Add(-leastUsualJump)
	}
	return next.At.Add(-jumps*greatestJump - maxDrift)
}

// before returns the highest timestamp that a reading can have, if it is from before the first mark of an epoch.
func (m Mark) before(wall time.Time) base.Timestamp {
	if m.Epoch == 0 {
		return m.At
	}
	return min(max(m.timestamp(wall), m.At.Add(-leastJump)), m.At)
}

// Ago returns the timestamp of some real time before another. Only the length of an outage is taken from the wall
// clock, so it does no harm if that is wrong, or is set while the cluster runs.
func (t Timeline) Ago(from base.Timestamp, age time.Duration) base.Timestamp {
	at := from.Add(-age)
	for i := len(t) - 1; i > 0 && at < t[i].At; i-- {
		if last, first := t[i-1], t[i]; first.At <= from && !last.sameEpoch(first) {
			wall := first.Wall.Add(at.Sub(first.At))
			at = min(last.timestamp(wall), first.before(wall))
		}
	}
	return at
}

// Since returns the marks that timestamps from one on need.
func (t Timeline) Since(at base.Timestamp) Timeline {
	for len(t) > 1 && t[1].At <= at {
		t = t[1:]
	}
	return t
}

// With returns the marks of two timelines together.
func (t Timeline) With(other Timeline) Timeline {
	all := slices.Concat(t, other)
	slices.SortFunc(all, func(a, b Mark) int { return cmp.Compare(a.At, b.At) })
	return slices.CompactFunc(all, func(a, b Mark) bool { return a.At == b.At })
}

func markKey(at base.Timestamp) base.Key {
	return base.Key(binary.BigEndian.AppendUint64([]byte(markPrefix), uint64(at)))
}

func decode(row kv.Pair) Mark {
	m := Mark{
		At:   base.Timestamp(binary.BigEndian.Uint64([]byte(row.Key[len(markPrefix):]))),
		Wall: time.Unix(0, int64(binary.BigEndian.Uint64(row.Row))).UTC(),
	}
	if epoch := row.Row[8:]; len(epoch) >= 4 {
		m.Epoch = binary.BigEndian.Uint32(epoch)
	}
	return m
}

// Read returns the marks that timestamps from one on need. In an epoch's first seconds there may be none of it yet,
// and the caller's own clock stands in.
func Read(
	ctx context.Context, db kv.DB, cluster kv.Cluster, from base.Timestamp, clock func() time.Time,
) (Timeline, error) {
	return kv.View(db, func(txn kv.Txn) (timeline Timeline, _ error) {
		now, err := txn.Snapshot(ctx, 0)
		own := Mark{now, clock().UTC(), cluster.ClockEpoch()}
		for rest := base.Prefix(markPrefix); err == nil && !rest.Empty(); {
			var rows []kv.Pair
			rows, rest, err = txn.Scan(ctx, rest, 64, true)
			for _, row := range rows {
				timeline = append(timeline, decode(row))
			}
			if len(timeline) > 0 && timeline[len(timeline)-1].At <= from {
				break
			}
		}
		if len(timeline) == 0 || timeline[0].Epoch != own.Epoch {
			timeline = slices.Insert(timeline, 0, own)
		}
		slices.Reverse(timeline)
		return timeline.Since(from), err
	})
}

// Record stores a mark for the present, unless the last one still holds.
func Record(ctx context.Context, db kv.DB, now Mark) error {
	return kv.Update(ctx, db, func(txn kv.Txn) error {
		last, _, err := txn.Scan(ctx, base.Prefix(markPrefix), 1, true)
		if err != nil {
			return err
		}
		if len(last) > 0 {
			if m := decode(last[0]); m.sameEpoch(now) && m.gain(now).Abs() <= Tolerance {
				return nil
			}
		}
		row := binary.BigEndian.AppendUint64(nil, uint64(now.Wall.UnixNano()))
		txn.Put(markKey(now.At), binary.BigEndian.AppendUint32(row, now.Epoch))
		old, err := kv.ScanAll(ctx, txn, base.Span{Start: markPrefix, End: markKey(max(now.At.Add(-keepFor), 0))})
		for _, row := range old[:max(len(old)-1, 0)] { // the last of them still counts for the time after it
			txn.Put(row.Key, nil)
		}
		return err
	})
}
