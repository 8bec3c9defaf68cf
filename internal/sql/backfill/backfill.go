// Package backfill gives a table's old rows their entries in a new index, once every writer keeps that index up.
//
// A backfill neither locks a row nor relies on one. A writer that moves a row's entry always writes the old key, if
// only to delete what is not there. So an entry is right if no transaction has written its key since the backfill read
// the row, and that is all that the commit of a chunk of entries checks.
//
//	ranges of the table --> readers --> bulk.Writer --> one transaction for each block of sorted entries
//	                                                     \--> the keys that it finds in use (contended.go)
//
// The writers of an index that calls a routine know a row's old entries only from its catalog.EntryRecord. So such an
// index takes two passes of that kind: one from the rows to the records, and then one from the records to the entries.
package backfill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
)

// Job says which index to fill, and what on.
type Job struct {
	Table *catalog.Table
	Index *catalog.Index
	Rows  base.Span // those of the table that are to be indexed
	// Records is exec.Index.Records.
	Records bool
	// NewIndexer returns an indexer for one goroutine, and a function that frees it.
	NewIndexer func(context.Context) (indexer *exec.Indexer, free func())
	// Count is told of the rows that have been read, by several goroutines.
	Count func(rows int)

	DB      kv.DB
	Catalog *catalog.Store
	Bulk    bulk.Config // but for its Write
}

// pass says what a build reads, and what it writes.
type pass uint8

const (
	entriesFromRows pass = iota
	recordsFromRows
	entriesFromRecords
)

// build is one pass of a job. It implements kv.Catalog.
type build struct {
	job    Job
	pass   pass
	readAt atomic.Int64
}

func (b *build) ReadAt() base.Timestamp { return base.Timestamp(b.readAt.Load()) }

// LockTimeout implements kv.LockPolicy.
func (b *build) LockTimeout() time.Duration { return 0 }

// HasWaitedOut is as in kv.LockPolicy.
func (b *build) HasWaitedOut(base.TxnID) bool { return false }

// Preempts implements kv.LockPolicy. A writer that is idle with the lock of an entry must not hold the build up.
func (b *build) Preempts() []kv.KeySet {
	return []kv.KeySet{{Span: b.job.Index.Span(), Only: b.job.Index.TableFilter()}}
}

// Refresh lets the build go on through any schema change that leaves the rows and the entries where they are.
func (b *build) Refresh(ctx context.Context, barrier base.Timestamp) error {
	current, err := b.job.Catalog.CatchUp(ctx, barrier)
	if err != nil {
		return err
	}
	t := catalog.Get[*catalog.Table](current.Snapshot, b.job.Table.ID)
	if t == nil || !t.Stores(b.job.Table.Primary.Number) || !t.Stores(b.job.Index.Number) {
		return ddl.ErrGone
	}
	b.readAt.Store(int64(current.ReadAt))
	return nil
}

func (b *build) begin(options kv.Options) kv.FullTxn {
	options.Catalog = b
	return b.job.DB.Begin(options)
}

// Run indexes the table's ranges side by side, and returns when every old row has its entries.
func Run(ctx context.Context, job Job) error {
	if !job.Records {
		return run(ctx, job, entriesFromRows)
	}
	if err := run(ctx, job, recordsFromRows); err != nil {
		return err
	}
	return run(ctx, job, entriesFromRecords)
}

func run(ctx context.Context, job Job, pass pass) error {
	b := &build{job: job, pass: pass}
	if err := b.Refresh(ctx, 0); err != nil {
		return err
	}
	// An entry must be written within version_retention of the reading of its row, even at the slowest pace.
	job.Bulk.MergedRuns, job.Bulk.LongestHold = 16, 30*time.Second
	job.Bulk.Write = b.write
	writer := bulk.NewWriter(ctx, job.Bulk)
	defer writer.Cancel()
	err := b.readInto(ctx, writer)
	if err == nil {
		err = writer.Finish()
	}
	return ddl.WhileIndexing(err)
}

