package retention

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
)

// The difference of two timestamps is not an age. The cluster's time jumps ahead at a cold start, and by an hour at a
// forced one, and the wall clock may be anything. What must be kept for some real time therefore goes by a stopwatch.
//
// One row lists past timestamps, each with how long ago it was at least. A node that finds the row as it was a while
// ago adds that while, by its own monotonic clock, to every age. Time that nobody has measured so is not counted.
//
// The row is among the cluster's own keys, so a backup does not bring its timestamps to another cluster.
const agesKey base.Key = "\x02ages"

const (
	// ageMargin takes a thousandth off each measurement, which is five times what a monotonic clock may err by.
	ageMargin = 1000
	// ageSpacing thins the list: neighbours may be a sixteenth of their age apart. Ten years then take under 500.
	ageSpacing = 16

	// LapEvery is how often a Stopwatch is run while the cluster serves.
	LapEvery = time.Minute
	// longestLap leaves some room for a slow node. A longer wait may have been an outage, in which no client could retry.
	longestLap = LapEvery + LapEvery/2
)

// age says that a timestamp has been past for at least so long.
type age struct {
	of      base.Timestamp
	atLeast time.Duration
}

// ages has the oldest first.
type ages []age

func (a *ages) Code(c *codec.Coder) {
	codec.Slice(c, (*[]age)(a), func(each *age, c *codec.Coder) {
		codec.Uint(c, &each.of)
		codec.Uint(c, &each.atLeast)
	})
}

func readAges(ctx context.Context, txn kv.Txn) (list ages, _ error) {
	ops := []kv.Op{{Kind: kv.Get, Key: agesKey}}
	if err := txn.Do(ctx, ops); err != nil || ops[0].Row == nil {
		return nil, err
	}
	if err := codec.Decode(ops[0].Row, &list); err != nil {
		return nil, fmt.Errorf("the ages of past timestamps: %w", err)
	}
	return list, nil
}

// after returns the list as it is some time later, at a timestamp.
func (a ages) after(elapsed time.Duration, now base.Timestamp) (later ages) {
	for _, each := range a {
		each.atLeast += elapsed - elapsed/ageMargin
		if n := len(later); n >= 2 && later[n-2].atLeast-each.atLeast <= each.atLeast/ageSpacing {
			later = later[:n-1]
		}
		later = append(later, each)
	}
	return append(later, age{of: now})
}

// A Stopwatch measures real time for the cluster. One node runs it now and then, and it does no harm if several do.
type Stopwatch struct {
	Monotonic func() time.Duration
	// IsAnyRangeOut, if not nil, reports an outage that the laps' own commits would not meet.
	IsAnyRangeOut func() bool

	wrote   base.Timestamp // the newest in the list that it last committed
	wroteBy time.Duration
}

// Lap adds the time since the last Lap to every age, unless somebody else has written them since, or a lap
// has been missed. In an outage it is missed.
func (s *Stopwatch) Lap(ctx context.Context, db kv.DB) error {
	if s.IsAnyRangeOut != nil && s.IsAnyRangeOut() {
		return nil
	}
	elapsed := s.Monotonic() - s.wroteBy
	var now base.Timestamp
	err := kv.Update(ctx, db, func(txn kv.Txn) error {
		list, err := readAges(ctx, txn)
		if err != nil {
			return err
		}
		if now, err = txn.Snapshot(ctx, 0); err != nil {
			return err
		}
		if len(list) == 0 || list[len(list)-1].of != s.wrote || elapsed > longestLap {
			elapsed = 0
		}
		list = list.after(elapsed, now)
		txn.Put(agesKey, codec.Append(nil, &list))
		return nil
	})
	if err == nil { // so now is past
		s.wrote = now
		s.wroteBy = s.Monotonic()
	}
	return err
}

// OlderThan returns a timestamp that has been past for at least some real time, or zero if none is known to have been.
func OlderThan(ctx context.Context, txn kv.Txn, d time.Duration) (base.Timestamp, error) {
	list, err := readAges(ctx, txn)
	for _, each := range slices.Backward(list) {
		if each.atLeast >= d {
			return each.of, nil
		}
	}
	return 0, err
}
