// Package mvcc keeps the versions of a node's rows, for all its ranges, in one Pebble.
//
//	"a"  @30 row   @20 deletion   @10 row        a read at 25 finds no "a"; one at 15 finds @10
//	"b"  @15 row
//	metadata: names and values, without versions
//
// A version is an immutable fact: writing it again changes nothing, and it must never be written
// with other contents. That is what lets a replica replay its log over rows that are already there,
// and merge a snapshot into them.
//
// Pebble holds only files, and reads them. Batches gather in an arena, which is written as a sorted run and ingested,
// all at once. The store merges the runs by itself (runs.go), and drops old versions as it does.
//
//	Batch --> arena (takes writes) --> full arenas --> sorted runs --> the bottom
//	          `----- every read sees all of these, through one iterator -------'
//
// There is no log, because the Raft log already has every write. So a committed batch is visible at once but durable
// only after Flush. Every kind of write takes this one way, in order, so a crash leaves a prefix of the batches.
//
// Locks, unresolved writes and which timestamps may be read are package replica's business.
package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/priority"
	"regionfast/internal/disk/room"
)

// maxOpenFiles bounds the files that the store keeps open. It closes the least used beyond that.
const maxOpenFiles = 10_000

// Options says where a store lives.
type Options struct {
	// MaxOpenFiles, if it is not zero, lowers the number of files that the store keeps open.
	MaxOpenFiles int
	FS           vfs.FS // nil means the real disk
	Dir          string
	// Memory is the whole node's allowance; 0 means 256 MiB. The store takes 3/8 of it as it fills,
	// outside Go's heap.
	Memory int64
	Log    *slog.Logger
	// Room, if not nil, is asked before a merge or Collect writes anything.
	Room *room.Ledger
	// Corrupt, if not nil, is told first of damage, or of an error that Pebble cannot outlive. It should end the process.
	Corrupt func(error)
	// Repeatable is for the simulator: files are compacted within Flush and never in the background, so
	// that even Size depends only on the calls that were made.
	Repeatable bool
	// Scheduler, if not nil, has flushes, merges and checksums rest while the node is busy.
	Scheduler *priority.Scheduler
	// Compactions is how many may run at once; 0 means one.
	Compactions int
	// Watcher is nil but in the simulator.
	Watcher Watcher
}

// Store is safe for concurrent use. Its batches, readers and exports are each for one goroutine at a
// time, and readers and exports must be closed before it is.
type Store struct {
	db  *pebble.DB
	log *slog.Logger

	fs          vfs.FS
	uncheckedFS vfs.FS // for merges, which read many blocks at once and check them
	dir         string
	room        *room.Ledger
	fileOptions sstable.WriterOptions
	fileBytes   int           // see tableBytes
	stagedFiles atomic.Uint64 // how many have been named
	scheduler   *priority.Scheduler

	arenaBytes int
	view       atomic.Pointer[view] // changed under queue.mu
	queue      arenaQueue
	writing    sync.Mutex // orders the batches, and guards active. It is taken before queue.mu
	active     *arena     // the view's newest, if that takes writes

	// A step of a merge holds stepping for reading. Whoever else changes what a run or the bottom has holds it for writing.
	// The same goes for sinking, with the steps into the bottom and those who only add to that. It is taken after stepping.
	stepping, sinking stepLock

	changing    sync.Mutex   // orders the changes to Pebble, and guards the next three. It is taken after those
	runs        []*sortedRun // the newest first
	bottomBytes int64
	pins        pinning
	newest      keyspace      // of the last flush; only flushes use it
	turns       chan struct{} // has an item for each step that is under way
	steps       atomic.Int64
	cuts        cutGuard
	sweeps      atomic.Int64
	tasks       sync.WaitGroup
	closing     chan struct{}

	threshold, durableThreshold atomic.Int64 // see Expire

	repeatable bool
	watcher    Watcher
	flushedTo  atomic.Uint64 // see Flushed

	cache        *pebble.Cache
	cacheBytes   int64
	pinnedBytes  atomic.Int64
	flushedBytes atomic.Int64 // the size of the files

	backgroundErrors atomic.Uint64
	corruption       atomic.Pointer[error]
	onCorruption     func(error)

	// merging keeps Collect and Import apart. Otherwise Collect could drop a deletion just as Import
	// brings a version that it hides. For the same reason Collect leaves alone the rows that an
	// import has delivered only in part.
	merging sync.Mutex
	partial map[base.Key]struct{}

	collectedTo base.Key       // where the last call of Collect ended; under merging
	emptied     []emptiedRange // since the last arena was sealed; under queue.mu

	// A batch that has a Put holds putting for reading while it commits, and lowers oldestPut. So Collect can tell
	// whether an old version has come since it looked, and keep any out until it has removed what it found.
	putting   sync.RWMutex
	oldestPut atomic.Int64
}

