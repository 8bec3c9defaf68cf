package session

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/copyio"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func (ld *bulkLoader) copy(n *pg.CopyStmt, source string, at *step) (string, error) {
	s := ld.s
	if n.IsProgram || n.Filename != "" {
		return "", sqlerr.Unsupported("COPY with a file or a program on the server").WithHint("Use STDIN or STDOUT, as psql's \\copy does.")
	}
	options, err := copyio.ParseOptions(n.Options, s.settings.current.Encoding)
	if err != nil {
		return "", err
	}
	defer s.presence.showProgress(nil)
	var rows int64
	if n.IsFrom {
		err = s.replanning(func() (err error) {
			rows, err = ld.copyFrom(n, options, source, at)
			return err
		})
	} else {
		err = s.replanning(func() (err error) {
			rows, err = ld.copyTo(n, options, source)
			return err
		})
	}
	return countedTag("COPY", rows), err
}

// copyRows is how many rows are parsed before they are written, unless their values come to copyBytes sooner.
const copyRows, copyBytes = 16384, 8 << 20

// copyFrom keeps the data that it reads, so that it can be run again, and so can assume that its keys are
// free, and commit in one round. Only one that is too large for that does not: see loader_copy_route.go.
func (ld *bulkLoader) copyFrom(n *pg.CopyStmt, options copyio.Options, source string, at *step) (rows int64, err error) {
	s := ld.s
	var fields []types.Field
	p, err := resolved(s, func() (p *exec.Plan, err error) {
		if at.copied == nil {
			err = s.freshCatalog() // the client is about to be told the number of columns
		}
		if err == nil {
			p, fields, err = plan.CopyFrom(plan.Options{Scope: s.Scope(), Text: source}, n)
		}
		return p, err
	})
	names := make([]string, len(fields))
	for i, field := range fields {
		names[i] = field.Name
	}
	if err == nil && at.copied != nil {
		err = ld.checkSameFields(at.copied.fields, fields)
	}
	if err == nil {
		err = cmp.Or(s.login.permitPlan(p), options.CheckColumns(names), s.mayWrite(p.Writes))
	}
	if err == nil && at.copied == nil {
		at.copied = &copyData{account: &s.account, binary: options.Binary, fields: fields}
		at.copied.from, err = s.batch.askForCopyData(options.Binary, len(fields))
	}
	if err != nil {
		return 0, err
	}
	if !at.copied.rewind() {
		return 0, errCopyRestarted
	}
	in := &copyInput{s: s, table: n.Relation.Relname, fields: fields, data: at.copied}
	defer in.demand(0, 0)
	in.reader = copyio.NewReader(in.data, options, names)
	in.progress = monitor.Progress{Command: monitor.CopyFrom, Table: p.Named[0].ID}
	s.presence.showProgress(new(in.progress))
	switch route, err := in.route(p); {
	case err != nil:
		return 0, err
	case route == inBlocks:
		rows, err = in.ingestAll(p)
		in.data.blocksError = err
		return rows, err
	case route == intoNewSpace:
		return in.loadAll(p, func(scope catalog.Scope) (*exec.Plan, error) {
			p, moved, err := plan.CopyFrom(plan.Options{Scope: scope, Text: source}, n)
			if err != nil {
				return nil, err
			}
			return p, ld.checkSameFields(fields, moved)
		})
	}
	rows, err = in.insertAll(p)
	if errors.Is(err, kv.ErrOutOfMemory) && in.hasOtherRoute {
		in.data.lacksMemoryForInserts = true
		return 0, errCopyCrowded
	}
	return rows, err
}

var errCopyCrowded = fmt.Errorf("%w: the node has no memory to write the rows one by one", kv.ErrConflict)

var errCopyColumnsChanged = fmt.Errorf("%w: the table's columns have changed since the COPY began", kv.ErrConflict)

// checkSameFields fails a COPY whose data would now be read by other columns than those for which the client has sent it.
// No further run could help.
func (ld *bulkLoader) checkSameFields(told, now []types.Field) error {
	same := func(a, b types.Field) bool {
		return a.Name == b.Name && a.Type.Declared() == b.Type.Declared() && a.Type.IsLaidOutAs(b.Type)
	}
	if slices.EqualFunc(told, now, same) {
		return nil
	}
	return cmp.Or(ld.s.cannotRunAgain(), errCopyColumnsChanged)
}

// copyInput is one run through the data of a COPY FROM.
type copyInput struct {
	s        *Session
	table    string
	fields   []types.Field
	data     *copyData
	reader   *copyio.Reader
	progress monitor.Progress
	demanded copyDemand

	hasOtherRoute bool // it suits both blocks and inserts, so the next run could go the other way

	// These are the batch that is being written.
	values []types.Value
	lines  []int64      // of its rows
	share  budget.Share // covers values, which may take far more than their text
}

