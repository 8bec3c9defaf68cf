// Package peek gives a replica's best guess at the newest rows. Nothing relies on the answer, since the transaction's
// prepare checks every row by value. So a peek needs no lease, waits for nothing, and leaves no mark.
//
// A follower's stored rows would be a poor guess, because it applies an outcome up to 1.3 s after the commit. But it
// receives each prepare while that is being replicated, and nearly every prepare commits. So a peek sees the stored
// rows with all the later writes in the log laid over them, applied or not, unless the log says that they aborted:
//
//	log      ... prepare A   prepare B  |  resolve A   prepare C   abort B
//	                            applied ^                          a peek sees A and C
package peek

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

const (
	// A peek overlooks transactions that are larger than this. They are rare, and would take long to index.
	maxPeekedItems, maxPeekedEntryBytes = 256, 256 << 10
	// maxPeekedLogBytes bounds the log that one peek indexes, and with it the peek's time: about 2 ms.
	maxPeekedLogBytes = 512 << 10
	// maxPeekedBacklog does the same for the items of the records that are applied and unresolved.
	maxPeekedBacklog = 8192
)

// Index indexes the writes that a replica knows of and has not stored. Only a replica that is peeked at has
// one, and it lasts until all that it has indexed is applied.
type Index struct {
	descriptor    *directory.Descriptor // of the range when the index was begun
	through, term uint64                // the last entry of the log that is indexed
	byKey         writesByKey
	byTxn         map[base.TxnID]*state.PreparedTxn // those with no outcome yet
	committed     []committedTxn                    // in the order of their outcomes in the log
}

// committedTxn is a record whose writes are stored once the entry at index is applied.
type committedTxn struct {
	prepared *state.PreparedTxn
	index    uint64
}

// Update returns the index brought up to the end of a replica's log, or a new one if it is nil or of no more use.
func (p *Index) Update(s *state.State, log *raftlog.Group, reader *codec.Coder) *Index {
	if p != nil {
		term, err := log.Term(p.through)
		if err != nil || term != p.term || p.through < s.Applied || p.descriptor != s.Descriptor {
			p = nil // a new leader, a snapshot, a split or a merge has replaced what it indexed
		}
	}
	if p == nil {
		p = &Index{descriptor: s.Descriptor, through: s.Applied, term: s.AppliedTerm}
		// Their order does not matter: unresolved records share a key only if their writes commute.
		items := 0
		for _, coded := range s.Records.All() {
			if len(coded) > maxPeekedEntryBytes {
				continue
			}
			record := coded.Decode()
			items += 1 + min(len(record.Items), maxPeekedItems)
			if items > maxPeekedBacklog {
				break
			}
			p.add(record)
		}
	}
	if last := log.LastIndex(); p.through < last {
		entries, _ := log.View(p.through+1, last+1, maxPeekedLogBytes) // without them the guess is only worse
		for i := range entries {
			e := &entries[i]
			p.through = e.Index
			p.term = e.Term
			if len(e.Data) <= maxPeekedEntryBytes {
				p.take(storage.DecodeCommand(reader, e), e.Index)
			}
		}
	}
	for len(p.committed) > 0 && p.committed[0].index <= s.Applied {
		p.byKey.remove(p.committed[0].prepared)
		p.committed = p.committed[1:]
	}
	return p
}

// Spent reports whether a new index would cost no more than to bring this one up to date. The index may be nil.
func (p *Index) Spent(applied uint64) bool { return p != nil && p.through <= applied }

// Over returns what a transaction's peek sees.
func (p *Index) Over(rows locks.Stored, peeker base.TxnID) locks.Stored {
	return peekedRows{Stored: rows, pending: p, ignored: peeker}
}

func (p *Index) take(command state.Command, index uint64) {
	switch command.Kind {
	case state.Prepare:
		p.add(command.Prepared)
	case state.Resolve:
		record := p.byTxn[command.Txn]
		delete(p.byTxn, command.Txn)
		if record != nil && command.Time == 0 {
			p.byKey.remove(record)
		} else if record != nil {
			p.committed = append(p.committed, committedTxn{record, index})
		}
	}
}

func (p *Index) add(record *state.PreparedTxn) {
	if len(record.Items) > maxPeekedItems || record.HasBarrier() {
		return
	}
	if p.byTxn == nil {
		p.byTxn = map[base.TxnID]*state.PreparedTxn{}
	}
	p.byTxn[record.Txn] = record
	p.byKey.add(record)
}

// peekedRows is a locks.Stored that shows the newest rows with the pending writes on top, whatever the timestamp.
type peekedRows struct {
	locks.Stored
	pending *Index
	ignored base.TxnID // the peeking transaction, whose earlier attempts have aborted
}

func (v peekedRows) overlay(row []byte, writes []pendingWrite) []byte {
	for _, w := range writes {
		switch {
		case w.prepared.Owner == v.ignored:
		case w.Mode == rpc.Write:
			row = w.Row
		case w.Delta.Fits(row):
			row = w.Delta.Apply(row)
		}
	}
	return row
}

func (v peekedRows) Get(key base.Key, _ base.Timestamp) ([]byte, base.Version) {
	row, version := v.Stored.Get(key, base.MaxTimestamp)
	return v.overlay(row, v.pending.byKey.writes[key]), version
}

func (v peekedRows) Scan(span base.Span, only row.TableFilter, _ base.Timestamp, reverse bool, fn locks.Visitor) {
	written := v.pending.byKey.keysIn(span, reverse)
	more := true
	emitWritten := func(stored []byte, version base.Version) {
		more = fn(written[0], v.overlay(stored, v.pending.byKey.writes[written[0]]), version)
		written = written[1:]
	}
	v.Stored.Scan(span, only, base.MaxTimestamp, reverse, func(key base.Key, row []byte, version base.Version) bool {
		for more && len(written) > 0 && written[0] != key && (written[0] < key) != reverse {
			emitWritten(nil, base.Version{})
		}
		if more && len(written) > 0 && written[0] == key {
			emitWritten(row, version)
		} else if more {
			more = fn(key, row, version)
		}
		return more
	})
	for more && len(written) > 0 {
		emitWritten(nil, base.Version{})
	}
}
