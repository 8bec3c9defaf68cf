package catalog

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types"
)

// Tables whose primary keys begin with the same kind of value can form a table group. Their rows are interleaved by
// that value (see row.TableFilter), so that a transaction which writes an account and its entries prepares in one
// range.
//
// A group has no object of its own. It is the tables whose rows are in one Area. A table joins by getting new keys
// there, and the others do not change: every scan of a primary key leaves out the rows of other members, whether or
// not its catalog knows of any. Secondary indexes stay in their own table's space.

// Area is the part of the key space that was set aside for one index. It outlives that index for as long as any
// table has its rows there.
type Area struct{ Space, Number uint32 }

func (a Area) prefix() base.Key { return base.Key(appendNumber(appendNumber(nil, a.Space), a.Number)) }

// Span returns all the keys of the area.
func (a Area) Span() base.Span { return base.Prefix(a.prefix()) }

// Area returns where a stored table's rows are.
func (t *Table) Area() Area {
	if t.Primary.In != nil {
		return *t.Primary.In
	}
	return Area{t.Space, t.Primary.Number}
}

// Spans returns spans that hold all of a stored table's keys. They may hold rows of its group's other tables too.
func (t *Table) Spans() []base.Span {
	if t.Area().Space == t.Space {
		return []base.Span{t.Span()}
	}
	return []base.Span{t.Span(), t.Area().Span()}
}

// Group returns the tables that have their rows in an area, in order of ID.
func (s *Snapshot) Group(area Area) []*Table {
	return slices.DeleteFunc(All[*Table](s), func(t *Table) bool { return t.Kind != Stored || t.Area() != area })
}

// FirstKeyType returns the type of the primary key's first column, or nil if there is no primary key.
func (t *Table) FirstKeyType() *types.Type {
	if !t.HasPrimaryKey() {
		return nil
	}
	return t.Column(t.Primary.Keys[0].Column).Type
}

// CanInterleave reports whether two tables could be in one group. Their first key columns must encode equal values
// alike, and in a way that lets a range find where the column ends.
func CanInterleave(a, b *Table) bool {
	first := a.FirstKeyType()
	second := b.FirstKeyType()
	if first == nil || second == nil {
		return false
	}
	if _, ok := first.KeyShape(); !ok {
		return false
	}
	isText := func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) }
	return first.Is(second) || first.IsInteger() && second.IsInteger() || isText(first) && isText(second)
}

// linkPrimary works out which keys of its area are the table's.
func (t *Table) linkPrimary() {
	primary := t.Primary
	primary.prefix = t.Area().prefix()
	primary.member = row.TableFilter{}
	if !t.HasPrimaryKey() {
		return
	}
	shape, ok := t.FirstKeyType().KeyShape()
	if !ok {
		return
	}
	primary.member = row.TableFilter{Prefix: uint8(len(primary.prefix)), Shape: shape}
	if primary.In != nil {
		// An index number is never used twice, so a table never sees rows that an earlier member left behind.
		primary.member.Tag = row.TagStart + string(Area{t.Space, primary.Number}.prefix())
	}
}

// TableFilter returns which keys of its Span are the index's. Whoever scans the index must ask for only those.
func (x *Index) TableFilter() row.TableFilter { return x.member }

// Get returns the operation that reads one of the index's keys.
func (x *Index) Get(key base.Key) kv.Op { return kv.Op{Kind: kv.Get, Key: key, Only: &x.member} }

// AppendColumn appends the value of a column, by its position in Keys, to a key that has all the columns before it.
func (x *Index) AppendColumn(key []byte, position int, t *types.Type, v types.Value) []byte {
	key = t.AppendKey(key, v, x.Keys[position].Order)
	if position == 0 {
		key = append(key, x.member.Tag...)
	}
	return key
}

// MovedKey returns what a key of the index is in a later definition, which has the same columns in another place. The key
// must not end in that of a row, as the entries of some secondary indexes do.
func (x *Index) MovedKey(key base.Key, to *Index) base.Key {
	if x.prefix == to.prefix && x.member == to.member {
		return key
	}
	columns := key[len(x.prefix):]
	first := 0
	if x.member.Prefix != 0 {
		first = x.member.Shape.Size(string(columns))
	}
	return to.prefix + columns[:first] + base.Key(to.member.Tag) + columns[first+len(x.member.Tag):]
}

// Scan is kv.Txn.Scan for the index's keys in a part of its Span.
func (x *Index) Scan(ctx context.Context, txn kv.Txn, span base.Span, limit int) ([]kv.Pair, base.Span, error) {
	return kv.ScanTable(ctx, txn, span, x.member, limit)
}

// ScanRows is Index.Scan in either direction, but returns the rows that the index's keys stand for.
func (t *Table) ScanRows(
	ctx context.Context, txn kv.Txn, x *Index, span base.Span, limit int, reverse bool,
) (rows []kv.Pair, rest base.Span, _ error) {
	read := func(ctx context.Context, q kv.Query) (kv.Page, error) {
		q.Only = x.member
		return txn.Read(ctx, q)
	}
	entries, rest, err := kv.ScanBy(ctx, read, span, limit, reverse)
	if err != nil || x == t.Primary || len(entries) == 0 {
		return entries, rest, err
	}
	ops := make([]kv.Op, len(entries))
	for i, entry := range entries {
		ops[i] = kv.Op{Kind: kv.Get, Key: t.RowKeyOf(entry.Key, entry.Row)}
	}
	if err := txn.Do(ctx, ops); err != nil {
		return nil, rest, err
	}
	for _, op := range ops {
		if op.Row != nil {
			rows = append(rows, kv.Pair{Key: op.Key, Row: op.Row, Written: op.Written})
		}
	}
	return rows, rest, nil
}

// HasKeys reports whether a transaction sees any key of the index.
func (x *Index) HasKeys(ctx context.Context, txn kv.Txn) (bool, error) {
	for rest := x.Span(); !rest.Empty(); {
		rows, after, err := x.Scan(ctx, txn, rest, 1)
		if len(rows) > 0 || err != nil {
			return err == nil, err
		}
		rest = after
	}
	return false, nil
}

// areasInUse returns the areas that hold some table's rows.
func areasInUse(s *Snapshot) map[Area]bool {
	areas := map[Area]bool{}
	for _, t := range All[*Table](s) {
		if t.Kind == Stored {
			areas[t.Area()] = true
		}
	}
	return areas
}

// withoutAreas returns what is left of some spans when the areas are taken out.
func withoutAreas(spans []base.Span, areas map[Area]bool) []base.Span {
	for area := range areas {
		kept := area.Span()
		if !slices.ContainsFunc(spans, kept.Overlaps) {
			continue
		}
		var left []base.Span
		for _, span := range spans {
			left = append(left,
				span.Intersect(base.Span{End: kept.Start}),
				span.Intersect(base.Span{Start: kept.End, End: base.MaxKey}))
		}
		spans = slices.DeleteFunc(left, base.Span.Empty)
	}
	return spans
}
