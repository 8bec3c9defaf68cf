// Package raftlog keeps the Raft logs of all of a node's ranges in one append-only stream, so that
// one fsync serves them all.
//
//	segment 7            segment 8                         segment 9 (head)      memory
//	[ r1 r5 r1 S r2 S ]  [ r5 S (r1)(r2) r1 S (r5) C S ]   [ r2 r1 S r5 S    ]   r1 r2
//	  ^ keep from          ^ replay from
//
// A Group hands in records (r1, r2, ...), which go to a buffer and are visible at once. Sync
// writes the buffer and ends it with a seal (S). A crash leaves a prefix of the records, in the order
// handed in, which holds at least those that Sync has reported durable.
//
// Now and then a checkpoint copies a summary of every group to the head ((r1), (r2), ...), a few
// with each sync, and ends with C. Open replays only from where the last whole checkpoint began, so
// its time does not grow with the log. Older segments stay only for the entries in them, which are
// found through trees that the records themselves form on disk (tree.go), so memory does not grow
// with the log either.
//
// The package starts no goroutine, reads no clock and holds no mutex while it waits for the disk.
// What to keep, and for whom, is the caller's decision.
package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Options says where a log lives.
type Options struct {
	FS           vfs.FS // nil means the real disk
	Dir          string
	SegmentBytes int64 // 0 means 64 MiB; a segment ends with the first record that passes this
	Log          *slog.Logger
	// Broken, if not nil, is told first if an entry cannot be read or a sync has failed. It should end the process.
	Broken func(error)
}

var (
	// ErrCorrupt means that something which had been synced is damaged or missing.
	ErrCorrupt = errors.New("the Raft log is corrupt")
	// ErrBroken means that the log can make nothing durable any more, and the node must stop.
	ErrBroken = errors.New("the Raft log cannot go on")
)

// Log is safe for concurrent use, except that only one task may Sync and only one may Collect.
type Log struct {
	opts Options
	dir  vfs.File

	written, durable atomic.Uint64 // bytes of records since Open

	checkpoints checkpointer
	shortOfRoom atomic.Bool // see SetShortOfRoom

	// These two are for Shrink.
	reliedTo place                      // the end of the last seal or checkpoint that was replayed
	onRead   func(at place, size int64) // or nil

	groupsMu sync.RWMutex
	groups   map[base.RangeID]*Group
	all      []*Group // in order of creation; only ever appended to
	unused   []Group  // memory for the next ones

	mu        sync.Mutex // taken after checkpoints.mu and a group's mu
	segments  []*segment // consecutive; the last is the head
	chunks    []chunk    // not yet durable, oldest first
	taken     int        // how many of the chunks belong to Sync, and so may not grow
	free      [2][]byte  // buffers for the next chunks: one is filled while the other is synced
	spares    []string   // files of collected segments, to be overwritten
	encoder   codec.Coder
	notes     map[string][]byte
	run       uint64
	syncs     uint64 // failed ones count too: their seals may reach the disk, with less before them
	sealed    seal   // the last durable seal
	durableTo place  // everything before it is durable
	extent    extent // of the last durable checkpoint
	broken    error
}

// chunk is consecutive records of one segment.
type chunk struct {
	segment *segment
	offset  int64
	data    []byte
}

// maxFreeBuffer is 100 ms of records at full load. A larger buffer is left to the garbage collector.
const maxFreeBuffer = 4 << 20

// Group returns a range's part of the log, which is empty if nothing was ever written for it.
func (l *Log) Group(id base.RangeID) *Group {
	l.groupsMu.RLock()
	g := l.groups[id]
	l.groupsMu.RUnlock()
	if g != nil {
		return g
	}
	l.groupsMu.Lock()
	defer l.groupsMu.Unlock()
	g = l.groups[id]
	if g == nil {
		g = l.newGroup()
		g.log, g.id = l, id
		l.groups[id] = g
		l.all = append(l.all, g)
	}
	return g
}

// maxSlab is how many groups share an allocation. None is ever freed, and Go's collector spends far less on a few large
// objects than on many small ones.
const maxSlab = 1024

func (l *Log) newGroup() *Group {
	if len(l.unused) == 0 {
		l.unused = make([]Group, min(len(l.all)+1, maxSlab))
	}
	g := &l.unused[0]
	l.unused = l.unused[1:]
	return g
}

