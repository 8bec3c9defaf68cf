package mvcc

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/priority"
)

// Flushes, merges and checksums are bulk work. Each rests after every millisecond, for as long as the node's scheduler
// says, so that a commit never waits for more than one such slice. journal/tail.md says why they do not run on threads
// of low priority instead.

// urgentRuns is how many sorted runs make merges urgent. A store usually has about five, and stops its writers at maxRuns.
const urgentRuns = 32

// The store's lines of bulk work. A flush frees memory and the log, so it does not queue behind merges.
var (
	flushLine    = priority.Line{Kind: priority.Upkeep, ID: 0}
	mergeLine    = priority.Line{Kind: priority.Upkeep, ID: 1}
	checksumLine = priority.Line{Kind: priority.Upkeep, ID: 2}
)

// pace is what one flush, step or checksum rests by. The zero value never rests.
type pace struct{ work *priority.Work }

// tick is called for each entry, with no mutex held.
func (p pace) tick() { p.work.Tick(context.Background()) }

func (s *Store) paceFlush() pace { return pace{s.scheduler.NewUpkeep(flushLine, s.flushIsUrgent)} }

// flushIsUrgent holds once writes are about to wait for a flush.
func (s *Store) flushIsUrgent() bool { return s.arenasAreFull() || s.isClosing() }

func (s *Store) paceMerge() pace { return pace{s.scheduler.NewUpkeep(mergeLine, s.mergeIsUrgent)} }

// mergeIsUrgent holds once every read is slowed by what merges have left undone. Transactions then find the node busier,
// and admission slows them gradually. A flush may also be waiting for the step to end.
func (s *Store) mergeIsUrgent() bool {
	return len(s.view.Load().files.spaces) > urgentRuns || s.flushIsUrgent()
}

func (s *Store) paceChecksum() pace { return pace{s.scheduler.NewUpkeep(checksumLine, s.isClosing)} }

func (s *Store) arenasAreFull() bool { return len(s.view.Load().arenas) >= maxArenas }

func (s *Store) isClosing() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// pacedFS makes Pebble's own compactions rest as they write, the one place where Pebble lets them.
type pacedFS struct {
	vfs.FS
	store *Store
}

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionWrites || isStaged(name) {
		return file, err
	}
	s := fs.store
	return pacedFile{file, pace{s.scheduler.NewUpkeep(mergeLine, s.isClosing)}}, nil
}

type pacedFile struct {
	vfs.File
	pace pace
}

func (f pacedFile) Write(p []byte) (int, error) {
	const bytesPerTick = 256
	for range len(p)/bytesPerTick + 1 {
		f.pace.tick()
	}
	return f.File.Write(p)
}
