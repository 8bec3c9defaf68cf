package mvcc

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/latency"
)

// Each flush makes a sorted run. About four runs of a size are merged into one, and all go into the bottom once they are
// as large as that. So a row is written once more whenever the store has grown fourfold: see journal/sorted-runs.md.
//
//	newest  [] []  [====] [====]  [================]  [=========== the bottom ===========]

// sortedRun is what the store knows of a run. s.changing guards it.
type sortedRun struct {
	space   keyspace
	bytes   int64
	frees   int64 // what its removals will, in the bottom
	merging bool
}

const (
	// mergeWidth is how many runs are merged at least. Five replicas pay for a merge, and one for a read of each run.
	mergeWidth = 4
	// Beyond usualRuns, runs are merged although their sizes are further apart.
	usualRuns = 8
	// With more than behindRuns the store asks loads to pause, and merges get more of the CPU: see pace.go.
	behindRuns = 3 * usualRuns
	// maxRuns is how many there may be before a flush waits. A write that stalls holds up every range of a shard, so
	// slower reads are the lesser evil.
	maxRuns = 100

	// The runs may hide as much garbage in the bottom as they are large. So beyond doublingBytes they are kept to one part
	// in bottomShare of it. The same goes for what is known to be garbage, and for runs whose filters cannot all be pinned.
	doublingBytes, bottomShare = 8 << 30, 8

	// A large store has about maxTables, so that they can all be open.
	maxTables = 4096
	// mergeRetryPause is between attempts at a step.
	mergeRetryPause = time.Second
)

// tableBytes returns the size at which a merge ends a table, and so a step.
func (s *Store) tableBytes() int {
	size := int(s.flushedBytes.Load())
	if s.repeatable { // so that the simulator's small stores take several steps too
		return min(s.fileBytes, max(size/3, 1<<10))
	}
	return max(s.fileBytes, size/maxTables)
}

// findRuns lists the runs that Pebble has. Damage to a table is left for whoever reads it. The caller holds s.changing.
func (s *Store) findRuns() error {
	levels, err := s.db.SSTables()
	var spaces []keyspace
	for _, table := range slices.Concat(levels...) {
		found, readErr := s.runsIn(table)
		spaces = append(spaces, found...)
		err = errors.Join(err, readErr)
	}
	slices.Sort(spaces)
	for _, space := range slices.Compact(spaces) {
		s.newest = space
		s.runs = slices.Insert(s.runs, 0, &sortedRun{space: space, frees: s.freedBy(space)})
	}
	return err
}

// runsIn returns the runs of which a table may have keys. Pebble is asked to end its tables where a keyspace does, but
// whether a store opens must not rest on that.
func (s *Store) runsIn(table pebble.SSTableInfo) (spaces []keyspace, _ error) {
	first, last := keyspaceOf(table.Smallest.UserKey), keyspaceOf(table.Largest.UserKey)
	if first != bottom {
		spaces = append(spaces, first)
	}
	if first == last {
		return spaces, nil
	}
	it, err := s.db.NewIter(&pebble.IterOptions{UpperBound: last.appendKey(nil, top)})
	if err != nil {
		return nil, err
	}
	for space := first; it.SeekGE(space.appendKey(nil, top)); {
		space = keyspaceOf(it.Key())
		spaces = append(spaces, space)
	}
	return spaces, it.Close()
}

// freedBy returns how many bytes a run's removals will free, as far as its tables can be read.
func (s *Store) freedBy(space keyspace) (sum int64) {
	levels, _ := s.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(space.bounds(allKeys)))
	for _, table := range slices.Concat(levels...) {
		frees, _ := binary.Uvarint([]byte(table.Properties.UserProperties[freesProperty]))
		sum += int64(frees)
	}
	return sum
}

// changeFiles makes a change to Pebble, and shows it to readers. If it is the flush of an arena and succeeds, they stop
// looking at that in the same step.
func (s *Store) changeFiles(flushed *arena, change func() error) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	err := s.cuts.during(change)
	if err != nil {
		flushed = nil
	}
	s.showFiles(flushed)
	return err
}

