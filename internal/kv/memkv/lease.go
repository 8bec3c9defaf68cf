package memkv

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/cataloglease"
)

// CatalogLease implements kv.Cluster. Each call stands for another node, which runs the real protocol over a network
// that delivers at once. Time moves only with commits, so no lease ever runs out.
func (db *DB) CatalogLease() kv.CatalogLease {
	db.mu.Lock()
	defer db.mu.Unlock()
	n := node{db, base.Process{Node: base.NodeID(len(db.leases) + 1), Incarnation: 1}}
	lease := cataloglease.New(context.Background(), cataloglease.Config{
		Self: n.self, Host: host.Machine{}, Network: n, Clock: n, DB: db,
		Running: func(base.Process) bool { return true },
	})
	db.leases = append(db.leases, lease)
	return lease
}

// node is the network and the clock of one lease.
type node struct {
	db   *DB
	self base.Process
}

func (n node) Send(to base.NodeID, _ host.Class, _ host.Port, message []byte) {
	n.db.mu.Lock()
	lease := n.db.leases[to-1]
	n.db.mu.Unlock()
	lease.Receive(n.self, message)
}

// Its clock is the store's own, and needs no witness.
func (node) Moment() base.Moment                        { return base.LongAgo }
func (node) Witness(context.Context, base.Moment) error { return nil }
func (node) Witnessed(base.Moment) bool                 { return true }
func (node) SteadySince() base.Timestamp                { return 0 }

func (n node) Now() (base.Interval, bool) {
	now := base.Timestamp(n.db.clock.Load())
	return base.Interval{Earliest: now, Latest: now}, true
}
