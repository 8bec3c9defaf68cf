package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/inverted"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

const maxIndexKeys = 32

// defineIndex returns an index without its ID and number, and the words that its name is made from.
func (d *change) defineIndex(t *catalog.Table, s *pg.IndexStmt) (index *catalog.Index, words []string) {
	method := s.AccessMethod
	if (method == "hash" || method == "brin") && !s.Unique {
		d.Notice(sqlerr.New(sqlerr.SuccessfulCompletion, "making a btree index, which serves every query that a %s index would", method))
		method = "btree"
	}
	isInverted := method == "gin"
	if isInverted {
		refuse(s.Unique || s.IndexIncludingParams != nil, "UNIQUE or INCLUDE with the access method gin")
		method = ""
	}
	storagePlace(s.TableSpace, method)
	checkIndexParameters(s.Options)
	if len(s.IndexParams)+len(s.IndexIncludingParams) > maxIndexKeys {
		fail(sqlerr.TooManyColumns, "cannot use more than %d columns in an index", maxIndexKeys)
	}
	index = &catalog.Index{Name: s.Idxname, Unique: s.Unique, NullsNotDistinct: s.NullsNotDistinct, Inverted: isInverted}
	for _, n := range s.IndexParams {
		elem := n.GetIndexElem()
		check(plan.CheckCollation(elem.Collation))
		e := d.settled(t, cmp.Or(elem.Expr, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(elem.Name)}, -1)), nil)
		defined := immutable(must(plan.Define(d.Scope(), t, e, "index expression", nil)), "index expression")
		class := operatorClass(elem, defined.Type, isInverted)
		ignoresBlanks := class == "bpchar_pattern_ops" && !defined.Type.Is(types.Bpchar)
		refuse(s.Unique && ignoresBlanks, "a unique index with bpchar_pattern_ops on "+defined.Type.Plain())
		checkKeyType(index, defined.Type)
		key := catalog.IndexKey{Order: plan.Order(elem.Ordering, elem.NullsOrdering), PathOps: class == "jsonb_path_ops"}
		if e.GetColumnRef() != nil {
			key.Column = defined.Uses[0]
		} else {
			key.Expr = exprText(e)
		}
		index.Keys = append(index.Keys, key)
		index.Uses = append(index.Uses, defined.Uses...)
		words = appendWord(words, indexWord(e))
	}
	for _, n := range s.IndexIncludingParams {
		refuse(n.GetIndexElem().Expr != nil, "an expression in INCLUDE")
		words = appendWord(words, n.GetIndexElem().Name)
		index.Include = append(index.Include, columnIDs(t, []string{n.GetIndexElem().Name}, "")...)
	}
	if s.WhereClause != nil {
		where := d.settled(t, s.WhereClause, nil)
		defined := immutable(must(plan.Define(d.Scope(), t, where, "index predicate", types.Bool)), "index predicate")
		index.Where = exprText(where)
		index.Uses = append(index.Uses, defined.Uses...)
	}
	index.Uses = slices.Compact(sorted(index.Uses))
	checkCoversPartitionKey(t, index)
	return index, words
}

// operatorClass checks the class that an index's column names, and returns it. It may be empty.
func operatorClass(elem *pg.IndexElem, t *types.Type, isInverted bool) string {
	ordered := elem.Ordering > pg.SortByDir_SORTBY_DEFAULT || elem.NullsOrdering > pg.SortByNulls_SORTBY_NULLS_DEFAULT
	refuse(isInverted && ordered, "an order with the access method gin")
	class := strings.TrimPrefix(strings.Join(plan.Strings(elem.Opclass), "."), "pg_catalog.")
	refuse(elem.Opclassopts != nil, "an option of an operator class")
	switch {
	case class == "":
	case !isInverted: // text sorts by bytes anyway, which is what the pattern classes ask for
		isDefault := class == t.Name+"_ops" || class == "text_ops" && t.Is(types.Varchar)
		refuse(!isDefault && !strings.HasSuffix(class, "_pattern_ops"), "the operator class "+class)
	case class != "jsonb_ops" && class != "jsonb_path_ops" && class != "array_ops":
		refuse(true, "the operator class "+class)
	case (class == "array_ops") != (t.Elem != nil) || !inverted.Indexable(t):
		fail(sqlerr.DatatypeMismatch, "operator class %q does not accept data type %s", class, t.Plain())
	}
	return class
}

