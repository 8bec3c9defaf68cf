package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base/latency"
)

// view is the files, and the arenas that a read must lay over them. It never changes, but is replaced.
type view struct {
	arenas []*arena // the newest first
	files  *fileSet
}

// hold is holdView for a caller that holds queue.mu.
func (v *view) hold() []layer {
	v.files.hold()
	layers := make([]layer, len(v.arenas))
	for i, a := range v.arenas {
		a.hold()
		layers[i] = a.now()
	}
	return layers
}

func (v *view) bytes() (sum int64) {
	for _, a := range v.arenas {
		sum += a.size.Load()
	}
	return sum
}

// arenaQueue is how far the arenas have come. They are flushed one at a time, the oldest first.
type arenaQueue struct {
	mu              sync.Mutex // never held during a call to Pebble
	changed         sync.Cond
	sealed, flushed int64 // counts, since Open
	flushing        bool
	stopped         error // why no more will be flushed
	snapshots       map[*snapshot]struct{}
}

func (q *arenaQueue) init() {
	q.changed.L = &q.mu
	q.snapshots = map[*snapshot]struct{}{}
}

func (q *arenaQueue) flushedCount() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.flushed
}

// awaitFlushed returns once so many arenas have been flushed.
func (q *arenaQueue) awaitFlushed(count int64) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.flushed < count {
		if q.stopped != nil {
			return q.stopped
		}
		q.changed.Wait()
	}
	return nil
}

func (q *arenaQueue) whyStopped() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.stopped
}

// holdView returns the view and its arenas' layers. The caller must release those, and the view's files.
func (s *Store) holdView() (*view, []layer) {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	v := s.view.Load()
	return v, v.hold()
}

const (
	// maxArenas take an eighth of a node's memory. With so many, writes wait for a flush.
	maxArenas = 4
	// retryPause is between attempts to flush.
	retryPause = 20 * time.Millisecond
)

// Behind reports whether flushes or merges are falling behind the writes, so that those who can wait should. That is well
// before any write is made to.
func (s *Store) Behind() bool {
	v := s.view.Load()
	return len(v.arenas) >= maxArenas-1 || len(v.files.spaces) > behindRuns && !s.room.Short()
}

// isLarge reports whether a batch becomes an arena of its own, which is indexed without holding up the other writers.
// The limit is some 80,000 narrow rows, or 30 ms.
func (s *Store) isLarge(size int) bool { return size > min(s.arenaBytes/2, 8<<20) }

// commit makes a batch visible. It keeps the entries of a large one.
func (s *Store) commit(entries []byte, count int) error {
	if len(entries) >= int(noOffset) {
		return fmt.Errorf("a batch of %d bytes is too large", len(entries))
	}
	var err error
	if size := footprint(len(entries), count); s.isLarge(size) {
		err = s.addArena(arenaOf(entries, s.fileOptions.Comparer.Compare))
	} else {
		err = s.addEntries(entries, size)
	}
	if s.watcher != nil && err == nil {
		s.watcher.Committed(Written{bytes.Clone(entries), count})
	}
	return err
}

func (s *Store) addEntries(entries []byte, size int) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.active == nil || !s.active.hasRoom(size) {
		if err := s.makeRoom(maxArenas - 1); err != nil {
			return err
		}
		a, err := mapArena(s.arenaBytes, s.fileOptions.Comparer.Compare)
		if err != nil {
			return err
		}
		s.push(a)
	}
	s.active.add(entries)
	s.active.reserve(s.cache)
	return nil
}

func (s *Store) addArena(a *arena) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.makeRoom(maxArenas - 1); err != nil {
		return err
	}
	s.push(a)
	return s.makeRoom(maxArenas)
}

// makeRoom seals the active arena, and waits until no more than some are left. The caller holds s.writing.
func (s *Store) makeRoom(left int64) error {
	if s.repeatable {
		left = 0
	}
	return s.queue.awaitFlushed(s.seal() - left)
}

