package repair

import (
	"bytes"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/rpc"
)

// A leftover is only rows, but a replica's last commits are not rows yet. Their outcomes are in the part of its log that
// it has not applied, or had yet to be logged. This file writes those rows as the replica gives its keys up. Whatever
// takes the keys next replaces all their rows, unless it is an unsafe recovery.

// writeLastCommits puts in the batch the rows that a replica's records and log add to some keys that it holds. It works on
// a copy of the state.
func (s *Shard) writeLastCommits(r Replica, span base.Span) {
	held := s.Storage.Spans.Within(span)
	if len(held) != 1 || held[0].By != rangeOf(r) || !held[0].Covers(span) || !logContinuesState(r) {
		return
	}
	st := &state.State{Descriptor: r.State().Descriptor, Records: r.State().Records.Clone(), Outcomes: r.State().Outcomes.Clone()}
	rows := rowsWithin{span, s.Rows.Batch}
	for next := r.State().Applied + 1; next <= r.Log().LastIndex(); {
		entries, err := r.Log().Entries(next, r.Log().LastIndex()+1, consensus.MaxAppendBytes)
		if err != nil {
			return // the log has reported it
		}
		next += uint64(len(entries))
		for i := range entries {
			switch command := storage.CommandOf(&entries[i]); command.Kind {
			case state.Prepare:
				st.AddRecord(state.RecordIn(entries[i].Data))
			case state.Resolve: // an outcome is a fact, even if its entry was never committed
				st.Resolve(&command, rows)
			case state.Split, state.Merge, state.Discard:
				return // later entries are about other keys or rows
			}
		}
	}
	for _, record := range st.SortedRecords() {
		if commitsAlone(record, span) {
			st.Resolve(&state.Command{Txn: record.Txn, Time: record.Time}, rows)
		}
	}
}

// logContinuesState is false for a replica that a restart drops because its log is of another age.
func logContinuesState(r Replica) bool {
	hard := r.Log().State()
	term, err := r.Log().Term(r.State().Applied)
	return hard.Replica == uint64(r.ID()) && !hard.Destroyed && err == nil && term == r.State().AppliedTerm
}

// commitsAlone reports whether a record is all of its transaction, lies within a span, and has its rows ready. Whoever
// recovered that transaction would find it committed, at the record's timestamp.
func commitsAlone(record *state.PreparedTxn, span base.Span) bool {
	before, _ := record.Cut(span.Start)
	_, after := record.Cut(span.End)
	outline := record.Outline()
	return before.Empty() && after.Empty() && bytes.Equal(outline.Pack(), record.AllKeys) &&
		!slices.ContainsFunc(record.Items, func(it rpc.Item) bool { return it.Mode == rpc.Delta })
}

// rowsWithin drops the versions of keys outside a span.
type rowsWithin struct {
	span base.Span
	rows state.Rows
}

func (w rowsWithin) Put(key base.Key, v base.Version, row []byte) {
	if w.span.Contains(key) {
		w.rows.Put(key, v, row)
	}
}

func (w rowsWithin) PutTrail(key base.Key, v base.Version, trail string) {
	if w.span.Contains(key) {
		w.rows.PutTrail(key, v, trail)
	}
}