func checkKeyType(index *catalog.Index, t *types.Type) {
	refuse(cmp.Or(t.Elem, t).Fields != nil && t.Comparable(), "a key of a composite type")
	if !t.Comparable() || t.Category == types.CategoryPseudo || index.Inverted && !inverted.Indexable(t) {
		fail(sqlerr.UndefinedObject, "data type %s has no default operator class for access method %q", t.Plain(), index.Method())
	}
}

func indexWord(key *pg.Node) string {
	return strings.Replace(plan.ColumnName(key), "?column?", "expr", 1)
}

// appendWord numbers a word that is there already.
func appendWord(words []string, word string) []string {
	unique := word
	for n := 1; slices.Contains(words, unique); n++ {
		unique = fmt.Sprint(word, n)
	}
	return append(words, unique)
}

func (d *change) nameIndex(t *catalog.Table, index *catalog.Index, words []string, label string) {
	taken := func(name string) bool { return d.taken(t.Parent, name) || hasConstraint(t, name) }
	index.Name = cmp.Or(index.Name, chooseName(t.Name, words, label, taken))
}

// createIndex makes an index, and returns its ID, or 0 if it was there already. If the index is to be
// built later, it takes over one that an earlier try left unfinished.
func (d *change) createIndex(s *pg.IndexStmt, later bool) catalog.ID {
	t := d.findIndexable(namesOf(s.Relation))
	d.mayIndex(t)
	refuse(s.Concurrent && t.Partitioning != nil, "CREATE INDEX CONCURRENTLY on a partitioned table")
	index, words := d.defineIndex(t, s)
	if unfinished := first(t.Indexes, func(x *catalog.Index) bool {
		return x.Building && (index.Name == "" || x.Name == index.Name) && sameIndex(x, index) &&
			slices.Equal(x.Include, index.Include) && x.ConstraintID == 0 && x.Replaces == 0
	}); unfinished != nil && later {
		return unfinished.ID
	}
	d.nameIndex(t, index, words, "idx")
	if !d.vacant(t.Parent, index.Name, s.IfNotExists) {
		return 0
	}
	index.Building = later
	index.Clearing = later
	d.addIndex(t.ID, index, !later)
	if s.Relation.Inh {
		d.passOn(t.ID, index.ID)
	}
	return index.ID
}

func sameIndex(a, b *catalog.Index) bool {
	return slices.Equal(a.Keys, b.Keys) && a.Inverted == b.Inverted &&
		a.Unique == b.Unique && a.Deferrable == b.Deferrable && a.NullsNotDistinct == b.NullsNotDistinct && a.Where == b.Where
}

func (d *change) addIndex(table catalog.ID, index *catalog.Index, fill bool) {
	index.ID = d.newID()
	index.Stale = false // it may be a copy of one that is
	index.Unmendable = false
	index.Outdated = false
	index.Expressions = exprversion.Version{}
	index.Recorded = CallsRoutines(d.Scope(), d.table(table), index)
	index.Machine = d.machineOf(index)
	index.Origin = cmp.Or(d.originOf(textOf(catalog.PendingElement{Index: index})), index.Origin)
	t := d.edit(table, func(t *catalog.Table) {
		t.LastIndex++
		index.Number = t.LastIndex
		t.Indexes = append(t.Indexes, index)
	})
	if fill && !d.tryIndex(t, index) {
		d.fillIndex(t, index)
	}
}

// addDeferrable adds the index of a deferrable constraint, and never as a pending element: a build apart from the
// transaction would find no duplicates. An empty table stays open, and may have rows a moment later.
func (d *change) addDeferrable(t *catalog.Table, index *catalog.Index, fill bool) {
	d.close(t)
	d.addIndex(t.ID, index, false)
	if fill {
		d.fillIndex(d.table(t.ID), index)
	}
}

// WhileIndexing rewords a duplicate key that was found in rows that were already there.
func WhileIndexing(err error) error {
	if e, ok := err.(*sqlerr.Error); ok && e.Code == sqlerr.UniqueViolation {
		e.Message = fmt.Sprintf("could not create unique index %q", e.Constraint)
		e.Detail = strings.Replace(e.Detail, "already exists", "is duplicated", 1)
	}
	return err
}

