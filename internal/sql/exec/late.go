package exec

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Late says which columns of a result are those of a row that was added to without being seen.
type Late struct {
	Table   *catalog.Table
	Columns []int // for each of the result, its position in the table, or -1
}

// LateRow is such a row. It is there once the transaction has committed.
type LateRow struct {
	Key base.Key
	Row *[]byte
}

// Fill completes a row of the result.
func (l *Late) Fill(r LateRow, result []types.Value) error {
	values, err := l.Table.Values(r.Key, *r.Row)
	for i, at := range l.Columns {
		if at >= 0 {
			result[i] = values[at]
		}
	}
	return err
}

// emitChanged finishes a row for which a Change was Done.
func (c *Context) emitChanged(op *kv.Op, emit func() error) error {
	if err := c.stage(op.Key, nil, changed); err != nil {
		return err
	}
	c.Late = LateRow{op.Key, op.After}
	err := emit()
	c.Late = LateRow{}
	return err
}
