package catalog

import "regionfast/internal/sql/types"

// Expression is a place in a table's definition that holds an expression over its columns.
type Expression struct {
	Text *string
	As   *types.Type // of the column that it gives a value
	When bool        // it is a trigger's
}

// Expressions returns all of a table's, always in the same order.
func (t *Table) Expressions() (list []Expression) {
	add := func(text *string, as *types.Type) {
		if *text != "" {
			list = append(list, Expression{Text: text, As: as})
		}
	}
	for _, c := range t.Columns {
		add(&c.Default, c.Type)
		add(&c.Generated, c.Type)
	}
	for _, c := range t.Checks {
		add(&c.Expr, nil)
	}
	for _, index := range t.Indexes {
		add(&index.Where, nil)
		for i := range index.Keys {
			add(&index.Keys[i].Expr, nil)
		}
	}
	if t.Partitioning != nil {
		for i := range t.Partitioning.Keys {
			add(&t.Partitioning.Keys[i].Expr, nil)
		}
	}
	for _, trigger := range t.Triggers {
		if trigger.When != "" {
			list = append(list, Expression{Text: &trigger.When, When: true})
		}
	}
	return list
}