// addKey adds PRIMARY KEY or UNIQUE. Rows are stored by their primary key, so adding one rewrites the table.
func (d *change) addKey(table catalog.ID, c *pg.Constraint, fresh bool) {
	old := d.table(table)
	d.mayIndex(old)
	primary := c.Contype == pg.ConstrType_CONSTR_PRIMARY
	index := d.keyIndex(old, c, primary)
	index.ConstraintID = d.newID()
	if c.Deferrable {
		refuse(primary || c.Indexname != "", "DEFERRABLE with PRIMARY KEY or USING INDEX")
		index.Unique = false
		index.Deferrable = true
		index.Deferred = c.Initdeferred
		d.addDeferrable(old, index, !fresh)
		return
	}
	if !primary && c.Indexname != "" {
		d.edit(table, func(t *catalog.Table) { *t.Index(index.ID) = *index })
		return
	} else if !primary {
		if fresh && c.Conname == "" && first(old.AllIndexes(), func(x *catalog.Index) bool { return sameIndex(x, index) }) != nil {
			return
		}
		index.Building = d.later != nil
		index.Clearing = d.later != nil
		d.addIndex(table, index, !fresh && !index.Building)
		if index.Building {
			*d.later = append(*d.later, index.ID)
		}
		return
	}
	if index.ID == 0 {
		index.ID = d.newID()
	}
	d.setPrimaryKey(old, index)
	if !fresh {
		d.rewrite(old, nil)
	}
}

// setPrimaryKey changes only the definition. The caller must rewrite any rows.
func (d *change) setPrimaryKey(old *catalog.Table, index *catalog.Index) {
	d.edit(old.ID, func(t *catalog.Table) {
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x *catalog.Index) bool { return x.ID == index.ID })
		index.Number = t.Primary.Number
		t.Primary = index
		for _, id := range index.Uses {
			t.Column(id).NotNull = true
		}
	})
}

// keyIndex returns the index of a constraint: a new one, or a copy of the one that USING INDEX names.
func (d *change) keyIndex(t *catalog.Table, c *pg.Constraint, primary bool) *catalog.Index {
	if c.Indexname != "" {
		index := first(t.Clone().Indexes, func(x *catalog.Index) bool { return x.Name == c.Indexname })
		if index == nil {
			fail(sqlerr.UndefinedObject, "index %q does not exist", c.Indexname)
		} else if !index.Unique || index.Where != "" || index.Building || index.ConstraintID != 0 ||
			slices.ContainsFunc(index.Keys, func(k catalog.IndexKey) bool { return k.Expr != "" || k.Order != types.Order{} }) {
			fail(sqlerr.WrongObjectType, "cannot create a primary key or unique constraint using index %q", c.Indexname)
		}
		if c.Conname != "" && c.Conname != index.Name && d.vacant(t.Parent, c.Conname, false) {
			index.Name = c.Conname
		}
		return index
	}
	elements := func(names []string) (list []*pg.Node) {
		for i, name := range names {
			columnIDs(t, names[i:i+1], "named in key ")
			if slices.Index(names, name) < i {
				fail(sqlerr.DuplicateColumn, "column %q appears twice in a primary key or unique constraint", name)
			}
			list = append(list, &pg.Node{Node: &pg.Node_IndexElem{IndexElem: &pg.IndexElem{Name: name}}})
		}
		return list
	}
	index, words := d.defineIndex(t, &pg.IndexStmt{Idxname: c.Conname, Unique: true, NullsNotDistinct: c.NullsNotDistinct, Options: c.Options,
		TableSpace: c.Indexspace, IndexParams: elements(plan.Strings(c.Keys)), IndexIncludingParams: elements(plan.Strings(c.Including))})
	if primary {
		d.nameIndex(t, index, nil, "pkey")
	} else {
		d.nameIndex(t, index, words, "key")
	}
	d.vacant(t.Parent, index.Name, false)
	return index
}

// dropIndex drops an index or a key. What says what it is, for a message.
func (d *change) dropIndex(table catalog.ID, index *catalog.Index, what string) {
	for _, ref := range d.Scope().References(table) {
		if ref.Key.ParentIndex == index.ID {
			d.dependent(what, ref.Child, "constraint "+ref.Key.Name+" on table "+ref.Child.Name)
			d.dropForeignKey(ref.Child.ID, ref.Key)
		}
	}
	old := d.table(table)
	for _, part := range d.Scope().Partitions(old) {
		if own := part.CopyOf(index.ID); own != nil {
			d.dropIndex(part.ID, own, what)
		}
	}
	d.edit(table, func(t *catalog.Table) {
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x *catalog.Index) bool { return x.ID == index.ID || x.Replaces == index.ID })
		if t.Primary.ID == index.ID {
			t.Primary = new(catalog.Index)
		}
	})
	if old.Primary.ID == index.ID {
		d.rewrite(old, nil)
	}
}