// insertAll runs a plan on each batch of rows, and returns how many it has inserted.
func (in *copyInput) insertAll(p *exec.Plan) (rows int64, err error) {
	s := in.s
	// A row may refer to one of the same table that comes much later, and triggers must see one statement.
	together := p.Calls || refersToItself(s.Scope(), p.Targets)
	start := s.Txn().Savepoint()
	rows, err = in.eachBatch(together, func() (int64, error) { return in.insertBatch(p) })
	if err != nil {
		s.Txn().RollbackTo(start)
	}
	return rows, err
}

// eachBatch calls insert for each batch of rows, or once for all, and adds up its counts.
func (in *copyInput) eachBatch(all bool, insert func() (int64, error)) (rows int64, err error) {
	defer in.share.Release(&in.s.account)
	for more := true; more; {
		var unread error
		more, unread = in.readBatch(all)
		if _, ofSomeLine := unread.(*sqlerr.Error); unread != nil && (!ofSomeLine || all || len(in.lines) == 0) {
			return 0, unread
		}
		count, err := insert() // an earlier line may be at fault too
		if err := cmp.Or(err, unread); err != nil {
			return 0, err
		}
		rows += count
		in.showBatch(len(in.lines), count)
	}
	return rows, nil
}

// showBatch counts some lines, of which so many have become rows.
func (in *copyInput) showBatch(lines int, rows int64) {
	in.progress.Rows += int64(lines)
	in.progress.Excluded += int64(lines) - rows
	in.progress.Bytes = in.data.taken
	in.s.presence.showProgress(new(in.progress))
}

func (in *copyInput) insertBatch(p *exec.Plan) (int64, error) {
	s := in.s
	if in.progress.Rows > 0 { // the first batch has made the statement's entries in the audit log
		p = p.Unaudited()
	}
	s.run.InputRow = 0
	count, err := s.runPlan(p, nil, in.values, nil)
	if row := s.run.InputRow; err != nil && row > 0 {
		err = in.at(in.lines[row-1], "", err)
	}
	return count, err
}

