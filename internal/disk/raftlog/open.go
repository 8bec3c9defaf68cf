package raftlog

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
)

// Open recovers a log, or creates one. Everything that it recovers is durable when it returns.
//
// It drops a torn tail. Damage to the very last sync looks the same, and then Stamp goes back, which
// is how the stamp page knows. Other damage is ErrCorrupt: here if it is in the part that is replayed,
// and otherwise when the entry is read. The caller sees to it that only one process uses the folder.
func Open(opts Options) (*Log, error) {
	l, err := load(opts)
	if err != nil {
		return nil, err
	}
	if err := l.beginRun(); err != nil {
		_ = l.Close()
		return nil, fmt.Errorf("opening the Raft log in %s: %w", opts.Dir, err)
	}
	return l, nil
}

// load recovers a log, which then has no segment to write to.
func load(opts Options) (*Log, error) {
	opts.FS = cmp.Or(opts.FS, vfs.Default)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	opts.SegmentBytes = min(max(cmp.Or(opts.SegmentBytes, 64<<20), 2*headerBytes), 1<<30)
	dir, err := makeDir(opts.FS, opts.Dir)
	if err != nil {
		return nil, fmt.Errorf("opening the Raft log: %w", err)
	}
	l := &Log{opts: opts, dir: dir, groups: map[base.RangeID]*Group{}, notes: map[string][]byte{}, extent: extent{1, 1}}
	if err := l.recover(); err != nil {
		_ = l.Close()
		return nil, fmt.Errorf("opening the Raft log in %s: %w", opts.Dir, err)
	}
	return l, nil
}

// makeDir opens a folder, first creating it durably, with its parents, if need be.
func makeDir(fs vfs.FS, path string) (vfs.File, error) {
	if dir, err := fs.OpenDir(path); err == nil || fs.PathDir(path) == path {
		return dir, err
	}
	parent, err := makeDir(fs, fs.PathDir(path))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if err := parent.Sync(); err != nil {
		return nil, err
	}
	return fs.OpenDir(path)
}

func (l *Log) recover() error {
	litter, err := l.openSegments()
	if err != nil {
		return err
	}
	if len(l.segments) > 0 {
		if err := l.replay(); err != nil {
			return err
		}
		if l.segments[0].number > l.extent.keepFrom {
			return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.segmentPath(l.segments[0].number-1))
		}
	}
	for _, path := range litter {
		if err := l.opts.FS.Remove(path); err != nil {
			return err
		}
	}
	l.run = l.sealed.run
	l.syncs = l.sealed.syncs
	return nil
}

// beginRun starts a segment, whose header says where the last one ends. Writing over a torn
// tail instead could join new records to pieces of it that did reach the disk.
func (l *Log) beginRun() error {
	next := uint32(1)
	previousSize := int64(0)
	if len(l.segments) > 0 {
		next = l.head().number + 1
		previousSize = l.head().size
	}
	head := l.startSegment(next, previousSize)
	l.durableTo = placeOf(next, head.size)
	return l.createFile(head)
}

