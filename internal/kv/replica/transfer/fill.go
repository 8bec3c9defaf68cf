package transfer

import (
	"sync"
	"sync/atomic"

	"regionfast/internal/base/probe"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/wire"
)

// A node that is rebuilt has nothing to merge a snapshot with. So a large one goes straight into files, on a task beside
// the shard, and shows all at once at its end (see mvcc.Filling). The flow's probes wait for that task.

const (
	// leastChunksToFill is 4 MiB in a server. Smaller ranges would leave a terabyte in too many files.
	leastChunksToFill = 16
	// maxUnwritten is far above what the flows' windows allow, unless the disk has stalled. Snapshots are then refused.
	maxUnwritten = 64 << 20
)

// filler is a shard's task for that. It runs only while it has work.
type filler struct {
	env.Shard
	given, done atomic.Uint64 // steps
	unwritten   atomic.Int64  // bytes

	mu    sync.Mutex
	steps []func() // the first is under way
}

func (f *filler) add(step func()) {
	f.given.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.steps = append(f.steps, step)
	if len(f.steps) == 1 {
		f.Config.Host.Go(func() { f.run(step) })
	}
}

func (f *filler) run(step func()) {
	for ; step != nil; step = f.next() {
		step()
		f.done.Add(1)
		f.Loop.WakeOnBeat()
	}
}

func (f *filler) next() func() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.steps[0] = nil
	f.steps = f.steps[1:]
	if len(f.steps) == 0 {
		return nil
	}
	return f.steps[0]
}

// fill hands a chunk to the task, and reports false if that is too far behind.
func (s *Receiver) fill(in *Incoming, m *wire.Message) bool {
	task, filling, rows := s.filler, in.filling, m.Chunk.Rows
	if task.unwritten.Load() > maxUnwritten {
		return false
	}
	task.unwritten.Add(int64(len(rows)))
	task.add(func() {
		filling.Add(rows)
		task.unwritten.Add(-int64(len(rows)))
	})
	if m.Chunk.Last {
		in.filling = nil
		last := *m
		task.add(func() { s.Config.Host.Go(func() { s.finish(in, filling, &last) }) }) // no probe waits for its syncs
	}
	return true
}

// finish runs beside the shard. The snapshot counts as Installing meanwhile, so it keeps its keys.
func (s *Receiver) finish(in *Incoming, filling *mvcc.Filling, last *wire.Message) {
	err := filling.Finish()
	s.Loop.Post(func() {
		s.Rows.Reader.Refresh()
		if err == nil {
			probe.Hit("a snapshot goes straight into files")
			s.owner.Install(in.State, last)
			return
		}
		s.Config.Logger.Warn("cannot take a snapshot", "range", last.Range, "error", err)
		s.Drop(last.Range)
		s.Loop.Send(last.Sender().Node(), last.Answer(wire.ChunkRefused))
	})
}
