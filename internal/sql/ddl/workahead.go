package ddl

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// An index or a constraint on tables that nobody is writing needs no steps, and need not hold the turn to change the
// catalog while it works on their rows. A statement that is a transaction by itself does that work ahead:
//
//	rehearse it on a copy of the catalog --> do the tasks that it has come to --> take the turn, and run it
//	                                         (loads, and checks of parents)       with their results
//
// The transaction relies on all the rows that the tasks have read, so it commits only if the tables have stayed at rest.
// Small tables have no tasks, and are read by the transaction itself.
//
// A rewrite keeps its table's writers out in any case. So that of a large table does not wait for it to be at rest, but
// locks it as LOCK TABLE would, and then works ahead too. It does so as the first statement of a transaction block too.

// Ahead is the work that has been done for a statement before its turn.
type Ahead struct {
	rehearsing bool
	in         *catalog.Snapshot // the catalog of the rehearsal
	atRest     []catalog.ID
	large      map[catalog.ID]bool
	tasks      []*task
	reads      []*catalog.Table // whose rows the tasks read

	mayLock   bool         // the statement may rewrite tables
	locks     bool         // it keeps the writers of atRest out
	rewritten []catalog.ID // the large tables, in its rehearsal
	inTurn    int          // how many of those are left to the statement's own commit
}

// task is some work on the rows of large tables.
type task struct {
	about string            // all that its result depends on, but for those rows, types and routines
	in    *catalog.Snapshot // as the rehearsal had it by then
	work  func() (number uint32, _ error)

	number uint32 // of the space or the index that it has filled
	err    error  // if a row is at fault
}

// errNotAhead ends a rehearsal.
var errNotAhead = errors.New("the statement's work cannot be done ahead")

var errAheadInVain = fmt.Errorf("%w: a table was altered while its rows were being read", kv.ErrConflict)

// MayWorkAhead reports whether WorkAhead takes a statement.
func MayWorkAhead(n *pg.Node) bool {
	if _, ok := Online(n); ok {
		return !n.GetIndexStmt().GetConcurrent() // which asks that even the rarest writer be spared
	}
	return addsPrimaryKey(n) || MayRewriteColumns(n)
}

func addsPrimaryKey(n *pg.Node) bool {
	commands := n.GetAlterTableStmt().GetCmds()
	return len(commands) == 1 &&
		commands[0].GetAlterTableCmd().GetDef().GetConstraint().GetContype() == pg.ConstrType_CONSTR_PRIMARY
}

// MayRewriteColumns reports whether a statement only changes types and defaults, or adds one column that a function fills.
func MayRewriteColumns(n *pg.Node) (may bool) {
	commands := n.GetAlterTableStmt().GetCmds()
	for _, node := range commands {
		switch command := node.GetAlterTableCmd(); command.GetSubtype() {
		case pg.AlterTableType_AT_AlterColumnType:
			may = true
		case pg.AlterTableType_AT_AddColumn:
			parse.Each(node, func(*pg.FuncCall) { may = true })
			parse.Each(node, func(c *pg.Constraint) { may = may || c.Contype == pg.ConstrType_CONSTR_GENERATED })
			return may && len(commands) == 1
		case pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_DropNotNull:
		default:
			return false
		}
	}
	return may
}

// WorkAhead returns nil if the statement must be run in the ordinary way. That is also how most errors are found.
func WorkAhead(s Session, n *pg.Node) (*Ahead, error) {
	r := &rehearsal{Session: s, scope: s.Scope()}
	r.scope.Snapshot = s.Committed()
	a := &Ahead{rehearsing: true, in: s.Committed(), large: map[catalog.ID]bool{}}
	a.locks = MayRewriteColumns(n)
	a.mayLock = a.locks || addsPrimaryKey(n)
	r.ahead = a
	if _, err := a.Finish(r, n); err != nil || a.atRest == nil {
		return nil, s.Env().Context.Err()
	}
	if a.locks {
		if !a.onlyRewrites() {
			return nil, nil
		} else if err := a.keepWritersOut(s); err != nil {
			return nil, err
		}
	}
	if a.reads != nil {
		if err := s.RelyOn(a.reads...); err != nil {
			return nil, err
		}
	}
	for _, t := range a.tasks {
		r.Change(t.in)
		t.err = do(r, func(*change) { t.number = must(t.work()) })
		if t.err == errNotAhead {
			return nil, nil
		} else if _, ofSomeRow := t.err.(*sqlerr.Error); ofSomeRow {
			break
		} else if t.err != nil {
			return nil, t.err
		}
	}
	a.rehearsing = false
	return a, nil
}