// Groups returns, sorted, the ranges for which anything was written.
func (l *Log) Groups() []base.RangeID {
	return l.groupsWhere(func(g *Group) bool { return g.exists.Load() })
}

func (l *Log) groupsWhere(wanted func(*Group) bool) []base.RangeID {
	var ids []base.RangeID
	for _, g := range l.allGroups() {
		if wanted(g) {
			ids = append(ids, g.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (l *Log) allGroups() []*Group {
	l.groupsMu.RLock()
	defer l.groupsMu.RUnlock()
	return l.all
}

// SetNote stores a small fact about the node as a whole, durable at the next Sync. Nil removes it.
func (l *Log) SetNote(name string, value []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.setNote(name, value)
	l.add(&record{kind: noteRecord, name: name, value: value})
}

func (l *Log) setNote(name string, value []byte) {
	if value == nil {
		delete(l.notes, name)
	} else {
		l.notes[name] = bytes.Clone(value)
	}
}

// Note returns what SetNote stored, or nil. The caller must not change it.
func (l *Log) Note(name string) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notes[name]
}

// SetRun names this run of the process in the stamps of later syncs. The next Sync writes a stamp
// even if nothing else was handed in.
func (l *Log) SetRun(run uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.run = run
	l.add(&record{kind: emptyRecord})
}

// Stamp says how far the disk has got, for package syncstamp: the run that made the last durable
// sync, and how many syncs there have been in all runs.
func (l *Log) Stamp() (run, syncs uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sealed.run, l.sealed.syncs
}

// Written returns a sequence number that covers everything handed in since Open, which starts at 0.
func (l *Log) Written() uint64 { return l.written.Load() }

// Buffered returns the bytes that are not yet durable. Writers never wait, so it is the caller who
// must hold back when this grows.
func (l *Log) Buffered() int64 {
	durable := l.durable.Load()
	return int64(l.written.Load() - durable)
}

// Bytes returns the size of all segments.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return sizeOf(l.segments)
}

func (l *Log) head() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) write(r *record) place {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.add(r)
}

// add buffers a record and returns where it will be. The caller holds l.mu.
func (l *Log) add(r *record) place {
	head := l.head()
	if head.size >= l.SegmentBytes() {
		head = l.startSegment(head.number+1, head.size)
	}
	if n := len(l.chunks); n == l.taken || l.chunks[n-1].segment != head {
		l.chunks = append(l.chunks, chunk{head, head.size, l.free[0]})
		l.free = [2][]byte{l.free[1]}
	}
	l.encoder.Reset()
	r.Code(&l.encoder)
	at := placeOf(head.number, head.size)
	c := &l.chunks[len(l.chunks)-1]
	c.data = appendFrame(c.data, head.seed(head.size), l.encoder.Written())
	size := frameBytes + len(l.encoder.Written())
	head.size += int64(size)
	l.written.Add(uint64(size))
	return at
}

// startSegment makes a new head, in memory. Sync creates its file. The caller holds l.mu.
func (l *Log) startSegment(number uint32, previousSize int64) *segment {
	s := &segment{
		header: header{number: number, salt: uint32(l.run), previousSize: previousSize, extent: l.extent, sealed: l.sealed},
		size:   headerBytes,
	}
	l.segments = append(l.segments, s)
	return s
}

// Sync makes everything that was handed in durable, and returns the sequence number now covered.
//
// After a failed fsync nobody knows what the disk holds, so that error is ErrBroken, as is every
// later one. Any other error, such as a full disk, loses nothing: the next Sync tries again.
func (l *Log) Sync() (uint64, error) { return l.SyncInSteps(func() {}) }

// stepBytes is the most that one fsync is for. That takes a slow disk a tenth of a second.
const stepBytes = 4 << 20

// SyncInSteps is Sync. If there is much to write, it calls stepped whenever the disk has taken some more of it, which
// tells a large write from a stalled disk. Nothing counts as durable until the end.
func (l *Log) SyncInSteps(stepped func()) (uint64, error) {
	if waiting := l.Buffered(); waiting > 0 {
		l.checkpointWithSync(waiting)
	}
	l.mu.Lock()
	if l.broken != nil || len(l.chunks) == 0 {
		defer l.mu.Unlock()
		return l.durable.Load(), l.broken
	}
	l.syncs++
	next := seal{run: l.run, syncs: l.syncs, durableTo: l.durableTo}
	l.add(&record{kind: sealRecord, seal: next})
	l.taken = len(l.chunks)
	chunks, written := l.chunks, l.written.Load()
	end := placeOf(l.head().number, l.head().size)
	l.mu.Unlock()

	if err := l.persist(chunks, stepped); err != nil {
		return l.durable.Load(), err
	}

	l.mu.Lock()
	if buffer := chunks[0].data; cap(buffer) <= maxFreeBuffer {
		l.free = [2][]byte{buffer[:0], l.free[0]}
	}
	l.chunks = slices.Delete(l.chunks, 0, l.taken)
	l.taken = 0
	l.sealed = next
	l.durableTo = end
	l.durable.Store(written)
	l.mu.Unlock()
	l.finishCheckpoint(written)
	return written, nil
}

// persist syncs each segment before it creates the next, so only the last file can be torn.
func (l *Log) persist(chunks []chunk, stepped func()) error {
	for i, c := range chunks {
		s := c.segment
		if s.file == nil {
			if err := l.createFile(s); err != nil {
				return err
			}
		}
		s.reserve(c.offset+int64(len(c.data)), l.SegmentBytes())
		for from := 0; from < len(c.data); from += stepBytes {
			if from > 0 {
				if err := l.syncSegment(s); err != nil {
					return err
				}
				stepped()
			}
			if _, err := s.file.WriteAt(c.data[from:min(from+stepBytes, len(c.data))], c.offset+int64(from)); err != nil {
				return fmt.Errorf("writing segment %d of the Raft log: %w", s.number, err)
			}
		}
		if i == len(chunks)-1 || chunks[i+1].segment != s {
			if err := l.syncSegment(s); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Log) syncSegment(s *segment) error {
	if err := s.file.SyncData(); err != nil {
		return l.fail(err)
	}
	return nil
}

// fail breaks the log for good.
func (l *Log) fail(err error) error { return l.end(l.report(err)) }

func (l *Log) report(err error) error {
	if l.opts.Broken != nil {
		l.opts.Broken(fmt.Errorf("the log in %s cannot be used: %w", l.opts.Dir, err))
	}
	return err
}

func (l *Log) end(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken == nil {
		l.broken = fmt.Errorf("%w: %w", ErrBroken, err)
	}
	return l.broken
}

// read returns the record at a place, from the buffer or the disk.
func (l *Log) read(at place) (*record, error) {
	s, frame := l.locate(at)
	if s == nil {
		return nil, fmt.Errorf("%w: %s is gone", ErrCorrupt, l.segmentPath(at.segment()))
	}
	if frame == nil {
		var err error
		if frame, err = s.readFrame(at.offset()); err != nil {
			return nil, err
		}
	}
	r := new(record)
	if body := checkFrame(frame, s.seed(at.offset())); body == nil || codec.Decode(body, r) != nil {
		return nil, l.corruptAt(at)
	}
	if l.onRead != nil {
		l.onRead(at, frameSize(frame))
	}
	return r, nil
}

// locate returns a place's segment, and a copy of the frame there if it is still in memory.
func (l *Log) locate(at place) (*segment, []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := int(at.segment()) - int(l.segments[0].number)
	if i < 0 || i >= len(l.segments) {
		return nil, nil
	}
	s := l.segments[i]
	for _, c := range l.chunks {
		if from := at.offset() - c.offset; c.segment == s && from >= 0 && from < int64(len(c.data)) {
			return s, bytes.Clone(c.data[from:][:frameSize(c.data[from:])])
		}
	}
	return s, nil
}

func (l *Log) corruptAt(at place) error {
	return fmt.Errorf("%w: %s has a bad record at offset %d", ErrCorrupt, l.segmentPath(at.segment()), at.offset())
}

// Close releases the files. It does not sync, and nothing else may be in progress.
func (l *Log) Close() error {
	_ = l.end(errors.New("it is closed"))
	var errs []error
	for _, s := range l.segments {
		if s.file != nil {
			errs = append(errs, s.file.Close())
		}
	}
	return errors.Join(append(errs, l.dir.Close())...)
}
