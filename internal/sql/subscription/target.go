package subscription

import (
	"slices"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file matches the source's tables and columns with ours, by name.

// relation is a table as the source has last described it.
type relation struct {
	*pglogrepl.RelationMessage
	root *root // nil unless it is partitioned there
}

func (r *relation) name() tableName { return tableName{r.Namespace, r.RelationName} }

// identifies reports whether a column is part of the source's replica identity.
func (r *relation) identifies(column int) bool { return r.Columns[column].Flags&1 != 0 }

// target is where the changes of a relation go.
type target struct {
	*relation
	scope   catalog.Scope
	table   *catalog.Table
	columns []*catalog.Column // for each of the source's
	// key is those of the source's columns by which a row is found. It is nil if none can be.
	key []int
	// unique says that key is that of an index. Otherwise it is the whole row, of which the table may have several.
	unique bool
}

func findTable(scope catalog.Scope, name tableName) (*catalog.Table, error) {
	table, err := scope.FindTable(name.Schema, name.Name)
	if err == nil && !scope.CanPublish(table) {
		return nil, sqlerr.New(sqlerr.WrongObjectType, "cannot use relation %q as logical replication target", name)
	}
	return table, err
}

func errReplaced(name tableName) error {
	return notNow("table %q has been replaced: run ALTER SUBSCRIPTION ... REFRESH PUBLICATION", name)
}

func localColumns(table *catalog.Table, name tableName, names []string) (columns []*catalog.Column, _ error) {
	for _, column := range names {
		i := table.Named(column)
		if i < 0 {
			return nil, notNow("logical replication target relation %q is missing replicated column: %q", name, column)
		} else if table.Columns[i].Generated != "" {
			return nil, notNow("logical replication target relation %q has incompatible generated column: %q", name, column)
		}
		columns = append(columns, table.Columns[i])
	}
	return columns, nil
}

func newTarget(scope catalog.Scope, table *catalog.Table, r *relation) (_ *target, err error) {
	t := &target{relation: r, scope: scope, table: table}
	var names []string
	for _, c := range r.Columns {
		names = append(names, c.Name)
	}
	if t.columns, err = localColumns(table, r.name(), names); err != nil {
		return nil, err
	}
	key := keyColumns(scope, table)
	var indexed []int
	whole := []int{} // which is a key even if there are no columns
	for i, c := range t.columns {
		whole = append(whole, i)
		if r.identifies(i) && slices.Contains(key, c.Name) {
			indexed = append(indexed, i)
		}
	}
	if key != nil && len(indexed) == len(key) {
		t.key, t.unique = indexed, true
	} else if r.ReplicaIdentity == catalog.IdentityFull {
		t.key = whole
	}
	return t, nil
}

func (t *target) errNoKey() error {
	if t.table.HasPrimaryKey() || t.table.IdentifyingIndex() != nil {
		return notNow("publisher did not send replica identity column expected by the logical replication target "+
			"relation %q", t.name())
	}
	return notNow("logical replication target relation %q has neither REPLICA IDENTITY index nor PRIMARY KEY and "+
		"published relation does not have REPLICA IDENTITY FULL", t.name())
}
