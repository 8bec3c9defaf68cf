package session

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/sqlerr"
)

// This file is what a role's and a database's options do to a new session.

// applyRoleSettings comes before the client's own parameters. It does not wait for the newest catalog.
func (lg *login) applyRoleSettings() {
	for _, setting := range access.Settings(lg.s.pin.Committed(), lg.loginRole, lg.s.database) {
		_ = lg.s.initial.Set(setting.Name, setting.Value) // it was checked when it was given
	}
}

// A node asks the others how many connections each role has at most once in countsLast, and waits countsTimeout.
const (
	countsLast    = 250 * time.Millisecond
	countsTimeout = time.Second
)

// peerCounts is the connections that each role has at the other nodes.
type peerCounts struct {
	mu     sync.Mutex // held while they are asked
	byRole map[catalog.ID]int
	heard  time.Time
}

func (c *peerCounts) of(ctx context.Context, peers Peers, role catalog.ID) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if peers != nil && time.Since(c.heard) > countsLast {
		ctx, cancel := context.WithTimeout(ctx, countsTimeout)
		defer cancel()
		reports, _ := peers.Survey(ctx, monitor.TopicConnections) // the clients of a silent node are on their way here
		c.byRole = map[catalog.ID]int{}
		for _, report := range reports {
			for role, count := range report.Connections {
				c.byRole[role] += count
			}
		}
		c.heard = time.Now()
	}
	return c.byRole[role]
}

// checkConnectionLimit is for a session that is in the list already, so that of two at once the second sees the first.
func (lg *login) checkConnectionLimit() error {
	role := catalog.Get[*catalog.Role](lg.s.pin.Committed(), lg.loginRole)
	if role == nil || role.ConnectionLimit == nil || role.Superuser {
		return nil
	}
	e := lg.s.engine
	count := e.sessionList.counts()[role.ID]
	if count <= *role.ConnectionLimit {
		count += e.peerCounts.of(e.background, e.config.Peers, role.ID)
	}
	if count > *role.ConnectionLimit {
		return sqlerr.New(sqlerr.TooManyConnections, "too many connections for role %q", role.Name)
	}
	return nil
}
