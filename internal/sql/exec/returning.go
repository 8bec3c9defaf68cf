package exec

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// DeferredReturning says which columns of a result are those of a row that was added to without being seen.
type DeferredReturning struct {
	Table   *catalog.Table
	Columns []int // for each of the result, its position in the table, or -1
}

// DeferredRow is such a row. It is there once the transaction has committed.
type DeferredRow struct {
	Key base.Key
	Row *[]byte
}

// Fill completes a row of the result.
func (l *DeferredReturning) Fill(r DeferredRow, result []types.Value) error {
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
	if w := &c.writes; w.hasPuts && op.Delta.Writes() {
		w.overtakers = append(w.overtakers, overtaker{op.Key, len(w.list)})
	}
	c.DeferredRow = DeferredRow{op.Key, op.After}
	err := emit()
	c.DeferredRow = DeferredRow{}
	return err
}