// push makes an arena the active one. The caller holds s.writing.
func (s *Store) push(a *arena) {
	a.reserve(s.cache)
	s.active = a
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	old := s.view.Load()
	s.view.Store(&view{append([]*arena{a}, old.arenas...), old.files})
}

// seal has the active arena flushed, if there is one, and returns the count so far. The caller holds s.writing.
func (s *Store) seal() int64 {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	if s.active != nil {
		s.active.threshold = s.threshold.Load()
		s.active.emptied, s.emptied = s.emptied, nil
		s.active = nil
		s.queue.sealed++
		s.startFlush()
	}
	return s.queue.sealed
}

// flushArenas returns once every batch so far is in files.
func (s *Store) flushArenas() error {
	s.writing.Lock()
	sealed := s.seal()
	s.writing.Unlock()
	err := s.queue.awaitFlushed(sealed)
	if s.watcher != nil && err == nil {
		s.watcher.Flushed()
	}
	return err
}

// startFlush begins the next flush, if one is due. The caller holds queue.mu.
func (s *Store) startFlush() {
	q := &s.queue
	if q.flushing || q.stopped != nil || q.flushed == q.sealed {
		return
	}
	q.flushing = true
	arenas := s.view.Load().arenas
	go s.flush(arenas[len(arenas)-1])
}

func (s *Store) flush(oldest *arena) {
	latency.Flush.Begin()
	defer latency.Flush.End()
	err := s.ingestPatiently(oldest.now())
	if err == nil {
		s.retire(oldest)
		s.durableThreshold.Store(oldest.threshold)
		sweeping := s.startMerges()
		if !sweeping && oldest.emptied != nil {
			s.runOrSpawn(func() { s.mergeEmptied(oldest.emptied) })
		}
	}
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if err == nil {
		q.flushed++
	} else {
		q.stopped = err
	}
	q.flushing = false
	q.changed.Broadcast()
	s.startFlush()
}

// ingestPatiently outlasts a full disk, and compactions that are far behind. It fails on damage, and at Close.
func (s *Store) ingestPatiently(l layer) error {
	for {
		if len(s.view.Load().files.spaces) < maxRuns || s.room.Short() { // merges may be waiting for the room that it frees
			err := s.ingestLayer(l)
			if err == nil {
				return nil
			}
			s.backgroundError(err)
		} else {
			s.startMerges() // none is under way if the store has only just been opened
		}
		if err := errors.Join(s.queue.whyStopped(), s.corrupt()); err != nil {
			return err
		}
		time.Sleep(retryPause)
	}
}

// retire lets go of the oldest arena, which the files now have.
func (s *Store) retire(oldest *arena) {
	s.queue.mu.Lock()
	snapshots := slices.Collect(maps.Keys(s.queue.snapshots))
	s.queue.mu.Unlock()
	for _, snapshot := range snapshots {
		snapshot.detach(oldest)
	}
	oldest.leaveStore()
}

// spawn starts a goroutine that Close waits for, unless that has begun.
func (s *Store) spawn(work func()) (started bool) {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	if s.queue.stopped == nil {
		s.tasks.Go(work)
	}
	return s.queue.stopped == nil
}

// stop waits for a flush and the steps of merges that are under way, and forgets the batches that are left.
func (s *Store) stop() {
	q := &s.queue
	q.mu.Lock()
	q.stopped = pebble.ErrClosed
	close(s.closing)
	for q.flushing {
		q.changed.Wait()
	}
	q.changed.Broadcast()
	q.mu.Unlock()
	s.tasks.Wait()

	q.mu.Lock()
	dropped := s.view.Load()
	s.view.Store(&view{files: dropped.files})
	q.mu.Unlock()
	dropped.files.release()

	s.writing.Lock()
	defer s.writing.Unlock()
	s.active = nil
	for _, a := range dropped.arenas {
		a.leaveStore()
	}
}
