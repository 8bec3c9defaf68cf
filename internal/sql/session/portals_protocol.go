package session

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"unicode/utf8"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// prepared is a statement whose parameters and result have been fixed.
type prepared struct {
	statement   *statement
	declared    []types.OID // by the client; 0 to be inferred
	params      []*types.Type
	columns     []exec.Output
	returnsRows bool
	simple      bool // it comes from a Query, so nobody has seen its columns yet
	noDomains   bool // declared is known to have only built-in types, so a Bind need not look at it
	checked     checkedPlan
	notation    *keptNotation // nil unless it has literals that depend on one
}

var errTransactionFailed = sqlerr.New(sqlerr.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block")

// admit refuses, in a failed transaction, all but the ways out.
func (ps *portals) admit(st *statement) error {
	if ps.s.txn.failed && st.class != classCommit && st.class != classRollback && st.class != classRollbackTo && st.class != classEmpty {
		return errTransactionFailed
	}
	return nil
}

// dropUnnamedFor ends the unnamed statement if a step replaces it. That comes first, so that a Bind never finds the
// old statement after the new one has failed.
func (ps *portals) dropUnnamedFor(st *step) {
	if st.kind == stepSimple || st.request.Kind == frontend.Parse && st.request.Statement == "" {
		ps.unnamed = prepared{}
	}
}

func (ps *portals) simple(st *step) error {
	ps.portal.close()
	if err := ps.admit(st.statement); err != nil {
		return err
	}
	ps.portal.prepared = prepared{statement: st.statement, simple: true}
	defer ps.portal.close()
	if st.literals != nil {
		if err := ps.bindLiterals(&ps.portal, st); err != nil {
			return err
		}
	}
	return ps.s.executeAndValidate(&ps.portal, st)
}

func (ps *portals) extended(st *step) error {
	s := ps.s
	switch r := st.request; r.Kind {
	case frontend.Parse:
		p, err := ps.prepare(st.statement, r.ParamOIDs)
		if err == nil {
			err = ps.name(r.Statement, p)
		}
		if err != nil {
			return err
		}
		s.client.ParseComplete()
	case frontend.Bind:
		return ps.bind(r)
	case frontend.DescribeStatement:
		return ps.describeStatement(r.Statement)
	case frontend.DescribePortal:
		p, err := ps.portalNamed(r.Portal)
		if err != nil {
			return err
		}
		return ps.describe(&p.prepared, p.formats)
	case frontend.Execute:
		p, err := ps.portalNamed(r.Portal)
		if err == nil {
			err = ps.admit(p.statement)
		}
		if err != nil {
			return err
		}
		return s.executeAndValidate(p, st)
	case frontend.CloseStatement:
		ps.forget(r.Statement)
		s.client.CloseComplete()
	case frontend.ClosePortal:
		ps.closeForClient(r.Portal)
		s.client.CloseComplete()
	}
	return nil
}

func (ps *portals) prepare(st *statement, declared []types.OID) (p prepared, err error) {
	s := ps.s
	if err := ps.admit(st); err != nil {
		return p, err
	}
	p = prepared{statement: st, declared: slices.Clone(declared)}
	p.noDomains = !slices.ContainsFunc(declared, func(oid types.OID) bool { return oid >= catalog.FirstUserID })
	if st.query != nil {
		plan, err := s.plan(st, declared, true)
		if err != nil {
			return p, err
		}
		p.params = plan.Params
		ps.keepNotation(&p, plan)
		if st.class == classQuery {
			p.columns = plan.Columns
			p.returnsRows = plan.ReturnsRows
			return p, nil
		}
	} else if len(declared) > 0 {
		p.params, err = resolved(s, func() ([]*types.Type, error) { return typesOf(s.Scope(), declared) })
		if err != nil {
			return p, err
		}
	}
	p.columns, p.returnsRows, err = s.utilityColumns(st)
	return p, err
}

// maxPrepared bounds a session's named statements, each of which keeps a plan alive.
const maxPrepared = 1 << 16

func (ps *portals) name(name string, p prepared) error {
	switch {
	case name == "":
		ps.unnamed = p
	case ps.prepared[name] != nil:
		return sqlerr.New(sqlerr.DuplicatePreparedStatement, "prepared statement %q already exists", name)
	case len(ps.prepared) >= maxPrepared:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a session may have at most %d prepared statements", maxPrepared)
	default:
		if err := ps.s.memory.keep(p.statement, p.bytesAs(name)); err != nil {
			return err
		}
		ps.prepared[name] = new(p)
		ps.s.runner.onRetry(func() { ps.remove(name) })
	}
	return nil
}

func (ps *portals) forget(name string) {
	if p := ps.prepared[name]; p != nil {
		ps.remove(name)
		ps.s.runner.onRetry(func() {
			ps.s.memory.keepAgain(p.statement, p.bytesAs(name))
			ps.prepared[name] = p
		})
	} else if name == "" {
		ps.unnamed = prepared{}
	}
}

// remove is forget for a named statement, and is not undone by a retry.
func (ps *portals) remove(name string) {
	p := ps.prepared[name]
	ps.s.memory.drop(p.statement, p.bytesAs(name))
	delete(ps.prepared, name)
	ps.recent = recentStatements{}
	if p.checked.plan != nil {
		ps.checked.forget()
	}
}

func (ps *portals) forgetAll() {
	for name := range ps.prepared {
		ps.remove(name)
	}
}

// bytesAs returns what the session holds for a statement under a name, apart from what sessions share.
func (p *prepared) bytesAs(name string) int {
	return nameBytes + len(name) + 4*len(p.declared) + 8*len(p.params)
}

func (ps *portals) preparedNamed(name string) *prepared {
	if name == "" && ps.unnamed.statement != nil {
		return &ps.unnamed
	}
	if p := ps.recent.find(name); p != nil {
		return p
	}
	p := ps.prepared[name]
	if p != nil && len(name) <= maxRecentName {
		ps.recent.add(name, p)
	}
	return p
}

func noSuchStatement(name string) error {
	if name == "" {
		return sqlerr.New(sqlerr.InvalidSQLStatementName, "unnamed prepared statement does not exist")
	}
	return sqlerr.New(sqlerr.InvalidSQLStatementName, "prepared statement %q does not exist", name)
}

// planFor returns the present plan of a prepared statement, which must still fit what the client knows.
func (ps *portals) planFor(p *prepared) (*exec.Plan, error) {
	if plan, err := ps.recallPlan(p); plan != nil || err != nil {
		return plan, err
	}
	plan, err := ps.s.plan(p.statement, p.declared, !p.simple)
	same := func(a, b *types.Type) bool { return a.Declared() == b.Declared() }
	if err == nil && slices.EqualFunc(plan.Params, p.params, same) {
		p.params = plan.Params // a row among them may be that of another table now
	} else if err == nil {
		fixed := make([]types.OID, len(p.params))
		for i, t := range p.params {
			fixed[i] = cmp.Or(t.RowOf, t.Declared())
		}
		plan, err = ps.s.plan(p.statement, fixed, true)
	}
	if err != nil || p.statement.class != classQuery {
		return plan, err
	}
	if !p.simple && !slices.EqualFunc(plan.Columns, p.columns, func(a, b exec.Output) bool {
		return a.Name == b.Name && a.Type.Declared() == b.Type.Declared() && a.Type.Mod == b.Type.Mod
	}) {
		err := sqlerr.New(sqlerr.FeatureNotSupported, "cached plan must not change result type")
		err.Routine = "RevalidateCachedQuery" // which tells a driver to prepare the statement again
		return nil, err
	}
	p.columns = plan.Columns
	p.returnsRows = plan.ReturnsRows
	ps.keepNotation(p, plan)
	return plan, nil
}

func (ps *portals) describeStatement(name string) error {
	p := ps.preparedNamed(name)
	if p == nil {
		return noSuchStatement(name)
	} else if ps.s.txn.failed && p.returnsRows {
		return errTransactionFailed
	}
	if p.returnsRows && p.statement.class == classQuery { // the schema may have changed since it was prepared
		if _, err := ps.planFor(p); err != nil {
			return err
		}
	}
	oids := make([]uint32, len(p.params))
	for i, t := range p.params {
		oids[i] = t.Declared()
	}
	ps.s.client.ParameterDescription(oids)
	return ps.describe(p, nil)
}

func (ps *portals) describe(p *prepared, formats []int16) error {
	if !p.returnsRows {
		ps.s.client.NoData()
	} else if ps.s.txn.failed {
		return errTransactionFailed
	} else {
		ps.sendColumns(p.columns, formats)
	}
	return nil
}

const binaryFormat = 1

func formatAt(formats []int16, i int) int16 {
	if len(formats) == 0 {
		return 0
	}
	return formats[min(i, len(formats)-1)]
}

func checkBind(r *frontend.Request, p *prepared) error {
	switch {
	case len(r.ParamFormats) > 1 && len(r.ParamFormats) != len(r.Params):
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message has %d parameter formats but %d parameters", len(r.ParamFormats), len(r.Params))
	case len(r.Params) != len(p.params):
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d", len(r.Params), r.Statement, len(p.params))
	case len(r.ResultFormats) > 1 && p.returnsRows && len(r.ResultFormats) != len(p.columns):
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message has %d result formats but query has %d columns", len(r.ResultFormats), len(p.columns))
	}
	for _, formats := range [][]int16{r.ParamFormats, r.ResultFormats} {
		for _, format := range formats {
			if format != 0 && format != binaryFormat {
				return sqlerr.New(sqlerr.InvalidParameterValue, "unsupported format code: %d", format)
			}
		}
	}
	return nil
}

func (ps *portals) bind(r *frontend.Request) (err error) {
	from := ps.preparedNamed(r.Statement)
	if from == nil {
		return noSuchStatement(r.Statement)
	}
	if from.statement.namesAnother {
		// Its rows are those of whatever has the name now. A name that is missing is an error only at the Execute.
		from.columns, from.returnsRows, _ = ps.s.utilityColumns(from.statement)
	}
	if err = checkBind(r, from); err == nil {
		err = ps.admit(from.statement)
	}
	if err != nil {
		return err
	}
	if from.statement.class == classQuery {
		plan, err := ps.planFor(from)
		if err != nil {
			return err
		} else if r.Statement != "" {
			ps.rememberPlan(from, plan)
		}
	}
	p := &ps.portal
	if r.Portal == "" {
		p.close()
	} else if p, err = ps.newPortal(r.Portal); err != nil {
		return err
	}
	p.prepared = *from
	p.formats = append(p.formats, r.ResultFormats...)
	if err := ps.bindValues(p, r); err != nil {
		ps.closePortal(r.Portal)
		return err
	}
	ps.s.client.BindComplete()
	return nil
}

func (ps *portals) bindValues(p *portal, r *frontend.Request) error {
	s := ps.s
	for i, data := range r.Params {
		if err := s.env.Reserve(len(data)); err != nil {
			return err
		}
		v, t, err := ps.decodeParam(p.params[i], data, formatAt(r.ParamFormats, i) == binaryFormat)
		if err != nil {
			return err
		}
		p.values = append(p.values, v)
		p.noteType(i, t)
		if t.FollowsCatalog() || t.Base() == types.RegClass {
			s.pin.Keep() // the value was looked up in the catalog, and will not be again
		}
	}
	reserved := s.account.ReleaseScratch()
	if !p.noDomains {
		if err := s.checkDomains(p.declared, p.values); err != nil {
			return err
		}
	}
	if r.Portal != "" {
		return s.memory.keepPortal(r.Portal, p)
	} else if reserved < streamBytes {
		return nil
	}
	p.bytes = exec.SizeOf(p.values)
	return s.memory.recount(0)
}

// decodeParam returns a parameter's value, and the type by which it was read.
func (ps *portals) decodeParam(t *types.Type, data []byte, binary bool) (v types.Value, now *types.Type, err error) {
	if !t.FollowsCatalog() {
		v, err = ps.decodeFromClient(t, data, binary)
		return v, t, err
	}
	v, err = resolved(ps.s, func() (types.Value, error) {
		now = ps.s.pin.Snapshot().Present(t)
		return ps.decodeFromClient(now, data, binary)
	})
	return v, now, err
}

func (ps *portals) decodeFromClient(t *types.Type, data []byte, binary bool) (types.Value, error) {
	if from := ps.s.settings.current.Encoding; from != 0 {
		var err error
		if data, err = convertValue(from.Decode, t, data, binary); err != nil {
			return types.Null, err
		}
	}
	return ps.decode(t, data, binary)
}

// decode reads a value from the client. It reserves the memory of one that is much larger than its bytes, as 1e100000 is.
func (ps *portals) decode(t *types.Type, data []byte, binary bool) (types.Value, error) {
	const usualGrowth = 256
	v, err := ps.decodeUncounted(t, data, binary)
	if err != nil || v.Kind() != types.KindNumeric && v.Kind() != types.KindJSONB && v.Kind() != types.KindList {
		return v, err
	}
	if growth := v.Size() - len(data); growth > usualGrowth {
		err = cmp.Or(ps.s.env.Interrupted(), ps.s.env.Reserve(growth))
	}
	return v, err
}

func (ps *portals) decodeUncounted(t *types.Type, data []byte, binary bool) (types.Value, error) {
	switch {
	case data == nil:
		return types.Null, nil
	case binary:
		return t.Receive(&ps.s.env, data)
	case !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0:
		return types.Null, sqlerr.New(sqlerr.CharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\"")
	}
	return t.Parse(&ps.s.env, string(data))
}

// output is the session's room for encoding answers.
type output struct {
	scratch []byte
	ends    []int
	values  [][]byte
	row     []types.Value
	fields  []frontend.Field
	// lastComplete is where in the client's buffer the last CommandComplete starts, or -1.
	lastComplete int
	flushes      int
	unsentFrom   int // where in the client's buffer the running step's answers begin
}

func (ps *portals) sendColumns(columns []exec.Output, formats []int16) {
	ps.s.out.fields = ps.s.out.fields[:0]
	for i, c := range columns {
		ps.s.out.fields = append(ps.s.out.fields, frontend.Field{
			Name: c.Name, TableOID: c.Table, Column: int16(c.Column),
			TypeOID: c.Type.Declared(), Size: c.Type.Size, Modifier: c.Type.Mod, Format: formatAt(formats, i),
		})
	}
	ps.s.client.RowDescription(ps.s.out.fields)
}

// encode returns a row's values as the client gets them, valid until the next call.
func (ps *portals) encode(columns []exec.Output, formats []int16, row []types.Value) (_ [][]byte, err error) {
	o := &ps.s.out
	if o.scratch == nil || cap(o.scratch) > 64<<10 {
		o.scratch = make([]byte, 0, 256)
	}
	o.scratch = o.scratch[:0]
	o.ends = o.ends[:0]
	o.values = o.values[:0]
	for i, v := range row {
		switch {
		case v.IsNull():
		case formatAt(formats, i) == binaryFormat:
			o.scratch = columns[i].Type.AppendBinary(o.scratch, v)
		default:
			o.scratch, err = columns[i].Type.AppendText(&ps.s.env, o.scratch, v)
		}
		if v.Kind() == types.KindList {
			ps.s.account.ReleaseScratch()
		}
		if err != nil {
			return nil, err
		}
		o.ends = append(o.ends, len(o.scratch))
	}
	start := 0
	for i, end := range o.ends {
		o.values = append(o.values, nil)
		if !row[i].IsNull() {
			o.values[i] = o.scratch[start:end]
		}
		start = end
	}
	return o.values, nil
}

// sendDataRow puts a row in the client's buffer.
func (ps *portals) sendDataRow(columns []exec.Output, formats []int16, row []types.Value) error {
	values, err := ps.s.batch.encodeFor(ps.s.settings.current.Encoding, columns, formats, row)
	if err == nil {
		ps.s.client.DataRow(values)
	}
	return err
}

const (
	// streamBytes is how much is buffered before it is sent, and holdBytes how much an optimistic attempt holds.
	streamBytes = 64 << 10
	holdBytes   = 1 << 20
)

// stream sends what has been buffered, if that is much. After that the transaction cannot be run again.
func (ps *portals) stream() error {
	s := ps.s
	switch buffered := s.client.Buffered(); {
	case buffered < streamBytes, s.runner.provisional() && buffered < holdBytes:
		return nil
	case s.runner.provisional():
		return errTooMuchToHold
	}
	if err := s.validate(); err != nil {
		return err
	}
	s.pin.Keep() // the client has these rows even if the statement fails, and the transaction returns to a savepoint
	s.keepReads()
	s.runner.letAnswersStand()
	s.out.lastComplete = -1
	s.out.unsentFrom = 0
	s.out.flushes++
	s.batch.noteLost(s.runner.awaitOutside(s.client.Flush))
	return s.batch.lost
}

func (ps *portals) complete(tag string) {
	ps.s.out.lastComplete = ps.s.client.Buffered()
	ps.s.client.CommandComplete(tag)
}

// countedTag returns "UPDATE 3" and the like, without allocating for the commonest.
func countedTag(command string, rows int64) string {
	var small []string
	switch command {
	case "CALL", "DO", "NOTIFY":
		return command
	case "SELECT":
		small = []string{"SELECT 0", "SELECT 1"}
	case "UPDATE":
		small = []string{"UPDATE 0", "UPDATE 1"}
	case "INSERT":
		small = []string{"INSERT 0 0", "INSERT 0 1", "INSERT 0 2", "INSERT 0 3"}
		command = "INSERT 0"
	}
	if rows < int64(len(small)) {
		return small[rows]
	}
	return command + " " + strconv.FormatInt(rows, 10)
}

// restoreUnnamed replaces the unnamed statement with one whose memory has already been counted.
func (ps *portals) restoreUnnamed(p prepared) { ps.unnamed = p }

// adopt names a statement that a shipped transaction has prepared. Its answers stand, so this cannot be refused.
func (ps *portals) adopt(name string, p prepared) {
	ps.s.memory.keepAgain(p.statement, p.bytesAs(name))
	ps.prepared[name] = new(p)
}
