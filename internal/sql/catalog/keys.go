package catalog

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// The layout of keys. Spaces and index numbers below 224 take one byte.
//
//	space 0     'a' advisory locks | 'c' the cluster's settings | 'g' stranded rows | 'h' locks' tokens |
//	            'l' objects' locks | 'o' objects | 's' sequences | 't' the turn to change the catalog |
//	            'v' the catalog's version | 'p' kv.PlacePrefix |
//	            'd' the last note for change feeds | 'e' tables' gates | 'f' their closings | 'b' the notes of loads
//	a row       space, index number, primary key                 ->  the other columns
//	... guest   its Area, first column, tag, rest of the key     ->  the other columns (see group.go)
//	an entry    space, index number, indexed values, primary key ->  how long that primary key is
//	... unique  space, index number, indexed values              ->  the primary key
//	a record    space, index number, 0xff, primary key           ->  that row's indexed values (see entryrecord.go)
const (
	advisoryPrefix = kv.FirstSQLKey + "a"
	loadPrefix     = kv.FirstSQLKey + "b"
	gatePrefix     = kv.FirstSQLKey + "e"
	closingPrefix  = kv.FirstSQLKey + "f"
	tokenPrefix    = kv.FirstSQLKey + "h"
	lockPrefix     = kv.FirstSQLKey + "l"
	objectPrefix   = kv.FirstSQLKey + "o" // see kv.Definitions
	sequencePrefix = kv.FirstSQLKey + "s"
	strandedPrefix = kv.FirstSQLKey + "g"
	turnKey        = kv.FirstSQLKey + "t"
	versionKey     = kv.FirstSQLKey + "v"
)

// appendNumber appends a number so that keys sort by it, from kv.FirstSQLKey up.
func appendNumber(buf []byte, n uint32) []byte {
	switch {
	case n < 0xe0:
		return append(buf, kv.FirstSQLKey[0]+byte(n))
	case n <= 0xffff:
		return binary.BigEndian.AppendUint16(append(buf, 0xf0), uint16(n))
	}
	return binary.BigEndian.AppendUint32(append(buf, 0xf1), n)
}

// parseNumber undoes appendNumber.
func parseNumber(number []byte) (n uint32) {
	if len(number) == 1 {
		return uint32(number[0] - kv.FirstSQLKey[0])
	}
	for i := 1; i < len(number); i++ {
		n = n<<8 | uint32(number[i])
	}
	return n
}

func objectKey(id ID) base.Key { return base.Key(appendNumber([]byte(objectPrefix), id)) }

// LockKey is the key whose lock stands for an object: an index being built, a constraint being checked, or a table
// under LOCK TABLE.
func LockKey(id ID) base.Key { return base.Key(appendNumber([]byte(lockPrefix), id)) }

// Gates holds every GateKey.
var Gates = base.Prefix(gatePrefix)

// GateKey is the row that LOCK TABLE locks, and that a table's writers share while it is closed.
func GateKey(table ID) base.Key { return base.Key(appendNumber([]byte(gatePrefix), table)) }

// ClosingKey is the row whose version says when a table's gate was last closed.
func ClosingKey(table ID) base.Key { return base.Key(appendNumber([]byte(closingPrefix), table)) }

// SequenceKey is where a sequence's position is kept.
func (t *Table) SequenceKey() base.Key {
	return base.Key(appendNumber(appendNumber([]byte(sequencePrefix), t.ID), t.Sequence.Generation))
}

// AdvisoryKey is the key whose lock is an advisory lock. Those named by one number and by two differ.
func AdvisoryKey(database ID, numbers ...int64) base.Key {
	key := appendNumber([]byte(advisoryPrefix), database)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, uint64(n))
	}
	return base.Key(key)
}

// TokenKey is where the session that holds an advisory lock keeps its fencing token.
func TokenKey(lock base.Key) base.Key { return tokenPrefix + lock[len(kv.FirstSQLKey):] }

// ParseAdvisoryKey undoes AdvisoryKey. It returns no numbers for any other key.
func ParseAdvisoryKey(key base.Key) (database ID, numbers []int64) {
	rest, ok := strings.CutPrefix(string(key), string(advisoryPrefix))
	if !ok {
		return 0, nil
	}
	number := []byte(rest[:len(rest)%8]) // it has 1, 3 or 5 bytes
	for rest = rest[len(number):]; rest != ""; rest = rest[8:] {
		numbers = append(numbers, int64(binary.BigEndian.Uint64([]byte(rest))))
	}
	return parseNumber(number), numbers
}

