package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/exec"
)

// This file writes the entries that a block could not have, since their keys are taken or in use. It reads their rows
// again, and finds out one by one whether each is still needed, or is a duplicate.

const (
	// ChunkRows is how many of them a transaction writes, which holds a shard for a millisecond or two.
	ChunkRows = 256
	// optimisticTries is how often a chunk tries without locking its entries, for which their writers would wait.
	optimisticTries = 2
	// After politeTries, which take most of a second, it no longer passes over entries that are locked, but takes them.
	politeTries = 6
)

// backfiller is one goroutine of a build.
type backfiller struct {
	*build
	indexer *exec.Indexer
	ctx     context.Context
}

func (b *build) writeContended(ctx context.Context, entries []requiredEntry) error {
	if len(entries) == 0 {
		return nil
	}
	indexer, free := b.job.NewIndexer(ctx)
	defer free()
	w := backfiller{b, indexer, ctx}
	for chunk := range slices.Chunk(entries, ChunkRows) {
		if err := w.writeChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

// writeChunk tries until the rows have their entries.
func (w *backfiller) writeChunk(entries []requiredEntry) (err error) {
	for tries, end := 0, time.Now().Add(chunkTimeout); err == nil && len(entries) > 0; tries++ {
		entries, err = w.write(entries, tries)
		if mayPass(err) && time.Now().Before(end) {
			err = sleep.For(w.ctx, time.Duration(min(tries, 10))*50*time.Millisecond)
		}
	}
	if errors.Is(err, kv.ErrWrongAssumption) {
		return errEntriesBusy
	}
	return err
}

func mayPass(err error) bool { return retry.IsTransient(err) || errors.Is(err, kv.ErrWrongAssumption) }

// chunkTimeout outlasts a failover.
const chunkTimeout = time.Minute

var errEntriesBusy = fmt.Errorf("%w: other transactions kept entries of the index locked", kv.ErrConflict)

// requiredEntry is an entry, or a record, that a row had to have when it was read.
type requiredEntry struct {
	row   kv.Pair // only its key, until it has been read again
	key   base.Key
	value []byte
}

// write makes entries in one transaction, and returns those that are still owed, with an error that says why.
func (w *backfiller) write(entries []requiredEntry, tries int) (left []requiredEntry, err error) {
	txn := w.begin(kv.Options{Optimistic: true, Locking: w.build}) // so that its commit waits for no lock
	defer txn.Rollback()
	if tries >= optimisticTries {
		ops := entryOps(kv.Lock, entries)
		for i := 0; i < len(ops) && tries >= politeTries; i++ {
			ops[i].Wait = kv.Wait
		}
		if err := txn.Do(w.ctx, ops); err != nil {
			return entries, err
		}
		var locked []requiredEntry
		for i, e := range entries {
			if ops[i].Done {
				locked = append(locked, e)
			} else {
				left = append(left, e)
			}
		}
		entries = locked
	}
	entries, err = w.stillMissing(txn, entries)
	if err == nil {
		err = w.put(txn, entries)
	}
	if err != nil {
		return append(left, entries...), err
	} else if left != nil {
		return left, errEntriesBusy
	}
	return nil, nil
}

func entryOps(kind kv.OpKind, entries []requiredEntry) []kv.Op {
	ops := make([]kv.Op, len(entries))
	for i, e := range entries {
		ops[i] = kv.Op{Kind: kind, Wait: kv.SkipLocked, Key: e.key}
	}
	return ops
}

func (w *backfiller) put(txn kv.Txn, entries []requiredEntry) error {
	ops := entryOps(kv.Get, entries)
	made := make(map[base.Key]bool, len(entries))
	if err := txn.Do(w.ctx, ops); err != nil {
		return err
	}
	for i, e := range entries {
		if ops[i].Row == nil && !made[e.key] {
			txn.Put(e.key, e.value)
			made[e.key] = true
		} else if w.pass != recordsFromRows && !bytes.Equal(ops[i].Row, e.value) {
			return w.indexer.Duplicate(e.row)
		}
	}
	return txn.Commit(w.ctx)
}

// stillMissing leaves out the rows that their writers have indexed, as of a transaction's snapshot, without making it
// rely on them. So the busier a row, the sooner it is out of the way.
func (w *backfiller) stillMissing(of kv.Txn, entries []requiredEntry) (owed []requiredEntry, _ error) {
	at, err := of.Snapshot(w.ctx, 0)
	if err != nil {
		return entries, err
	}
	txn := w.begin(kv.Options{At: at})
	ops := entryOps(kv.Get, entries)
	defer txn.Rollback()
	for _, e := range entries {
		ops = append(ops, kv.Op{Key: e.row.Key})
	}
	for i := 0; i < len(entries) && w.pass == entriesFromRecords; i++ {
		ops = append(ops, kv.Op{Key: w.job.Table.RecordKey(w.job.Index, entries[i].row.Key)})
	}
	if err := txn.Do(w.ctx, ops); err != nil {
		return entries, err
	}
	rows, records := ops[len(entries):], ops[2*len(entries):]
	for i, e := range entries {
		e.row.Row = rows[i].Row
		keys := []base.Key{e.key}
		switch stored := ops[i].Row; {
		case e.row.Row == nil, bytes.Equal(stored, e.value), stored != nil && w.pass == recordsFromRows:
			continue
		case w.pass == recordsFromRows:
			e.value, err = w.indexer.Record(e.row)
		case w.pass == entriesFromRows:
			keys, _, err = w.indexer.Entries(e.row)
		case records[i].Row == nil: // an unsafe recovery has lost it, and has made the index Stale
			continue
		default:
			keys, _ = w.recorded(kv.Pair{Key: records[i].Key, Row: records[i].Row})
		}
		if err != nil {
			return entries, err
		} else if slices.Contains(keys, e.key) {
			owed = append(owed, e)
		}
	}
	return owed, nil
}
