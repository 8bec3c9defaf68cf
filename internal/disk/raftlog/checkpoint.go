package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"regionfast/internal/base"
)

// checkpointer copies every group's summary, and then the notes, to the head of the log. Once the
// copies are durable, nothing before the first of them needs to be replayed, and a segment is needed
// only if one of them pins it. Only then may segments go: it is the summaries on disk, not those in
// memory, that a crash brings back.
type checkpointer struct {
	mu      sync.Mutex
	running bool
	todo    []*Group
	extent  extent
	endsAt  uint64 // the sequence number of its last record, or 0 until that is written
	bytes   int64  // about what the running one has written
	cost    int64  // the same of the last one
}

const (
	// A checkpoint must free, or spare Open, this many times its own size, so checkpoints are at
	// most 1/16 of what is written.
	checkpointPayoff = 16
	// replaySegments is how much Open may have to replay before a checkpoint begins: 256 MiB.
	replaySegments = 4

	// Copying 60,000 summaries at once would hold a sync up. A sync takes 64, and one more for each
	// KiB that it writes anyway, so that the checkpoint ends within about one segment.
	summariesPerSync = 64
	bytesPerSummary  = 1 << 10
	// summariesPerCollect lets a node with few syncs finish too.
	summariesPerCollect = 4096

	// maxSpares is 512 MiB: what a node at full load writes between two rounds of compaction.
	maxSpares = 8
)

// checkpointWithSync keeps Open's work bounded, whether or not anybody calls Collect.
func (l *Log) checkpointWithSync(syncBytes int64) {
	c := &l.checkpoints
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.running {
		l.mu.Lock()
		toReplay := sizeOf(l.segments[len(l.before(l.extent.replayFrom)):])
		l.mu.Unlock()
		if toReplay < max(replaySegments*l.opts.SegmentBytes, checkpointPayoff*c.cost) {
			return
		}
		l.beginCheckpoint()
	}
	l.continueCheckpoint(summariesPerSync + int(syncBytes/bytesPerSummary))
}

// before returns the closed segments below a number. The caller holds l.mu.
func (l *Log) before(number uint32) []*segment {
	return l.segments[:min(max(int(number)-int(l.segments[0].number), 0), len(l.segments)-1)]
}

// beginCheckpoint needs checkpoints.mu.
func (l *Log) beginCheckpoint() {
	l.mu.Lock()
	head := l.head().number
	l.mu.Unlock()
	// A group that is not yet on the list has all its records from head on, and needs no summary.
	c := &l.checkpoints
	c.running, c.todo, c.extent, c.endsAt, c.bytes = true, l.allGroups(), extent{head, head}, 0, 0
}

// continueCheckpoint copies up to n summaries. The caller holds checkpoints.mu.
func (l *Log) continueCheckpoint(n int) {
	c := &l.checkpoints
	if !c.running || c.endsAt != 0 {
		return
	}
	n = min(n, len(c.todo))
	for _, g := range c.todo[:n] {
		g.mu.Lock()
		if g.exists.Load() {
			l.mu.Lock()
			l.addToCheckpoint(&record{kind: summaryRecord, group: g.id, summary: &g.summary})
			l.mu.Unlock()
			if pinned := g.summary.oldestSegment(); pinned != 0 {
				c.extent.keepFrom = min(c.extent.keepFrom, pinned)
			}
		}
		g.mu.Unlock()
	}
	c.todo = c.todo[n:]
	if len(c.todo) > 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(l.notes)) {
		l.addToCheckpoint(&record{kind: noteRecord, name: name, value: l.notes[name]})
	}
	l.addToCheckpoint(&record{kind: checkpointRecord, extent: c.extent})
	c.endsAt = l.written.Load()
}

func (l *Log) addToCheckpoint(r *record) {
	before := l.written.Load()
	l.add(r)
	l.checkpoints.bytes += int64(l.written.Load() - before)
}

// finishCheckpoint adopts the running checkpoint if all of it is durable.
func (l *Log) finishCheckpoint(durable uint64) {
	c := &l.checkpoints
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running && c.endsAt != 0 && c.endsAt <= durable {
		c.running = false
		c.cost = c.bytes
		l.mu.Lock()
		l.extent = c.extent
		l.mu.Unlock()
	}
}

