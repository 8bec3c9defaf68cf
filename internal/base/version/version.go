// Package version numbers all that nodes say to each other and store, so that two neighbouring releases can serve
// together.
//
// A cluster has one version, which only rises. Every release reads the version of the release before it, and writes
// only that until an operator finalizes the upgrade:
//
//	release A reads 25        [=== node 1 ===]
//	release B reads 25 to 26                 [=== node 1, writes 25 ===|=== writes 26 ===]
//	                                          A can still be put back  ^ finalize
//
// So whatever is new in a release is written only where a Gate allows it:
//
//	const ShortAcks Version = 26
//	if gate.Allows(version.ShortAcks) { ... }
//
// Readers never ask, and must tell the two forms apart by their bytes, as nodes hear of a rise at different times.
// Package upgrade decides when the version may rise. CONTRIBUTING.md says how to make each kind of change.
package version

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// Version is a cluster's version. It is also the version of the protocol between its nodes.
type Version int

// The versions that this binary reads and writes. They are at most one apart.
const (
	Oldest Version = 25
	Newest Version = 26
)

// LoansAbroad has time servers say what they have lent to other regions, and nodes take a witness there by default.
const LoansAbroad Version = 26

// LegsInPings has a ping name the leg of its sender's run: see package fork.
const LegsInPings Version = 26

// AnsweredGreetings has a node answer a greeting that comes by a detour which it does not need itself.
const AnsweredGreetings Version = 26

// Config is what a Gate needs.
type Config struct {
	Stored Version // the highest that Store has been given
	Newest Version // that the binary reads; the simulator has binaries of its own
	// Store durably notes a version in the node's folder, so that a binary which cannot read it refuses the folder.
	Store func(Version) error
	// Stop ends the node, which cannot follow its cluster. It must not wait.
	Stop func(error)
}

// Gate is one node's knowledge of its cluster's version. That may lag behind, but is never ahead. It is safe for
// concurrent use.
type Gate struct {
	cfg     Config
	raising sync.Mutex
	active  atomic.Int64
}

// NewGate returns a gate at the stored version.
func NewGate(cfg Config) *Gate {
	g := &Gate{cfg: cfg}
	g.active.Store(int64(cfg.Stored))
	return g
}

// Allows reports whether the node may write, send or do what came with a version. Once true, it stays so.
func (g *Gate) Allows(feature Version) bool { return g.Active() >= feature }

// Active returns the cluster's version.
func (g *Gate) Active() Version { return Version(g.active.Load()) }

// Learn takes the news that the cluster has reached a version. If it fails, it has stopped the node.
func (g *Gate) Learn(v Version) error {
	err := g.raise(v)
	if err != nil {
		g.cfg.Stop(err)
	}
	return err
}

func (g *Gate) raise(v Version) error {
	g.raising.Lock()
	defer g.raising.Unlock()
	if v <= g.Active() {
		return nil
	}
	if v > g.cfg.Newest {
		return Superseded(v, g.cfg.Newest)
	}
	if err := g.cfg.Store(v); err != nil {
		return fmt.Errorf("cannot note the cluster's new version in the data folder: %w", err)
	}
	g.active.Store(int64(v))
	return nil
}

// Superseded returns the error for a binary that is too old for its cluster.
func Superseded(active, newest Version) error {
	return fmt.Errorf("the cluster has version %d, and this binary reads only up to %d; a finalized upgrade cannot be "+
		"undone, so use a newer one: the release that the cluster's nodes run", active, newest)
}

// KeyUsers has the row of an idempotency key name the database and the roles that have used it.
const KeyUsers Version = 26
