package node

import (
	"context"
	"fmt"

	"regionfast/internal/disk/datadir"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
)

func (n *node) space() (datadir.Space, error) {
	if n.cfg.disk == nil {
		return n.dir.Space()
	}
	usage, err := n.cfg.disk.GetDiskUsage(n.cfg.Data)
	return datadir.Space{Free: int64(usage.AvailBytes), Total: int64(usage.TotalBytes)}, err
}

// makeRoomToOpen measures the disk. If that is full, it gives back the ballast, and whatever else is of no more use.
func (n *node) makeRoomToOpen(guard *datadir.Guard) (datadir.Space, error) {
	space, err := n.space()
	if err == nil && guard.Check(space) && space.Free < guard.Reserve(space)/4 && n.dir.Identity.Served {
		if err := mvcc.Shrink(n.files, n.dir.RowsDir()); err != nil {
			n.log.Warn("cannot make room among the rows", "error", err)
		}
		if err := raftlog.Shrink(raftlog.Options{FS: n.files, Dir: n.dir.LogDir()}, datadir.Punch); err != nil {
			n.log.Warn("cannot make room in the log", "error", err)
		}
		space, err = n.space()
	}
	if err != nil {
		return space, fmt.Errorf("cannot measure the data folder's disk: %w", err)
	}
	n.room.Measured(space.Free, guard.Reserve(space))
	return space, nil
}

// watchRoom acts on the disk's free space until ctx ends.
func (n *node) watchRoom(ctx context.Context, m *member, guard *datadir.Guard) {
	for ok := true; ok; ok = sleep(ctx, watchEvery) {
		// What the log has yet to write will be rows too. It is counted first, so that nothing is missed on its way.
		owed := 2*m.raftLog.Buffered() + m.store.Unflushed()
		measured, err := n.space()
		if err != nil {
			continue
		}
		m.space.Store(&measured)
		space := datadir.Space{Free: measured.Free - owed, Total: measured.Total}
		n.room.Measured(space.Free, guard.Reserve(space))
		full := guard.Check(space)
		m.core.SetRoom(space.Free, guard.Reserve(space))
		if full == m.diskFull.Swap(full) {
			continue
		}
		m.core.SetDiskFull(full)
		if full {
			m.log.Error("the disk is nearly full, so this node refuses new writes", "free_bytes", measured.Free)
		} else {
			m.log.Info("the disk has room again", "free_bytes", measured.Free)
		}
	}
}
