// Package env is what the work beside the data path may use of a shard: packages transfer, reshape and repair.
//
// It holds no replica. Each of those packages keeps its own state, and says in an interface of its own what it needs of
// a replica. So the data path can change how it keeps replicas, and has only those interfaces to serve.
package env

import (
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/logsync"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/peers"
	"regionfast/internal/kv/replica/storage"
)

// Shard is one shard's share of the node. Only that shard's task may use Loop, Peers and Rows.
type Shard struct {
	Config  *config.Config
	Loop    *loop.Loop
	Peers   *peers.Peers
	Rows    *storage.Rows
	Storage *storage.Store
	Syncer  *logsync.Syncer
}
