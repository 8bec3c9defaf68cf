package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// The bits of TableLikeClause.Options. The others are of things that tables here do not have.
const (
	likeComments    = 1 << 0
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeGenerated   = 1 << 4
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

// model returns a copy of the table that LIKE names, with its expressions spelled as the new table must have them.
func (d *change) model(table catalog.ID, like *pg.TableLikeClause) *catalog.Table {
	named, _ := d.before.FindType(d.split(namesOf(like.Relation))).(*catalog.Table)
	refuse(named != nil && named.Kind == catalog.Composite, "LIKE with a composite type")
	original := must(d.before.FindTable(d.split(namesOf(like.Relation))))
	check(access.Check(d.before.Snapshot, d.Role(), access.Need{Object: original, Privileges: access.Select}))
	model := original.Clone()
	for _, e := range model.Expressions() {
		*e.Text = exprText(d.borrowed(original, *e.Text, d.table(table)))
	}
	return model
}

func (d *change) likeColumns(table catalog.ID, like *pg.TableLikeClause) {
	for _, from := range d.model(table, like).Columns {
		d.edit(table, func(t *catalog.Table) {
			appendColumn(t, from.Name, from.Type)
			c := columnOf(t, from.Name)
			c.NotNull = from.NotNull
			c.Domain = from.Domain
			c.Collation = from.Collation
			if like.Options&likeDefaults != 0 && from.Identity == 0 {
				c.Default = from.Default
				c.Sequence = from.Sequence
			}
			if like.Options&likeGenerated != 0 {
				c.Generated = from.Generated
			}
			if like.Options&likeComments != 0 {
				c.Comment = from.Comment
			}
		})
		if like.Options&likeIdentity != 0 && from.Identity != 0 {
			d.ownSequence(table, from.Name, from.Identity, nil)
			d.edit(columnOf(d.table(table), from.Name).Sequence, func(t *catalog.Table) {
				def := *d.table(from.Sequence).Sequence
				def.OwnerTable = table
				def.OwnerColumn = t.Sequence.OwnerColumn
				def.Restart(def.Start)
				t.Sequence = &def
			})
		}
	}
}

func (d *change) likeConstraints(table catalog.ID, like *pg.TableLikeClause) {
	model := d.model(table, like)
	for _, c := range model.Checks {
		if like.Options&likeConstraints != 0 {
			condition := d.asWritten(d.table(table), c.Expr)
			d.addConstraints(table, []*pg.Constraint{{Contype: pg.ConstrType_CONSTR_CHECK, Conname: c.Name,
				RawExpr: condition}}, true)
		}
	}
	for _, index := range model.AllIndexes() {
		if like.Options&likeIndexes != 0 && !index.Building {
			d.copyIndex(d.table(table), model, index, like.Options&likeComments != 0)
		}
	}
}

// translateIndex makes a copy of one table's index name the columns of another, and returns the words for its name.
func translateIndex(t, model *catalog.Table, index *catalog.Index) (words []string) {
	translate := func(id *row.Column) { *id = columnOf(t, model.Column(*id).Name).ID }
	for i, key := range index.Keys {
		if key.Column == 0 {
			words = appendWord(words, indexWord(parseExpr(key.Expr)))
		} else {
			words = appendWord(words, model.Column(key.Column).Name)
			translate(&index.Keys[i].Column)
		}
	}
	for _, id := range index.Include {
		words = appendWord(words, model.Column(id).Name)
	}
	for _, list := range [][]row.Column{index.Include, index.Uses} {
		for i := range list {
			translate(&list[i])
		}
	}
	slices.Sort(index.Uses)
	index.Name = ""
	index.Comment = ""
	index.Model = 0
	return words
}

// copyIndex takes over an index of a copy of another table.
func (d *change) copyIndex(t, model *catalog.Table, index *catalog.Index, withComment bool) {
	comment := index.Comment
	words := translateIndex(t, model, index)
	if withComment {
		index.Comment = comment
	}
	checkCoversPartitionKey(t, index)
	label := "idx"
	if index.ConstraintID != 0 {
		index.ConstraintID = d.newID()
		label = "key"
	}
	if index != model.Primary {
		d.nameIndex(t, index, words, label)
		d.addIndex(t.ID, index, false)
		return
	} else if t.HasPrimaryKey() {
		fail(sqlerr.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", t.Name)
	}
	d.nameIndex(t, index, nil, "pkey")
	index.ID = d.newID()
	index.Number = t.Primary.Number
	index.In = nil
	index.Inferred = false
	d.edit(t.ID, func(t *catalog.Table) { t.Primary = index })
}
