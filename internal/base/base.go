// Package base holds the words that every layer shares: one type for each concept, so that
// swapped arguments do not compile.
package base

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// NodeID names a data folder for life. A node that starts with an empty folder gets a new one.
type NodeID uint32

// AppendNodes adds a list of nodes to the key of a map. Different series of lists make different keys.
func AppendNodes(key []byte, nodes []NodeID) []byte {
	key = binary.AppendUvarint(key, uint64(len(nodes)))
	for _, id := range nodes {
		key = binary.AppendUvarint(key, uint64(id))
	}
	return key
}

// Process is one run of a node, from start to exit. Run is random.
type Process struct {
	Node        NodeID
	Incarnation uint32 `json:"Run"`
}

// RangeID names a range. It is never reused.
type RangeID uint64

// Timestamp is a point in the cluster's own time (package clock), in nanoseconds.
// It has nothing to do with the wall clock.
type Timestamp int64

// MaxTimestamp is later than every real timestamp.
const MaxTimestamp Timestamp = math.MaxInt64

// Add returns the timestamp d later.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d) }

// Sub returns the time from u to t.
func (t Timestamp) Sub(u Timestamp) time.Duration { return time.Duration(t - u) }

// Interval is a reading of the cluster's time. A timestamp below Earliest is past: from now on,
// every node's Latest is above it.
type Interval struct{ Earliest, Latest Timestamp }

// Clock tells the cluster's time. It is safe for concurrent use.
type Clock interface {
	// Now returns false while the node has no time, as when it reaches no majority of time servers.
	Now() (Interval, bool)
}

// SharedClock is a Clock that nodes tell each other about.
type SharedClock interface {
	Clock
	// Past returns the highest Earliest that the node has seen or been told of, even if it has since lost its time.
	Past() Timestamp
	// NotePast takes another node's Past. From then on Earliest is no lower, even if this node's clock has been paused.
	NotePast(past Timestamp)
}

// Moment is a place in the order of one process's events. It is no time, so a clock that stops cannot confuse it.
type Moment uint64

// LongAgo is a Moment that has always been witnessed.
const LongAgo Moment = 1

// WitnessedClock is a Clock that can be relied on although its machine may have been stopped with all its clocks.
type WitnessedClock interface {
	Clock
	// Moment returns the present one. It is cheap.
	Moment() Moment
	// Witness returns once Latest is above all that was past, on any node, at a moment. Unless that is known already,
	// it takes a round trip to the two nearest other machines, which all its callers share.
	Witness(ctx context.Context, moment Moment) error
	// Witnessed reports whether Witness would return at once. It is cheap.
	Witnessed(moment Moment) bool
	// SteadySince returns a timestamp from which the cluster's time has kept pace with true time, up to the last
	// moment that has been witnessed. What is older may be older than its timestamp says.
	SteadySince() Timestamp
}

// TxnID names a transaction, or one attempt to commit it. Time is the gateway's Latest when it
// made the id, raised if need be to make the id unique.
type TxnID struct {
	Time    Timestamp
	Gateway Process
}

// Compare orders ids, the older first.
func (a TxnID) Compare(b TxnID) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Gateway.Node, b.Gateway.Node), cmp.Compare(a.Gateway.Incarnation, b.Gateway.Incarnation))
}

func (a TxnID) String() string { return fmt.Sprintf("t%d@n%d", a.Time, a.Gateway.Node) }

// Version names one committed write of a row. Two adds can commit at one timestamp, so the
// transaction breaks the tie.
type Version struct {
	Time Timestamp
	Txn  TxnID
}

// Compare orders versions, the older first.
func (a Version) Compare(b Version) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return a.Txn.Compare(b.Txn)
}
