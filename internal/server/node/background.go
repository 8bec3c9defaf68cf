package node

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/disk/mvcc"
)

// mostRuns is how many sorted runs a store may have before it counts as behind. It usually has about five, and stops its
// writers at 100.
const mostRuns = 32

// background keeps the store's flushes and compactions in the bulk class, unless the store is behind. Every read is then
// slowed by what they have left undone, so they take the class of transactions. Those find the node busier, and
// admission slows them gradually.
type background struct {
	scheduler *priority.Scheduler
	// rationed says that a container's quota limits the node, and not its cores. A thread of low priority then finds a
	// free core, and uses the quota up like any other.
	rationed atomic.Bool
	behind   atomic.Bool
}

func newBackground() *background {
	b := &background{scheduler: priority.NewScheduler(host.Machine{}, float64(priority.Cores()))}
	b.fitTo(ownCPUAllowance())
	return b
}

// fitTo sizes the node's work for the CPU that it has now, and reports whether it has other cores than before.
func (b *background) fitTo(allowed cpuAllowance) (changed bool) {
	if os.Getenv("GOMAXPROCS") == "" {
		changed = priority.SetCores(allowed.cores())
	}
	b.scheduler.SetCores(min(allowed.quota, float64(priority.Cores())))
	b.rationed.Store(allowed.quota < float64(allowed.affinity))
	return changed
}

// govern has a store that is about to be opened ask for its CPU.
func (b *background) govern(rows *mvcc.Options) {
	rows.Compactions = min(priority.Cores()/2, 4) // each keeps a processor, even while it waits for a core
	rows.BackgroundDone = priority.ReturnProcessor
	rows.Background = func() {
		priority.BorrowProcessor()
		if !b.behind.Load() {
			priority.Demote()
		}
	}
	rows.FS = pacedFS{rows.FS, b}
}

// muchBulkWork is how much of each core long statements and the like must use in a second, for Go to get its spare
// processors. Without those, each step of a commit waits for the end of a slice. It is half of their least share.
const muchBulkWork = 50 * time.Millisecond

// watch notes the CPU that the node has, whether the store is behind, and whether there is much bulk work, until ctx ends.
func (b *background) watch(ctx context.Context, store *mvcc.Store, log *slog.Logger) {
	var charged time.Duration
	giveBack := func() {}
	defer func() { giveBack() }()
	for sleep(ctx, time.Second) {
		if b.fitTo(ownCPUAllowance()) {
			log.Info("the number of this node's cores has changed", "cores", priority.Cores())
		}
		b.behind.Store(store.Metrics().ReadAmplification > mostRuns)

		before := charged
		charged = b.scheduler.Stats().BulkCPU
		giveBackLast := giveBack
		giveBack = func() {}
		if charged-before >= muchBulkWork*time.Duration(priority.Cores()) {
			priority.BorrowProcessor()
			giveBack = priority.ReturnProcessor
		}
		giveBackLast()
	}
}

// pacedFS makes compactions under a quota rest as they write, the one place where Pebble lets them. Flushes do not, as they
// are short, and writers soon wait for them.
type pacedFS struct {
	vfs.FS
	background *background
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != "pebble-compaction" || !fs.background.rationed.Load() {
		return file, err
	}
	b := fs.background
	line := func() (priority.Line, bool) { return priority.Line{Kind: priority.Compactions}, !b.behind.Load() }
	return pacedFile{file, b.scheduler.NewWork(line)}, nil
}

type pacedFile struct {
	vfs.File
	work *priority.Work
}

func (f pacedFile) Write(p []byte) (int, error) {
	const bytesPerTick = 256
	for range len(p)/bytesPerTick + 1 {
		f.work.Tick(context.Background())
	}
	return f.File.Write(p)
}
