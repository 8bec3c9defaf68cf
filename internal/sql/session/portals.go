package session

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	planner "regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// portals keeps a session's prepared statements, portals and cursors, and encodes their rows for the client. The named
// portals end with their transaction, so they are in transaction.portals.
type portals struct {
	s        *Session
	prepared map[string]*prepared // by name
	recent   recentStatements
	checked  checkedPlans
	unnamed  prepared
	portal   portal // the unnamed one

	heldCursors    map[string]*portal // WITH HOLD, whose transactions have committed
	fetching       []*cursor          // that the running step reads from
	made           int                // numbers the named portals
	unnamedCursors int                // that routines have opened
}

// portal is a statement with the values of its parameters. A cursor is one too.
type portal struct {
	prepared
	values  []types.Value
	readAs  []*types.Type // of those values whose types follow the catalog, or nil: see portals_params.go
	formats []int16
	done    bool
	cursor  *cursor // once it is being read a part at a time
	depth   int     // how many savepoints there were when it was made
	number  int     // in the order in which the session has made them
	hold    bool
	// overtaken says that it could not be started when another statement ran before it, and writes where the
	// transaction's writes stood then.
	overtaken bool
	writes    kv.Savepoint

	template   *step             // if values are the literals of a Query: see portals_literals.go
	filledFrom *catalog.Snapshot // the catalog with which those were read
	bytes      int               // of the unnamed portal's values
	onClose    func()            // stops counting a named portal's memory
}

func (p *portal) close() {
	if p.cursor != nil {
		p.cursor.close()
	}
	if p.onClose != nil {
		p.onClose()
	}
	clear(p.values)
	*p = portal{values: p.values[:0], formats: p.formats[:0]}
}

// maxPortals bounds the named portals of a session, each of which may hold a running query.
const maxPortals = 4096

func (ps *portals) newPortal(name string) (*portal, error) {
	s := ps.s
	if _, err := ps.portalNamed(name); err == nil {
		return nil, sqlerr.New(sqlerr.DuplicateCursor, "cursor %q already exists", name)
	} else if len(s.txn.portals)+len(ps.heldCursors) >= maxPortals {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "a session may have at most %d cursors", maxPortals)
	}
	if s.txn.portals == nil {
		s.txn.portals = map[string]*portal{}
	}
	ps.made++
	s.txn.portals[name] = &portal{depth: len(s.txn.savepoints), number: ps.made}
	return s.txn.portals[name], nil
}

func (ps *portals) portalNamed(name string) (*portal, error) {
	if name == "" && ps.portal.statement != nil {
		return &ps.portal, nil
	} else if p := ps.s.txn.portals[name]; p != nil {
		return p, nil
	} else if p := ps.heldCursors[name]; p != nil {
		return p, nil
	}
	return nil, sqlerr.New(sqlerr.InvalidCursorName, "cursor %q does not exist", name)
}

func (ps *portals) closePortal(name string) {
	if p, err := ps.portalNamed(name); err == nil {
		p.close()
		delete(ps.s.txn.portals, name)
		delete(ps.heldCursors, name)
	}
}

// closeForClient is closePortal for CLOSE, which must not fail. A cursor that may not be closed yet only loses its name.
// So the commit is refused, unless the transaction first returns to a savepoint from before the cursor.
func (ps *portals) closeForClient(name string) {
	open := ps.s.txn.portals
	if p := open[name]; p != nil && p.mayClose() != nil {
		delete(open, name)
		open[fmt.Sprint("\x00", p.number)] = p
	} else {
		ps.closePortal(name)
	}
}

func (ps *portals) closeHeldCursors() {
	for name := range ps.heldCursors {
		ps.closePortal(name)
	}
}

// noteReader is called when a cursor is opened, and when the client itself reads from it.
func (ps *portals) noteReader(c *cursor) error {
	if c.next == nil {
		return nil
	}
	c.reader = ps.s.login.roleID()
	c.definer = ps.s.login.definer
	c.settings = ps.s.settings.current
	return c.keptSetting.Cover(c.account, c.settings.Bytes())
}

// asReader runs a cursor's query for somebody other than its client: a write that needs it to end, or a routine. The
// query is the client's, so it gets neither the rights nor the settings of a routine, nor those of another role.
func (ps *portals) asReader(c *cursor, run func() error) error {
	s := ps.s
	if c == nil || c.next == nil || s.routines.scopedRoutines == 0 && s.login.roleID() == c.reader {
		return run()
	}
	definer, values := s.login.definer, s.settings.current
	zone, styles := s.env.Zone, s.env.Styles
	defer func() {
		s.login.setDefiner(definer)
		s.settings.current = values
		s.env.Zone, s.env.Styles = zone, styles
	}()
	s.login.setDefiner(c.definer)
	s.settings.current = c.settings
	s.env.Zone, s.env.Styles = c.settings.Zone, c.settings.Styles
	return run()
}