// readBatch parses the next rows, or all that are left.
func (in *copyInput) readBatch(all bool) (more bool, err error) {
	in.values = in.values[:0]
	in.lines = in.lines[:0]
	most := min(copyBytes, in.s.engine.loadSizes.oneStatement/4)
	for size := 0; all || len(in.lines) < copyRows && size < most; {
		earlier := len(in.values)
		if more, err = in.parseRow(); err != nil || !more {
			in.values = in.values[:earlier]
			return false, err
		}
		in.lines = append(in.lines, in.reader.Line())
		size += exec.SizeOf(in.values[earlier:])
		in.s.account.ReleaseScratch()
		if err := in.share.Cover(&in.s.account, size); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (in *copyInput) parseRow() (more bool, _ error) {
	row, err := in.reader.Next()
	if err == io.EOF {
		return false, nil
	}
	err = in.parseLine(row, err)
	return err == nil, err
}

// parseLine takes what the reader has just returned.
func (in *copyInput) parseLine(row [][]byte, err error) error {
	reader := in.reader
	// PostgreSQL converts the fields that a line has before it misses the others.
	short := err != nil && !reader.Binary && len(row) < len(in.fields) && sqlerr.CodeOf(err) == sqlerr.BadCopyFileFormat
	for i := 0; i < len(row) && (err == nil || short); i++ {
		if err := in.parseField(&in.fields[i], row[i]); err != nil {
			return in.atThisLine(in.describe(&in.fields[i], row[i]), err)
		}
	}
	if err != nil {
		return in.atThisLine(reader.Text(), err)
	}
	if len(in.fields) == 0 { // see plan.CopyFrom
		in.values = append(in.values, types.Null)
	}
	return nil
}

func (in *copyInput) parseField(field *types.Field, data []byte) (err error) {
	binary, from := in.reader.Binary, in.reader.Encoding
	if binary && from != 0 {
		if data, err = convertValue(from.Decode, field.Type, data, true); err != nil {
			return err
		}
	}
	v, err := in.s.portals.decode(field.Type, data, binary)
	in.values = append(in.values, v)
	if err == nil && len(data) > types.MaxValueBytes && v.Size() > types.MaxValueBytes {
		return types.ErrTooLarge()
	} else if err != nil && !binary && !utf8.Valid(data) {
		return sqlerr.From(types.CheckText(string(data))).
			WithHint("If the file is not in UTF-8, name its encoding, as in (ENCODING 'WIN1252').")
	}
	return err
}

// describe returns what the context of an error says of a field.
func (in *copyInput) describe(field *types.Field, data []byte) string {
	if in.reader.Binary {
		return ", column " + field.Name
	}
	return ", column " + field.Name + copyio.Quote(data)
}

// atThisLine is at for the line that is being parsed.
func (in *copyInput) atThisLine(more string, err error) error {
	err = in.at(in.reader.Line(), more, err)
	if placed, ok := err.(*sqlerr.Error); ok {
		placed.Hint = cmp.Or(in.reader.Hint(), placed.Hint)
	}
	return err
}

// at says in an error of the statement's own at which line it arose.
func (in *copyInput) at(line int64, more string, err error) error {
	own, ok := err.(*sqlerr.Error)
	if !ok {
		return err
	}
	placed := *own
	placed.Context = fmt.Sprintf("COPY %s, line %d%s", in.table, max(line, 1), more)
	return &placed
}

// refersToItself reports whether one of some tables has a foreign key to another of them, or to a partitioned table
// above them.
func refersToItself(in catalog.Scope, tables []*catalog.Table) bool {
	written := map[catalog.ID]bool{}
	for _, t := range tables {
		for _, owner := range append(in.Ancestors(t), t) {
			written[owner.ID] = true
		}
	}
	return slices.ContainsFunc(tables, func(t *catalog.Table) bool {
		return slices.ContainsFunc(t.ForeignKeys, func(key *catalog.ForeignKey) bool { return written[key.Parent] })
	})
}

func (ld *bulkLoader) copyTo(n *pg.CopyStmt, options copyio.Options, source string) (int64, error) {
	s := ld.s
	p, err := resolved(s, func() (*exec.Plan, error) {
		query := n.Query
		text := source
		err := error(nil)
		if query == nil {
			if query, err = ld.tableQuery(n); err != nil {
				return nil, err
			}
			text = ""
		}
		return plan.Statement(plan.Options{Scope: s.Scope(), Text: text}, query)
	})
	if err != nil {
		return 0, err
	} else if !p.ReturnsRows {
		return 0, sqlerr.New(sqlerr.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	var names []string
	for _, c := range p.Columns {
		names = append(names, c.Name)
	}
	if err := options.CheckColumns(names); err != nil {
		return 0, err
	}
	formats := []int16{0}
	if options.Binary {
		formats[0] = binaryFormat
	}
	writer := copyio.NewWriter(options, names)
	// A line of text is converted whole, once it is escaped.
	ofLines, ofValues := options.Encoding, charset.Encoding(0)
	if options.Binary {
		ofLines, ofValues = ofValues, ofLines
	}
	send := func(data []byte) (err error) {
		if ofLines != 0 {
			data, err = ofLines.Encode(nil, data)
		}
		if len(data) > 0 && err == nil {
			s.client.CopyData(data)
		}
		return err
	}
	s.client.CopyOutResponse(options.Binary, len(names))
	header := writer.AppendHeader(nil)
	if !options.Binary { // a binary header shares its message with the first row, or else with the trailer
		if err := send(header); err != nil {
			return 0, err
		}
		header = nil
	}
	var line []byte
	progress := monitor.Progress{Command: monitor.CopyTo}
	if n.Query == nil && len(p.Columns) > 0 {
		progress.Table = p.Columns[0].Table
	}
	rows, err := s.runPlan(p, nil, nil, sinkFunc(func(row []types.Value) (int, error) {
		line = line[:0]
		if s.execution.rows == 1 { // of this run, and all that an earlier one has sent is taken back
			line = append(line, header...)
			progress.Rows, progress.Bytes = 0, 0
		}
		if progress.Rows%copyRows == 0 {
			s.presence.showProgress(new(progress))
		}
		values, err := s.batch.encodeFor(ofValues, p.Columns, formats, row)
		if err != nil {
			return 0, err
		}
		line = writer.AppendRow(line, values)
		progress.Rows++
		progress.Bytes += int64(len(line))
		return 0, send(line)
	}))
	if err == nil {
		if rows > 0 {
			header = nil
		}
		err = send(writer.AppendTrailer(header))
		s.client.CopyDone()
	}
	return rows, err
}

// tableQuery returns the query that COPY of a table stands for.
func (ld *bulkLoader) tableQuery(n *pg.CopyStmt) (*pg.Node, error) {
	scope := ld.s.Scope()
	table, err := scope.FindTable(n.Relation.Schemaname, n.Relation.Relname)
	if err != nil {
		return nil, err
	} else if table.View != nil || table.Kind == catalog.Sequence || table.Partitioning != nil {
		return nil, sqlerr.New(sqlerr.WrongObjectType, "cannot copy from %q, which is not a table", table.Name).WithHint("Try the COPY (SELECT ...) TO variant.")
	}
	names := plan.Strings(n.Attlist)
	for _, c := range table.Columns {
		if n.Attlist == nil && c.Generated == "" {
			names = append(names, c.Name)
		}
	}
	for i, name := range names {
		if table.Named(name) < 0 {
			return nil, sqlerr.New(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", name, table.Name)
		} else if table.Columns[table.Named(name)].Generated != "" {
			return nil, sqlerr.New(sqlerr.InvalidColumnReference, "column %q is a generated column", name)
		}
		names[i] = catalog.QuoteAlways(name)
	}
	statements, err := parse.Statements("SELECT " + strings.Join(names, ", ") + " FROM " + scope.FullName(table))
	if err != nil {
		return nil, err
	}
	return statements[0].Node, nil
}