// onlyRewrites reports whether the statement rewrites large tables, each once, and has no other task. That would read a
// table before its rewrite had filled it.
func (a *Ahead) onlyRewrites() bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(a.rewritten)))
	return len(distinct) > 0 && len(distinct) == len(a.tasks)+a.inTurn
}

// putsOffRewrite reports whether this is the rehearsal of a statement that will lock a table, and then rewrite it in one
// commit. The turn is then held for that commit, but not while the table's writers finish.
func (d *change) putsOffRewrite(t *catalog.Table) bool {
	a := d.ahead
	if a == nil || !a.rehearsing || !a.locks {
		return false
	}
	a.rewritten = append(a.rewritten, t.ID)
	a.inTurn++
	return true
}

// keepWritersOut locks the tables that are to be at rest, and fails if one has been altered during the wait for that.
func (a *Ahead) keepWritersOut(s Session) error {
	var tables []*catalog.Table
	for _, id := range a.atRest {
		tables = append(tables, catalog.Get[*catalog.Table](a.in, id))
	}
	if err := s.LockOutWriters(tables); err != nil {
		return err
	} else if slices.ContainsFunc(tables, func(t *catalog.Table) bool { return !s.Committed().Has(t) }) {
		return errAheadInVain
	}
	return nil
}

// Locks reports whether the transaction has locked tables for the work, so that no other can run its statement.
// The receiver may be nil.
func (a *Ahead) Locks() bool { return a != nil && a.locks }

// Finish runs the statement, in the same transaction, once that has the turn. It reports whether the change may commit
// gently, which it may if no rows have moved. The receiver may be nil.
func (a *Ahead) Finish(s Session, n *pg.Node) (gently bool, err error) {
	run, _ := handler(n)
	err = do(s, func(d *change) {
		d.ahead = a
		run(d)
		if a == nil {
			return
		}
		gently = !a.locks
		for _, t := range d.tables() {
			if was := catalog.Get[*catalog.Table](d.before.Snapshot, t.ID); was != t {
				gently = gently && was != nil && t.Kind == catalog.Stored && was.Primary.Number == t.Primary.Number
				d.edit(t.ID, func(t *catalog.Table) { t.Demands++ })
			}
		}
	})
	return gently, err
}

// ReliesOn returns the keys that must have stayed as they were, for the work to stand. The receiver may be nil.
func (a *Ahead) ReliesOn() (sets []kv.KeySet) {
	for i := 0; a != nil && i < len(a.reads); i++ {
		sets = append(sets, kv.KeySet{Span: a.reads[i].Primary.Span(), Only: a.reads[i].Primary.TableFilter()})
	}
	return sets
}

// IsBrief reports whether a statement is one that a parallel restore sends many of, and that touches no row.
func IsBrief(n *pg.Node) bool {
	return n.GetAlterTableStmt().GetObjtype() == pg.ObjectType_OBJECT_INDEX || n.GetCreateTrigStmt() != nil ||
		n.GetCommentStmt() != nil
}

// rehearsal is a session in which a statement has no effect.
type rehearsal struct {
	Session
	scope catalog.Scope
	ahead *Ahead
}

func (r *rehearsal) Scope() catalog.Scope            { return r.scope }
func (r *rehearsal) Change(next *catalog.Snapshot)   { r.scope.Snapshot = next }
func (r *rehearsal) Committed() *catalog.Snapshot    { return r.ahead.in }
func (*rehearsal) Announce(*catalog.Snapshot) error  { return errNotAhead }
func (*rehearsal) Apart(func(Session) error) error   { return errNotAhead }
func (*rehearsal) RunOn(*exec.Plan, []kv.Pair) error { return nil }
func (*rehearsal) Notice(*sqlerr.Error)              {}
func (*rehearsal) Warning(*sqlerr.Error)             {}
func (*rehearsal) Strand(*catalog.Table)             {}
func (*rehearsal) SplitEdit()                        {}

// Run refuses a plan that would hold the turn for long.
func (r *rehearsal) Run(p *exec.Plan, _ func([]types.Value) error) error {
	if p.UsesRoutine || slices.ContainsFunc(p.Scans, func(t *catalog.Table) bool { return r.ahead.isLarge(r, t) }) {
		return errNotAhead
	}
	return nil
}

func (a *Ahead) isLarge(s Session, t *catalog.Table) bool {
	large, known := a.large[t.ID]
	if !known {
		large = t.Kind == catalog.Stored && t.Partitioning == nil && must(s.Large(t))
		a.large[t.ID] = large
	}
	return large
}

func (d *change) isLarge(t *catalog.Table) bool {
	if d.ahead != nil {
		return d.ahead.isLarge(d, t)
	}
	return must(d.Large(t))
}