// Open opens a store, or creates one.
func Open(opts Options) (*Store, error) {
	s := newStore(opts)
	if err := s.open(s.pebbleOptions(opts)); err != nil {
		return nil, fmt.Errorf("opening the rows in %s: %w", opts.Dir, err)
	}
	return s, nil
}

func newStore(opts Options) *Store {
	memory := cmp.Or(opts.Memory, 256<<20)
	s := &Store{
		log: cmp.Or(opts.Log, slog.New(slog.DiscardHandler)), dir: opts.Dir, repeatable: opts.Repeatable,
		watcher: opts.Watcher, onCorruption: opts.Corrupt, room: opts.Room,
		scheduler:  opts.Scheduler,
		cacheBytes: memory * 3 / 8, arenaBytes: int(min(max(memory/32, 1<<20), 128<<20)),
		partial: map[base.Key]struct{}{},
		turns:   make(chan struct{}, max(opts.Compactions, 1)), closing: make(chan struct{}),
		uncheckedFS: cmp.Or(opts.FS, vfs.Default),
	}
	s.fileBytes = max(s.arenaBytes/3, 8<<20)
	s.pins.room = s.cacheBytes
	s.threshold.Store(math.MinInt64)
	s.durableThreshold.Store(math.MinInt64)
	s.queue.init()
	s.view.Store(new(view))
	return s
}

func (s *Store) open(options *pebble.Options) (err error) {
	s.cache = pebble.NewCache(s.cacheBytes)
	defer s.cache.Unref() // Pebble keeps it until Close
	options.Cache = s.cache
	options.EnsureDefaults()
	s.fs = options.FS
	s.changing.Lock() // Pebble may finish a compaction at any moment
	if s.db, err = pebble.Open(s.dir, options); err != nil {
		s.changing.Unlock()
		return err
	}
	s.fileOptions = options.MakeWriterOptions(0, s.db.TableFormat())
	s.flushedTo.Store(s.position())
	err = errors.Join(removeFiles(s.fs, s.dir, isStaged), s.findRuns())
	s.showFiles(nil)
	s.changing.Unlock()
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// pebbleOptions holds the tuning. The measurements are in journal/storage-tuning.md and journal/arena.md.
func (s *Store) pebbleOptions(opts Options) *pebble.Options {
	events := &pebble.EventListener{
		BackgroundError: s.backgroundError, DataCorruption: s.foundCorruption,
		CompactionEnd: s.compacted, TableIngested: s.noteIngested,
	}
	checked := &checkedFS{&pinnedFS{&pacedFS{s.uncheckedFS, s}, &s.view}, s.foundCorruption}
	o := &pebble.Options{
		FS:                      &stagingFS{&guardedFS{&manifestFS{checked, s}, &s.cuts}},
		Comparer:                comparer,
		FormatMajorVersion:      pebble.FormatValueSeparation,
		DisableWAL:              true,
		Logger:                  pebbleLog{s},
		EventListener:           events,
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{newGarbageCollector, newTimeCollector},

		MemTableSize: 256 << 10, // it stays empty

		// Only tombstones come to the upper levels, and Pebble compacts those into what they hide if that is worth it.
		L0CompactionThreshold:      4,
		L0StopWritesThreshold:      math.MaxInt32,
		LBaseMaxBytes:              16 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(opts.Compactions, 1) },
		MaxOpenFiles:               min(cmp.Or(opts.MaxOpenFiles, maxOpenFiles), maxOpenFiles),
	}
	o.DisableAutomaticCompactions = opts.Repeatable
	o.DisableTableStats = opts.Repeatable
	o.TargetFileSizes[0] = 8 << 20
	o.Levels[0] = pebble.LevelOptions{
		BlockSize:      blockBytes,
		IndexBlockSize: indexBlockBytes,
		FilterPolicy:   filterPolicy,
		Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	// Blocks of rows cost two fifths less to write and rewrite than blocks of columns. Each file names its own format, so
	// those of earlier builds are read as they are. See journal/row-blocks-and-upkeep.md.
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	o.Experimental.ReadSamplingMultiplier = -1 // reads start no compactions
	// Pebble would set old versions aside in blocks of their own, and hold 256 KiB for each 4 until the file is done.
	// And its tables must end where a keyspace does.
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, keyspaceOf(start).appendKey(nil, top), nil
	}
	o.Experimental.IngestSplit = func() bool { return true } // a load may fall into a gap within a table
	o.Experimental.FileCacheShards = 4
	return o
}

