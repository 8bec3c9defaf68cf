package raftlog

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A running log frees whole segments, and needs a sync for it. On a disk without a free byte it cannot even open, though
// most of its records may be of no more use. Shrink gives their blocks back, and leaves holes in the files:
//
//  1. It drops what follows the last seal, on which nobody has relied. That makes room for the next step.
//  2. It writes a checkpoint as a new segment, so that none of the others will be replayed.
//  3. In those others it keeps only the pages that a group's entries lead to.

// Punch gives back the blocks between two offsets of a file's contents, which have a size. They then read as anything.
type Punch func(path string, from, to, size int64) error

const pageBytes = 4 << 10

// Shrink makes a log that is not open take as little of the disk as it can. It keeps all that Sync has reported durable,
// and the Stamp. A crash may come at any point.
func Shrink(opts Options, punch Punch) error { return shrink(opts, punch, pageBytes) }

// shrinker is a log that has been loaded for a step of Shrink.
type shrinker struct {
	*Log
	punch     Punch
	pageBytes int64 // at least a header
}

func shrink(opts Options, punch Punch, pageBytes int64) error {
	opts.SegmentBytes = math.MaxInt64 // for the whole checkpoint
	for _, step := range []func(shrinker) error{shrinker.dropUnsealed, shrinker.dropUnused} {
		l, err := load(opts)
		if err != nil {
			return err
		}
		if len(l.segments) > 0 {
			err = step(shrinker{l, punch, pageBytes})
		}
		if err = errors.Join(err, l.Close()); err != nil {
			return fmt.Errorf("shrinking the Raft log in %s: %w", opts.Dir, err)
		}
	}
	return nil
}

func (l shrinker) dropUnsealed() error {
	head := l.head()
	info, err := head.file.Stat()
	if err != nil {
		return err
	}
	end := max(l.reliedTo, placeOf(head.number, headerBytes)).offset()
	if err := l.punch(l.path(head.number, segmentSuffix), end, info.Size(), info.Size()); err != nil {
		return err
	}
	return head.file.Sync()
}

func (l shrinker) dropUnused() error {
	used := map[uint32]map[int64]bool{} // pages, by segment
	for _, s := range l.segments {
		used[s.number] = map[int64]bool{0: true}
	}
	l.onRead = func(at place, size int64) {
		for page := at.offset() / l.pageBytes; page*l.pageBytes < at.offset()+size; page++ {
			used[at.segment()][page] = true
		}
	}
	for _, g := range l.allGroups() {
		for next := g.FirstIndex(); next <= g.LastIndex(); {
			entries, err := g.Entries(next, g.LastIndex()+1, stepBytes)
			if err != nil {
				return err
			}
			next += uint64(len(entries))
		}
	}
	// Open goes by the checkpoint in the head's header. What that spares it may make room for the new one.
	unreplayed := len(l.before(l.head().extent.replayFrom))
	if err := l.keepOnly(used, l.segments[:unreplayed]); err != nil {
		return err
	}
	replayed := l.segments[unreplayed:]
	if err := l.checkpointAsSegment(); err != nil {
		return err
	}
	return l.keepOnly(used, replayed)
}

func (l shrinker) keepOnly(pages map[uint32]map[int64]bool, segments []*segment) error {
	for _, s := range segments {
		info, err := s.file.Stat()
		if err != nil {
			return err
		}
		for from, to := int64(0), int64(0); from < info.Size(); from = to + l.pageBytes {
			for to = from; to < info.Size() && !pages[s.number][to/l.pageBytes]; {
				to += l.pageBytes
			}
			if to == from {
				continue
			}
			if err := l.punch(l.path(s.number, segmentSuffix), from, min(to, info.Size()), info.Size()); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkpointAsSegment writes a whole checkpoint before its file gets its name, so the header can refer to it. It writes
// no seal, as another sync could make an old copy of the disk look current.
func (l *Log) checkpointAsSegment() (err error) {
	s := l.startSegment(l.head().number+1, l.head().size)
	l.beginCheckpoint()
	l.continueCheckpoint(math.MaxInt)
	s.extent = l.checkpoints.extent
	spare := l.path(s.number, spareSuffix)
	file, err := l.opts.FS.OpenReadWrite(spare, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.file = file
	if _, err := file.WriteAt(l.chunks[0].data, headerBytes); err != nil {
		return err
	}
	return l.install(s, file, spare)
}