// Span returns a stored table's own space, which ends where the next table's begins. Its rows may be in another
// table's space, and other tables' rows in this one: see Spans.
func (t *Table) Span() base.Span {
	return base.Span{Start: base.Key(appendNumber(nil, t.Space)), End: base.Key(appendNumber(nil, t.Space+1))}
}

// NextBounds returns the keys at which the next so many tables will begin.
func (s *Snapshot) NextBounds(count uint32) (bounds []base.Key) {
	for i := range count {
		bounds = append(bounds, base.Key(appendNumber(nil, s.counters.NextSpace+i)))
	}
	return bounds
}

// Prefix returns what all the index's keys begin with.
func (x *Index) Prefix() base.Key { return x.prefix }

// Span returns the span that holds all the keys of the index, and those of its table's group: see Member.
func (x *Index) Span() base.Span { return base.Prefix(x.prefix) }

// AppendRowKey appends the key of a row, whose values are in the order of Columns. The table must have
// a primary key.
func (t *Table) AppendRowKey(buf []byte, values []types.Value) []byte {
	buf = append(buf, t.Primary.prefix...)
	for position, key := range t.Primary.Keys {
		i := t.Ordinal(key.Column)
		buf = t.Primary.AppendColumn(buf, position, t.Columns[i].Type, values[i])
	}
	return buf
}

// Entry completes an entry of a secondary index, given its key as far as the indexed values. An entry
// is unique if its index is and no NULL exempts it.
func (t *Table) Entry(indexed []byte, unique bool, rowKey base.Key) (base.Key, []byte) {
	suffix := rowKey[len(t.Primary.prefix):]
	if unique {
		return base.Key(indexed), row.Append(nil, row.Field{Kind: row.Opaque, Bytes: []byte(suffix)})
	}
	return base.Key(indexed) + suffix, row.Append(nil, row.Field{Kind: row.Integer, Int: int64(len(suffix))})
}

// AppendEntry is Entry, but appends the rest of the key and then the value. It also returns the length of the key.
func (t *Table) AppendEntry(indexed []byte, unique bool, rowKey base.Key) (_ []byte, keyBytes int) {
	suffix := rowKey[len(t.Primary.prefix):]
	if unique {
		return row.Append(indexed, row.Field{Kind: row.Opaque, Bytes: []byte(suffix)}), len(indexed)
	}
	indexed = append(indexed, suffix...)
	return row.Append(indexed, row.Field{Kind: row.Integer, Int: int64(len(suffix))}), len(indexed)
}

// RowKeyOf returns the key of the row that an entry of a secondary index points to.
func (t *Table) RowKeyOf(entry base.Key, value []byte) base.Key {
	f := row.Find(value, 0)
	if f.Kind == row.Opaque {
		return t.Primary.prefix + base.Key(f.Bytes)
	}
	return t.Primary.prefix + entry[len(entry)-int(f.Int):]
}

// NullMarker returns the field whose presence says that a column with a Missing value is really NULL.
func (c *Column) NullMarker() row.Column { return c.ID + MaxColumns }

// MaxColumns is PostgreSQL's limit, which counts dropped columns too.
const MaxColumns = 1600

// loadPlaceField is above every column and every NullMarker, so nothing but LoadPlace reads it.
const loadPlaceField = 2*MaxColumns + 1

// AppendLoadPlace ends a stored row with its place among the rows of the statement that writes it in bulk. Blocks
// have no trails (see kv.Trail), so this is how a change feed knows the order of their rows.
func AppendLoadPlace(stored []byte, place int64) []byte {
	return row.Append(stored, row.Field{Column: loadPlaceField, Kind: row.Integer, Int: place})
}

// LoadPlace returns what AppendLoadPlace was given, or zero. It means nothing in a row's later versions.
func LoadPlace(stored []byte) int64 { return row.Find(stored, loadPlaceField).Int }

// CheckKinds fails if a row has a value that its column could not read back. Only a bug can bring one this far.
func (t *Table) CheckKinds(values []types.Value) error {
	for i, c := range t.Columns {
		if !c.Type.Holds(values[i]) {
			return sqlerr.New(sqlerr.InternalError, "the value for column %q of relation %q is not of type %s", c.Name, t.Name, c.Type)
		}
	}
	return nil
}