func (ps *portals) newCursor(p *portal, command string) *cursor {
	rows := keptRows{account: &ps.s.account, share: budget.Share{Small: p.hold}}
	return &cursor{command: command, keptRows: rows, keptSetting: budget.Share{Small: true}}
}

// openCursor starts a portal's query, of which so many rows are sure to be fetched.
func (ps *portals) openCursor(p *portal, asked int) error {
	s := ps.s
	return s.replanning(func() error {
		plan, err := s.currentPlan(p)
		if err == nil {
			err = s.beginQuery(plan)
		}
		if err != nil {
			return err
		}
		p.columns = plan.Columns
		p.returnsRows = true
		if first, finish := p.stages(plan); finish != nil {
			return ps.openInStages(p, first, finish)
		}
		// A claim reads outside the transaction, and so never has to start again.
		claims := plan.Claims != nil && plan.Targets == nil && asked > 0 && !s.txn.hasWrites()
		if plan.Writes != "" && !claims || plan.Volatile || plan.Calls {
			before := s.savepoint("").writes
			rows, readAhead, err := ps.collectAhead(withLockedKeys(plan), p.values)
			if err != nil {
				return err
			} else if plan.Calls && !p.statement.mayWrite && rows.Len() > int64(asked) && s.savepoint("").writes != before {
				rows.Close()
				return errWroteAhead()
			}
			if err := ps.cursorOverQueue(p, plan.Command, rows); err != nil {
				return err
			}
			p.cursor.readAhead = readAhead
			p.cursor.watchLockedRows(s, plan)
			return nil
		}
		if plan.Stored() {
			s.Txn() // which settles the time that it reads, though it may come to its tables only later
		}
		c := ps.newCursor(p, plan.Command)
		c.spilling = ps.s.Spilling()
		run := ps.s.newContext()
		if claims {
			c.claiming = run
			c.expect(asked)
		}
		c.next, c.stop = iter.Pull2(ps.lazily(run, plan, p.values))
		if err := ps.noteReader(c); err != nil {
			c.close()
			return err
		}
		// A stale catalog shows at the first row.
		if err := s.confirmed(c.readAheadTo(1)); err != nil {
			c.close()
			return err
		}
		p.cursor = c
		return nil
	})
}

// stages is plan.InStages for a query that a cursor can finish a row at a time, as it is fetched. One that locks cannot
// be finished so, nor can one that calls a routine, unless each fetch is a statement of its own.
func (p *portal) stages(plan *exec.Plan) (first, finish *exec.Plan) {
	if plan.Writes != "" || plan.Calls && p.statement.node.GetDeclareCursorStmt() == nil {
		return plan, nil
	}
	return planner.InStages(plan)
}

// errWroteAhead says that we have called a function for all rows, which PostgreSQL calls only for those fetched.
func errWroteAhead() error {
	return sqlerr.Unsupported("fetching a part at a time from a query that calls a function which writes")
}

func (ps *portals) openInStages(p *portal, first, finish *exec.Plan) error {
	finish.Notation = cmp.Or(finish.Notation, new(ps.s.env.Notation())) // it runs anew for each row
	before := ps.s.savepoint("").writes
	rows, readAhead, err := ps.collectAhead(first, p.values)
	if err != nil {
		return err
	} else if first.Calls && rows.Len() > 0 && ps.s.savepoint("").writes != before {
		rows.Close()
		return errWroteAhead()
	}
	err = ps.cursorInStages(p, rows, finish, slices.Clone(p.values))
	p.cursor.readAhead = readAhead
	return err
}

// outdateCursors tells the cursors that have called routines early of a plan that writes.
func (ps *portals) outdateCursors(plan *exec.Plan) {
	for _, p := range ps.s.txn.portals {
		if p.cursor != nil && p.cursor.readAhead != nil {
			p.cursor.readAhead.NoteWrites(plan)
		}
	}
}

