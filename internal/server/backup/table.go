package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/copyio"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file restores one table into a cluster that is in use. It does so with plain SQL, as a user could, so the new
// table obeys every rule that any other does.

// copyBytes is how much text one COPY has.
const copyBytes = 4 << 20

// largeRowBytes is the text of the largest row that is sent among others. COPY takes up to 64 MiB.
const largeRowBytes = 60 << 20

// TableOptions says which table is restored, and as what.
type TableOptions struct {
	Database string
	Table    string // its name in the backup, perhaps with its schema's
	As       string // the new table's name, in the same form
}

// RestoreTable makes a new table with the columns, the primary key and the rows that one had at the chain's moment.
// The table shows under its name only once it is whole. It returns the number of rows.
func (c *Chain) RestoreTable(
	ctx context.Context, conn *pgconn.PgConn, t TableOptions, o Options,
) (rows int64, err error) {
	schema, _, err := c.readCatalog(ctx, o)
	if err != nil {
		return 0, err
	}
	table, err := findTable(schema.Snapshot, t)
	if err != nil {
		return 0, err
	} else if err := checkWhole(schema.Tree(table)); err != nil {
		return 0, err
	}
	newSchema, newName, err := splitName(t.As)
	if err != nil {
		return 0, err
	}
	if err := resetSettings(ctx, conn); err != nil {
		return 0, err
	}
	// Each run fills a table of its own, and drops those of earlier runs. One of them that is still alive then fails.
	family := catalog.RestoringPrefix + checksum([]byte(newName))[:16]
	hidden := catalog.QuoteAlways(family + "_" + strings.ToLower(rand.Text()[:16]))
	partial := catalog.QuoteAlways(newSchema) + "." + hidden
	create, err := dropAll(ctx, conn, newSchema, family)
	if err != nil {
		return 0, err
	}
	rename := func(from, to string) string { return fmt.Sprintf("ALTER TABLE %s RENAME TO %s;", from, to) }
	whole := catalog.QuoteAlways(newSchema) + "." + catalog.QuoteAlways(newName)
	// Making it under its real name shows at once whether that is free, and names its primary key.
	create += fmt.Sprintf("CREATE TABLE %s (%s);", whole, definitionOf(table)) + rename(whole, hidden)
	if err := createPrivately(ctx, conn, create, partial); err != nil {
		return 0, err
	}

	loader := tableLoader{conn: conn, into: partial, largeRow: min(largeRowBytes, o.replayBytes()/4)}
	for _, part := range schema.Tree(table) { // a partitioned table's rows are in its partitions
		if err != nil || part.Partitioning != nil {
			continue
		}
		loader.table = part
		err = c.eachRowOf(ctx, part, o, func(row pair) error { return loader.add(ctx, row) })
		if err == nil {
			err = loader.flush(ctx)
		}
	}
	if err == nil {
		err = conn.Exec(ctx, rename(partial, catalog.QuoteAlways(newName))).Close()
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == sqlerr.UndefinedTable {
		return 0, fmt.Errorf("another run of the command may have taken over: %w", err)
	} else if err != nil {
		return 0, fmt.Errorf("the restore did not finish, and can be run again: %w", err)
	}
	return loader.rows, nil
}

// resetSettings takes from a session all that its database, its role or the environment has set. Any of that could
// change what the rows' text means. The database's owner may also have set a path that finds its own functions first.
func resetSettings(ctx context.Context, conn *pgconn.PgConn) error {
	batch := new(pgconn.Batch)
	set := func(name, value string) {
		batch.ExecParams("SELECT pg_catalog.set_config($1, $2, false)", [][]byte{[]byte(name), []byte(value)}, nil, nil, nil)
	}
	for name, value := range settings.BuiltIn {
		if name != settings.LateUniqueChecks { // which changes no row, and which a node of 0.1.0 would refuse
			set(name, value)
		}
	}
	set("search_path", "pg_catalog")
	return conn.ExecBatch(ctx, batch).Close()
}

// dropAll returns statements that drop the tables of a schema whose names have a prefix.
func dropAll(ctx context.Context, conn *pgconn.PgConn, schema, prefix string) (statements string, _ error) {
	const query = "SELECT tablename FROM pg_tables WHERE schemaname = $1 AND starts_with(tablename, $2)"
	found := conn.ExecParams(ctx, query, [][]byte{[]byte(schema), []byte(prefix)}, nil, nil, nil).Read()
	for _, row := range found.Rows {
		statements += fmt.Sprintf("DROP TABLE IF EXISTS %s.%s;",
			catalog.QuoteAlways(schema), catalog.QuoteAlways(string(row[0])))
	}
	return statements, found.Err
}

func splitName(text string) (schema, name string, _ error) {
	switch names, _ := catalog.SplitNames(text, '.'); len(names) {
	case 1:
		return "public", names[0], nil
	case 2:
		return names[0], names[1], nil
	}
	return "", "", fmt.Errorf("%q must be a table's name, or SCHEMA.TABLE", text)
}

func findTable(s *catalog.Snapshot, t TableOptions) (*catalog.Table, error) {
	schema, name, err := splitName(t.Table)
	if err != nil {
		return nil, err
	}
	if database := s.Database(t.Database); database != nil {
		table, index := catalog.Scope{Snapshot: s, DatabaseID: database.ID}.FindRelation(schema, name)
		if table != nil && index == nil && table.Kind == catalog.Stored {
			return table, nil
		}
	}
	return nil, fmt.Errorf("at that moment the database %q had no table %s.%s", t.Database, schema, name)
}

// typeOf returns the type of a column's copy. A type that a user defined may be gone, so it becomes text.
func typeOf(c *catalog.Column) string {
	element, brackets := c.Type, ""
	if c.Type.Elem != nil {
		element, brackets = c.Type.Elem, "[]"
	}
	switch {
	case c.TypeOID >= catalog.FirstUserID:
		return "text"
	case element == types.Bpchar: // with no length, "character" and "bit" would mean one of 1
		return "bpchar" + brackets
	case element == types.Bit:
		return `"bit"` + brackets
	}
	return c.Type.String()
}

// definitionOf returns a table's columns and primary key.
func definitionOf(t *catalog.Table) string {
	var parts, key []string
	for _, c := range t.Columns {
		part := catalog.QuoteAlways(c.Name) + " " + typeOf(c)
		if c.Collation == types.CCollation {
			part += ` COLLATE "C"`
		}
		parts = append(parts, part)
	}
	for _, part := range t.Primary.Keys {
		key = append(key, catalog.QuoteAlways(t.Column(part.Column).Name))
	}
	if key != nil {
		parts = append(parts, "PRIMARY KEY ("+strings.Join(key, ", ")+")")
	}
	return strings.Join(parts, ", ")
}

// eachRowOf visits a table's rows as of the chain's moment, in order of key. If the changes to them do not fit in
// memory, it reads the segments again for each part of the table.
func (c *Chain) eachRowOf(ctx context.Context, t *catalog.Table, o Options, visit func(pair) error) error {
	for rest := t.Primary.Span(); !rest.Empty(); {
		part := rest
		var changed netChanges
		err := c.eachChange(ctx, "reading the archive", o, func(change *kv.Change) error {
			if part.Contains(change.Key) && t.Primary.TableFilter().Holds(change.Key) {
				changed.put(change.Key, change.Row)
			}
			if changed.weight > o.replayBytes() && len(changed.rows) > 1 {
				part.End = changed.dropUpperHalf()
			}
			return nil
		})
		if err != nil {
			return err
		}
		// merge takes the first stream apart, and the first of the others that names a key gives its row.
		streams := append([]*stream{{}, {page: changed.sorted()}}, c.archive.streams(ctx, c.files(part), part)...)
		for m, err := range merge(streams) {
			if err == nil && m.older != nil && t.Primary.TableFilter().Holds(m.key) {
				err = visit(pair{m.key, m.older})
			}
			if err != nil {
				return err
			}
		}
		rest.Start = part.End
	}
	return nil
}

// dropUpperHalf forgets the keys from one in the middle on, and returns that.
func (n *netChanges) dropUpperHalf() base.Key {
	upper := n.sorted()[len(n.rows)/2:]
	for _, row := range upper {
		delete(n.rows, row.key)
		n.weight -= row.weight()
	}
	return upper[0].key
}

// tableLoader sends rows with COPY.
type tableLoader struct {
	conn  *pgconn.PgConn
	table *catalog.Table
	into  string
	rows  int64
	text  []byte

	largeRow int // largeRowBytes, but for tests
}

var copyText = func() *copyio.Writer {
	options, _ := copyio.ParseOptions(nil, 0) // the defaults
	return copyio.NewWriter(options, nil)
}()

func (l *tableLoader) add(ctx context.Context, row pair) error {
	values, err := l.table.Values(row.key, row.value)
	if err != nil {
		return err
	}
	fields := make([][]byte, len(values))
	for i, v := range values {
		if !v.IsNull() {
			fields[i] = l.table.Columns[i].Type.AppendStored(new(types.Env), []byte{}, v)
		}
	}
	l.rows++
	before := len(l.text)
	l.text = copyText.AppendRow(l.text, fields)
	if len(l.text)-before > l.largeRow {
		l.text = l.text[:before]
		return l.insertLarge(ctx, values, fields)
	}
	if len(l.text) < copyBytes {
		return nil
	}
	return l.flush(ctx)
}

// target names the new table, with its columns in the order of the rows. A partition's may differ from its parent's.
func (l *tableLoader) target() string {
	var names []string
	for _, c := range l.table.Columns {
		names = append(names, catalog.QuoteAlways(c.Name))
	}
	return l.into + " (" + strings.Join(names, ", ") + ")"
}

func (l *tableLoader) flush(ctx context.Context) (err error) {
	if len(l.table.Columns) > 0 {
		_, err = l.conn.CopyFrom(ctx, bytes.NewReader(l.text), "COPY "+l.target()+" FROM STDIN")
	} else { // COPY needs a column; each row is an empty line
		insert := fmt.Sprintf("INSERT INTO %s SELECT FROM generate_series(1, %d)", l.into, len(l.text))
		err = l.conn.Exec(ctx, insert).Close()
	}
	l.text = l.text[:0]
	return err
}

// insertLarge sends a row a value at a time, and in binary. COPY takes no row that is larger than one value may be,
// and the text of a value can be several times its size.
func (l *tableLoader) insertLarge(ctx context.Context, values []types.Value, texts [][]byte) error {
	const stage = "pg_temp.regionfast_large_row"
	var columns, selections []string
	for i, c := range l.table.Columns {
		columns = append(columns, fmt.Sprintf("c%d %s", i, typeOf(c)))
		selections = append(selections, fmt.Sprintf("(SELECT c%d FROM %s WHERE c%[1]d IS NOT NULL)", i, stage))
	}
	err := l.conn.Exec(ctx, fmt.Sprintf("CREATE TEMPORARY TABLE %s (%s)", stage, strings.Join(columns, ", "))).Close()
	writer := copyio.NewWriter(copyio.Options{Binary: true}, nil)
	for i, c := range l.table.Columns {
		if err != nil || values[i].IsNull() {
			continue
		}
		field := texts[i]
		if c.TypeOID < catalog.FirstUserID {
			field = c.Type.AppendBinary([]byte{}, values[i])
		}
		data := writer.AppendTrailer(writer.AppendRow(writer.AppendHeader(nil), [][]byte{field}))
		_, err = l.conn.CopyFrom(ctx, bytes.NewReader(data), fmt.Sprintf("COPY %s (c%d) FROM STDIN BINARY", stage, i))
	}
	if err == nil {
		err = l.conn.Exec(ctx, fmt.Sprintf("INSERT INTO %s SELECT %s", l.target(), strings.Join(selections, ", "))).Close()
	}
	if err == nil {
		err = l.conn.Exec(ctx, "DROP TABLE "+stage).Close()
	}
	return err
}
