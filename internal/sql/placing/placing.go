// Package placing is how SQL's users see where their rows are, and say where they should be.
//
//	regionfast.nodes, ranges, table_groups     views, from what this node has heard of the cluster
//	split_at, unsplit_at, set_home             change ranges, outside any transaction
//	place_with, place_apart                    change a table's keys, as a schema change in the transaction
//
// The cluster knows spans of keys, and users know tables and values, so most of this package translates between them.
// A statement may call a function once for each of many rows. A [Placer] therefore gathers what it asks for, and does
// that when the statement ends, with one call of each kind. Moving ranges and leases is cluster/placement's job.
package placing

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Env is what a Placer needs of its session.
type Env interface {
	// Context returns that of the running statement.
	Context() context.Context
	Scope() catalog.Scope
	Role() *catalog.Role
	// FreshCatalog brings the session's catalog up to date.
	FreshCatalog() error
	// ReadOnly reports whether the transaction cannot write, and Optimistic whether what it has read may be untrue.
	ReadOnly() bool
	Optimistic() bool
	// MayUseTables reports whether the running statement uses tables, or calls a routine that may.
	MayUseTables() bool
	// HaveRows returns those of some keys that have had rows since the session's catalog was committed, as far as it can
	// find out quickly.
	HaveRows([]base.Key) map[base.Key]bool
	// RangeRates asks all nodes for the requests a second of their busy ranges. It has only those that answer.
	RangeRates() map[base.NodeID]map[base.RangeID]float64

	// AsSchemaChange runs a change that is made through Changer, as part of the transaction.
	AsSchemaChange(command string, change func() error) error
	Changer() ddl.Session

	Notice(*sqlerr.Error)
	// Audited logs an operator's work and any failure of it, whether or not the transaction commits.
	Audited(command, detail string, work func() error) error
}

// Placer serves one session.
type Placer struct {
	cluster kv.Cluster
	pin     *catalog.Pin
	env     Env
	asked   requests
}

// NewPlacer returns a Placer for the session that has a pin.
func NewPlacer(cluster kv.Cluster, pin *catalog.Pin, env Env) Placer {
	return Placer{cluster: cluster, pin: pin, env: env}
}

// Forget drops what a statement has asked for, before another runs.
func (p *Placer) Forget() { p.asked = requests{} }

// Host is the types.Env.Session of a statement that uses this package's functions or views.
type Host interface{ Placer() *Placer }

func placerOf(env *types.Env) *Placer { return env.Session.(Host).Placer() }

func typesOf(args ...*types.Type) []*types.Type { return args }

var void = types.NewString("")
