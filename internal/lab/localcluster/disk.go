package localcluster

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// SaveDisk copies the node's data folder, for RollBackDisk. A running node is frozen meanwhile, so
// that the copy is of one moment, as a disk's snapshot is.
func (n *Node) SaveDisk() error {
	if !n.Paused() {
		if p := n.signal(syscall.SIGSTOP); p != nil {
			defer n.Resume()
			p.AwaitStopped()
		}
	}
	return replace(n.cluster.path(n, ".saved"), n.DataDir())
}

// RollBackDisk puts the saved copy in place of the data folder. The node must be stopped.
func (n *Node) RollBackDisk() error {
	saved := n.cluster.path(n, ".saved")
	if _, err := os.Stat(saved); err != nil {
		return fmt.Errorf("node %s has no saved disk: %w", n.Name, err)
	}
	if err := n.Wipe(); err != nil {
		return err
	}
	return replace(n.DataDir(), saved)
}

// Wipe removes the node's data folder. The node must be stopped.
func (n *Node) Wipe() error {
	if n.Running() {
		return fmt.Errorf("node %s is running, so its disk cannot be changed", n.Name)
	}
	return os.RemoveAll(n.DataDir())
}

// Unmount takes the stopped node's data folder away until Mount, so that it starts with an empty one.
func (n *Node) Unmount() error { return os.Rename(n.DataDir(), n.cluster.path(n, ".unmounted")) }

// Mount puts the folder that Unmount took in place of whatever the node has made since, which is hidden.
func (n *Node) Mount() error {
	hidden := n.cluster.path(n, ".hidden")
	if err := os.RemoveAll(hidden); err != nil {
		return err
	}
	if err := os.Rename(n.DataDir(), hidden); err != nil {
		return err
	}
	return os.Rename(n.cluster.path(n, ".unmounted"), n.DataDir())
}

// Unhide undoes Mount.
func (n *Node) Unhide() error {
	if err := n.Unmount(); err != nil {
		return err
	}
	return os.Rename(n.cluster.path(n, ".hidden"), n.DataDir())
}

// WaitsToJoin reports whether the node's folder is no member's.
func (n *Node) WaitsToJoin() bool {
	_, err := os.Stat(filepath.Join(n.DataDir(), "identity.json"))
	return err != nil
}

// DiskBytes is the space that the node's data folder takes, more or less if the node is running.
func (n *Node) DiskBytes() (sum int64) {
	_ = filepath.Walk(n.DataDir(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // files come and go
			sum += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return sum
}

func replace(dst, src string) error {
	if err := os.RemoveAll(dst); err != nil {
		return err
	}
	// cp keeps holes and hard links, which os.CopyFS does not.
	if out, err := exec.Command("cp", "-a", src, dst).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w: %s", src, err, out)
	}
	return nil
}