// cursorInStages gives a portal a cursor that finishes each of some rows when it is fetched.
func (ps *portals) cursorInStages(p *portal, rows *exec.RowQueue, finish *exec.Plan, params []types.Value) error {
	c := ps.newCursor(p, finish.Command)
	p.cursor = c
	c.staged = true
	c.spilling = ps.s.Spilling()
	c.besides = exec.SizeOf(params) + rows.Memory()
	c.stop = rows.Close
	c.next = func() (row []types.Value, err error, ok bool) {
		for rows.Len() > 0 && !ok && err == nil {
			if row, err = rows.Pop(); err == nil {
				row, ok, err = ps.finishRow(c, finish, params, row)
			}
		}
		return row, err, ok || err != nil
	}
	return cmp.Or(c.cover(), ps.noteReader(c))
}

// finishRow runs the second stage of a cursor's query for one row, which its condition may reject.
func (ps *portals) finishRow(
	c *cursor, finish *exec.Plan, params, input []types.Value,
) (row []types.Value, ok bool, err error) {
	run := ps.s.newContext()
	if c.fetcher != nil {
		if run, err = c.fetcher.Inner(true); err != nil {
			return nil, false, err
		}
	}
	run.Params = params
	run.OfCursor = finish
	c.running = true
	defer func() { c.running = false }()
	err = run.Run(finish, input, func() error {
		ok = true
		for _, column := range finish.Columns {
			row = append(row, run.Value(column.Slot))
		}
		return nil
	})
	if err == nil && finish.Calls && c.fetcher == nil {
		err = ps.s.placer.Apply()
	}
	return row, ok, err
}

// startBoundPortals starts the queries that have been bound and not yet executed, since another statement is about to
// run. A portal shows the rows as they were when it was bound.
func (ps *portals) startBoundPortals(before *portal) error {
	for _, p := range ps.s.txn.portals {
		if err := ps.startBound(p, before); err != nil {
			return err
		}
	}
	return ps.startBound(&ps.portal, before)
}

// mayOvertake reports whether a statement may change the rows that a bound query reads, or what its names mean.
func (ps *portals) mayOvertake(p *portal) bool {
	node := p.statement.node
	if set := node.GetVariableSetStmt(); set != nil {
		resolvesNames := []string{"", "search_path", "role", "session_authorization"} // the first is RESET ALL
		name := strings.ToLower(set.Name)
		return slices.Contains(resolvesNames, name) || strings.HasPrefix(name, "regionfast.")
	} else if p.statement.class == classQuery {
		plan, err := ps.planFor(&p.prepared)
		return err != nil || plan.Writes != "" || plan.Calls
	}
	return !p.statement.housekeeping && node.GetTransactionStmt() == nil && node.GetVariableShowStmt() == nil
}

func (ps *portals) startBound(p, before *portal) error {
	if p.done || p.overtaken || p.cursor != nil || p.statement == nil || p.statement.class != classQuery ||
		!ps.mayOvertake(before) {
		return nil
	}
	plan, err := ps.planFor(&p.prepared)
	if err != nil || plan.Command != "SELECT" || plan.Targets != nil || !plan.Stored() && !plan.Calls {
		return nil // its own Execute will report the error; and one that writes begins only then
	}
	if _, finish := p.stages(plan); plan.Writes != "" || plan.Effects && finish == nil {
		p.overtaken = plan.Stored()
		p.writes = ps.s.savepoint("").writes
		return nil
	}
	p.done = true
	err = ps.openCursor(p, 0)
	if isOwnError(err) && p.cursor == nil { // it belongs to the first fetch
		p.cursor = ps.newCursor(p, plan.Command)
		p.cursor.err = err
		return nil
	}
	return err
}

// mayStart fails if a portal would see what has been written since it was bound.
func (ps *portals) mayStart(p *portal) error {
	if p.overtaken && p.writes != ps.s.savepoint("").writes {
		return sqlerr.Unsupported("a write between the Bind and the Execute of a query that locks or has effects")
	}
	return nil
}

func (p *portal) mayClose() error {
	if p.cursor != nil && p.cursor.overran {
		return exec.ErrOverran()
	}
	return nil
}

func (ps *portals) cursorOver(p *portal, command string, rows [][]types.Value) error {
	p.cursor = ps.newCursor(p, command)
	for _, row := range rows {
		if err := p.cursor.keep(row); err != nil {
			return err
		}
	}
	return nil
}

var errCursorClosed = errors.New("the cursor was closed")

