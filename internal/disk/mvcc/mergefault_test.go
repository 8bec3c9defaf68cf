package mvcc

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
)

// flakyFS has one fault, at a chosen use of a table.
type flakyFS struct {
	vfs.FS
	fault string
	until atomic.Int32
}

func (fs *flakyFS) strikes(fault string) bool { return fault == fs.fault && fs.until.Add(-1) == 0 }

func (fs *flakyFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Open(name, opts...)
	} else if fs.strikes("open") {
		return nil, syscall.EMFILE
	}
	file, err := fs.FS.Open(name, opts...)
	return flakyTable{file, fs}, err
}

type flakyTable struct {
	vfs.File
	fs *flakyFS
}

func (t flakyTable) ReadAt(block []byte, offset int64) (int, error) {
	if t.fs.strikes("read") {
		return 0, syscall.EIO
	}
	n, err := t.File.ReadAt(block, offset)
	if t.fs.strikes("bit") {
		block[n/2] ^= 1
	}
	return n, err
}

// mergeUntilStopped repeats the steps that fail, as takeSteps does. It reports whether the process would still be running.
func mergeUntilStopped(s *Store) (running bool) {
	defer func() {
		if why := recover(); why != nil && !strings.Contains(fmt.Sprint(why), errMiscut.Error()) {
			panic(why)
		}
	}()
	m := &merge{runs: slices.Clone(s.runs), keys: allKeys, output: &sortedRun{space: s.runs[0].space.merged()}}
	s.runs = slices.Insert(s.runs, 0, m.output)
	for !m.keys.empty() && s.corrupt() == nil {
		_ = s.step(m)
	}
	return true
}

// Pebble reads a table to cut keys out of it, so a fault may come when a step has cut them out of only some of its runs.
func TestNoFaultOfATableDuringAMergeLosesRows(t *testing.T) {
	slowtest.Skip(t)
	const runs, rows = mergeWidth - 1, 70
	for _, fault := range []string{"open", "read", "bit"} {
		for use, struck := int32(1), true; struck; use++ {
			disk := vfs.NewCrashableMem()
			fs := &flakyFS{FS: disk, fault: fault}
			s := openTiny(t, Options{FS: fs, Dir: "rows", Repeatable: true})
			for run := range runs {
				b := s.NewBatch()
				for i := range rows {
					b.Put(numbered(i*runs+run), at(i), noise(i*runs+run, 100))
				}
				must(t, b.Commit())
				must(t, s.Flush())
			}

			fs.until.Store(use)
			running := mergeUntilStopped(s)
			struck = fs.until.Swap(0) <= 0
			if running {
				must(t, s.Close())
			}

			s = openTiny(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "rows", Repeatable: true})
			if n := countVersions(t, s); n != runs*rows {
				t.Errorf("%d rows of %d are left after the fault %q at use %d", n, runs*rows, fault, use)
			}
			must(t, s.Close())
		}
	}
}

func TestAMergeReportsATableThatHasGone(t *testing.T) {
	fs := vfs.NewMem()
	s := openRepeatable(t, fs)
	fill(t, s, 0, 10, 1)
	must(t, s.Flush())
	must(t, removeFiles(fs, "rows", func(name string) bool { return strings.HasSuffix(name, ".sst") }))
	if err := s.Compact(t.Context(), base.Everything); !strings.Contains(fmt.Sprint(s.corrupt()), ".sst") {
		t.Errorf("the merge would try again after %v", err)
	}
}