// openSegments opens the newest unbroken run of segments, and returns the paths of the log's other
// files: spares, and segments whose removal a crash undid.
func (l *Log) openSegments() (litter []string, err error) {
	names, err := l.opts.FS.List(l.opts.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	defer func() { slices.Reverse(l.segments) }()
	for _, name := range slices.Backward(names) {
		number, isSegment := parseName(name, segmentSuffix)
		_, isSpare := parseName(name, spareSuffix)
		n := len(l.segments)
		switch {
		case isSegment && (n == 0 || l.segments[n-1].number == number+1):
			s, err := l.openSegment(number)
			if err != nil {
				return nil, err
			}
			if n > 0 {
				s.size = l.segments[n-1].previousSize
			}
			l.segments = append(l.segments, s)
		case isSegment || isSpare:
			litter = append(litter, l.opts.FS.PathJoin(l.opts.Dir, name))
		}
	}
	return litter, nil
}

// replay rebuilds the groups and notes. It may begin anywhere before the last whole checkpoint.
func (l *Log) replay() error {
	l.extent, l.sealed = l.head().extent, l.head().sealed
	var buf []byte
	for _, s := range l.segments[len(l.before(l.extent.replayFrom)):] {
		info, err := s.file.Stat()
		if err != nil {
			return err
		}
		size := info.Size()
		if s != l.head() {
			size = min(size, s.size)
		}
		if buf, err = s.readUpTo(slices.Grow(buf[:0], int(size))[:size], 0); err != nil {
			return err
		}
		end, err := l.replaySegment(s, buf)
		switch {
		case err != nil:
			return err
		case s == l.head():
			return l.settleTail(s, buf, end)
		case end != s.size:
			return l.corruptAt(placeOf(s.number, end))
		}
	}
	return nil
}

// replaySegment applies records up to the first bad frame, and returns its offset.
func (l *Log) replaySegment(s *segment, data []byte) (int64, error) {
	offset := int64(headerBytes)
	var r record
	for offset < int64(len(data)) {
		body := checkFrame(data[offset:], s.seed(offset))
		at := placeOf(s.number, offset)
		if body == nil {
			break
		}
		r = (record{})
		if codec.Decode(body, &r) != nil {
			return 0, l.corruptAt(at)
		}
		l.apply(at, &r)
		offset += frameSize(data[offset:])
		if r.kind == sealRecord || r.kind == checkpointRecord {
			l.reliedTo = placeOf(s.number, offset)
		}
	}
	return offset, nil
}

func (l *Log) apply(at place, r *record) {
	switch r.kind {
	case entriesRecord, stateRecord, summaryRecord:
		g := l.Group(r.group)
		g.summary.apply(at, r)
		g.publish()
	case noteRecord:
		l.setNote(r.name, r.value)
	case checkpointRecord:
		l.extent = r.extent
	case sealRecord:
		if r.seal.syncs > l.sealed.syncs {
			l.sealed = r.seal
		}
	}
}

func (s *summary) apply(at place, r *record) {
	switch r.kind {
	case stateRecord:
		s.state = r.state
	case summaryRecord:
		*s = *r.summary
	case entriesRecord:
		s.compact(r.compacted)
		if first := r.entries[0].Index; first <= s.compacted || first > s.last+1 {
			// Replay began in the middle of this group's history. Its summary is still to come.
			probe.Hit("a replay begins in the middle of a group's log")
			*s = summary{compacted: first - 1, last: first - 1}
		}
		s.state.Commit = r.commit
		s.extend(at, r.node, r.entries)
	}
}

// settleTail ends the last segment at its first bad frame, unless that frame had been durable.
func (l *Log) settleTail(s *segment, data []byte, end int64) error {
	for from := end + sealMarkOffset; from < int64(len(data)); from++ {
		i := bytes.Index(data[from:], []byte(sealMark))
		if i < 0 {
			break
		}
		from += int64(i)
		var r record
		offset := from - sealMarkOffset
		if codec.Decode(checkFrame(data[offset:], s.seed(offset)), &r) != nil {
			continue
		}
		if r.seal.durableTo > placeOf(s.number, end) {
			return l.corruptAt(placeOf(s.number, end))
		}
		probe.Hit("a seal lies beyond the log's torn tail")
		l.opts.Log.Warn("dropping the torn tail of the Raft log", "segment", s.number, "offset", end)
	}
	s.size = end

	// What was just read may be only in the page cache, and after a failed fsync the kernel may even
	// think it clean. So write the doubtful part again.
	from := int64(headerBytes)
	if l.sealed.durableTo.segment() == s.number {
		from = l.sealed.durableTo.offset()
	}
	if _, err := s.file.WriteAt(data[min(from, int64(len(data))):min(end, int64(len(data)))], from); err != nil {
		return err
	}
	return s.file.SyncData()
}
