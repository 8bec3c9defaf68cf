// Package storage keeps what a node's replicas have applied: their rows, and the states that go with those.
//
// All ranges share one store of rows, which has no log of its own, since the Raft log is that:
//
//	apply --> Rows (a shard's batches) --> arena --> Flusher --> files --> Collector
//	          with a state now and then              the log may be cut
//
// A crash leaves a prefix of the batches. So a state is written after its rows, and a threshold before the deletions
// that rely on it. A restart then applies the log again from each saved state. Spans says which range may write to
// which keys.
//
// What an entry does to a range is package state's to say, and when it is applied, package replica's.
package storage

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/state"
)

// Store is what a node's shards share of their storage. It is safe for concurrent use.
type Store struct {
	Spans   Spans
	Flusher Flusher
	GC      Collector

	// Full says that the disk has only its reserve left, and ReserveSpent that it has less than half of that.
	Full, ReserveSpent atomic.Bool

	cfg *config.Config
}

// Init readies a store. Load and TakeUp must follow.
func (st *Store) Init(cfg *config.Config) {
	st.cfg = cfg
	st.Flusher.cfg = cfg
	st.Flusher.unflushed = cfg.Host.NewSignal()
	st.GC.cfg = cfg
}

// Load returns the saved states, and takes up the other notes that are stored beside the rows.
func (st *Store) Load() ([]*state.State, error) {
	var states []*state.State
	var malformed error
	var left Leftovers
	young := map[string]state.YoungRanges{}
	err := st.cfg.Rows.Meta(func(name string, value []byte) {
		if name == gcThresholdName {
			st.GC.threshold.Store(int64(binary.BigEndian.Uint64(value)))
			return
		}
		if isYoungName(name) {
			var ranges state.YoungRanges
			if err := codec.Decode(value, &ranges); err != nil {
				malformed = fmt.Errorf("the record %q: %w", name, err)
			}
			young[name] = ranges
			return
		}
		if isLeftoverName(name) {
			l, err := decodeLeftover(value)
			if err != nil {
				malformed = fmt.Errorf("the record %q: %w", name, err)
			}
			left = append(left, l)
			return
		}
		s := new(state.State)
		if err := codec.Decode(append([]byte(nil), value...), (*state.Saved)(s)); err != nil {
			malformed = fmt.Errorf("the state of range %x: %w", name, err)
		}
		states = append(states, s)
	})
	if err != nil {
		return nil, err
	} else if malformed != nil {
		return nil, malformed
	}
	for _, s := range states {
		s.Young = young[youngName(s.Descriptor.ID)]
	}
	for _, l := range left {
		st.Spans.left.Set(l.End, l)
	}
	return states, nil
}

// Found makes the state of a cluster's first range durable.
func (st *Store) Found(first *state.State) error {
	batch := st.cfg.Rows.NewBatch()
	save(batch, new(codec.Coder), first)
	if err := batch.Commit(); err != nil {
		return err
	}
	return st.cfg.Rows.Flush()
}

// TakeUp gives the saved states their spans. It clears the rows that are in neither those nor a leftover, as the rows
// of half a snapshot are.
func (st *Store) TakeUp(states []*state.State) error {
	st.Flusher.noteFlushed()
	for _, s := range states {
		st.Spans.Set(s.Descriptor)
	}
	batch := st.cfg.Rows.NewBatch()
	held := Holdings(st.Spans.Within(base.Everything)).Joined()
	for _, run := range held {
		assert.That(st.Spans.LeftWithin(run.Span) == nil, "the keys %v are both a replica's and left over", run.Span)
	}
	for _, gap := range held.Gaps() {
		for _, stray := range st.Spans.LeftWithin(gap.Span).around(gap.Span) {
			batch.Clear(stray)
			if err := batch.Commit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// StateName returns the name of a range's saved state among the store's metadata.
func StateName(id base.RangeID) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

func save(batch *mvcc.Batch, encoder *codec.Coder, s *state.State) {
	(*state.Saved)(s).Code(encoder)
	batch.SetMeta(StateName(s.Descriptor.ID), encoder.Written())
	encoder.Reset()
	if len(s.Young) > 0 {
		batch.SetMeta(youngName(s.Descriptor.ID), codec.Append(nil, &s.Young))
	}
}

// youngPrefix begins the name under which a range's young ones are stored, beside its state.
const youngPrefix = "young ranges of "

func youngName(id base.RangeID) string { return youngPrefix + StateName(id) }

func isYoungName(name string) bool { return strings.HasPrefix(name, youngPrefix) }
