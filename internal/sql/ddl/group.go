package ddl

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file decides which tables share ranges. See catalog.Area for how they do.

// inferGroup puts a new table in its parent's group, if its primary key is a foreign key and then more columns. Such
// rows belong to their parent, and a write of one must check that the parent exists anyway.
//
// A parent that has rows already is left alone. It may be huge, and every scan of the new table would then have to
// step over all of it.
func (d *change) inferGroup(id catalog.ID) {
	child := d.table(id)
	if len(child.Primary.Keys) < 2 || d.temporary(child) || child.Partitioning != nil {
		return
	}
	for _, key := range child.ForeignKeys {
		parent := d.table(key.Parent)
		owns := len(key.Columns) == 1 && key.Columns[0] == child.Primary.Keys[0].Column &&
			parent != child && parent.Partitioning == nil && key.ParentIndex == parent.Primary.ID
		if !owns || !catalog.CanInterleave(child, parent) || !d.owns(parent) {
			continue
		}
		isNew := catalog.Get[*catalog.Table](d.Committed(), parent.ID) == nil
		if isNew || must(d.Empty(parent)) {
			d.edit(id, func(t *catalog.Table) {
				t.Primary.In = new(parent.Area())
				t.Primary.Inferred = true
			})
			return
		}
	}
}

// Regroup moves a table's rows into the group of another table, or out of their group if the other's ID is zero.
func Regroup(s Session, table, with catalog.ID) error {
	return do(s, func(d *change) {
		t := d.groupable(table)
		if with == 0 {
			if d.sharesArea(t) {
				d.rewriteIn(t, nil, nil)
			}
			return
		}
		other := d.groupable(with)
		if !catalog.CanInterleave(t, other) {
			check(sqlerr.New(sqlerr.DatatypeMismatch, "tables %q and %q cannot share ranges", t.Name, other.Name).
				WithDetail("Their primary keys begin with types %s and %s.",
					t.FirstKeyType().Plain(), other.FirstKeyType().Plain()).
				WithHint("Both must begin with integers, with text, or with one type such as uuid or date."))
		}
		if t.Area() != other.Area() {
			d.rewriteIn(t, new(other.Area()), nil)
		}
		if d.table(table).Primary.Inferred {
			d.edit(table, func(t *catalog.Table) { t.Primary.Inferred = false })
		}
	})
}

// SeparateIfEmpty takes a table out of its group if it has no rows, and returns it as it then is. Otherwise it
// returns nil. Unlike Regroup it leaves the secondary indexes where they are.
func SeparateIfEmpty(s Session, table catalog.ID) (separated *catalog.Table, err error) {
	err = do(s, func(d *change) {
		if d.hasRows(d.groupable(table)) {
			return
		}
		separated = d.edit(table, func(t *catalog.Table) {
			t.LastIndex++
			t.Primary.Number = t.LastIndex
			t.Primary.In = nil
			t.Primary.Inferred = false
		})
	})
	return separated, err
}

// groupable returns a table, if it is of a kind that can be in a group.
func (d *change) groupable(id catalog.ID) *catalog.Table {
	t := d.table(id)
	if t == nil {
		fail(sqlerr.UndefinedTable, "the table has been dropped")
	}
	d.mustOwn(t)
	refuse(t.Partitioning != nil, "a table group with a partitioned table, and not one of its partitions,")
	if !t.HasPrimaryKey() || catalog.IsSystem(t) || d.temporary(t) {
		fail(sqlerr.WrongObjectType, "%q is not a permanent table of yours with a primary key", t.Name)
	}
	return t
}

// sharesArea reports whether any other table has its rows where an earlier or present definition has a table's.
func (d *change) sharesArea(t *catalog.Table) bool {
	return slices.ContainsFunc(d.Scope().Group(t.Area()), func(other *catalog.Table) bool { return other.ID != t.ID })
}

// abandonRows is for a relation whose rows are about to be dropped or replaced. If they have an area to themselves,
// that will be discarded, and nothing need be done.
func (d *change) abandonRows(t *catalog.Table) {
	if t.Kind == catalog.Stored && d.sharesArea(t) {
		d.Strand(t)
	}
}

// groupToKeep returns the area in which a table stays when it gets new keys, or nil if it gets an area of its own.
func (d *change) groupToKeep(old *catalog.Table) *catalog.Area {
	if !d.sharesArea(old) || !catalog.CanInterleave(old, d.table(old.ID)) {
		return nil
	}
	return new(old.Area())
}

// replaceKeys empties one of the tables that a TRUNCATE names by giving it new keys, and returns the tables that it
// has emptied. If the statement names the table's whole group, they all move to a new area, so that the old one can be
// discarded at once.
func (d *change) replaceKeys(t *catalog.Table, named []catalog.ID) (emptied []catalog.ID) {
	group := d.Scope().Group(t.Area())
	if slices.ContainsFunc(group, func(member *catalog.Table) bool { return !slices.Contains(named, member.ID) }) {
		d.abandonRows(t)
		d.renumber(t.ID, new(t.Area()))
		return []catalog.ID{t.ID}
	}
	var area *catalog.Area
	for _, member := range group {
		area = new(d.renumber(member.ID, area).Area())
		emptied = append(emptied, member.ID)
	}
	return emptied
}
