// Package subscription follows a live PostgreSQL: CREATE SUBSCRIPTION, the first copy, and then every change.
//
//	PostgreSQL --snapshot--> copy.go --> lane.go, on any node -----> COPY
//	           --pgoutput--> receive.go --> apply.go --> merge.go --> write.go --> INSERT, UPDATE, DELETE of many rows
//	                         whole          batches      each row's
//	                         transactions                net change
//
// One node at a time runs a subscription's worker (worker.go). Every transaction of the worker also reads the
// subscription's epoch, and writes how far it has come (state.go). So the rows and the position commit together or not
// at all, and a worker commits nothing once another has taken over. The source hears only of committed positions.
//
// Rows are written by SQL, in an ordinary Session, so constraints, indexes, partitions and the change feed all apply.
package subscription

import (
	"context"
	"log/slog"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// Node is what the workers of one node stand on.
type Node struct {
	ID      base.NodeID
	DB      kv.DB
	Cluster kv.Cluster
	Catalog *catalog.Store
	Log     *slog.Logger
	// Open returns a session that fires no triggers, checks no foreign keys, and has an empty search path.
	Open func(ctx context.Context, subscription catalog.Meta) (Session, error)
	// EditCatalog commits a schema change.
	EditCatalog func(context.Context, CatalogEdit) error
	// Others returns the nodes to which Send may give a lane, for their RunLane.
	Others func() []base.NodeID
	Send   func(context.Context, base.NodeID, Lane) error
	// Contain turns a panic into an error, since another node would take the same work over.
	Contain func(what string, work func() error) error
	// FeedsAllTables reports whether a replication slot may send tables that are not published.
	FeedsAllTables func() bool
	// CommitBytes is more than the text of the rows of any one commit.
	CommitBytes int
}

// CatalogEdit returns what is to become of a catalog. It may write more in the same transaction.
type CatalogEdit func(kv.Txn, *catalog.Snapshot) (*catalog.Snapshot, error)

// Session runs SQL for a worker.
type Session interface {
	// Commit runs statements as one transaction, and calls finish in it just before it commits. It may run all of that
	// more than once.
	Commit(ctx context.Context, statements []Statement, finish func(kv.Txn) error) error
	// IsCrowded reports whether other sessions hold much of the node's memory.
	IsCrowded() bool
	// ID returns the session's process id.
	ID() uint32
	Close()
}

// Statement is SQL with its parameters, in text form, or with the data of its COPY.
type Statement struct {
	SQL    string
	Params [][]byte
	Data   []byte
	// Table is one that it writes. It runs with the rights of that table's owner, and can leave nothing in the session.
	Table catalog.ID
	// Check, if not nil, comes just before it in its transaction. It is given the table and any partitions.
	Check func(kv.Txn, []*catalog.Table) error
	// IfAnyRow, if not nil, is the error with which it fails if it returns a row.
	IfAnyRow error
	// IsPart says that its commit has only a part of a transaction, and so does not check deferrable unique constraints.
	IsPart bool
	// IgnoresReferences lets TRUNCATE empty a table that foreign keys refer to.
	IgnoresReferences bool
}
