package subscription

import (
	"context"
	"slices"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// This file decides whether a change says enough to be applied.
//
// With publish_via_partition_root, PostgreSQL describes the root's replica identity, but logs an old row by its
// partition's. So that row may have NULL in place of some values, or be left out although it has changed. No message
// says so. Such a change is applied if its row is found. Otherwise it stops the subscription, since it cannot be told
// from the change of a missing row, which does nothing.

// root is a partitioned table of the source.
type root struct {
	OID      uint32
	Unlogged []string // its columns that are outside the replica identity of some partition
}

const rootsQuery = `
	WITH RECURSIVE tree (root, part) AS (
		SELECT oid, oid FROM pg_class WHERE relkind = 'p'
		UNION ALL SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = part)
	SELECT root::int8 AS oid, array_remove(array_agg(DISTINCT attname), NULL) AS unlogged
	FROM tree JOIN pg_class c ON c.oid = part
	LEFT JOIN pg_index i ON indrelid = part AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)
	LEFT JOIN pg_attribute ON attrelid = part AND attnum > 0 AND attnum <> ALL (indkey[:indnkeyatts - 1])
	GROUP BY root`

func (s source) roots(ctx context.Context) (map[uint32]*root, error) {
	all, err := ask[*root](ctx, s, rootsQuery)
	if err != nil {
		return nil, err
	}
	byOID := map[uint32]*root{}
	for _, r := range all {
		byOID[r.OID] = r
	}
	return byOID, nil
}

// keyColumns names some columns that are never NULL, and tell a table's rows apart. It returns nil if there are none.
// If only the partitions have keys, they are those keys and the columns that choose the partition.
func keyColumns(scope catalog.Scope, table *catalog.Table) (names []string) {
	add := func(id row.Column) { names = append(names, table.Column(id).Name) }
	index := table.IdentifyingIndex()
	if index == nil && table.HasPrimaryKey() {
		index = table.Primary
	}
	if index != nil {
		for _, key := range index.Keys {
			add(key.Column)
		}
		return names
	} else if table.Partitioning == nil {
		return nil
	}
	for _, id := range table.Partitioning.Uses {
		add(id)
	}
	for _, part := range scope.Partitions(table) {
		own := keyColumns(scope, part)
		if own == nil {
			return nil
		}
		names = append(names, own...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	for _, part := range scope.Tree(table) {
		mayBeNull := func(name string) bool { return !part.Columns[part.Named(name)].NotNull }
		if part.Partitioning == nil && slices.ContainsFunc(names, mayBeNull) {
			return nil
		}
	}
	return names
}

// check fails for a change that lacks a value without which it cannot be applied.
func (t *target) check(c change) error {
	switch {
	case c.old == nil && slices.ContainsFunc(c.new, isUnchanged): // a row filter has made it of an update
		return t.errNotSent("a large value of a new row")
	case c.old == nil:
		return nil
	case t.key == nil:
		return t.errNoKey()
	case c.lacksOld && !t.unique && !t.doubts(c.old), // or else its row is found only if nothing has changed
		slices.ContainsFunc(t.key, func(i int) bool { return isUnchanged(c.old[i]) }),
		!t.unique && slices.ContainsFunc(c.new, isUnchanged):
		return t.errNotSent("the old values of an updated row")
	}
	return nil
}

// doubts reports whether the key of an old row may not be the one that the row has had.
func (t *target) doubts(old tuple) bool {
	return t.root != nil && old != nil && slices.ContainsFunc(t.key, func(i int) bool {
		return old[i].DataType == pglogrepl.TupleDataTypeNull || slices.Contains(t.root.Unlogged, t.Columns[i].Name)
	})
}

func (t *target) errNotSent(what string) error {
	return notNow("publisher did not send %s of relation %q: "+
		"give it and all its partitions REPLICA IDENTITY FULL there, and copy it again", what, t.name())
}

func (t *target) errNotFound() error {
	return notNow("a changed row of relation %q is not found, and its partition on the publisher may not send "+
		"the old values: give the table and all its partitions the same replica identity, and copy it again", t.name())
}
