// Package host is everything that protocol code may ask of the machine under it: a monotonic
// clock, tasks, a way to wait, and a network.
//
// A server runs on Machine, where a task is a goroutine. The simulator provides another Host, where
// a task is a coroutine and time is made up, and so it runs the very same code and can replay a
// failure from a seed. For that to hold, protocol code never uses a go statement, a channel, package
// time's clocks or the order of a map, and never holds a mutex while it waits.
package host

import (
	"context"
	"time"

	"regionfast/internal/base"
)

// Host runs tasks. It is safe for concurrent use.
type Host interface {
	// Now reads a monotonic clock that keeps running while the process is paused. It is above zero.
	Now() time.Duration
	// Go starts a task.
	Go(task func())
	// NewSignal returns a signal that has not been notified.
	NewSignal() Signal
	// Random returns random bits.
	Random() uint64
}

// Signal wakes one waiting task. Notifications do not add up, and are not lost: one that comes
// before Wait makes Wait return at once.
type Signal interface {
	Notify()
	// Wait returns on a notification, after the timeout, or when ctx is done. Callers check for
	// themselves which it was.
	Wait(ctx context.Context, timeout time.Duration)
}

// Forever is a timeout that needs no timer, and is far from overflowing.
const Forever = 10 * 365 * 24 * time.Hour

// Sleep waits for d, and returns ctx's error if that is done sooner.
func Sleep(ctx context.Context, h Host, d time.Duration) error {
	h.NewSignal().Wait(ctx, d)
	return ctx.Err()
}

// Every starts a task that calls do, with a pause of d between calls, until ctx is done.
func Every(ctx context.Context, h Host, d time.Duration, do func()) {
	h.Go(func() {
		for s := h.NewSignal(); ctx.Err() == nil; s.Wait(ctx, d) {
			do()
		}
	})
}

// Class is a kind of traffic. Each has connections of its own, so that none waits behind another.
type Class uint8

// The classes, most urgent first.
const (
	Control Class = iota // time, liveness and votes: small, and never held back to fill a frame
	Live                 // requests, replies and replication
	Bulk                 // snapshots and catching up
	Classes = 3
)

// Unhurried is Live traffic that no client is waiting for. It keeps its place among the Live messages, but a busy node
// sends no packet for it alone until it has waited for about MaxHold. It is not counted in Classes.
const Unhurried Class = Classes

// MaxHold is how long an Unhurried message waits for a Live one to the same node.
const MaxHold = 12 * time.Millisecond

// Carrier returns the class whose connections carry c.
func (c Class) Carrier() Class {
	if c == Unhurried {
		return Live
	}
	return c
}

// Tempo says whether a node replicates in batches, and how often: see package beat. Only one task uses it.
type Tempo interface {
	// Period returns the time from one beat to the next, or zero for no beat.
	Period() time.Duration
	// EndBeat has the network send what it has held back for the beat.
	EndBeat()
}

// No period is above LongestBeat. Whatever has waited for a beat for BeatOverdue goes ahead without it.
const LongestBeat, BeatOverdue = 8 * time.Millisecond, 20 * time.Millisecond

// Port says which part of a node a message is for.
type Port uint8

// The ports.
const (
	ClockPort       Port = 0
	LivenessPort    Port = 1
	MembershipPort  Port = 2
	DirectoryPort   Port = 3
	ReplyPort       Port = 4  // answers to a gateway's requests
	CoordinatorPort Port = 5  // questions about a gateway's transactions
	CatalogPort     Port = 6  // notices of schema changes, and their acknowledgements
	ShipPort        Port = 7  // contended transactions, on their way to the executor and back
	ChangesPort     Port = 8  // reads of what has changed, and their replies
	DetourPort      Port = 9  // any of those, by way of a third node
	HealthPort      Port = 10 // probes of the connections that replication uses
	GuarantorPort   Port = 11 // grants of leases on the catalog
	SequencePort    Port = 12 // loans of a sequence's values
	StraysPort      Port = 13 // the ages of transactions that have left a gateway
	NeighbourPort   Port = 14 // how the nodes of a region fare, and which clients they have

	// Shard i of a node's replicas has ShardPort + i. Every other port is below these.
	ShardPort Port = 128
)

// MaxMessage is the longest message that a Network carries.
const MaxMessage = 256 << 20

// Network carries messages to nodes, this one included. It is safe for concurrent use.
//
// A message may be lost or late, but is never damaged, and arrives at most once.
type Network interface {
	// Send copies the message and returns without waiting. It calls no Receiver that could need
	// the caller's locks, so the caller may hold them.
	Send(to base.NodeID, class Class, port Port, message []byte)
}

// Breakable is a Network that can tell a slow link from a broken one.
type Breakable interface {
	// Breaks rises whenever the messages that were on their way to a node, in a class, have been given up.
	Breaks(to base.NodeID, class Class) uint64
}

// Batching is a Network that holds Live messages back, so that they share frames.
type Batching interface {
	// FrameGap returns about how long one may now wait for its frame, on its way to a node of this region or back.
	FrameGap(with base.NodeID) time.Duration
	// BeforeFrame reports whether a message for a node would now be held. If so, it has a function called once, on
	// another task, at the last moment at which a message can join that frame. It may replace any earlier function, and
	// is not called if the frame was to end a beat that does not come.
	BeforeFrame(to base.NodeID, do func()) bool
}

// Receiver takes a message, which is its own to keep. It may be called from many goroutines at
// once, and must not wait. It may call Send.
type Receiver func(from base.Process, port Port, message []byte)
