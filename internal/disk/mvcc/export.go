package mvcc

import (
	"bytes"
	"errors"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"regionfast/internal/base"
)

// Since is what an export may leave out, because its receiver has it. The zero value leaves out nothing.
type Since struct {
	// The receiver has had every version up to Time, of the keys below End. The export skips the blocks of files that
	// have no later one (see changed.go), so it costs about as much as has been written since.
	Time base.Timestamp
	End  base.Key
	// ListsOld must be set if a deletion after Time may have been collected here. The export then names every row that
	// still has a version up to Time, and the receiver drops the others. Both must read all their keys for that.
	ListsOld bool
}

// Export is a span's versions as they were at one moment. It holds no arena between calls, so it may be read slowly.
// One task may read it while another closes it.
type Export struct {
	mu       sync.Mutex
	snapshot *snapshot
	from, to []byte
	since    Since
	streams  bool
	files    *fileStream // nil until a stream has begun

	blocks     *blockStream // in place of files, or nil
	packsRows  bool         // it has met what cannot be sent as blocks
	leastChunk int          // for blocks: leastBlockChunk, but for tests
}

// ErrExportClosed is what Next returns after Close.
var ErrExportClosed = errors.New("the export is closed")

// Export begins an export of what has been committed so far. It must be closed.
func (s *Store) Export(span base.Span) *Export {
	from, to := bounds(span)
	return &Export{snapshot: s.newSnapshot(from, to), from: from, to: to, leastChunk: leastBlockChunk}
}

// LeaveOut is for a receiver that has an old copy. It must come before Next. It returns the export.
func (e *Export) LeaveOut(since Since) *Export {
	e.since = since
	return e
}

// Stream is for a large span, of which the export reads all. It must come before Next. It returns the export.
func (e *Export) Stream() *Export {
	e.streams = true
	return e
}

const (
	// versionOverhead is about what a version adds to an arena besides its key and row.
	versionOverhead = 4
	// maxOldRows bounds the rows that one chunk passes over or names, which takes each side about 2 ms.
	maxOldRows = 8192
)

// versionWriters spare growing one for each chunk, which was over a third of an export's cost.
var versionWriters = sync.Pool{New: func() any { return new(versionWriter) }}

// Next returns the next chunk. Its versions take about maxBytes before they are compressed, but it always makes progress.
// Together the chunks cover the span, by key and then newest first; there is always at least one.
func (e *Export) Next(maxBytes int) (data []byte, last bool, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.snapshot == nil {
		return nil, false, ErrExportClosed
	}
	w := versionWriters.Get().(*versionWriter)
	defer versionWriters.Put(w)
	k := e.gatherStreamed(w, maxBytes)
	if k == nil {
		k, err = e.gather(w, maxBytes)
	}
	if err != nil {
		return nil, false, err
	}
	e.from = k.to
	return w.seal(k), bytes.Equal(k.to, e.to), nil
}

func (e *Export) gather(w *versionWriter, maxBytes int) (*chunk, error) {
	k := e.nextStretch()
	opts := pebble.IterOptions{LowerBound: k.from, UpperBound: k.to}
	if k.since.Time != 0 && !k.since.ListsOld {
		newer := sstable.NewBlockIntervalFilter(timeProperty, instant(k.since.Time).Upper, math.MaxUint64, nil)
		opts.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), newer) // Pebble adds one
	}
	it, err := e.snapshot.newIterator(&opts)
	if err != nil {
		return nil, err
	}
	k.gather(w, it, maxBytes)
	return k, it.Close()
}

