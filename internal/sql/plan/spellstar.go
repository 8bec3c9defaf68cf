package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/parse"
)

// This file respells what a query says of its relations: their names, and the stars that stand for their columns.

// Mentions is what must be known to show a view's query over relations that have changed. Its keys are the locations
// of catalog.ViewSource.
type Mentions struct {
	// Qualifiers has the names by which columns are to refer to a relation, if those are given.
	Qualifiers map[int32][]string
	// Counted gets the relations whose columns the query takes by their number, so that it must find no more or fewer.
	Counted map[int32]bool
}

// newQualifier returns the names that are to stand for a relation, or nil.
func (b *builder) newQualifier(r *relation) []*pg.Node {
	if !b.respelling() || r == nil || r.source == nil {
		return nil
	}
	return nameNodes(b.speller.Mentions.Qualifiers[r.source.Location]...)
}

func nameNodes(names ...string) (nodes []*pg.Node) {
	for _, name := range names {
		nodes = append(nodes, pg.MakeStrNode(name))
	}
	return nodes
}

// spellQualifier notes that all but the last part of a reference name a relation.
func (b *builder) spellQualifier(ref *pg.ColumnRef, r *relation) {
	if names := b.newQualifier(r); names != nil {
		b.speller.edits = append(b.speller.edits, func() { ref.Fields = append(names, ref.Fields[len(ref.Fields)-1]) })
	}
}

// spellRowName notes that a lone name stands for the row of a relation, which may be nil.
func (b *builder) spellRowName(ref *pg.ColumnRef, r *relation) {
	if names := b.newQualifier(r); names != nil {
		b.speller.edits = append(b.speller.edits, func() { ref.Fields = names[len(names)-1:] })
	}
}

// spellLocked notes that FOR UPDATE OF names a relation.
func (b *builder) spellLocked(name *pg.RangeVar, r *relation) {
	if names := b.newQualifier(r); names != nil {
		b.speller.edits = append(b.speller.edits, func() { name.Relname = Strings(names)[len(names)-1] })
	}
}

// noteCounted records that the columns of some relations, or of those that they join, are taken by their number.
func (b *builder) noteCounted(relations ...*relation) {
	if !b.respelling() || b.speller.Mentions.Counted == nil {
		return
	}
	for _, r := range relations {
		if r.source != nil {
			b.speller.Mentions.Counted[r.source.Location] = true
		}
		b.noteCounted(r.joined...)
	}
}

// spellStarOf is spellStar for * or t.*.
func (s site) spellStarOf(item *pg.Node, ref *pg.ColumnRef) {
	if len(ref.Fields) > 1 {
		r := s.qualifier(ref)
		s.spellStar(item, r.columns, r)
	} else {
		s.spellStar(item, s.star(ref), s.scope.relations...)
	}
}

// spellStar notes the columns of some relations that an item of a list stands for, unless their names are ambiguous.
func (s site) spellStar(item *pg.Node, columns []*column, of ...*relation) {
	if !s.respelling() || !s.speller.ExpandStars {
		return
	}
	owners := map[*column]*relation{}
	for _, r := range of {
		for _, c := range r.columns {
			owners[c] = r
		}
	}
	qualifierOf := func(c *column) string {
		if names := Strings(s.newQualifier(owners[c])); len(names) > 0 {
			return names[len(names)-1]
		}
		return c.qualifier
	}
	uses := map[[2]string]int{} // by qualifier and name; with no qualifier, a name may be any column's
	for _, c := range columns {
		uses[[2]string{"", c.name}]++
		if qualifier := qualifierOf(c); qualifier != "" {
			uses[[2]string{qualifier, c.name}]++
		}
	}
	items := []*pg.Node{}
	for _, c := range columns {
		if c.slot == 0 && c.computed == nil { // it has been dropped
			continue
		}
		qualifier := qualifierOf(c)
		if uses[[2]string{qualifier, c.name}] > 1 {
			s.noteCounted(of...)
			return
		}
		names := s.newQualifier(owners[c])
		if names == nil && qualifier != "" {
			names = nameNodes(qualifier)
		}
		ref := pg.MakeColumnRefNode(append(names, pg.MakeStrNode(c.name)), nowhere)
		if item.GetResTarget() != nil {
			ref = pg.MakeResTargetNodeWithVal(ref, nowhere)
		}
		items = append(items, ref)
	}
	s.speller.stars[item] = items
}

func (s *speller) replaceStars(tree *pg.Node) {
	parse.Each(tree, func(query *pg.SelectStmt) { query.TargetList = s.withoutStars(query.TargetList) })
	parse.Each(tree, func(row *pg.RowExpr) { row.Args = s.withoutStars(row.Args) })
	parse.Each(tree, func(values *pg.List) { values.Items = s.withoutStars(values.Items) })
}

func (s *speller) withoutStars(list []*pg.Node) []*pg.Node {
	for i, item := range slices.Backward(list) {
		if columns, ok := s.stars[item]; ok {
			list = slices.Concat(list[:i], columns, list[i+1:])
		}
	}
	return list
}
