package session

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
)

// A session's temporary tables are ordinary ones, in a schema of its own that it searches first. The
// schema is dropped when the session ends or, if its node dies first, when that node next starts or has been removed.

// tempPrefix begins the names of this node's temporary schemas, and tempRun those of this process.
func (e *Engine) tempPrefix() string { return fmt.Sprintf("%s%d_", catalog.TempPrefix, e.config.Node) }
func (e *Engine) tempRun() string    { return fmt.Sprintf("%s%x_", e.tempPrefix(), uint32(e.instance)) }

// TempSchema implements ddl.Session.
func (c changer) TempSchema() (string, error) {
	if err := c.login.unlessRestricted("create temporary table"); err != nil {
		return "", err
	}
	if c.schema.tempSchema == "" {
		c.schema.tempSchema = fmt.Sprint(c.engine.tempRun(), c.id)
	}
	return c.schema.tempSchema, nil
}

// dropTemporaries drops a schema of the session's database, in the running transaction.
func (sc *schemaChanges) dropTemporaries(schema string) error {
	if schema == "" {
		return nil
	}
	isDropped := func(check exec.DeferredCheck) bool {
		t := catalog.Get[*catalog.Table](sc.s.pin.Snapshot(), check.Table())
		return t != nil && sc.allTemporary(t)
	}
	if slices.ContainsFunc(sc.s.txn.deferred, isDropped) {
		if err := sc.settleEarly(isDropped); err != nil {
			return err
		}
	}
	// As in PostgreSQL this is no write, so that a pool can reset a session that has made itself read-only.
	readOnly := sc.s.txn.readOnly
	defer func() { sc.s.txn.readOnly = readOnly }()
	sc.s.txn.readOnly = false
	return sc.changeCatalog("DISCARD TEMP", func() error { return ddl.DropTemporaries(changer{sc.s}, schema) })
}

// dropTempSchema drops a temporary schema that has no session any more.
func (e *Engine) dropTempSchema(database catalog.ID, schema string) {
	place := e.borrowers.placeOf(noRole) // however many sessions end at once, one of them is in the queue for the turn
	place <- struct{}{}
	defer func() { <-place }()
	e.persist(100, func(ctx context.Context) error {
		return e.contain("dropping temporary tables", func() error {
			s := e.internalSession(ctx, database)
			defer s.closeInternal()
			return s.schema.ownTransaction(func() error { return s.schema.dropTemporaries(schema) })
		})
	})
}

// dropLeftoverTempSchemas sweeps what an earlier process of this node left, and what has come with a backup.
func (e *Engine) dropLeftoverTempSchemas() {
	for _, schema := range catalog.All[*catalog.Schema](e.catalog.Current().Snapshot) {
		if !strings.HasPrefix(schema.Name, catalog.TempPrefix) || strings.HasPrefix(schema.Name, e.tempRun()) {
			continue
		}
		if strings.HasPrefix(schema.Name, e.tempPrefix()) || e.cameWithBackup(schema) {
			e.dropTempSchema(schema.Parent, schema.Name)
		}
	}
}

// cameWithBackup reports whether a restore has written a schema.
func (e *Engine) cameWithBackup(schema *catalog.Schema) bool {
	ops := []kv.Op{{Kind: kv.Get, Key: catalog.RestoredKey}}
	err := e.persist(100, func(ctx context.Context) error {
		txn := e.config.DB.Begin(kv.Options{})
		defer txn.Rollback()
		return txn.Do(ctx, ops)
	})
	return err == nil && ops[0].Row != nil && schema.Written <= ops[0].Written
}

// watchRemovedNodes drops the temporary schemas of nodes that will never start again. Every node does, and the catalog's
// lock leaves the work to the first.
func (e *Engine) watchRemovedNodes(ctx context.Context) {
	const every = 10 * time.Second
	for sleep.For(ctx, every) == nil {
		for _, schema := range catalog.All[*catalog.Schema](e.catalog.Current().Snapshot) {
			var node base.NodeID
			_, err := fmt.Sscanf(schema.Name, catalog.TempPrefix+"%d", &node)
			if err == nil && e.config.Cluster.Removed(node) {
				e.dropTempSchema(schema.Parent, schema.Name)
			}
		}
	}
}

// allTemporary reports whether there are some tables, and all of them are the session's own temporary ones.
func (sc *schemaChanges) allTemporary(tables ...*catalog.Table) bool {
	return len(tables) > 0 && !slices.ContainsFunc(tables, func(t *catalog.Table) bool {
		schema := catalog.Get[*catalog.Schema](sc.s.pin.Snapshot(), t.Parent)
		return schema == nil || schema.Name != sc.tempSchema
	})
}

// disownTempSchema keeps a session that has only borrowed another's temporary tables from dropping them when it closes.
func (sc *schemaChanges) disownTempSchema() { sc.tempSchema = "" }
