// Package backfill gives a table's old rows their entries in a new index, once every writer keeps that index up.
//
// A backfill neither locks a row nor relies on one. A writer that moves a row's entry always writes the old key, if
// only to delete what is not there. So an entry is right if no transaction has written its key since the backfill read
// the row, and that is all that the commit of a chunk of entries checks.
//
//	ranges of the table --> readers --chunks of rows--> writers --> one transaction for each chunk
package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/priority"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
)

const (
	// ChunkRows is how many rows a transaction indexes, which holds a shard for a millisecond or two.
	ChunkRows = 256
	// pageRows is how many rows a reader fetches at once.
	pageRows = 4096
	// A chunk takes about 0.3 s across regions, nearly all of it waiting, so these allow a node 30,000 rows a second.
	writersPerNode, maxWriters, writersPerReader = 36, 512, 12
	// entryWeight has a build begin at 65,000 rows a second, and never fall below 16,000: see priority.Pacer.
	entryWeight = 128
	// An index starts in a range for each bytesPerPiece of its table, or one shard would do all the work.
	bytesPerPiece, maxPieces = 1 << 20, 32
	// optimisticTries is how often a chunk tries without locking its entries, for which their writers would wait.
	optimisticTries = 3
	// After politeTries, which take most of a second, it no longer passes over entries that are locked, but takes them.
	politeTries = 6
)

// Job says which index to fill, and what on.
type Job struct {
	Table *catalog.Table
	Index *catalog.Index
	// NewIndexer returns an indexer for one goroutine, and a function that frees it.
	NewIndexer func(context.Context) (indexer *exec.Indexer, free func())

	DB       kv.DB
	Cluster  kv.Cluster
	Catalog  *catalog.Store
	Queueing func() time.Duration // how long work now waits on this node
}

// build is one run of a job. It implements kv.Catalog.
type build struct {
	job    Job
	readAt atomic.Int64

	unread chan base.Span // closed once all is read
	parts  atomic.Int64   // how many parts of the table are not fully read
	chunks chan chunk

	turn      sync.Mutex
	pace      priority.Pacer
	overslept time.Duration // at the last turn, for want of a core
}

// chunk is some rows, as they were at a timestamp.
type chunk struct {
	rows []kv.Pair
	at   base.Timestamp
}

func (b *build) ReadAt() base.Timestamp { return base.Timestamp(b.readAt.Load()) }

// LockTimeout implements kv.LockPolicy.
func (b *build) LockTimeout() time.Duration { return 0 }

// Preempts implements kv.LockPolicy. A writer that is idle with the lock of an entry must not hold the build up.
func (b *build) Preempts() []kv.KeySet {
	return []kv.KeySet{{Span: b.job.Index.Span(), Only: b.job.Index.Member()}}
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

// Run indexes the table's ranges side by side, and returns when every old row has its entries.
func Run(ctx context.Context, job Job) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	b := &build{job: job, chunks: make(chan chunk)}
	work := func(do func(*backfiller) error) error {
		indexer, free := job.NewIndexer(ctx)
		defer free()
		return do(&backfiller{b, indexer, ctx})
	}
	parts, size := b.divide()
	if err := b.Refresh(ctx, 0); err != nil {
		return err
	} else if err := retry.ThroughFailover(ctx, func() error {
		return work(func(w *backfiller) error { return w.split(parts, min(int(size/bytesPerPiece), maxPieces)) })
	}); err != nil {
		return err
	}
	var readers, writers sync.WaitGroup
	var panicked atomic.Pointer[any]
	start := func(group *sync.WaitGroup, do func(*backfiller) error) {
		group.Go(func() {
			defer func() {
				if r := recover(); r != nil { // the caller gets the panic, as it would with one goroutine
					panicked.Store(&r)
					cancel(nil)
				}
			}()
			if err := work(do); err != nil {
				cancel(err)
			}
		})
	}
	for i := range min(writersPerNode*len(job.Cluster.Nodes()), maxWriters) {
		start(&writers, (*backfiller).writeAll)
		if i%writersPerReader == 0 {
			start(&readers, (*backfiller).readAll)
		}
	}
	readers.Wait()
	close(b.chunks)
	writers.Wait()
	if panicked.Load() != nil {
		panic(*panicked.Load())
	}
	return ddl.WhileIndexing(context.Cause(ctx))
}

// divide cuts the rows where their ranges meet, and returns the parts and about how large they are in all.
func (b *build) divide() (parts []base.Span, size int64) {
	rest := b.job.Table.Primary.Span()
	for _, r := range b.job.Cluster.Ranges() {
		if r.Span.Overlaps(rest) {
			size += r.Bytes
			if r.Span.End < rest.End {
				parts = append(parts, base.Span{Start: rest.Start, End: r.Span.End})
				rest.Start = r.Span.End
			}
		}
	}
	parts = append(parts, rest)
	b.unread = make(chan base.Span, len(parts))
	b.parts.Store(int64(len(parts)))
	for _, part := range parts {
		b.unread <- part
	}
	return parts, size
}

// backfiller is one goroutine of a build.
type backfiller struct {
	*build
	indexer *exec.Indexer
	ctx     context.Context
}

func (w *backfiller) begin(options kv.Options) kv.Txn {
	options.Catalog = w.build
	return w.job.DB.Begin(options)
}