// expectAtRest ends a rehearsal if others are changing a table, or are writing it and cannot be locked out.
func (d *change) expectAtRest(t *catalog.Table) {
	a := d.ahead
	if !a.rehearsing || slices.Contains(a.atRest, t.ID) {
		return
	}
	isOfTable := func(job Job) bool { return job.Table == t.ID || job.Parent == t.ID }
	committed := catalog.Get[*catalog.Table](a.in, t.ID)
	if committed == nil || t.PendingElements != nil || t.Withholding != nil || d.temporary(t) ||
		slices.ContainsFunc(Unfinished(a.in), isOfTable) {
		check(errNotAhead)
	}
	if !a.locks && t.Partitioning == nil && must(d.IsWritten(committed)) {
		if !a.mayLock {
			check(errNotAhead)
		}
		a.locks = true
	}
	a.atRest = append(a.atRest, t.ID)
}

// doneAhead returns the result of a task. A rehearsal only notes the task, and gets zero. mayCall is false only if the
// task is known to use no routine.
func (d *change) doneAhead(about []any, mayCall bool, reads []*catalog.Table, work func() (uint32, error)) (uint32, error) {
	a := d.ahead
	text := string(must(json.Marshal(append(about, mayCall, d.Scope().Leaps(), d.Scope().Rules()))))
	if a.rehearsing {
		a.tasks = append(a.tasks, &task{about: text, in: d.Scope().Snapshot, work: work, err: errAheadInVain})
		a.reads = append(a.reads, reads...)
		return 0, nil
	}
	done := first(a.tasks, func(t *task) bool { return t.about == text })
	if done == nil || !slices.Equal(userTypes(a.in), userTypes(d.Committed())) ||
		mayCall && !slices.Equal(catalog.All[*catalog.Routine](a.in), catalog.All[*catalog.Routine](d.Committed())) {
		return 0, errAheadInVain
	}
	if done.err != nil {
		check(d.RelyOn()) // which fails if the rows that it has seen were not all there at once
	}
	return done.number, done.err
}

// layoutOf returns what says where a table's rows are, and what they mean.
func layoutOf(t *catalog.Table) []any {
	layout := []any{t.ID, t.Space, entriesOf(t.Primary)}
	for _, c := range t.Columns {
		layout = append(layout, c)
	}
	return layout
}

// entriesOf returns an index without its names, which depend on the other changes of the catalog.
func entriesOf(x *catalog.Index) catalog.Index {
	bare := *x
	bare.ID, bare.ConstraintID, bare.Model, bare.Name, bare.Comment = 0, 0, 0, "", ""
	return bare
}

// rewriteAhead calls load, which runs a plan, or has that done ahead if the statement works so.
func (d *change) rewriteAhead(old, t *catalog.Table, p *exec.Plan, load func() (uint32, error)) (space uint32, _ error) {
	if d.ahead == nil {
		return load()
	}
	if d.ahead.rehearsing {
		d.ahead.rewritten = append(d.ahead.rewritten, t.ID)
	}
	about := []any{"rewrite", layoutOf(old), layoutOf(t), t.Checks}
	for _, x := range t.Indexes {
		about = append(about, entriesOf(x))
	}
	return d.doneAhead(about, p.UsesRoutine, []*catalog.Table{old}, load)
}

// fillIndexAhead is fillIndex for a large table. The index gets the number of a load.
func (d *change) fillIndexAhead(t *catalog.Table, index *catalog.Index) {
	renumber := func(number uint32) (*catalog.Table, *catalog.Index) {
		t := d.edit(t.ID, func(t *catalog.Table) {
			t.LastIndex--
			t.Index(index.ID).Number = number
		})
		return t, t.Index(index.ID)
	}
	wanted := entriesOf(index)
	wanted.Number = 0
	number := must(d.doneAhead([]any{"index", layoutOf(t), wanted}, true, []*catalog.Table{t}, func() (uint32, error) {
		number := must(d.BeginIndexLoad(t))
		d.loadIndex(renumber(number))
		return number, nil
	}))
	if !d.ahead.rehearsing {
		renumber(number)
	}
}

// vetKeyAhead is vetKey.
func (d *change) vetKeyAhead(child *catalog.Table, key *catalog.ForeignKey) {
	parent := d.table(key.Parent)
	for _, t := range append(d.Scope().Tree(parent), child) {
		d.expectAtRest(t)
	}
	if !d.isLarge(child) || parent.Partitioning != nil {
		d.checkParents(child, key)
		return
	}
	about := []any{"parents", layoutOf(child), layoutOf(parent), entriesOf(parent.Index(key.ParentIndex)),
		key.Columns, key.ParentColumns, key.MatchFull}
	must(d.doneAhead(about, true, []*catalog.Table{child, parent}, func() (uint32, error) {
		if !must(d.AllHaveParents(d.Scope(), child, key)) {
			return 0, errNotAhead
		}
		return 0, nil
	}))
}
