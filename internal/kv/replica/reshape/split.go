package reshape

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

const (
	// maxSplits bounds the ranges that one entry starts.
	maxSplits = 1000
	// measureEvery is how many bytes are written between looks at a range's size, which take 100 µs each.
	measureEvery = 256 << 10
)

// ProposeDescriptor proposes a new descriptor.
func (l *Range) ProposeDescriptor(kind state.Kind, descriptors ...*directory.Descriptor) {
	l.proposeReshaping(&state.Command{Kind: kind, Time: l.lease.MaxServed(), Descriptors: descriptors})
}

func (l *Range) proposeReshaping(command *state.Command) {
	now, _ := l.shard.Config.Clock.Now()
	command.Past = max(now.Earliest, l.leader.NextClosed()) // a range may split just after time has stopped
	l.leader.ProposeEntry(consensus.EntryFor(codec.Append(nil, command), l.state.Descriptor, command.Descriptors[0]))
	l.changing = l.raft.LastProposed()
}

// Split proposes to start a range at each key. The keys are in order, and inside the span.
func (l *Range) Split(keys []base.Key, pinned bool) {
	s := l.shard
	halves := []*directory.Descriptor{l.state.Descriptor.Next()}
	for _, key := range keys {
		right := l.state.Descriptor.Next()
		right.ID, right.PlacementKey = state.NewRangeID(s.Config.Host), uint32(s.Config.Host.Random())
		if bucket, found := rpc.BucketOfAttestations(key); found {
			right.PlacementKey = placement.KeyOfBucket(bucket)
		}
		right.Span.Start = key
		right.Pinned = pinned
		halves[len(halves)-1].Span.End = key
		halves[len(halves)-1].Neighbour = right.ID
		halves = append(halves, right)
	}
	l.ProposeDescriptor(state.Split, halves...)
	l.splitting = true
	l.heat = placement.NewHeat(s.Loop.Now)
	l.traffic = placement.Traffic{}
	l.bytes /= int64(len(halves))
}

// SplitsAtOnce returns how many ranges one entry may start. Each gets a copy of the outcomes, and all are saved in
// one batch.
func (l *Range) SplitsAtOnce() int {
	copies := l.shard.Config.Limits.Sizes.Outcomes() / max(l.state.OutcomeBytes(), 1)
	return min(max(copies, 1), maxSplits)
}

// Serve takes the requests that change the descriptor. Each is served again once its change is
// applied, and then finds nothing left to do, or that it now concerns several ranges.
func (l *Range) Serve(q *participant.Request) {
	d := l.state.Descriptor
	next := d.Next()
	kind := state.Describe
	keys := []base.Key(nil)
	switch q.Kind {
	case rpc.Split:
		for _, it := range q.Items {
			if it.Key == d.Span.Start {
				next.Pinned = d.Pinned || q.Flags&rpc.Unpinned == 0
			} else if len(keys) < l.SplitsAtOnce() && besideDefinitions(it.Key, d.Span) == it.Key {
				keys = append(keys, it.Key)
			}
		}
	case rpc.Unpin:
		next.Pinned = d.Pinned && q.First() != d.Span.Start
	case rpc.SetHome:
		next.Home = q.Home
	case rpc.Discard:
		kind = state.Discard
		next.Home = ""
		next.Pinned = false
	}
	if span := q.Bounds(); len(q.SpanItems) > 0 && span != d.Span {
		keys = slices.DeleteFunc([]base.Key{span.Start, span.End}, func(k base.Key) bool {
			return k == d.Span.Start || k == d.Span.End
		})
	}
	unchanged := next.Home == d.Home && next.Pinned == d.Pinned && (kind != state.Discard || q.Flags&rpc.Resent != 0)
	switch {
	case len(keys) == 0 && unchanged && l.changing == 0:
		l.shard.server.Answer(q, rpc.Reply{})
		return
	case l.changing != 0 || len(keys) > 0 && d.Joint() || kind == state.Discard && l.leader.Txns().Attempts() > 0:
	case len(keys) > 0:
		l.Split(keys, q.Flags&rpc.Unpinned == 0)
	case kind == state.Discard:
		lastUsed := cmp.Or(q.Time, base.MaxTimestamp)
		l.proposeReshaping(&state.Command{Kind: kind, Time: lastUsed, Descriptors: []*directory.Descriptor{next}})
		q.Flags |= rpc.Resent
	default:
		l.ProposeDescriptor(kind, next)
		q.Flags |= rpc.Resent
	}
	l.leader.Txns().Park(q)
}

// Measure looks at the range's size if it may have changed much, and splits it if it is too large.
func (l *Range) Measure() {
	s := l.shard
	span := l.state.Descriptor.Span
	written := l.state.Written - l.measured
	if !l.leader.Open() {
		return
	} else if written <= max(l.bytes/16, min(measureEvery, s.Config.Limits.RangeBytes/16)) &&
		l.bytes <= s.Config.Limits.RangeBytes {
		if written > 2*l.bytes { // a guess will do for a small range
			l.bytes = written
			l.leader.Publish()
		}
		return
	}
	bytes := s.Rows.Size(span)
	l.bytes = bytes
	l.measured = l.state.Written
	l.leader.TickIn(0)
	if bytes > s.Config.Limits.RangeBytes && l.changing == 0 && !l.state.Descriptor.Joint() {
		middle, ok, err := s.Config.Rows.Middle(span)
		assert.NoError(err, "measuring a range")
		middle = besideDefinitions(middle, span)
		if ok && middle > span.Start && middle < span.End {
			l.Split([]base.Key{middle}, false)
		}
	}
}

// besideDefinitions returns where to split a span in place of a key, which must not divide kv.Definitions. That may be
// outside the span.
func besideDefinitions(key base.Key, span base.Span) base.Key {
	switch {
	case !kv.Definitions.Contains(key):
		return key
	case kv.Definitions.Start > span.Start:
		return kv.Definitions.Start
	}
	return kv.Definitions.End
}