func (ps *portals) lazily(run *exec.Context, plan *exec.Plan, params []types.Value) iter.Seq2[[]types.Value, error] {
	run.Params = slices.Clone(params)
	run.OfCursor = plan
	return func(yield func([]types.Value, error) bool) {
		var resumeLookups func()
		fetchersRules := run.Env.Rules // the query keeps its own, and the transaction's may change between two fetches
		err := run.Run(plan, nil, func() error {
			if resumeLookups == nil {
				resumeLookups = ps.s.login.pauseLookups()
			}
			row := make([]types.Value, len(plan.Columns))
			for i, c := range plan.Columns {
				row[i] = run.Value(c.Slot)
			}
			ps.s.keepReads()
			ownRules := run.Env.Rules
			run.Env.Rules = fetchersRules
			isWanted := yield(row, nil)
			fetchersRules, run.Env.Rules = run.Env.Rules, ownRules
			if !isWanted {
				return errCursorClosed
			}
			resumeLookups()
			return nil
		})
		run.Env.Rules = fetchersRules
		if err == errCursorClosed {
			return
		}
		ps.s.keepReads() // they show that there are no more rows
		if err != nil {
			yield(nil, err)
		}
	}
}

func (ps *portals) drainPortals() error {
	for _, p := range ps.s.txn.portals {
		if err := ps.asReader(p.cursor, p.cursor.drain); err != nil {
			return err
		}
	}
	return ps.asReader(ps.portal.cursor, ps.portal.cursor.drain)
}

func (ps *portals) drainHeldPortals() error {
	for _, p := range ps.s.txn.portals {
		if err := p.mayClose(); err != nil {
			return err
		}
		p.hold = p.hold && !p.cursor.failed
		if p.hold {
			if err := ps.asReader(p.cursor, p.cursor.runToEnd); err != nil {
				return err
			}
			if err := ps.s.login.confirmLookups(); err != nil { // no statement follows that would
				return err
			}
		}
	}
	return nil
}

// mayBeReading reports whether a named portal may have begun to read. A lone one with no cursor is just being opened.
func (ps *portals) mayBeReading() bool {
	for _, p := range ps.s.txn.portals {
		return p.cursor != nil || len(ps.s.txn.portals) > 1
	}
	return false
}

func (ps *portals) keepHeldPortals() {
	for name, p := range ps.s.txn.portals {
		if p.hold {
			if ps.heldCursors == nil {
				ps.heldCursors = map[string]*portal{}
			}
			ps.heldCursors[name] = p
			delete(ps.s.txn.portals, name)
		}
	}
}

// beginFetch comes before the client's own read from a cursor.
func (ps *portals) beginFetch(c *cursor, name string) error {
	if c.failed {
		return errCannotRun(name)
	}
	ps.fetching = append(ps.fetching, c)
	return ps.noteReader(c)
}

// endStep takes the error that a step has ended with, or nil. The cursor of one that has failed may have passed rows
// which its client never gets.
func (ps *portals) endStep(err error) {
	for _, c := range ps.fetching {
		c.failed = err != nil
	}
	ps.fetching = slices.Delete(ps.fetching, 0, len(ps.fetching))
}

// resume sends a portal's next rows, as many as an Execute asks for.
func (ps *portals) resume(p *portal, at *step) error {
	c, limit := p.cursor, at.request.MaxRows
	if err := ps.beginFetch(c, at.request.Portal); err != nil {
		return err
	}
	c.expect(limit)
	sent := int64(0)
	for ; limit == 0 || sent < int64(limit); sent++ {
		row, ok, err := c.moveTo(c.position + 1)
		if err != nil {
			return err
		} else if !ok {
			if c.command == "SHOW" || c.command == "EXPLAIN" {
				ps.complete(c.command)
			} else {
				ps.complete(countedTag(c.command, sent))
			}
			return nil
		}
		if err := ps.sendRow(p, row); err != nil {
			return err
		}
	}
	ps.s.out.lastComplete = ps.s.client.Buffered()
	ps.s.client.PortalSuspended()
	return nil
}

// sendRow sends a row of a cursor.
func (ps *portals) sendRow(p *portal, row []types.Value) error {
	if err := ps.s.memory.makeRoomForRow(row); err != nil {
		return err
	}
	if err := ps.sendDataRow(p.columns, p.formats, row); err != nil {
		return err
	}
	return ps.stream()
}

// The bits of DeclareCursorStmt.Options.
const (
	cursorBinary   = 0x1
	cursorScroll   = 0x2
	cursorNoScroll = 0x4
	cursorHold     = 0x20
)

// sendRows sends the result of a statement that is not a query.
func (ps *portals) sendRows(p *portal, at *step, command string, rows [][]types.Value) error {
	if err := ps.cursorOver(p, command, rows); err != nil {
		return err
	}
	if p.simple {
		ps.sendColumns(p.columns, p.formats)
	}
	return ps.resume(p, at)
}
