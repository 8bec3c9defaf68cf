package fault_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/disk/fault"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
)

// failure is one way for a disk to fail.
type failure struct {
	errno syscall.Errno
	calls []errorfs.OpKind
	// times is how many calls fail. With zero it is all the later ones of the same kind, for the same file.
	times   int
	mayStop bool // once the node has started
}

var (
	opens  = []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate}
	reads  = []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpFileStat}
	writes = []errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	syncs  = []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
)

// trial is the life of a node's log and rows, on a disk that fails from one call on.
type trial struct {
	failure
	disk *vfs.MemFS

	mu     sync.Mutex
	until  int // calls
	first  errorfs.Op
	struck int

	started         atomic.Bool
	synced, flushed atomic.Int64 // rounds
	ended           chan ending
}

type ending struct {
	stopped, returned error
	disk              *vfs.MemFS
	synced, flushed   int
}

// mostFailures is when a call counts as tried for ever.
const mostFailures = 20

func (t *trial) inject(op errorfs.Op) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Contains(t.calls, op.Kind) {
		return nil
	}
	if t.until--; t.until == 0 {
		t.first = op
	}
	if t.until > 0 || t.struck >= t.times && (t.times > 0 || op.Kind != t.first.Kind || op.Path != t.first.Path) {
		return nil
	}
	if t.struck++; t.struck == mostFailures {
		go t.end(nil, errors.New("it is tried for ever"))
	}
	return t.errno
}

// end stands for the end of the process, with a loss of power.
func (t *trial) end(stopped, returned error) {
	e := ending{stopped: stopped, returned: returned, synced: int(t.synced.Load()), flushed: int(t.flushed.Load())}
	e.disk = t.disk.CrashClone(vfs.CrashCloneCfg{})
	t.ended <- e
}

func (t *trial) stop(why error) {
	t.end(why, nil)
	select {}
}

const rounds, rowsPerRound = 5, 10

func keyOf(round, i int) base.Key { return base.Key(fmt.Sprint("row ", i, round)) }

func rowOf(round int) []byte {
	row := make([]byte, 100)
	_, _ = rand.NewChaCha8([32]byte{byte(round)}).Read(row)
	return row
}

func open(fs vfs.FS, stop func(error)) (*raftlog.Log, *mvcc.Store, error) {
	log, err := raftlog.Open(raftlog.Options{FS: fs, Dir: "log", SegmentBytes: 300, Broken: stop})
	if err != nil {
		return nil, nil, err
	}
	rows, err := mvcc.Open(mvcc.Options{FS: fs, Dir: "rows", Memory: 8 << 20, Repeatable: true, Corrupt: stop})
	return log, rows, err
}

// live returns the errors that package replica would not outlive.
func (t *trial) live() error {
	log, rows, err := open(fault.Watch(errorfs.Wrap(t.disk, errorfs.InjectorFunc(t.inject)), t.stop), t.stop)
	if fault.NoRoom(err) {
		t.stop(err)
	} else if err != nil {
		return err
	}
	t.started.Store(true)
	for round := 1; round <= rounds; round++ {
		index := uint64(round)
		log.Group(1).Append([]raftpb.Entry{{Term: 1, Index: index, Data: rowOf(round)}}, index)
		log.Group(1).Release(index)
		if round == rounds {
			log.Group(1).Relocate()
		}
		for _, err := log.Sync(); err != nil; _, err = log.Sync() {
			if errors.Is(err, raftlog.ErrBroken) {
				return err
			}
		}
		t.synced.Add(1)

		batch := rows.NewBatch()
		for i := range rowsPerRound {
			batch.Put(keyOf(round, i), base.Version{Time: 1}, rowOf(round))
		}
		batch.Put("dropped", base.Version{Time: base.Timestamp(round)}, rowOf(round))
		if round == 3 {
			batch.Clear(base.Prefix("dropped"))
		}
		if err := errors.Join(batch.Commit(), rows.Flush()); err != nil {
			return err
		}
		t.flushed.Add(1)
	}
	_ = rows.Compact(context.Background(), base.Span{Start: keyOf(0, 2), End: keyOf(0, 4)})
	return check(log, rows, rounds, rounds)
}

