package repair

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/rpc"
)

// A replica's last commits are not rows yet: they are prepare records, or entries that it has not applied. An unsafe
// recovery treats them alike whether it finds them in a replica or in a leftover. The whole log counts as committed, and
// the records that remain are recovered as after any failover. So a leftover keeps its records and outcomes.
//
// That is a guess, which only an unsafe recovery may make. The range may have carried on without those entries, and may
// still have their records. A replica that had both a record and its rows would make the record's additions twice.

// playLog writes what the rest of a replica's log does to the rows of some keys, which the caller holds. It returns the
// states that the log leads to, and whether it has changed any row. The replica's own state stays as it is.
//
// The last state is that of the replica's range. The others have split off. Where two overlap, the later one has merged
// the earlier.
func (s *Shard) playLog(r Replica, span base.Span) (states []*state.State, guessed bool) {
	st := r.State().Clone()
	rows := &rowsWithin{span: span, rows: s.Rows.Batch}
	for e := range unappliedEntries(r) {
		switch command := storage.CommandOf(e); command.Kind {
		case state.Prepare:
			st.AddRecord(state.RecordIn(e.Data))
		case state.Resolve:
			st.Resolve(&command, rows)
		case state.RaiseBarrier:
			st.SchemaBarrier = max(st.SchemaBarrier, command.Time)
		case state.Split:
			states = append(states, st.Split(&command)...)
		case state.Merge:
			right := command.MergePayload
			if part := right.Descriptor.Span.Intersect(span); !part.Empty() && !right.InPlace() {
				s.Rows.ImportMerged(right, part)
				rows.written = true
			}
			st.Merge(&command)
		case state.Discard:
			if part := st.Descriptor.Span.Intersect(span); !part.Empty() {
				s.Rows.Commit()
				s.Rows.Batch.Clear(part)
				s.Rows.Commit()
				rows.written = true
			}
		}
	}
	return append(states, st), rows.written
}

// unappliedEntries yields the rest of a replica's log. It ends at an entry that cannot be read, which the log
// has then reported.
func unappliedEntries(r Replica) iter.Seq[*raftpb.Entry] {
	return func(yield func(*raftpb.Entry) bool) {
		for next := r.State().Applied + 1; next <= r.Log().LastIndex(); {
			entries, err := r.Log().Entries(next, r.Log().LastIndex()+1, consensus.MaxAppendBytes)
			if err != nil {
				return
			}
			next += uint64(len(entries))
			for i := range entries {
				if !yield(&entries[i]) {
					return
				}
			}
		}
	}
}

// logContinuesState is false for a replica that a restart drops because its log is of another age.
func logContinuesState(r Replica) bool {
	hard := r.Log().State()
	term, err := r.Log().Term(r.State().Applied)
	return hard.Replica == uint64(r.ID()) && !hard.Destroyed && err == nil && term == r.State().AppliedTerm
}

// dropOvertakenWrites is for a state that is to carry on alone. A snapshot that broke off may have brought rows which
// have a record's writes already, or later ones, and an addition must not be made twice. Such a record keeps its vote.
func (s *Shard) dropOvertakenWrites(st *state.State) {
	s.Rows.Commit()
	for _, record := range st.SortedRecords() {
		overtakes := func(v base.Version) bool { return v.Txn == record.Txn || v.Time > st.LastWrite }
		for i, it := range record.Items {
			overtaken, err := s.Rows.Reader.HasVersion(it.Key, record.Time, overtakes)
			assert.NoError(err, "reading a row")
			if overtaken && it.Writes() {
				record.Items[i] = rpc.Item{Key: it.Key}
			}
		}
		st.Prepare(record)
	}
}

// rowsWithin drops the versions of keys outside a span.
type rowsWithin struct {
	span    base.Span
	rows    state.Rows
	written bool // some version was inside
}

func (w *rowsWithin) Put(key base.Key, v base.Version, row []byte) {
	if w.span.Contains(key) {
		w.rows.Put(key, v, row)
		w.written = true
	}
}

func (w *rowsWithin) PutTrail(key base.Key, v base.Version, trail string) {
	if w.span.Contains(key) {
		w.rows.PutTrail(key, v, trail)
	}
}