// gatherStreamed returns nil if the export does not stream. It stops doing so at any error, since Pebble may only have
// compacted a file away. If not, its iterator meets the same error.
func (e *Export) gatherStreamed(w *versionWriter, maxBytes int) *chunk {
	if e.streams && e.files == nil && e.blocks == nil {
		e.streams = e.snapshot.onlyAdds() && (e.since.Time == 0 || e.since.ListsOld && e.since.End >= keyOf(e.to))
	}
	if !e.streams {
		return nil
	}
	if k := e.gatherBlocks(w, maxBytes); k != nil {
		return k
	}
	if e.files == nil {
		e.files = newFileStream(e.snapshot.files, keyRange{e.from, e.to})
	}
	k := e.nextStretch()
	arenas := e.snapshot.iterateArenas(&pebble.IterOptions{LowerBound: k.from, UpperBound: k.to})
	k.gather(w, &streamedKeys{files: e.files, arenas: arenas}, maxBytes)
	if errors.Join(arenas.Close(), e.files.err()) != nil {
		e.closeStreams()
		e.streams = false
		return nil
	}
	return k
}

// gatherBlocks returns nil if the chunk is to have only rows.
func (e *Export) gatherBlocks(w *versionWriter, maxBytes int) *chunk {
	if e.blocks == nil && !e.packsRows && e.since.Time == 0 && maxBytes >= e.leastChunk {
		e.closeStreams()
		e.blocks = newBlockStream(e.snapshot.files, keyRange{e.from, e.to})
		e.packsRows = e.blocks == nil
	}
	if e.blocks == nil {
		return nil
	}
	if maxBytes >= e.leastChunk/4 {
		k := e.nextStretch()
		arenas := e.snapshot.iterateArenas(&pebble.IterOptions{LowerBound: k.from, UpperBound: k.to})
		gathered := e.blocks.gather(k, w, arenas, maxBytes)
		if errors.Join(arenas.Close(), e.blocks.runs.err()) == nil && gathered {
			return k
		}
		e.packsRows = true
	}
	e.closeStreams()
	return nil
}

func (e *Export) closeStreams() {
	if e.files != nil {
		_ = closeAll(e.files.inputs) // each chunk has looked for errors
	}
	if e.blocks != nil {
		e.blocks.close()
	}
	e.files = nil
	e.blocks = nil
}

// nextStretch returns an empty chunk for the rest of the keys of which the receiver has a copy, or else of all.
func (e *Export) nextStretch() *chunk {
	// The simulator pads its rows with zeros, and counts on their taking time to send.
	k := &chunk{from: e.from, to: e.to, compressed: !e.snapshot.store.repeatable}
	if end := appendPrefix(nil, e.since.End); e.since.Time != 0 && compare(e.from, end) < 0 {
		k.since = Since{Time: e.since.Time, ListsOld: e.since.ListsOld}
		if compare(end, e.to) < 0 {
			k.to = end
		}
	}
	return k
}

// isOld reports whether the receiver has had a version.
func (k *chunk) isOld(stored []byte) bool { return k.since.Time != 0 && timeOf(stored) <= k.since.Time }

// exportedKeys is an iterator, or streamedKeys.
type exportedKeys interface {
	First() bool
	Next() bool
	NextPrefix() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
}

// gather writes the chunk's versions, and moves its end back if they are too many.
func (k *chunk) gather(w *versionWriter, it exportedKeys, maxBytes int) {
	w.reset()
	size, oldRows := 0, 0
	for ok := it.First(); ok; {
		key := it.Key()
		if k.isOld(key) {
			if oldRows == maxOldRows || len(w.data) > maxBytes {
				k.to = appendSeek(bytes.Clone(prefixOf(key)), k.since.Time)
				return
			}
			oldRows++
			if k.since.ListsOld {
				w.addRow(prefixOf(key))
			}
			ok = it.NextPrefix()
			continue
		}
		row, err := it.ValueAndErr()
		if err != nil {
			return
		}
		size += len(key) + len(row) + versionOverhead
		if size > maxBytes && len(w.data) > 0 {
			k.to = bytes.Clone(key)
			return
		}
		w.add(key, row)
		ok = it.Next()
	}
}

// Close ends the export. It may be called again.
func (e *Export) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closeStreams()
	if e.snapshot != nil {
		e.snapshot.close()
		e.snapshot = nil
	}
}
