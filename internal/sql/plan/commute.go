package plan

import (
	"fmt"
	"slices"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// commuter decides whether an UPDATE by primary key can be made without seeing the row: see exec.Commute.
// It looks only at the shapes of expressions.
type commuter struct {
	*exec.Commute
	update *exec.Update
	table  *catalog.Table
	// Each of these holds a column's slot both in the old row and in the new.
	unseen     slotSet // the columns that only the stored row would tell
	key        slotSet // those that the key tells, or that are pinned
	added, set slotSet
}

// commute returns the commuting form of an update, or why it has none. Above are the slots read by RETURNING.
func commute(u *exec.Update, above slotSet) (*exec.Commute, string) {
	if u.Target.Triggers != nil {
		return nil, fmt.Sprintf("trigger %q needs the row", u.Target.Triggers[0].Def.Name)
	}
	// A Change is built before the row is seen, and everything is evaluated again if the row declines it.
	evaluated := slices.Clone(u.Set)
	for _, check := range checksOf(u) {
		evaluated = append(evaluated, check.Expr)
	}
	if slices.ContainsFunc(evaluated, hasEffect) || hasEffect(u.Scan.Filter) || volatile(u.Scan.Filter) {
		return nil, "it calls a function that must run only once, and only if there is a row"
	}
	if slices.ContainsFunc(evaluated, readsClock) {
		return nil, "it reads the clock, which it must do under the row's lock"
	}
	if m, _ := commuteAtOnce(u, above); m != nil {
		return m, ""
	}
	m, why := commuteAtOnce(u, slotSet{})
	if m == nil {
		return nil, why
	} else if m.Adds == nil {
		return nil, whyReturning
	}
	m.DeferredReturning = true // if withdrawCommutes finds that it can be
	return m, ""
}

// checksOf returns the checks that an update must pass, one for each of the conditions that they join by AND.
func checksOf(u *exec.Update) (checks []exec.Check) {
	for _, check := range u.Target.Checks {
		if !u.Target.Rechecks(check, u.Set) {
			continue
		}
		for _, e := range conjuncts(check.Expr) {
			check.Expr = e
			checks = append(checks, check)
		}
	}
	return checks
}

// doubted reports whether a stored row may fail a check. One that it once passed may depend on the time or a setting,
// or on the catalog.
func doubted(check exec.Check) bool {
	return check.Def.NotValid || check.Expr.Contains(mayBeRedefined) || volatilityOf(check.Expr) != builtin.Immutable
}

// mayBeRedefined reports whether a schema change can give one operation another result, and look at no row. A routine
// can be replaced, whatever it claims to be, a label can be renamed, and a domain can get a constraint.
func mayBeRedefined(e *expr) bool {
	leavesDomain := e.Op == exec.Call && e.Domain != 0 // see checkedAs
	return e.Routine != nil || spelledEnums(e) != nil || leavesDomain
}

// readsClock reports whether an expression calls one of the functions that use types.Env.Clock.
func readsClock(e *expr) bool {
	return e.Contains(func(e *expr) bool {
		return e.Op == exec.Call && slices.Contains([]string{"clock_timestamp", "timeofday", "uuidv7"}, e.Func.Name)
	})
}

const whyReturning = "RETURNING reads the row, and not just to send its columns to the client"

func commuteAtOnce(u *exec.Update, above slotSet) (*exec.Commute, string) {
	plain, why := commutePinning(u, above, nil)
	if plain != nil {
		return plain, ""
	}
	var assigned slotSet
	for i, e := range u.Set {
		if e != nil {
			assigned.add(u.Target.Row[i])
		}
	}
	read := above.union(reads(u.Set...)).union(reads(u.Scan.Filter))
	for _, check := range checksOf(u) {
		if reads(check.Expr).meets(assigned) || doubted(check) {
			read = read.union(reads(check.Expr))
		}
	}
	pinned := new(exec.Pinned)
	for i, c := range u.Target.Table.Columns {
		if u.Set[i] == nil && !c.InKey() && read.meets(setOf(u.Scan.Slots[i], u.Target.Row[i])) {
			pinned.Columns = append(pinned.Columns, c.ID)
			if c.Missing != nil {
				pinned.Columns = append(pinned.Columns, c.NullMarker())
			}
		}
	}
	slices.Sort(pinned.Columns)
	if pinned.Columns != nil {
		if m, _ := commutePinning(u, above, pinned); m != nil && m.Adds != nil {
			return m, ""
		}
	}
	return nil, why
}

func commutePinning(u *exec.Update, above slotSet, pinned *exec.Pinned) (*exec.Commute, string) {
	m := &commuter{Commute: &exec.Commute{Pinned: pinned}, update: u, table: u.Target.Table}
	for i, c := range m.table.Columns {
		if c.InKey() || pinned != nil && slices.Contains(pinned.Columns, c.ID) {
			m.key.add(u.Scan.Slots[i], u.Target.Row[i])
		} else {
			m.unseen.add(u.Scan.Slots[i], u.Target.Row[i])
		}
	}
	for _, stage := range []func() string{m.assignments, m.guards, m.checks} {
		if why := stage(); why != "" {
			return nil, why
		}
	}
	if above.meets(m.unseen.minus(m.set)) {
		return nil, whyReturning
	}
	m.Returning = above.meets(m.key.union(m.set))
	m.ReadsKey = m.ReadsKey || above.union(reads(u.Set...)).union(reads(u.Scan.Filter)).meets(m.key)
	return m.Commute, ""
}

func (m *commuter) assignments() string {
	u := m.update
	for i, e := range u.Set {
		if e == nil {
			continue
		}
		c := m.table.Columns[i]
		for _, index := range append([]*exec.Index{u.Target.Primary}, u.Target.Indexes...) {
			if slices.Contains(index.Def.Uses, c.ID) {
				return fmt.Sprintf("index %q names %q", index.Def.Name, c.Name)
			}
		}
		for _, parent := range u.Target.Parents {
			if slices.Contains(parent.Key.Columns, c.ID) {
				return fmt.Sprintf("foreign key %q names %q", parent.Key.Name, c.Name)
			}
		}
		if c.Generated != "" || reads(u.Target.Generated...).has(u.Target.Row[i]) {
			return fmt.Sprintf("a generated column depends on %q", c.Name)
		}
		if !reads(e).meets(m.unseen) {
			m.Sets = append(m.Sets, i)
			m.set.add(u.Scan.Slots[i], u.Target.Row[i])
			continue
		}
		e = bare(e)
		if e.Op == exec.Convert && e.Type.Is(c.Type) && e.Type.Mod == c.Type.Mod {
			e = e.Args[0] // the assignment, whose limits the Change tests
		}
		sum, ok := m.sum(e)
		if !ok || sum.Column != c || sum.Terms == nil {
			return fmt.Sprintf("the new %q is not its old value plus or minus exact numbers", c.Name)
		}
		m.Adds = append(m.Adds, exec.Add{Sum: sum})
		m.added.add(u.Scan.Slots[i], u.Target.Row[i])
	}
	return ""
}

func exact(t *types.Type) bool { return t.IsInteger() || t.Is(types.Numeric) }

// column returns the stored column that an expression is, or nil.
func (m *commuter) column(e *expr) *catalog.Column {
	e = bare(e)
	if e.Op != exec.Column || !m.unseen.has(e.Slot) {
		return nil
	}
	return m.table.Columns[max(slices.Index(m.update.Scan.Slots, e.Slot), slices.Index(m.update.Target.Row, e.Slot))]
}

// sum reads an expression as a column with exact numbers added or subtracted.
func (m *commuter) sum(e *expr) (exec.Sum, bool) {
	if !exact(e.Type) {
		return exec.Sum{}, false
	}
	e = bare(e)
	switch {
	case e.Op == exec.Column:
		c := m.column(e)
		return exec.Sum{Column: c}, c != nil && exact(c.Type)
	case e.Op == exec.Convert && e.Type == types.Numeric:
		return m.sum(e.Args[0])
	case e.Op == exec.Coalesce: // a NULL does not suit a Change, and is left to the ordinary way
		sum, ok := m.sum(e.Args[0])
		return sum, ok && sum.Terms == nil
	case e.Op == exec.Case:
		return m.branches(e)
	case e.Op != exec.Call || len(e.Args) != 2 || e.Func.Name != "+" && e.Func.Name != "-":
		return exec.Sum{}, false
	}
	inner := e.Args[0]
	term := exec.Term{Value: e.Args[1], Minus: e.Func.Name == "-", Type: e.Type}
	if !term.Minus && reads(term.Value).meets(m.unseen) {
		inner, term.Value = term.Value, inner
	}
	sum, ok := m.sum(inner)
	sum.Terms = append(sum.Terms, term)
	return sum, ok && exact(term.Value.Type) && !reads(term.Value).meets(m.unseen)
}

// branches reads a CASE as a sum of one term. Its conditions may fail, so that stays even if no branch adds anything.
func (m *commuter) branches(e *expr) (all exec.Sum, _ bool) {
	var branches []exec.Branch
	for rest := e.Args; len(rest) > 0; rest = rest[1:] {
		var when *expr
		if len(rest) > 1 {
			when = rest[0]
			rest = rest[1:]
		}
		if reads(when).meets(m.unseen) || volatile(when) {
			return all, false
		}
		sum, ok := m.sum(rest[0])
		if ok && (all.Column == nil || all.Column == sum.Column) {
			all.Column = sum.Column
		} else {
			sum.Terms = []exec.Term{{Value: constant(e.Type, types.Null), Type: e.Type}} // no Change adds that
		}
		branches = append(branches, exec.Branch{When: when, Terms: sum.Terms})
	}
	all.Terms = []exec.Term{{Branches: branches}}
	return all, all.Column != nil
}

var numericTests = map[string][]row.Comparison{
	">=": {row.AtLeast}, ">": {row.Above}, "<=": {row.AtMost}, "<": {row.Below}, "=": {row.AtLeast, row.AtMost},
}

// tests reads a condition as tests of one column, or returns none.
func (m *commuter) tests(e *expr) (guards []exec.Guard) {
	stored := func(c *catalog.Column, comparison row.Comparison, operand *expr) exec.Guard {
		return exec.Guard{Sum: exec.Sum{Column: c}, Comparison: comparison, Operand: operand}
	}
	if onRow, others := divide(terms(exec.Or, e), func(e *expr) bool { return reads(e).meets(m.unseen) }); len(onRow) == 1 && others != nil && !volatile(e) {
		guards = m.tests(onRow[0])
		for i := range guards {
			guards[i].Unless = connect(exec.Or, others...)
		}
		return guards
	}
	holds := e.Op != exec.Not
	inner := e
	if !holds {
		inner = e.Args[0]
	}
	if c := m.column(inner); c != nil {
		return []exec.Guard{stored(c, row.Same, constant(types.Bool, types.NewBool(holds)))}
	}
	if inner.Op == exec.IsNull {
		switch c := m.column(inner.Args[0]); {
		case c != nil && !holds:
			return []exec.Guard{stored(c, row.Different, nil)}
		case c != nil && c.Missing == nil:
			return []exec.Guard{stored(c, row.Same, nil)}
		}
	}
	name, l, r, ok := comparison(e)
	if ok && reads(r).meets(m.unseen) {
		name, l, r = flipped[name], r, l
	}
	if !ok || reads(r).meets(m.unseen) {
		return nil
	}
	if sum, ok := m.sum(l); ok && name != "<>" {
		for _, comparison := range numericTests[name] {
			guards = append(guards, exec.Guard{Sum: sum, Comparison: comparison, Operand: r})
		}
		return guards
	}
	// Where equal values are stored alike, comparing the bytes is comparing the values.
	switch c := m.column(l); {
	case c == nil || !c.Type.KeyIsExact() || c.Type.Elem != nil || !alike(c.Type, r.Type):
	case name == "=":
		return []exec.Guard{stored(c, row.Same, r)}
	case name == "<>":
		return []exec.Guard{stored(c, row.Different, nil), stored(c, row.Different, r)}
	}
	return nil
}

func (m *commuter) guards() string {
	onRow, onKey := divide(conjuncts(m.update.Scan.Filter), func(e *expr) bool { return reads(e).meets(m.unseen) })
	m.KeyFilter = connect(exec.And, onKey...)
	for _, e := range onRow {
		guards := m.tests(e)
		switch read := reads(e); {
		case guards == nil, guards[0].Comparison >= row.Same && read.meets(m.added):
			return "its WHERE clause does more than compare columns with values"
		case read.meets(m.set):
			return fmt.Sprintf("it both tests and sets %q", guards[0].Column.Name)
		}
		m.Guards = append(m.Guards, guards...)
	}
	return ""
}

func (m *commuter) isAdded(c *catalog.Column) bool {
	return slices.ContainsFunc(m.Adds, func(a exec.Add) bool { return a.Column == c })
}

func (m *commuter) checks() string {
	for _, check := range checksOf(m.update) {
		if why := m.check(check); why != "" {
			return why
		}
	}
	return ""
}

func (m *commuter) check(check exec.Check) string {
	e := check.Expr
	read := reads(e)
	changes := read.meets(m.added.union(m.set))
	mayFailAlready := doubted(check)
	if mayFailAlready {
		m.Doubted = append(m.Doubted, check)
	} else if !changes {
		return ""
	}
	if e.Op == exec.Not && e.Args[0].Op == exec.IsNull && m.isAdded(m.column(e.Args[0].Args[0])) {
		return "" // no Change adds NULL, or adds to one
	}
	m.ReadsKey = m.ReadsKey || read.meets(m.key)
	if !read.meets(m.unseen.minus(m.set)) {
		m.Checks = append(m.Checks, check)
		return ""
	}
	bounds := m.tests(e)
	if bounds != nil && !changes {
		m.Guards = append(m.Guards, bounds...)
		return ""
	}
	if len(bounds) != 1 || read.meets(m.set) || bounds[0].Comparison >= row.Same || !m.isAdded(bounds[0].Column) || volatile(e) {
		return fmt.Sprintf("constraint %q does more than put a bound on a column", check.Def.Name)
	}
	bound := bounds[0]
	add := &m.Adds[slices.IndexFunc(m.Adds, func(a exec.Add) bool { return a.Column == bound.Column })]
	if !mayFailAlready {
		add.Bounds = append(add.Bounds, bound)
		return ""
	} else if volatile(m.update.Set[m.table.Ordinal(bound.Column.ID)]) { // the guard computes the amount again
		return fmt.Sprintf("the row may already fail constraint %q", check.Def.Name)
	}
	bound.Terms = slices.Concat(add.Terms, bound.Terms)
	m.Guards = append(m.Guards, bound)
	return ""
}

// withdrawCommutes takes the commuting form from updates of tables that the statement also reads: a
// Change is made at once, and those reads must not see it.
func (b *builder) withdrawCommutes() {
	for _, u := range b.updates {
		if u.Commute != nil && slices.ContainsFunc(b.scans, func(scan *exec.Scan) bool {
			return scan.Table == u.Target.Table && !slices.ContainsFunc(b.updates, func(o *exec.Update) bool { return o.Direct && o.Scan == scan })
		}) {
			u.Commute = nil
			u.WhyNot = "the statement also reads the table"
		} else if u.Commute != nil && b.callsRoutine {
			u.Commute = nil
			u.WhyNot = "the statement calls a function that may read the table"
		}
		if u.Commute != nil && slices.Contains(b.barred, u.Scan) { // its amounts are computed before its conditions
			u.Commute = nil
			u.WhyNot = "it writes through a view that leaves rows out"
			if u.Target.Policies != nil {
				u.WhyNot = "row security policies apply to it"
			} else if u.Target.CheckOptions != nil {
				u.WhyNot = "it writes through a view WITH CHECK OPTION"
			}
		}
		if u.Commute != nil && u.Commute.DeferredReturning && !b.canDeferReturning(u) {
			u.Commute = nil
			u.WhyNot = whyReturning
		}
		if u.Commute != nil {
			for _, add := range u.Commute.Adds {
				add.Column.NoteAddition()
			}
		}
	}
}

// canDeferReturning reports whether an update's columns go straight to the client, and if so notes which they are.
func (b *builder) canDeferReturning(u *exec.Update) bool {
	root := b.plan.Root
	if with, ok := root.(*exec.With); ok {
		root = with.Body
	}
	if project, ok := root.(*exec.Project); ok && !reads(project.Exprs...).meets(setOf(u.Target.Row...)) {
		root = project.Input
	}
	if insert, ok := root.(*exec.Insert); root != node(u) && (!ok || insert.Conflict == nil || insert.Conflict.Update != u) {
		return false
	}
	b.plan.DeferredReturning = &exec.DeferredReturning{Table: u.Target.Table}
	for _, output := range b.plan.Columns {
		b.plan.DeferredReturning.Columns = append(b.plan.DeferredReturning.Columns, slices.Index(u.Target.Row, output.Slot))
	}
	return true
}

// commuteUpsert gives ON CONFLICT DO UPDATE a commuting form, if it is an addition to a row found by its primary key.
func commuteUpsert(n *exec.Insert, above slotSet) {
	u := n.Conflict.Update
	u.WhyNot = "its conflict is not on the primary key alone"
	if len(n.Target.Arbiters) != 1 || n.Target.Arbiters[0] != n.Target.Primary || n.Target.Primary.Def.Deferrable {
		return
	}
	u.Commute, u.WhyNot = commute(u, above)
	if u.Commute != nil && u.Commute.Adds == nil {
		u.Commute = nil
		u.WhyNot = "it adds nothing"
	}
}