// AppendRow appends the stored form of a row.
func (t *Table) AppendRow(buf []byte, values []types.Value) []byte {
	for i, c := range t.Columns {
		if !c.inKey && !values[i].IsNull() {
			buf = c.Type.AppendField(buf, c.ID, values[i])
		}
	}
	for i, c := range t.Columns {
		if c.Missing != nil && values[i].IsNull() {
			buf = row.Append(buf, row.Field{Column: c.NullMarker(), Kind: row.Integer})
		}
	}
	return buf
}

// Slot is a place for a value while a statement runs. Slot 0 stands for none.
type Slot int32

// Decode reads a stored row: column i goes to into[slots[i]], unless that slot is 0.
func (t *Table) Decode(key base.Key, stored []byte, slots []Slot, into []types.Value) (err error) {
	needKey := false
	for i, c := range t.Columns {
		if slot := slots[i]; slot != 0 {
			into[slot] = types.Null
			needKey = needKey || c.inKey
			if c.Missing != nil && row.Find(stored, c.NullMarker()).Kind == row.Null {
				if into[slot], err = c.Type.FromField(*c.Missing); err != nil {
					return err
				}
			}
		}
	}
	i := 0
	for f := range row.Fields(stored) {
		for i < len(t.Columns) && t.Columns[i].ID < f.Column {
			i++
		}
		if i < len(t.Columns) && t.Columns[i].ID == f.Column && slots[i] != 0 {
			if into[slots[i]], err = t.Columns[i].Type.FromField(f); err != nil {
				return err
			}
		}
	}
	if needKey {
		return t.DecodeKey(key, slots, into)
	}
	return nil
}

// DecodeKey is Decode for the columns that the key alone gives exactly.
func (t *Table) DecodeKey(key base.Key, slots []Slot, into []types.Value) error {
	rest := string(key[len(t.Primary.prefix):])
	for position, part := range t.Primary.Keys {
		i := t.Ordinal(part.Column)
		value, after, err := t.Columns[i].Type.DecodeKey(rest, part.Order)
		if err != nil {
			return err
		}
		rest = after
		if position == 0 {
			rest = strings.TrimPrefix(rest, t.Primary.member.Tag)
		}
		if t.Columns[i].inKey && slots[i] != 0 {
			into[slots[i]] = value
		}
	}
	return nil
}

// MayKeepKey reports whether a value that Decode puts into some slots may point into the row's key.
func (t *Table) MayKeepKey(slots []Slot) bool {
	for i, c := range t.Columns {
		if slots[i] != 0 && c.inKey && c.Type.Kind != types.KindInt {
			return true
		}
	}
	return false
}

// KeyPrefixes returns an index's key as far as its first column, its first two, and so on up to a count of columns, none
// of which may be an expression.
func (t *Table) KeyPrefixes(index *Index, key base.Key, count int) (prefixes []base.Key) {
	rest := string(key[len(index.prefix):])
	for position, part := range index.Keys[:count] {
		_, after, err := t.Column(part.Column).Type.DecodeKey(rest, part.Order)
		if err != nil {
			break
		}
		rest = after
		if position == 0 {
			rest = strings.TrimPrefix(rest, index.member.Tag)
		}
		prefixes = append(prefixes, key[:len(key)-len(rest)])
	}
	return prefixes
}

// Values returns all the values of a stored row, in the order of Columns.
func (t *Table) Values(key base.Key, stored []byte) ([]types.Value, error) {
	slots := make([]Slot, len(t.Columns))
	values := make([]types.Value, len(t.Columns)+1)
	for i := range slots {
		slots[i] = Slot(i + 1)
	}
	return values[1:], t.Decode(key, stored, slots, values)
}

// InKey reports whether the column is read from the row's key, and is not among its fields.
func (c *Column) InKey() bool { return c.inKey }