// showFiles gives the view Pebble's files as they are now. The caller holds s.changing.
func (s *Store) showFiles(flushed *arena) {
	set := &fileSet{store: s}
	set.users.Store(1)
	set.root, _ = s.db.NewIter(nil) // which fails only for a batch
	levels, _ := s.db.SSTables()    // which reads no file
	set.levels = levels
	set.tableEnds = listTableEnds(levels)
	var last summaries
	if files := s.view.Load().files; files != nil {
		last = files.summaries
	}
	set.summaries = s.pin(levels, last)
	s.bottomBytes = set.sizeIn(bottom, allKeys)
	total := s.bottomBytes
	for _, run := range s.runs {
		set.spaces = append(set.spaces, run.space)
		run.bytes = set.sizeIn(run.space, allKeys)
		total += run.bytes
	}
	set.spaces = append(set.spaces, bottom)
	set.filters = make(map[keyspace]spaceFilters, len(set.spaces))
	for _, space := range set.spaces {
		set.filters[space] = filtersOf(space, levels, set.summaries)
	}
	s.flushedBytes.Store(total)

	s.queue.mu.Lock()
	old := s.view.Load()
	arenas := slices.DeleteFunc(slices.Clone(old.arenas), func(a *arena) bool { return a == flushed })
	s.view.Store(&view{arenas, set})
	s.queue.mu.Unlock()
	if old.files != nil {
		old.files.release()
	}
}

// holdFiles returns the present files, which the caller must release.
func (s *Store) holdFiles() *fileSet {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	set := s.view.Load().files
	set.hold()
	return set
}

// isEmpty reports whether a keyspace is known to have no table.
func (s *Store) isEmpty(space keyspace) bool {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(space.bounds(allKeys)))
	return err == nil && len(slices.Concat(levels...)) == 0
}

// pickMerge begins the merge that is due, or returns nil.
func (s *Store) pickMerge() *merge {
	s.changing.Lock()
	defer s.changing.Unlock()
	m := &merge{keys: allKeys}
	m.runs, m.frees = s.dueForTheBottom()
	if m.runs == nil {
		m.runs = s.dueForARun()
		if m.runs == nil {
			return nil
		}
		m.output = &sortedRun{space: m.runs[0].space.merged(), merging: true}
		s.runs = slices.Insert(s.runs, 0, m.output)
	}
	for _, run := range m.runs {
		run.merging = true
	}
	return m
}

// dueForTheBottom returns the oldest runs, if it is time for them to go there, and whether that will free much.
func (s *Store) dueForTheBottom() (_ []*sortedRun, emptied bool) {
	var bytes, frees int64
	first := len(s.runs)
	for ; first > 0 && !s.runs[first-1].merging; first-- {
		bytes += s.runs[first-1].bytes
		frees += s.runs[first-1].frees
	}
	enough := s.bottomBytes / bottomShare
	if !s.pins.lacksFilters {
		enough = max(enough, min(s.bottomBytes, doublingBytes))
	}
	grown := bytes >= enough && len(s.runs) >= mergeWidth
	emptied = frees >= max((s.bottomBytes+bytes)/bottomShare, smallStore)
	if first == len(s.runs) || !grown && !emptied {
		return nil, false
	}
	return slices.Clone(s.runs[first:]), emptied
}

// dueForARun returns the most of the newest runs that are worth merging, because none of them is much of their sum.
func (s *Store) dueForARun() (due []*sortedRun) {
	growth := mergeWidth - 0.7 // flushes differ in size
	growth -= 0.6 * float64(max(len(s.runs)-usualRuns, 0))
	var sum, largest float64
	for i := 0; i < len(s.runs) && !s.runs[i].merging; i++ {
		size := float64(max(s.runs[i].bytes, int64(s.fileBytes/64))) // below that, a merge costs no less
		sum += size
		largest = max(largest, size)
		if i+1 >= mergeWidth && sum >= growth*largest {
			due = s.runs[:i+1]
		}
	}
	return slices.Clone(due)
}

// startMerges begins those that are due, and reports whether one is into the bottom.
func (s *Store) startMerges() (sweeping bool) {
	for m := s.pickMerge(); m != nil; m = s.pickMerge() {
		sweeping = sweeping || m.output == nil
		s.runOrSpawn(func() { s.finishMerge(m) })
	}
	return sweeping
}

// runOrSpawn has a repeatable store do its work at once.
func (s *Store) runOrSpawn(work func()) {
	if s.repeatable {
		work()
	} else {
		s.spawn(work)
	}
}