// check reads what some rounds have written, and closes the files.
func check(log *raftlog.Log, rows *mvcc.Store, synced, flushed int) error {
	reader := rows.NewReader()
	defer func() {
		reader.Close()
		_, _ = rows.Close(), log.Close()
	}()
	for round := 1; round <= synced; round++ {
		entries, err := log.Group(1).Entries(uint64(round), uint64(round+1), 1)
		if err != nil || !bytes.Equal(entries[0].Data, rowOf(round)) {
			return fmt.Errorf("entry %d is wrong: %w", round, err)
		}
		for i := 0; i < rowsPerRound && round <= flushed; i++ {
			if row, _, err := reader.Get(keyOf(round, i), 1); err != nil || !bytes.Equal(row, rowOf(round)) {
				return fmt.Errorf("%q is wrong: %w", keyOf(round, i), err)
			}
		}
	}
	return nil
}

// run reports whether the disk came to fail.
func (t *trial) run() (struck bool, _ error) {
	go func() { t.end(nil, t.live()) }()
	var e ending
	select {
	case e = <-t.ended:
	case <-time.After(5 * time.Minute):
		e.returned = errors.New("it hangs")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	err := e.returned
	switch {
	case err != nil:
	case e.stopped != nil && !t.mayStop && (t.started.Load() || !fault.NoRoom(e.stopped)):
		err = fmt.Errorf("the node stops: %w", e.stopped)
	case e.stopped != nil && !errors.Is(e.stopped, t.errno):
		err = fmt.Errorf("the reason is lost: %w", e.stopped)
	case e.stopped != nil && t.errno == syscall.EIO && !strings.Contains(e.stopped.Error(), t.first.Path):
		err = fmt.Errorf("the file is not named: %w", e.stopped)
	default:
		log, rows, openErr := open(e.disk, nil)
		if err = openErr; err == nil {
			err = check(log, rows, e.synced, e.flushed)
		}
	}
	if err != nil {
		err = fmt.Errorf("after a call of kind %d for %s: %w", t.first.Kind, t.first.Path, err)
	}
	return t.struck > 0, err
}

// The node goes on, or else it stops and says why. Either way it keeps all that it has reported durable.
func TestEachCallToTheDiskFailsInTurn(t *testing.T) {
	for name, f := range map[string]failure{
		"a disk that is full for a moment": {errno: syscall.ENOSPC, calls: writes, times: 2},
		"a sync with no room":              {errno: syscall.ENOSPC, calls: syncs, times: 1, mayStop: true},
		"no free descriptor":               {errno: syscall.EMFILE, calls: opens, times: 5},
		"one failed read":                  {errno: syscall.EIO, calls: reads, times: 1},
		"a file that cannot be read":       {errno: syscall.EIO, calls: reads, mayStop: true},
		"a file that cannot be written":    {errno: syscall.EIO, calls: writes, mayStop: true},
		"a failed sync":                    {errno: syscall.EIO, calls: syncs, times: 1, mayStop: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			empty := vfs.NewCrashableMem()
			log, rows, err := open(empty, nil)
			if err != nil {
				t.Fatal(err)
			}
			_ = check(log, rows, 0, 0)

			var calls, struck atomic.Int64
			var trials sync.WaitGroup
			for range 16 { // most of a trial is pauses between attempts
				trials.Go(func() {
					for !t.Failed() {
						one := &trial{failure: f, until: int(calls.Add(1)), ended: make(chan ending, 1)}
						one.disk = empty.CrashClone(vfs.CrashCloneCfg{})
						more, err := one.run()
						if err != nil {
							t.Error(err)
						} else if !more {
							return
						}
						struck.Add(1)
					}
				})
			}
			trials.Wait()
			if t.Logf("%d calls have failed", struck.Load()); struck.Load() < 30 && !t.Failed() {
				t.Error("those are too few")
			}
		})
	}
}
