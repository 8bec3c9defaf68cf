package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/fault"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica"
	"regionfast/internal/server/core"
)

// checkRows refuses rows that have lost something, before opening them could delete what is left of it.
//
// Rows that are whole, and merely older than the log, are what a copy of a running node's folder has. Their replicas
// are then rebuilt from the others, if the cluster is large enough to be sure of others.
func (n *node) checkRows(log *raftlog.Log, rows mvcc.Options) error {
	found, err := mvcc.Inspect(rows)
	if err != nil {
		return fmt.Errorf("%w; %s", err, n.cfg.remedyForDamage())
	}
	switch {
	case !replica.RowsAreBehind(log, found):
		return nil
	case found.Strays > 0:
		return fmt.Errorf("%s is damaged, and has lost track of %d files of rows; nothing was deleted; %s",
			found.Manifest, found.Strays, n.cfg.remedyForDamage())
	case core.CountMembers(log, n.dir.Identity.Members) <= placement.Copies/2:
		return fmt.Errorf("%s is damaged, or older than the log beside it; nothing was deleted; %s",
			found.Manifest, n.cfg.remedyForDamage())
	}
	return nil
}

// abortForDisk does not wait for a clean exit: the task that met the error cannot go on, and others may depend on it.
func (c Config) abortForDisk(why error) {
	remedy := c.remedyForDamage()
	switch {
	case fault.NoRoom(why):
		remedy = "nothing is lost; free some space on its disk, and start this node again"
	case errors.Is(why, os.ErrPermission) || errors.Is(why, syscall.EROFS):
		remedy = "let this node read and write its folder, and start it again"
	}
	if c.Abort != nil {
		c.Abort(fmt.Errorf("%w; %s", why, remedy))
	}
}

func (c Config) remedyForDamage() string {
	return fmt.Sprintf("empty %s and start this node again to rebuild it from the others, "+
		"or if there are none, restore a backup", c.Data)
}