// takeSteps outlasts a full disk. It gives up on damage, and at Close.
func (s *Store) takeSteps(m *merge) (finished bool) {
	for pause := time.Duration(0); !m.keys.empty(); {
		if !s.rest(pause) || s.corrupt() != nil {
			return false
		}
		took, err := s.stepInTurn(m)
		switch {
		case errors.Is(err, ErrNoRoom):
			pause = mergeRetryPause
		case err != nil:
			s.backgroundError(err)
			pause = mergeRetryPause
		case s.repeatable:
			pause = 0
		default:
			pause = s.pauseAfter(took)
		}
	}
	return true
}

func (s *Store) finishMerge(m *merge) {
	if !s.takeSteps(m) {
		return
	}
	_ = s.changeFiles(nil, func() error {
		s.runs = slices.DeleteFunc(s.runs, func(run *sortedRun) bool { return slices.Contains(m.runs, run) })
		if m.output != nil {
			m.output.merging = false
		} else {
			s.sweeps.Add(1)
		}
		return nil
	})
	s.startMerges()
}

// rest reports whether the store is still open after a pause.
func (s *Store) rest(pause time.Duration) bool {
	if pause > 0 {
		select {
		case <-s.closing:
		case <-time.After(pause):
		}
	}
	return s.queue.whyStopped() == nil
}

// stepInTurn takes a step once few enough others are under way.
func (s *Store) stepInTurn(m *merge) (took time.Duration, err error) {
	for m.output == nil && s.exportsHoldTooMuch() && s.rest(mergeRetryPause) {
	}
	s.turns <- struct{}{}
	defer func() { <-s.turns }()
	endStep := s.beginStep(m)
	defer endStep()
	latency.Merge.Begin()
	defer latency.Merge.End()
	began := time.Now()
	err = s.stepIfItFits(m)
	return time.Since(began), err
}

// beginStep takes the locks that a merge's step needs.
func (s *Store) beginStep(m *merge) (end func()) {
	endStepping := s.stepping.RUnlock
	if m.everyRun {
		s.stepping.stop()
		endStepping = s.stepping.Unlock
		s.changing.Lock()
		m.runs = slices.Clone(s.runs)
		s.changing.Unlock()
	} else {
		s.stepping.RLock()
	}
	if m.output != nil {
		return endStepping
	}
	s.sinking.RLock()
	return func() {
		s.sinking.RUnlock()
		endStepping()
	}
}

// stepLock is held for reading by steps.
type stepLock struct {
	sync.RWMutex
	stoppers atomic.Int32
}

// stop takes the lock for writing. The steps that are under way end early for it.
func (l *stepLock) stop() {
	l.stoppers.Add(1)
	defer l.stoppers.Add(-1)
	l.Lock()
}

// isAwaited reports whether a step into some keyspace should end early.
func (s *Store) isAwaited(target keyspace) bool {
	return s.stepping.stoppers.Load() > 0 || target == bottom && s.sinking.stoppers.Load() > 0
}

// exportsHoldTooMuch reports whether an export may be keeping more than a sixteenth of the store in files that have
// since been replaced.
func (s *Store) exportsHoldTooMuch() bool {
	const fewSteps = 32
	most := max(s.flushedBytes.Load()/16/int64(s.tableBytes()), fewSteps)
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	for snapshot := range s.queue.snapshots {
		if s.steps.Load()-snapshot.steps > most && !s.repeatable {
			return true
		}
	}
	return false
}

// Compact moves a span into the bottom, which gives back the space of what has been collected there. An error that
// is not one of damage only leaves some of that undone.
func (s *Store) Compact(ctx context.Context, span base.Span) error {
	return s.compact(ctx, rangeOf(bounds(span)))
}

func (s *Store) compact(ctx context.Context, keys keyRange) error {
	err := s.flushArenas()
	for m := (&merge{keys: keys, everyRun: true, frees: true}); err == nil && !m.keys.empty(); {
		endStep := s.beginStep(m)
		err = errors.Join(s.stepIfItFits(m), ctx.Err())
		endStep()
		// The room that the steps so far have freed counts once the disk has been measured again.
		if errors.Is(err, ErrNoRoom) && m.begun && s.rest(mergeRetryPause) {
			m.begun, err = false, ctx.Err()
		}
	}
	return err
}

// Expire lets merges drop the versions that no read at or above a threshold can see. They do so only once every batch
// that has been committed is durable.
func (s *Store) Expire(threshold base.Timestamp) { s.threshold.Store(int64(threshold)) }

// Sweeps counts the times since Open that all runs have been merged into the bottom. Each has dropped the expired
// versions of the rows that those had.
func (s *Store) Sweeps() int64 { return s.sweeps.Load() }