// link fills in what is not stored.
func (t *Table) link(s *Snapshot) {
	linkColumns(s, t.Columns)
	for _, trial := range t.PendingElements {
		linkColumns(s, trial.Columns)
	}
	fields := make([]types.Field, len(t.Columns))
	for i, c := range t.Columns {
		fields[i] = types.Field{Name: c.Name, Type: c.Type, Domain: c.Domain, Collation: c.Collation, Column: c.ID}
	}
	t.rowType = types.NewRow(t.ID, fields)
	if t.Kind == Composite {
		t.rowType = types.NewComposite(t.ID, t.Name, fields)
	}
	if t.Kind != Stored {
		return
	}
	for _, index := range t.storedIndexes() {
		index.prefix = Area{t.Space, index.Number}.prefix()
	}
	if t.Partitioning != nil {
		t.Partitioning.link(s)
	}
	t.linkPrimary()
	for _, key := range t.Primary.Keys {
		c := t.Column(key.Column)
		c.inKey = c.Type.KeyIsExact()
	}
}

func linkColumns(s *Snapshot, columns []*Column) {
	for _, c := range columns {
		c.Type = s.Type(c.TypeOID)
		c.inKey = false
		c.addedTo = new(atomic.Bool)
		if c.TypeMod != -1 {
			c.Type = c.Type.WithMod(c.TypeMod)
		}
	}
}

// Difference returns what a committed schema change means for ranges: the bounds of the tables that it
// made, and the spans that are no longer in use, those of what it both made and dropped included.
func Difference(before, after *Snapshot) (bounds []base.Key, garbage []base.Span) {
	bySpace := func(s *Snapshot) map[uint32]*Table {
		tables := map[uint32]*Table{}
		for _, t := range All[*Table](s) {
			if t.Kind == Stored {
				tables[t.Space] = t
			}
		}
		return tables
	}
	old := bySpace(before)
	now := bySpace(after)
	for _, space := range slices.Sorted(maps.Keys(now)) {
		isNew := space >= before.counters.NextSpace || old[space] == nil // a Load reserves its spaces beforehand
		if isNew && space < after.counters.NextSpace {
			old[space] = &Table{Space: space, Primary: new(Index)}
			bounds = append(bounds, now[space].Span().Start, now[space].Span().End)
		}
	}
	for first, last := range unused(before.counters.NextSpace, after.counters.NextSpace, slices.Collect(maps.Keys(now))) {
		garbage = append(garbage, base.Span{Start: (&Table{Space: first}).Span().Start, End: (&Table{Space: last}).Span().End})
	}
	for space, was := range old {
		t := now[space]
		if t == nil {
			garbage = append(garbage, was.Span())
			continue
		}
		for _, number := range was.storedNumbers() {
			if !t.Stores(number) {
				garbage = append(garbage, Area{space, number}.Span())
			}
		}
		for first, last := range unused(was.LastIndex+1, t.LastIndex+1, t.storedNumbers()) {
			garbage = append(garbage, base.Span{Start: Area{space, first}.Span().Start, End: Area{space, last}.Span().End})
		}
	}
	// A group's area may have outlived the index that it was made for.
	inUse := areasInUse(after)
	for area := range areasInUse(before) {
		covered := slices.ContainsFunc(garbage, func(span base.Span) bool { return span.Covers(area.Span()) })
		if !inUse[area] && !covered {
			garbage = append(garbage, area.Span())
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds), withoutAreas(garbage, inUse)
}

// unused returns the first and last of each run of numbers from one on, and below another, that are not in use. After
// an unsafe recovery a run is a million long: see mend.go.
func unused(from, below uint32, used []uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(uint32, uint32) bool) {
		for _, next := range append(slices.Sorted(slices.Values(used)), below) {
			next = min(next, below)
			if from < next && !yield(from, next-1) {
				return
			}
			from = max(from, next+1)
		}
	}
}

// storedNumbers returns the numbers of storedIndexes, in order.
func (t *Table) storedNumbers() (numbers []uint32) {
	for _, index := range t.storedIndexes() {
		numbers = append(numbers, index.Number)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// storedIndexes returns all that have keys: the rows, the indexes, and those that are pending.
func (t *Table) storedIndexes() []*Index {
	all := append([]*Index{t.Primary}, t.Indexes...)
	for _, trial := range t.PendingElements {
		if trial.Index != nil {
			all = append(all, trial.Index)
		}
	}
	return all
}

// Stores reports whether the keys of an index number are in use.
func (t *Table) Stores(number uint32) bool {
	return slices.ContainsFunc(t.storedIndexes(), func(x *Index) bool { return x.Number == number })
}
