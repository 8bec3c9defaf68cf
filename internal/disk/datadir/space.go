package datadir

import (
	"os"
	"path/filepath"
	"syscall"
)

// Space is the room on the folder's disk, in bytes.
type Space struct{ Free, Total int64 }

// Space measures the disk.
func (d *Dir) Space() (Space, error) {
	var fs syscall.Statfs_t
	err := syscall.Statfs(d.Path, &fs)
	return spaceOf(&fs), err
}

// spaceOf counts in fragments. Bsize is only the best size for a transfer, which on virtiofs is 256 fragments.
func spaceOf(fs *syscall.Statfs_t) Space {
	unit := int64(fs.Frsize)
	return Space{Free: int64(fs.Bavail) * unit, Total: int64(fs.Blocks) * unit}
}

// Many nodes may share a disk, as in the demo, and each has a ballast of its own. So it is only enough
// for the log to carry votes and truncations.
const (
	maxReserve = 1 << 30
	maxBallast = 16 << 20
)

// Guard calls a disk full while there is still room, because a node needs room to vote, to apply what is
// already committed, and to delete anything.
//
//	free:  0 ---- reserve/4 ------------ reserve ------------ 2 x reserve ---->
//	       the ballast is given back     full below here      no longer full above here
//
// The ballast is for when something else fills the disk.
type Guard struct {
	ballast string
	most    int64
	full    bool
	roomy   int // how many checks in a row have found room
}

// roomyChecks end a shortage, which is five seconds of a node's. A compaction that does not fit takes all the space and
// gives it back, over and over, and the node must not be sent more rows each time.
const roomyChecks = 20

// Guard returns a guard for a node with that much memory, which is what sets the size of its flushes and compactions.
func (d *Dir) Guard(memory int64) *Guard {
	return &Guard{ballast: filepath.Join(d.Path, "ballast"), most: min(memory/4, maxReserve)}
}

// leastReserve is about what the rows in memory and one segment of the log take, which must still fit once the disk
// counts as full.
const leastReserve = 64 << 20

// Reserve returns how much must stay free.
func (g *Guard) Reserve(s Space) int64 {
	return min(g.most, max(s.Total/20, min(leastReserve, s.Total/5)))
}

// Check reports whether the node should refuse writes, and keeps or gives back the ballast.
func (g *Guard) Check(s Space) (full bool) {
	reserve := g.Reserve(s)
	g.roomy++
	if s.Free <= 2*reserve {
		g.roomy = 0
	}
	switch {
	case s.Free < reserve/4:
		g.full = true
		os.Remove(g.ballast)
	case s.Free < reserve:
		g.full = true
	case s.Free > 2*reserve && (!g.full || g.roomy >= roomyChecks):
		g.full = false
		g.keepBallast(min(reserve/4, maxBallast))
	}
	return g.full
}

func (g *Guard) keepBallast(size int64) {
	if _, err := os.Stat(g.ballast); err == nil {
		return
	}
	if f, err := os.OpenFile(g.ballast, os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		_ = allocate(f, size) // a file system that cannot reserve space leaves us with the reserve alone
		f.Close()
	}
}

// Punch gives back the blocks between two offsets of a file's contents, which have a size. Whatever more the file has is
// a header of its encryption.
func Punch(path string, from, to, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	header := info.Size() - size
	if to == size { // this also frees the blocks that were allocated beyond the end
		return f.Truncate(header + from)
	}
	return deallocate(f, header+from, to-from)
}
