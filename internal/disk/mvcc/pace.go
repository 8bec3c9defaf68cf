package mvcc

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/priority"
)

// Flushes, merges and checksums are bulk work. Each rests after every millisecond, for as long as the node's scheduler
// says, so that a commit never waits for more than one such slice. journal/tail.md says why they do not run on threads
// of low priority instead.

// Their share rises only once the store is Behind. Loads pause from there on, so none can take more of the CPU from
// transactions by way of the upkeep that it causes.
const (
	// urgentRuns is how many sorted runs give merges their largest share. A store usually has about five, and stops its
	// writers at maxRuns.
	urgentRuns = 5 * usualRuns
	// Between these numbers of runs, a merge's pauses fall to nothing.
	fullPauseRuns, noPauseRuns = 12, 20
)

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

func (s *Store) paceFlush() pace { return pace{s.scheduler.NewUpkeep(flushLine, s.flushUrgency)} }

// flushUrgency rises as the last arena but one fills. After that, writes are about to wait.
func (s *Store) flushUrgency() priority.Urgency {
	arenas := s.view.Load().arenas
	taken := 0
	if len(arenas) > 0 {
		taken = (len(arenas)-1)*s.arenaBytes + min(int(arenas[0].size.Load()), s.arenaBytes)
	}
	return max(priority.UrgencyOf(taken, (maxArenas-2)*s.arenaBytes, (maxArenas-1)*s.arenaBytes), s.closingUrgency())
}

func (s *Store) paceMerge() pace { return pace{s.scheduler.NewUpkeep(mergeLine, s.mergeUrgency)} }

// mergeUrgency rises with the runs, each of which slows every read. Transactions then find the node a little busier with
// each flush, and admission slows them gradually. A flush that holds up writes may also be waiting for the step to end.
func (s *Store) mergeUrgency() priority.Urgency {
	if s.flushUrgency() == priority.MostUrgent {
		return priority.MostUrgent
	}
	return priority.UrgencyOf(len(s.view.Load().files.spaces), behindRuns, urgentRuns)
}

// pauseAfter returns how long a merge leaves the disk to the log, after a step that took so long.
func (s *Store) pauseAfter(took time.Duration) time.Duration {
	behind := priority.UrgencyOf(len(s.view.Load().files.spaces), fullPauseRuns, noPauseRuns)
	return time.Duration(float64(min(took, time.Second)) * float64(priority.MostUrgent-behind))
}

func (s *Store) paceChecksum() pace {
	return pace{s.scheduler.NewUpkeep(checksumLine, s.closingUrgency)}
}

// closingUrgency hurries the work that Close waits for.
func (s *Store) closingUrgency() priority.Urgency {
	select {
	case <-s.closing:
		return priority.MostUrgent
	default:
		return 0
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
	return pacedFile{file, pace{s.scheduler.NewUpkeep(mergeLine, s.closingUrgency)}}, nil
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
