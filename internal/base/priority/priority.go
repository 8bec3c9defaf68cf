// Package priority decides which of a node's work goes first.
//
// Go has one run queue, and lets a goroutine that does not wait keep its processor for 10 ms. So each long task adds
// 10 ms to every step of a ping or a commit. A node's work is therefore in five classes. Each has a small share of the
// CPU for certain, and beyond that only what the classes above it leave.
//
//	1  time and pings                      never wait here, and have connections of their own (host.Control)
//	2  replication, and commits under way  never wait here
//	3  new short transactions              wait for a credit, oldest first (package admission)
//	4  logins                              Scheduler.Login
//	5  bulk work                           Work.Tick, Scheduler.Pay and Pacer
//
// Nothing can be moved ahead in Go's queue, so a class goes first by the lower ones keeping out of it. There are two
// ways to keep out:
//
//   - Work on this node pays for each slice of CPU with a rest. It holds nothing of this package's while it rests, or
//     while it waits for anything else, so it cannot deadlock here. A container's quota is heeded, because rests use
//     none of it.
//   - Work that mostly costs other tasks and nodes, such as a backup, finds its rate with a Pacer.
package priority

import (
	"runtime"
	"sync/atomic"
)

var cores atomic.Int64

func init() { cores.Store(int64(runtime.GOMAXPROCS(0))) }

// Cores returns how many cores the process may use, by its affinity and its container's limit. Size things by it,
// and not by GOMAXPROCS, which follows the load and counts the spare processors.
func Cores() int { return int(cores.Load()) }

// SetCores follows a change of the affinity or of the limit, and reports whether the number is a new one.
func SetCores(count int) (changed bool) {
	if count == Cores() {
		return false
	}
	changeProcessors(func() { cores.Store(int64(count)) })
	return true
}
