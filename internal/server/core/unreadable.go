package core

import (
	"math/bits"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// noteUnreadable counts a message that has been dropped because it could not be parsed. The network damages none, so
// its sender is at fault. The first, the second, the fourth and so on are logged.
func (c *Core) noteUnreadable(from base.NodeID, port host.Port) {
	if count := c.unreadable.Add(1); bits.OnesCount64(count) == 1 {
		c.cfg.Logger.Error("dropped a message that this build cannot read; compare the two nodes' builds",
			"from", from, "port", port, "dropped", count)
	}
}
