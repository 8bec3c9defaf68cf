package catalog

import (
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types"
)

// Decoder is Table.Decode for many rows with the same slots. It works out once where each field goes.
type Decoder struct {
	table  *Table
	slots  []Slot
	fields []destination // the wanted ones, in order of column
	key    []destination // the primary key's columns, up to the last that is wanted
	// isGeneral says that a column has a Missing value, and so the rows are left to Table.Decode.
	isGeneral bool
}

type destination struct {
	IndexKey
	typ  *types.Type
	slot Slot
}

// NewDecoder takes slots as Decode does.
func (t *Table) NewDecoder(slots []Slot) *Decoder {
	d := &Decoder{table: t, slots: slots}
	for i, c := range t.Columns {
		d.isGeneral = d.isGeneral || slots[i] != 0 && c.Missing != nil
		if slots[i] != 0 && !c.inKey {
			d.fields = append(d.fields, destination{IndexKey{Column: c.ID}, c.Type, slots[i]})
		}
	}
	wanted := 0
	for _, part := range t.Primary.Keys {
		i := t.Ordinal(part.Column)
		d.key = append(d.key, destination{IndexKey: part, typ: t.Columns[i].Type})
		if slots[i] != 0 && t.Columns[i].inKey {
			wanted = len(d.key)
			d.key[wanted-1].slot = slots[i]
		}
	}
	d.key = d.key[:wanted]
	return d
}

// Decode reads a stored row.
func (d *Decoder) Decode(key base.Key, stored []byte, into []types.Value) (err error) {
	if d.isGeneral {
		return d.table.Decode(key, stored, d.slots, into)
	}
	for i := range d.fields {
		to := &d.fields[i]
		var f row.Field
		f, stored = row.Seek(stored, to.Column)
		if into[to.slot], err = to.typ.FromField(f); err != nil {
			return err
		}
	}
	primary := d.table.Primary
	rest := string(key[len(primary.prefix):])
	for i := range d.key {
		to := &d.key[i]
		if i == 1 {
			rest = strings.TrimPrefix(rest, primary.member.Tag)
		}
		var value types.Value
		if value, rest, err = to.typ.DecodeKey(rest, to.Order); err != nil {
			return err
		} else if to.slot != 0 {
			into[to.slot] = value
		}
	}
	return nil
}
