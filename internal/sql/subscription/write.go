package subscription

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// This file writes many rows' net changes as one statement. Values are never part of its text. Each column is a
// parameter, an array of text, and unnest makes the rows v of them again.

// builder builds one statement.
type builder struct {
	*target
	rows   []*netChange
	params [][]byte
}

// write returns no SQL if there is nothing to do.
func (t *target) write(shape string, rows []*netChange, careful bool) Statement {
	b := &builder{target: t, rows: rows}
	var sql string
	switch {
	case shape == shapeInsert:
		sql = b.insert()
	case len(t.columns) == 0: // its rows are all alike, and an update changes nothing
		if shape == shapeDelete {
			sql = fmt.Sprintf("DELETE FROM %[1]s WHERE ctid IN (SELECT ctid FROM %[1]s LIMIT %[2]d)", t.name().quoted(), len(rows))
		}
	case !t.unique:
		sql = b.changeByValue(shape == shapeDelete, careful)
	case shape == shapeDelete:
		match := b.matchKey()
		sql = fmt.Sprintf("DELETE FROM %s t USING %s WHERE %s", t.name().quoted(), b.from(), match)
	default:
		sql = b.update(shape, careful)
	}
	return Statement{SQL: sql, Params: b.params, Table: t.table.ID}
}

// expectFound returns a statement that fails unless the old rows that are in doubt are there. It has no SQL if none is.
func (t *target) expectFound(rows []*netChange) Statement {
	b := &builder{target: t}
	for _, row := range rows {
		if t.doubts(row.old) {
			b.rows = append(b.rows, row)
		}
	}
	var sql string
	switch {
	case b.rows == nil:
		return Statement{}
	case t.unique:
		match := b.matchKey()
		sql = fmt.Sprintf("SELECT 1 FROM %s t, %s WHERE %s HAVING count(*) < %d",
			t.name().quoted(), b.from(), match, len(b.rows))
	default:
		present, sought := b.images()
		sql = fmt.Sprintf(`WITH changes AS (SELECT DISTINCT %[1]s AS image FROM %[2]s)
			SELECT 1 FROM %[3]s t WHERE %[4]s IN (SELECT image FROM changes)
			HAVING count(DISTINCT %[4]s) < (SELECT count(*) FROM changes)`, sought, b.from(), t.name().quoted(), present)
	}
	return Statement{SQL: sql, Params: b.params, Table: t.table.ID, IfAnyRow: t.errNotFound()}
}

// param makes a parameter of one value from each row, and returns its name in v.
func (b *builder) param(valueOf func(*netChange) *pglogrepl.TupleDataColumn) string {
	array := []byte{'{'}
	for _, row := range b.rows {
		array = append(appendElement(array, valueOf(row)), ',')
	}
	array[len(array)-1] = '}'
	b.params = append(b.params, array)
	return fmt.Sprintf("v.p%d", len(b.params))
}

func appendElement(array []byte, value *pglogrepl.TupleDataColumn) []byte {
	if value.DataType == pglogrepl.TupleDataTypeNull {
		return append(array, "NULL"...)
	}
	array = append(array, '"')
	for _, c := range value.Data {
		if c == '"' || c == '\\' {
			array = append(array, '\\')
		}
		array = append(array, c)
	}
	return append(array, '"')
}

// oldValue returns a value as its column has stored it, whose modifier may have rounded or padded it.
func (b *builder) oldValue(i int) string {
	sent := b.param(func(row *netChange) *pglogrepl.TupleDataColumn { return row.old[i] }) + "::" + b.typeName(i)
	t := b.columns[i].Type
	stored := sent + "::" + t.String()
	category, unpadded := t.Category, "bpchar"
	if t.Elem != nil {
		category, unpadded = t.Elem.Category, "bpchar[]"
	}
	switch {
	case t.Mod < 0 || category == types.CategoryBits:
		return sent
	case category == types.CategoryString: // a text that is too long was never stored, and must not match its beginning
		return fmt.Sprintf("CASE WHEN %[1]s::%[3]s = %[2]s::%[3]s THEN %[1]s END", stored, sent, unpadded)
	}
	return stored
}

func (b *builder) newValue(i int) string {
	return b.param(func(row *netChange) *pglogrepl.TupleDataColumn { return row.new[i] }) + "::" + b.typeName(i)
}

// unlimited names the types whose plain names stand for a length of one.
var unlimited = map[string]string{"character": "bpchar", "character[]": "bpchar[]", "bit": "varbit", "bit[]": "varbit[]"}

// typeName names a column's type without its modifier. A cast would cut a value short, where an assignment refuses it.
func (b *builder) typeName(i int) string {
	t := b.columns[i].Type
	if name, ok := b.scope.NameOf(types.RegType, t.Declared()); ok && t.Declared() >= catalog.FirstUserID {
		return name
	} else if name, ok := unlimited[t.Plain()]; ok {
		return name
	}
	return t.Plain()
}

// from returns the rows v, with the parameters so far.
func (b *builder) from() string {
	var arrays, names []string
	for i := range b.params {
		arrays = append(arrays, fmt.Sprintf("$%d::text[]", i+1))
		names = append(names, fmt.Sprintf("p%d", i+1))
	}
	return fmt.Sprintf("unnest(%s) v(%s)", strings.Join(arrays, ", "), strings.Join(names, ", "))
}

func quotedName(c *catalog.Column) string { return catalog.QuoteAlways(c.Name) }

