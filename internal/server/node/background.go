package node

import (
	"context"
	"log/slog"
	"os"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/disk/mvcc"
)

// background is the scheduler of a node's bulk work, which follows the CPU that the node has.
type background struct{ scheduler *priority.Scheduler }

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
	return changed
}

// govern has a store that is about to be opened ask for its CPU.
func (b *background) govern(rows *mvcc.Options) {
	rows.Compactions = min(priority.Cores()/2, 4)
	rows.Scheduler = b.scheduler
}

// muchBulkWork is how much of each core long statements must use in a second, for Go to get its spare
// processors. Without those, each step of a commit waits for the end of a slice. It is half of their least share.
const muchBulkWork = 50 * time.Millisecond

// watch notes the CPU that the node has, and whether long statements use much of it, until ctx ends.
func (b *background) watch(ctx context.Context, log *slog.Logger) {
	var charged time.Duration
	giveBack := func() {}
	defer func() { giveBack() }()
	for sleep(ctx, time.Second) {
		if b.fitTo(ownCPUAllowance()) {
			log.Info("the number of this node's cores has changed", "cores", priority.Cores())
		}

		before := charged
		charged = b.scheduler.Stats().StatementCPU
		giveBackLast := giveBack
		giveBack = func() {}
		if charged-before >= muchBulkWork*time.Duration(priority.Cores()) {
			priority.BorrowProcessor()
			giveBack = priority.ReturnProcessor
		}
		giveBackLast()
	}
}
