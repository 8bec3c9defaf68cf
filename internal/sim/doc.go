// Package sim runs whole clusters of the real protocol (package core, with the real log, stamp page and row
// store) under clients and faults, in made-up time. A seed decides everything, so a failure replays.
//
//	plan.go     what a seed picks: the size, the limits, and some of the programs and faults
//	run.go      found, join, load; a few episodes of faults; heal; settle; check
//	cluster.go  nodes that start, crash, join and leave, on disks (disk.go) that forget
//	client.go   transactions at the kv.DB of every node (programs.go), recorded for package history
//	faults.go   what goes wrong, and the operator's commands in the middle of it
//	duels.go    faults that are aimed at elections; bursts.go, a heavy load
//	witness.go  watches disks and replicas, for the rules that raftrules.go and txnrules.go check as they apply
//	wire.go     watches requests and replies for the invariants that clients cannot see
//	changes.go  a reader of changes, whose pages are compared with the history
//	settle.go   what must be true once the faults have ended
//	cost.go     what work costs, in the scenarios that give each node a CPU budget (overload_test.go)
//	ledger.go   their load: the benchmark's transfers, from clients that time out and retry (pool.go)
//
// Left out: SQL, the transport, and races between two waits.
package sim