// readInto gives a writer every entry. Its tag is the timestamp at which its row was read.
func (b *build) readInto(ctx context.Context, writer *bulk.Writer) error {
	var adding sync.Mutex
	add := func(entries *sorted.Builder, at base.Timestamp) error {
		adding.Lock()
		defer adding.Unlock()
		for key, value := range entries.All() {
			writer.Add(0, key, value, int64(at))
		}
		return writer.Flush()
	}
	source := bulk.Source{DB: b.job.DB, Cluster: b.job.Bulk.Cluster, Catalog: b, Rows: b.job.Table.Primary}
	source.Span = b.job.Rows
	if b.pass == entriesFromRecords {
		source.Rows = b.job.Index
		source.Span = b.job.Index.RecordSpan()
	}
	return source.Read(ctx, bulk.Readers, func(ctx context.Context, page bulk.Page) error {
		load := b.loadRecorded
		if b.pass != entriesFromRecords {
			indexer, free := b.job.NewIndexer(ctx)
			defer free()
			defer b.job.Count(len(page.Rows))
			load = indexer.Load
		}
		const rowsPerAdd = 1024 // a row may have very many entries
		entries := pageEntries{only: b.written()}
		for rows := range slices.Chunk(page.Rows, rowsPerAdd) {
			entries.Reset()
			if err := load(rows, &entries); err != nil {
				return err
			} else if err := add(&entries.Builder, page.At); err != nil {
				return err
			}
		}
		return nil
	})
}

// written returns the keys that the pass writes.
func (b *build) written() base.Span {
	if b.pass == recordsFromRows {
		return b.job.Index.RecordSpan()
	}
	return b.job.Index.EntrySpan()
}

// loadRecorded gives a sink the entries that some records name.
func (b *build) loadRecorded(records []kv.Pair, to exec.Sink) error {
	for _, record := range records {
		keys, value := b.recorded(record)
		for _, key := range keys {
			to.Add(0, key, value, 0)
		}
	}
	return nil
}

func (b *build) recorded(record kv.Pair) (keys []base.Key, value []byte) {
	t, index := b.job.Table, b.job.Index
	return catalog.ParseEntryRecord(record.Row).Entries(t, index, t.RowKeyOfRecord(index, record.Key))
}

// pageEntries is an exec.Sink for one reader. It keeps only the keys of one span.
type pageEntries struct {
	sorted.Builder
	only base.Span
}

func (*pageEntries) BeginRow(*exec.Target) int { return 0 }

func (*pageEntries) ChecksParents() bool { return false }

func (e *pageEntries) Add(_ int, key base.Key, value []byte, _ int) {
	if e.only.Contains(key) {
		e.Builder.Add(key, value, 0)
	}
}

func (b *build) required(key base.Key, value []byte) requiredEntry {
	if b.pass == recordsFromRows {
		return requiredEntry{kv.Pair{Key: b.job.Table.RowKeyOfRecord(b.job.Index, key)}, key, value}
	}
	return requiredEntry{kv.Pair{Key: b.job.Table.RowKeyOf(key, value)}, key, value}
}

// write is a bulk.Config.Write.
func (b *build) write(ctx context.Context, _ int, chunk bulk.Chunk) (err error) {
	var contended []requiredEntry
	for _, repeat := range chunk.Repeats { // two rows may have had the key at different times
		contended = append(contended, b.required(repeat.Key, repeat.Value))
	}
	if chunk.Rows.Len() > 0 {
		contended, err = b.writeBlock(ctx, chunk.Rows, base.Timestamp(slices.Min(chunk.Tags)), contended)
	}
	if err != nil {
		return err
	}
	return b.writeContended(ctx, contended)
}

// writeBlock writes the entries of rows that were read at a timestamp or later, and appends those that it cannot.
// Where writers are busy each try meets others, so a block that has failed goes on in halves.
func (b *build) writeBlock(
	ctx context.Context, entries sorted.Block, at base.Timestamp, contended []requiredEntry,
) ([]requiredEntry, error) {
	err := b.ingest(ctx, entries, at)
	if err == nil || !mayPass(err) {
		return contended, err
	}
	rest := entries
	if occupied, ok := errors.AsType[*kv.OccupiedError](err); ok {
		rest = entries.Without(append(occupied.Taken, occupied.InUse...))
	}
	if rest.Len() <= ChunkRows || errors.Is(err, kv.ErrTooOld) {
		rest = sorted.Block{}
	}
	for key, value := range entries.All() {
		if !rest.Has(key) {
			contended = append(contended, b.required(key, value))
		}
	}
	for half := range rest.Chunks((rest.Len()+1)/2, rest.Size()) {
		if contended, err = b.writeBlock(ctx, half, at, contended); err != nil {
			return nil, err
		}
	}
	return contended, nil
}

func (b *build) ingest(ctx context.Context, entries sorted.Block, at base.Timestamp) error {
	txn := b.begin(kv.Options{At: at, Optimistic: true})
	defer txn.Rollback()
	if err := txn.Ingest(entries, kv.UnwrittenKeys); err != nil {
		return err
	}
	return txn.Commit(ctx)
}