// split cuts the index into so many ranges, by the entries of the first rows of some parts.
func (w *backfiller) split(parts []base.Span, pieces int) error {
	if pieces < 2 {
		return nil
	}
	txn := w.begin(kv.Options{})
	defer txn.Rollback()
	var sample []base.Key
	for i := 0; i < len(parts); i += max(len(parts)/pieces, 1) {
		rows, _, err := w.job.Table.Primary.Scan(w.ctx, txn, parts[i], 64)
		if err != nil {
			return err
		}
		entries, err := w.entries(rows)
		if err != nil {
			return err
		}
		for _, e := range entries {
			sample = append(sample, e.key)
		}
	}
	slices.Sort(sample)
	keys := []base.Key{w.job.Index.Prefix()}
	for i := 1; i < pieces && len(sample) > 0; i++ {
		keys = append(keys, sample[i*len(sample)/pieces])
	}
	return w.job.Cluster.Split(w.ctx, keys)
}

func (w *backfiller) readAll() error {
	for {
		select {
		case <-w.ctx.Done():
			return nil
		case span, more := <-w.unread:
			if !more {
				return nil
			} else if err := w.read(span); err != nil {
				return err
			}
		}
	}
}

// read hands the first rows of a span to the writers, and meanwhile leaves the rest to other readers.
func (w *backfiller) read(span base.Span) error {
	var rows []kv.Pair
	var rest base.Span
	var at base.Timestamp
	err := retry.ThroughFailover(w.ctx, func() (err error) {
		txn := w.begin(kv.Options{})
		defer txn.Rollback()
		if at, err = txn.Snapshot(w.ctx, 0); err == nil {
			rows, rest, err = w.job.Table.Primary.Scan(w.ctx, txn, span, pageRows)
		}
		return err
	})
	if err != nil {
		return err
	} else if !rest.Empty() {
		w.unread <- rest
	} else if w.parts.Add(-1) == 0 {
		close(w.unread)
	}
	for rows := range slices.Chunk(rows, ChunkRows) {
		select {
		case w.chunks <- chunk{rows, at}:
		case <-w.ctx.Done():
		}
	}
	return nil
}

func (w *backfiller) writeAll() error {
	for c := range w.chunks {
		if err := w.awaitTurn(len(c.rows)); err != nil {
			return err
		} else if err := w.writeChunk(c.rows, c.at); err != nil {
			return err
		}
	}
	return nil
}

// awaitTurn spaces the chunks out. Left to themselves they travel in a convoy, which a shard takes in one long turn.
func (w *backfiller) awaitTurn(rows int) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	now := time.Now()
	pause := w.pace.Pause(now, rows*entryWeight, max(w.overslept, w.job.Queueing()), 0)
	err := sleep.For(w.ctx, pause)
	w.overslept = time.Since(now) - pause
	return err
}

// writeChunk tries until the rows have their entries.
func (w *backfiller) writeChunk(rows []kv.Pair, at base.Timestamp) error {
	entries, err := w.entries(rows)
	for tries, end := 0, time.Now().Add(chunkTimeout); err == nil && len(entries) > 0; tries++ {
		entries, err = w.write(entries, at, tries)
		mayPass := retry.IsTransient(err) || errors.Is(err, kv.ErrWrongAssumption)
		if mayPass && time.Now().Before(end) {
			err = sleep.For(w.ctx, time.Duration(min(tries, 10))*50*time.Millisecond)
		}
		at = 0
	}
	if errors.Is(err, kv.ErrWrongAssumption) {
		return errEntriesBusy
	}
	return err
}

// chunkTimeout outlasts a failover.
const chunkTimeout = time.Minute

var errEntriesBusy = fmt.Errorf("%w: other transactions kept entries of the index locked", kv.ErrConflict)

// requiredEntry is an entry that a row had to have when it was read.
type requiredEntry struct {
	row   kv.Pair
	key   base.Key
	value []byte
}

func (w *backfiller) entries(rows []kv.Pair) (entries []requiredEntry, _ error) {
	for _, r := range rows {
		keys, value, err := w.indexer.Entries(r)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			entries = append(entries, requiredEntry{r, key, value})
		}
	}
	return entries, nil
}

// write makes entries in one transaction, and returns those that are still owed, with an error that says why. At is
// when their rows were read, or zero to read them again.
func (w *backfiller) write(entries []requiredEntry, at base.Timestamp, tries int) (left []requiredEntry, err error) {
	txn := w.begin(kv.Options{At: at, Optimistic: true, Locking: w.build}) // so that its commit waits for no lock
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
	kind := kv.Unwritten // as it nearly always is, the first time
	if at == 0 {
		entries, err = w.stillMissing(txn, entries)
		kind = kv.Get
	}
	if err == nil {
		err = w.put(txn, kind, entries)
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

func (w *backfiller) put(txn kv.Txn, kind kv.OpKind, entries []requiredEntry) error {
	ops := entryOps(kind, entries)
	made := make(map[base.Key]bool, len(entries))
	if err := txn.Do(w.ctx, ops); err != nil {
		return err
	}
	for i, e := range entries {
		if ops[i].Row == nil && !made[e.key] {
			txn.Put(e.key, e.value)
			made[e.key] = true
		} else if !bytes.Equal(ops[i].Row, e.value) {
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
	if err := txn.Do(w.ctx, ops); err != nil {
		return entries, err
	}
	for i, e := range entries {
		if now := ops[len(entries)+i]; now.Row == nil || bytes.Equal(ops[i].Row, e.value) {
			continue
		} else if keys, _, err := w.indexer.Entries(kv.Pair{Key: now.Key, Row: now.Row}); err != nil {
			return entries, err
		} else if slices.Contains(keys, e.key) {
			owed = append(owed, e)
		}
	}
	return owed, nil
}