// Close does not flush.
func (s *Store) Close() error {
	s.stop()
	return s.db.Close()
}

// Flush returns once every batch that was committed before it is durable. While the disk is full it
// waits.
func (s *Store) Flush() error {
	if err := s.corrupt(); err != nil {
		return err
	}
	return s.flushArenas()
}

// Meta calls fn with a copy of each piece of metadata, in order.
func (s *Store) Meta(fn func(name string, value []byte)) error {
	it, _, err := s.newIterator(&pebble.IterOptions{LowerBound: appendMeta(nil, "")})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		value, err := copyValue(it)
		if err != nil {
			break
		}
		fn(string(keyOf(it.Key())[len(base.MaxKey):]), value)
	}
	return it.Close()
}

// copyValue never returns nil without an error. The iterator keeps the error too.
func copyValue(it *iterator) ([]byte, error) {
	value, err := it.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return append(make([]byte, 0, len(value)), value...), nil
}

func (s *Store) iterate(span base.Span) (*iterator, error) {
	lower, upper := bounds(span)
	it, _, err := s.newIterator(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return it, err
}

// compacted has readers let go of the files that were replaced. On a full disk no write may come to do that.
func (s *Store) compacted(pebble.CompactionInfo) {
	s.spawn(func() {
		s.changing.Lock()
		defer s.changing.Unlock()
		if s.db != nil {
			s.showFiles(nil)
		}
	})
}

// foundCorruption makes every later Commit and Flush fail, so that the node stops even if only a
// compaction met the damage.
func (s *Store) foundCorruption(info pebble.DataCorruptionInfo) {
	s.cuts.noteFailedRead()
	err := fmt.Errorf("the rows in %s are corrupt: %w", info.Path, info.Details)
	if s.corruption.CompareAndSwap(nil, &err) {
		s.log.Error("corruption on disk", "error", err.Error())
	}
	if s.onCorruption != nil {
		s.onCorruption(fmt.Errorf("%s is damaged", info.Path))
	}
}

func (s *Store) corrupt() error {
	if err := s.corruption.Load(); err != nil {
		return *err
	}
	return nil
}

// backgroundError logs the 1st, 2nd, 4th, ... failure, because retries come fast.
func (s *Store) backgroundError(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) { // a merge has overtaken it
		return
	}
	if n := s.backgroundErrors.Add(1); bits.OnesCount64(n) == 1 {
		s.log.Error("cannot write rows to disk; trying again", "error", err.Error(), "failures", n)
	}
}

type pebbleLog struct{ *Store }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, isError := arg.(error); isError && l.onCorruption != nil {
			l.onCorruption(fmt.Errorf("the rows in %s cannot be changed: %w", l.dir, err))
		}
	}
	panic("the store cannot go on: " + fmt.Sprintf(format, args...))
}

// Metrics is a reading of the store's gauges and counters.
type Metrics struct {
	DiskBytes, MemTableBytes, CacheBytes int64
	CompactionDebtBytes                  int64
	ReadAmplification                    int64 // sorted runs that a read may have to search

	// These count up from Open.
	CacheHits, CacheMisses int64
	Flushes, Compactions   int64
	WrittenBytes           int64 // by flushes and compactions
	BackgroundErrors       int64
}

// Metrics is meant for a scrape, not for every request.
func (s *Store) Metrics() Metrics {
	m := s.db.Metrics()
	var written uint64
	for _, level := range m.Levels {
		written += level.TableBytesIngested + level.TableBytesCompacted
	}
	return Metrics{
		DiskBytes:           int64(m.DiskSpaceUsage()),
		MemTableBytes:       s.view.Load().bytes(),
		CacheBytes:          m.BlockCache.Size + s.pinnedBytes.Load(),
		CompactionDebtBytes: int64(m.Compact.EstimatedDebt),
		ReadAmplification:   int64(len(s.view.Load().files.spaces) + max(m.ReadAmp()-1, 0)),
		CacheHits:           m.BlockCache.Hits,
		CacheMisses:         m.BlockCache.Misses,
		Flushes:             s.queue.flushedCount(),
		Compactions:         m.Compact.Count + s.steps.Load(),
		WrittenBytes:        int64(written),
		BackgroundErrors:    int64(s.backgroundErrors.Load()),
	}
}
