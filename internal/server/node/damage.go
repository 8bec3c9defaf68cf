package node

import (
	"fmt"

	"regionfast/internal/cluster/placement"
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
		return fmt.Errorf("%w; %s", err, n.remedyForDamage())
	}
	switch {
	case !replica.RowsAreBehind(log, found):
		return nil
	case found.Strays > 0:
		return fmt.Errorf("%s is damaged, and has lost track of %d files of rows; nothing was deleted; %s",
			found.Manifest, found.Strays, n.remedyForDamage())
	case core.CountMembers(log, n.dir.Identity.Members) <= placement.Copies/2:
		return fmt.Errorf("%s is damaged, or older than the log beside it; nothing was deleted; %s",
			found.Manifest, n.remedyForDamage())
	}
	return nil
}

func (n *node) remedyForDamage() string {
	return fmt.Sprintf("empty %s and start this node again to rebuild it from the others, "+
		"or if there are none, restore a backup", n.cfg.Data)
}
