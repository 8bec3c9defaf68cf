package plan

import (
	"slices"

	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
)

// A routine's variables are parameters that have names. They are the outermost scope of its statements, where
// a record's name and a block's label are like the names of tables.

func (b *builder) outermost() *scope {
	s := &scope{variables: true}
	for v := b.Variables; v != nil; v = v.Earlier {
		b.addVariable(s, v.Label, v.Name, b.paramAt(v.Index))
	}
	return s
}

// addVariable gives a value a name, unless an earlier call has.
func (b *builder) addVariable(s *scope, label, name string, value *expr) {
	c := &column{name: name, typ: value.Type, domain: value.Domain, computed: copiesOf(value)}
	c.collation = value.Collation
	if b.named(s.columns, name, nowhere) == nil {
		s.columns = append(s.columns, c)
	}
	if value.Type.Fields != nil {
		r := &relation{name: name, schema: label, present: copiesOf(value), rowOf: value.Type.RowOf}
		for i, field := range value.Type.Fields {
			copied := copiesOf(fieldOf(value, i))
			part := func() *expr {
				b.check(nowhere, field.CheckName())
				return copied()
			}
			c := &column{name: field.Name, typ: field.Type, domain: field.Domain, computed: part, yields: true}
			c.qualifier = name
			c.collation = field.Collation
			r.columns = append(r.columns, c)
		}
		s.relations = append(s.relations, r)
	}
	if label == "" {
		return
	}
	i := slices.IndexFunc(s.relations, func(r *relation) bool { return r.name == label && r.present == nil })
	if i < 0 {
		i = len(s.relations)
		s.relations = append(s.relations, &relation{name: label})
	}
	if block := s.relations[i]; b.named(block.columns, name, nowhere) == nil {
		block.columns = append(block.columns, c)
	}
}

// orVariable returns what a name means that a column in some scope has, given that a variable may have it too.
func (b *builder) orVariable(c *column, in *scope, location int32) *column {
	for b.Variables != nil && in.outer != nil {
		in = in.outer
	}
	if !in.variables || b.Conflict == plpgsql.UseColumn {
		return c
	}
	v := b.named(in.columns, c.name, location)
	if v == nil || v == c {
		return c
	} else if b.Conflict == plpgsql.Ambiguous {
		b.check(location, sqlerr.New(sqlerr.AmbiguousColumn, "column reference %q is ambiguous", c.name).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column."))
	}
	return v
}
