package plan

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// A plan is shared between users, so it only notes the privileges that it needs, for the session to check. What a
// view reads or writes needs the privileges of the view's owner. A routine needs the user's, even in a view. A call
// that is not noted here is checked when it is made.

// ownerActingFor returns the role whose privileges a view's query needs, or 0 if those are the user's.
func ownerActingFor(view *catalog.Table) catalog.ID {
	if view.View.Invoker {
		return 0
	}
	return view.OwnerID()
}

// needFor returns what using a relation needs, at the place that is being bound.
func (b *builder) needFor(table *catalog.Table, privileges catalog.Privileges) access.Need {
	return access.Need{Object: table, Privileges: privileges, ViewOwner: b.viewOwner}
}

func (b *builder) need(table *catalog.Table, privileges catalog.Privileges) {
	b.addNeeds(b.needFor(table, privileges))
}

func (b *builder) addNeeds(needs ...access.Need) {
	for _, need := range needs {
		if need.ViewOwner != catalog.OwnerRole && !slices.Contains(b.plan.Needs, need) { // admin is always a superuser
			b.plan.Needs = append(b.plan.Needs, need)
		}
	}
}

// needUsage is for a name that spells out its schema. The session has left the others' schemas out of the search path.
// The user is checked at once too, so as not to be told what the schema has or lacks.
func (b *builder) needUsage(schemaName string) error {
	if schema := b.Scope.Guarded(schemaName); schema != nil {
		b.addNeeds(access.Need{Object: schema, Privileges: access.Usage})
	}
	return b.Scope.CheckUsage(schemaName)
}

// literalNames resolves the names in literals, such as 'billing.ids'::regclass.
type literalNames struct {
	catalog.Scope
	b *builder
}

func (n literalNames) OIDOf(kind *types.Type, text string) (types.OID, error) {
	names, ok := catalog.SplitNames(text, '.')
	if !ok || kind.Base() == types.RegProcedure {
		qualified, _, _ := strings.Cut(text, "(")
		names, _ = catalog.SplitNames(qualified, '.')
	}
	if len(names) > 1 {
		if err := n.b.needUsage(names[len(names)-2]); err != nil {
			return 0, err
		}
	}
	return n.Scope.OIDOf(kind, text)
}

// needThrough is need for a table that is written, and for each of the views that it is written through.
func (b *builder) needThrough(l lens, privileges catalog.Privileges) {
	owner := b.viewOwner
	for _, layer := range slices.Backward(l.views) {
		b.addNeeds(access.Need{Object: layer.view, Privileges: privileges, ViewOwner: owner})
		owner = ownerActingFor(layer.view)
	}
	b.addNeeds(access.Need{Object: l.table, Privileges: privileges, ViewOwner: owner})
}

// needToLock notes what FOR UPDATE would need of a relation, if it were to reach the relation's scans.
func (b *builder) needToLock(table *catalog.Table, scans []*exec.Scan) {
	if b.lockNeeds == nil {
		b.lockNeeds = map[*exec.Scan][]access.Need{}
	}
	for _, scan := range scans {
		b.lockNeeds[scan] = append(b.lockNeeds[scan], b.needFor(table, access.Update))
	}
}

// withoutNeeds returns a function that forgets the needs which are noted from now on.
func (b *builder) withoutNeeds() (forget func()) {
	count := len(b.plan.Needs)
	return func() { b.plan.Needs = b.plan.Needs[:count] }
}

// needToStore notes the routines that a table's definition calls for a row that is inserted or updated. Their calls are
// compiled for every write, but a DELETE needs none of them, and an UPDATE only those of the CHECKs and of what is
// computed from the columns in set.
func (b *builder) needToStore(t *exec.Target, event catalog.Event, set []*expr) {
	var exprs []*expr
	for _, check := range t.Checks {
		if event == catalog.OnInsert || event == catalog.OnUpdate && check.Domain == nil {
			exprs = append(exprs, check.Expr)
		}
	}
	if event == catalog.OnInsert {
		exprs = append(exprs, t.Generated...)
		for _, index := range t.Indexes {
			exprs = append(append(exprs, index.Where), index.Keys...)
		}
	}
	if event == catalog.OnUpdate {
		exprs = append(exprs, recomputed(t, set)...)
	}
	b.needCallsOf(exprs)
}

// needToRoute notes the routines that choose the partition of a new row.
func (b *builder) needToRoute(t *exec.Target) {
	if t.Router != nil {
		b.needCallsOf(t.Router.Key.Keys)
		for _, part := range t.Router.Parts {
			b.needToRoute(part)
		}
	}
}

func (b *builder) needCallsOf(exprs []*expr) {
	for _, e := range exprs {
		e.Walk(func(e *expr) bool {
			if e.Routine != nil {
				b.needToCall(e.Routine, e.CalledFor)
			}
			return true
		})
	}
}

// recomputed returns the expressions of generated columns, indexes and domains that depend on what an update assigns.
func recomputed(t *exec.Target, set []*expr) (exprs []*expr) {
	var changed slotSet
	for i, value := range set {
		if value != nil {
			changed.add(t.Row[i])
		}
	}
	for i, e := range t.Generated {
		if reads(e).meets(changed) {
			exprs = append(exprs, e)
			changed.add(t.Row[i])
		}
	}
	for _, index := range t.Indexes {
		for _, e := range append([]*expr{index.Where}, index.Keys...) {
			if reads(e).meets(changed) {
				exprs = append(exprs, e)
			}
		}
	}
	for _, check := range t.Checks {
		if check.Domain != nil && reads(check.Expr).meets(changed) {
			exprs = append(exprs, check.Expr)
		}
	}
	return exprs
}

// needToCall notes that a role needs EXECUTE, or for 0 that the user does.
func (b *builder) needToCall(r *catalog.Routine, role catalog.ID) {
	b.addNeeds(access.Need{Object: cmp.Or(r.Generic, r), Privileges: access.Execute, ViewOwner: role})
}

var writePrivileges = map[string]catalog.Privileges{
	"INSERT": access.Insert, "COPY FROM": access.Insert, "UPDATE": access.Update, "DELETE": access.Delete,
}

// watched is a table that is written. It is read too if any expression names one of its columns, or a system column.
type watched struct {
	lens lens
	read bool
}

func (b *builder) watch(l lens, r *relation) *relation {
	w := &watched{lens: l}
	r.used = &w.read
	for _, c := range r.columns {
		c.used = &w.read
	}
	b.watched = append(b.watched, w)
	return r
}

func (b *builder) needWatched() {
	for _, w := range b.watched {
		if w.read {
			b.needThrough(w.lens, access.Select)
		}
	}
}
