package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// zeroing returns a Punch that counts its bytes.
func zeroing(fs vfs.FS, punched *int64) Punch {
	return func(path string, from, to, _ int64) error {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		*punched += to - from
		_, err = file.WriteAt(make([]byte, to-from), from)
		return errors.Join(err, file.Close())
	}
}

func TestShrinkGivesBackWhatNoEntryNeeds(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, 0)
	busy, idle := l.Group(1), l.Group(2)
	appendNext(idle)
	for range 20_000 {
		busy.Compact(busy.LastIndex())
		appendNext(busy)
	}
	mustSync(t, l)
	size := l.Bytes()
	_, syncs := l.Stamp()
	must(t, l.Close())

	var punched int64
	must(t, Shrink(Options{FS: fs, Dir: testDir}, zeroing(fs, &punched)))
	l = open(t, fs, 0)
	must(t, errors.Join(readBack(t, l.Group(1), 1<<20), readBack(t, l.Group(2), 1<<20)))
	if _, after := l.Stamp(); after != syncs || l.Group(1).LastIndex() != 20_000 || l.Group(2).FirstIndex() != 1 {
		t.Errorf("the log has changed, with %d syncs where it had %d", after, syncs)
	}
	if size-punched > 3*pageBytes {
		t.Errorf("%d bytes of %d were given back", punched, size)
	}
}

// This is TestAgainstAPlainLogThroughCrashes with a Shrink before each start, during which the power may fail too.
func TestAShrunkLogAgainstAPlainOneThroughCrashes(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(test *testing.T) {
			test.Parallel()
			t := &trial{T: test, rng: rand.New(rand.NewPCG(seed, 1)), disk: vfs.NewCrashableMem()}
			for id := range t.model.groups {
				t.model.groups[id].entries = make([]raftpb.Entry, 1)
			}
			t.history = []plainLog{t.model}
			segmentBytes := []int64{1000, 5000, 1 << 20}[seed%3]
			t.restart(segmentBytes)
			for range 1000 {
				if t.step(); t.crashed == nil && t.rng.IntN(200) > 0 {
					continue
				}
				if t.crashed != nil {
					t.disk, t.crashed = t.crashed, nil
				}
				t.full, t.crashIn = t.rng.IntN(4) == 0, t.rng.IntN(60)
				fs := errorfs.Wrap(t.disk, t)
				t.unlessFull(shrink(Options{FS: fs, Dir: testDir}, zeroing(fs, new(int64)), headerBytes))
				t.restart(segmentBytes)
			}
			must(test, t.model.differs(t.log))
		})
	}
}