func (b *builder) insertInto(columns []*catalog.Column) string {
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE", b.name().quoted(), list(columns, quotedName))
}

func (b *builder) insert() string {
	if len(b.columns) == 0 {
		return fmt.Sprintf("INSERT INTO %s SELECT FROM generate_series(1, %d)", b.name().quoted(), len(b.rows))
	}
	var values []string
	for i := range b.columns {
		values = append(values, b.newValue(i))
	}
	return fmt.Sprintf("%s SELECT %s FROM %s", b.insertInto(b.columns), strings.Join(values, ", "), b.from())
}

func (b *builder) matchKey() string {
	return joined(b.key, " AND ", func(i int) string { return "t." + quotedName(b.columns[i]) + " = " + b.oldValue(i) })
}

func (b *builder) update(shape string, careful bool) string {
	var set []int
	for i := range b.columns {
		if shape[i] == markSet {
			set = append(set, i)
		}
	}
	if set == nil {
		return ""
	}
	if b.rewrites(careful) {
		return b.rewriteByKey(set)
	}
	assignments := list(set, b.assignment)
	match := b.matchKey()
	return fmt.Sprintf("UPDATE %s t SET %s FROM %s WHERE %s", b.name().quoted(), assignments, b.from(), match)
}

func (b *builder) assignment(i int) string { return quotedName(b.columns[i]) + " = " + b.newValue(i) }

// stored returns the local columns that an insert can name.
func (b *builder) stored() []*catalog.Column {
	return slices.DeleteFunc(slices.Clone(b.table.Columns), func(c *catalog.Column) bool { return c.Generated != "" })
}

// rewriteByKey updates rows by deleting them all, and inserting them again. Unlike UPDATE, that lets rows swap their
// unique values. A feed sends them as updates, if they keep their keys.
func (b *builder) rewriteByKey(set []int) string {
	values, match := b.newRow(set), b.matchKey()
	deletion := fmt.Sprintf("DELETE FROM %s t USING %s WHERE %s", b.name().quoted(), b.from(), match)
	return "WITH " + b.insertingAgain(deletion, values)
}

// rewrites reports whether the rows are updated in that way.
func (b *builder) rewrites(careful bool) bool {
	return careful && (len(b.rows) > 1 || b.table.Partitioning != nil)
}

// newRow returns a select list for the row t, with new values in some of the source's columns.
func (b *builder) newRow(set []int) string {
	return list(b.stored(), func(c *catalog.Column) string {
		if i := slices.Index(b.columns, c); slices.Contains(set, i) {
			return b.newValue(i) + " AS " + quotedName(c)
		}
		return "t." + quotedName(c)
	})
}

// insertingAgain returns the end of a WITH list, and the statement that follows it.
func (b *builder) insertingAgain(deletion, values string) string {
	return fmt.Sprintf("gone AS (%s RETURNING %s) %s SELECT * FROM gone", deletion, values, b.insertInto(b.stored()))
}

// images returns the text of a row t, and that of an old row, for a table with no key.
func (b *builder) images() (present, sought string) {
	present = "ROW(" + list(b.columns, func(c *catalog.Column) string { return "t." + quotedName(c) }) + ")::text"
	return present, "ROW(" + list(b.key, b.oldValue) + ")::text"
}

// changeByValue updates or deletes in a table with no key. Rows are compared as text, since not every type has an
// equality. A change applies to just one of several equal rows, so both are numbered, and then paired.
func (b *builder) changeByValue(deletes, careful bool) string {
	present, sought := b.images()
	narrowed := b.narrowing()
	const numbered = "SELECT *, row_number() OVER (PARTITION BY image) AS n FROM"
	pairs := fmt.Sprintf("(%[1]s found) f JOIN (%[1]s changes) v USING (image, n) WHERE t.ctid = f.key AND %[2]s",
		numbered, narrowed)
	change := fmt.Sprintf("DELETE FROM %s t USING %s", b.name().quoted(), pairs)
	if !deletes && b.rewrites(careful) {
		change = ", " + b.insertingAgain(change, b.newRow(b.key))
	} else if !deletes {
		change = fmt.Sprintf("UPDATE %s t SET %s FROM %s", b.name().quoted(), list(b.key, b.assignment), pairs)
	}
	return fmt.Sprintf(`WITH changes AS (SELECT v.*, %[1]s AS image FROM %[2]s), found AS (
		SELECT t.ctid AS key, %[4]s AS image FROM %[3]s t WHERE %[5]s AND %[4]s IN (SELECT image FROM changes)) %[6]s`,
		sought, b.from(), b.name().quoted(), present, narrowed, change)
}

// narrowing returns a condition that each of the old rows meets, and that an index or the ranges can apply.
func (b *builder) narrowing() string {
	const mostColumns = 8
	plain := []*types.Type{types.Int2, types.Int4, types.Int8, types.Text, types.UUID}
	conditions := []string{"true"}
	for i, c := range b.columns {
		isNull := func(row *netChange) bool { return row.old[i].DataType == pglogrepl.TupleDataTypeNull }
		if slices.Contains(plain, c.Type) && !slices.ContainsFunc(b.rows, isNull) && len(conditions) <= mostColumns {
			b.param(func(row *netChange) *pglogrepl.TupleDataColumn { return row.old[i] })
			values := fmt.Sprintf("$%d::text[]::%s[]", len(b.params), c.Type.Plain())
			conditions = append(conditions, "t."+quotedName(c)+" = ANY ("+values+")")
		}
	}
	return strings.Join(conditions, " AND ")
}
