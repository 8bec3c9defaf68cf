// Package replica runs one node's replicas: it drives their Raft groups, keeps their leases, and answers
// gateways. It knows keys and rows, and no SQL.
//
// Ranges have no goroutines and no heartbeats. They are divided among a few shards, each of which
// owns its replicas outright, so nothing here takes a lock to do its work:
//
//	network --> shard: replicate, serve requests --> log buffer --> one fsync for all --> acknowledgements
//	                        \--> apply --> rows (no WAL; made durable by a checkpoint every few seconds)
//
// A replica is ticked when a message names it, when a timer that it set for unfinished work is due, or
// when a node comes or goes. An idle one costs only memory.
//
// This package is the data path: the order of a turn, and what a replica and its leader do with each message. All else
// is in the packages below it. Each owns its state, and none imports this one.
//
// A write passes through these, in this order:
//
//	loop         the inbox, the timers and the outboxes       shard.go takes the turns
//	wire         the messages                                 message.go dispatches them
//	participant  locks, reads and prepares                    serve.go
//	lease        who may vote, and who may serve              election.go, queue.go, lease.go
//	consensus    Raft                                         raft.go, followers.go
//	logsync      one fsync for all ranges                     disk.go
//	state        what an entry does to a range                apply.go
//	storage      rows, saved states, flushes and collection   disk.go
//
// closed.go then lets followers answer, and package peek lets them guess. Packages config and peers are what all of
// them know of the world, observe is what the simulator hears, and timelist keeps transactions in order.
//
// These work beside the data path. They use a shard through package env, and a replica only through an interface:
//
//	transfer     snapshots, and the pace of catching up       snapshot.go, lagging.go
//	reshape      splits, merges and moves                     reshape.go
//	repair       old disks, wrong rows and lost majorities    repair.go, outside.go
//
// A replica begins in replica.go, waits in stall.go if it cannot apply its log, and ends in destroy.go.
package replica