// Oldest returns, sorted, the groups with entries in the segments that would have to go for the log
// to fit in keepBytes. The caller compacts or relocates them.
func (l *Log) Oldest(keepBytes int64) []base.RangeID {
	keepFrom, allFit := l.firstSegmentWithin(keepBytes)
	if allFit {
		return nil
	}
	return l.groupsWhere(func(g *Group) bool { return g.pinsBelow(keepFrom) })
}

// IsAmongOldest reports whether Log.Oldest would name the group.
func (g *Group) IsAmongOldest(keepBytes int64) bool {
	keepFrom, _ := g.log.firstSegmentWithin(keepBytes)
	return g.pinsBelow(keepFrom)
}

func (l *Log) firstSegmentWithin(keepBytes int64) (number uint32, allFit bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	segments, size := l.segments, sizeOf(l.segments)
	for len(segments) > 1 && size > keepBytes {
		size -= segments[0].size
		segments = segments[1:]
	}
	return segments[0].number, len(segments) == len(l.segments)
}

func (g *Group) pinsBelow(segment uint32) bool {
	pinned := g.pinned.Load()
	return pinned != 0 && pinned < segment
}

// Collect removes the segments that the last checkpoint freed, and works on the next checkpoint if
// that would free more. So a segment goes only after a few rounds of Collect and Sync. Call it a few
// times a second. Removing files can be slow, so it may run beside Sync, in a task of its own.
func (l *Log) Collect() error {
	l.mu.Lock()
	if l.broken != nil {
		defer l.mu.Unlock()
		return l.broken
	}
	unused := l.before(l.extent.keepFrom)
	l.segments = slices.Clone(l.segments[len(unused):])
	room := maxSpares - len(l.spares)
	var unwanted []string
	if l.shortOfRoom.Load() {
		room = 0
		unwanted = l.spares
		l.spares = nil
	}
	l.mu.Unlock()
	err := l.dropSegments(unused, room)
	for _, spare := range unwanted {
		err = errors.Join(err, l.opts.FS.Remove(spare))
	}

	c := &l.checkpoints
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.running && l.unpinnedBytes() > checkpointPayoff*c.cost {
		l.beginCheckpoint()
	}
	l.continueCheckpoint(summariesPerCollect)
	return err
}

// SetShortOfRoom has Collect delete the spare files and keep no more, or ends that.
// Segments are small meanwhile, since the head is never freed.
func (l *Log) SetShortOfRoom(short bool) { l.shortOfRoom.Store(short) }

// smallSegment is an eighth of the room that a node keeps to the last.
const smallSegment = 1 << 20

// SegmentBytes returns the size at which a segment ends.
func (l *Log) SegmentBytes() int64 {
	if l.shortOfRoom.Load() {
		return min(l.opts.SegmentBytes, smallSegment)
	}
	return l.opts.SegmentBytes
}

// unpinnedBytes returns what a checkpoint would free.
func (l *Log) unpinnedBytes() int64 {
	l.mu.Lock()
	oldest := l.segments[0].number
	keepFrom := l.head().number
	l.mu.Unlock()
	for _, g := range l.allGroups() {
		if keepFrom == oldest {
			break
		}
		if pinned := g.pinned.Load(); pinned != 0 {
			keepFrom = min(keepFrom, pinned)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return sizeOf(l.before(keepFrom))
}

// dropSegments removes segments' files, but keeps up to room of the full ones as spares. A file that an
// error leaves behind is removed by the next Open.
func (l *Log) dropSegments(segments []*segment, room int) error {
	if len(segments) == 0 {
		return nil
	}
	var spares []string
	var errs []error
	for _, s := range segments {
		errs = append(errs, s.file.Close())
		path, spare := l.path(s.number, segmentSuffix), l.path(s.number, spareSuffix)
		if len(spares) >= room || s.size < l.opts.SegmentBytes {
			errs = append(errs, l.opts.FS.Remove(path))
		} else if err := l.opts.FS.Rename(path, spare); err != nil {
			errs = append(errs, err)
		} else {
			spares = append(spares, spare)
		}
	}
	// A spare must not be overwritten while a crash could still give it back its old name.
	if err := l.dir.Sync(); err != nil {
		return l.fail(err)
	}
	l.mu.Lock()
	l.spares = append(l.spares, spares...)
	l.mu.Unlock()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("removing old segments of the Raft log: %w", err)
	}
	return nil
}
