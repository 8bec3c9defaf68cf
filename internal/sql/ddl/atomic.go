package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/sqlerr"
)

// PostgreSQL binds a body with BEGIN ATOMIC or RETURN when it is made. Here it is text, in which the user's objects have
// their schemas: see qualified. This file has that text follow them when they are renamed or moved.

// settleBody has the names and literals of a new routine's body keep the meanings that they have now, in this session.
// It returns false for a body that cannot be bound, which is left as it is, for routine.Check to report.
func (d *change) settleBody(r *catalog.Routine) bool {
	statements, err := routine.Settled(plan.Respelling{From: d.Scope(), To: d.Scope(), Env: d.Env()}, r)
	if err == nil {
		r.Body = standardBody(pg.MakeListNode(statements))
	} else if sqlerr.From(err).Code == sqlerr.InsufficientPrivilege {
		check(err)
	}
	return err == nil
}

func respelledBody(respelling plan.Respelling, r *catalog.Routine) string {
	statements, err := routine.Respelled(respelling, r)
	if err != nil {
		return r.Body
	}
	return standardBody(pg.MakeListNode(statements))
}

// atomicRoutines returns those of the current database that have such a body, but for one that the statement defines.
func (d *change) atomicRoutines() []*catalog.Routine {
	return slices.DeleteFunc(catalog.All[*catalog.Routine](d.Scope().Snapshot), func(r *catalog.Routine) bool {
		return !r.Atomic || r.Body == "" || !d.isHere(r) || r.ID == d.defined
	})
}

func (d *change) setBody(r *catalog.Routine, body string) {
	if body != r.Body {
		d.Change(d.Scope().With(withBody(r, body)))
	}
}

func withBody(r *catalog.Routine, body string) *catalog.Routine {
	changed := *r
	changed.Body = body
	return &changed
}

// respellBodies has the labels, and the names of routines, types and sequences, follow a rename, a move or a new name.
func (d *change) respellBodies(before catalog.Scope, suspect func(body string) bool) {
	for _, r := range d.atomicRoutines() {
		if !suspect(r.Body) {
			continue
		}
		old := catalog.Get[*catalog.Routine](before.Snapshot, r.ID)
		body := respelledBody(plan.Respelling{From: before, To: d.Scope()}, old)
		if body != respelledBody(plan.Respelling{From: before, To: before}, old) {
			d.setBody(r, body)
		}
	}
}

func meaningOf(in catalog.Scope, r *catalog.Routine) (m plan.Meaning, err error) {
	_, err = routine.Respelled(plan.Respelling{From: in, To: in, Meaning: &m}, r)
	return m, err
}

// keepBodyMeanings fails if a name in some suspect body no longer stands for what it did, as when a new column has the
// name of a parameter. A * is spelled out, if that is enough. A drop with CASCADE drops the routine instead.
func (d *change) keepBodyMeanings(before catalog.Scope, dropping bool, suspect func(body string) bool) {
	for _, r := range d.atomicRoutines() {
		old := catalog.Get[*catalog.Routine](before.Snapshot, r.ID)
		if old == nil || !suspect(old.Body) {
			continue
		}
		was, err := meaningOf(before, old)
		if err != nil {
			continue
		}
		meansTheSame := func(r *catalog.Routine) bool {
			is, err := meaningOf(d.Scope(), r)
			return err == nil && was.IsKeptBy(is) && !d.hasDropped(before, was.Bindings)
		}
		if meansTheSame(r) {
			continue
		}
		spelledOut := respelledBody(plan.Respelling{From: before, To: before, ExpandStars: true}, old)
		if meansTheSame(withBody(r, spelledOut)) {
			d.setBody(r, spelledOut)
			continue
		}
		refuse(!dropping, "giving another meaning to a name in the body of "+r.Name)
		d.dependent("this", r, "function "+r.Name)
		d.dropRoutine(r)
		d.dropBroken(before)
		d.keepBodyMeanings(before, true, anyBody) // another body may call it
		return
	}
}

func anyBody(string) bool { return true }

// keepAtomicBodies follows any statement but ALTER TABLE.
func (d *change) keepAtomicBodies(before catalog.Scope, n *pg.Node) {
	if n.GetRenameStmt() == nil && n.GetAlterObjectSchemaStmt() == nil && !isDrop(n) {
		return
	}
	for again := true; again; {
		again = false
		for _, r := range d.atomicRoutines() {
			body, missing := d.followedBody(before, r, n.GetRenameStmt())
			if missing != "" {
				d.dependent(missing, r, "function "+r.Name)
				d.dropRoutine(r)
				d.dropBroken(before)
				again = true // another body may call it
				break
			}
			d.setBody(r, body)
		}
	}
}

// followedBody returns a body with the names that its objects have now, or else the name of one that has gone.
func (d *change) followedBody(before catalog.Scope, r *catalog.Routine, rename *pg.RenameStmt) (body, missing string) {
	now := d.Scope().Snapshot
	changed := false
	follow := func(was catalog.Object, schema, name *string) {
		is := catalog.Get[catalog.Object](now, was.Header().ID)
		if is == nil {
			missing = *name
			return
		}
		home := catalog.Get[*catalog.Schema](now, is.Header().Parent).Name
		changed = changed || home != *schema || is.Header().Name != *name
		*schema, *name = home, is.Header().Name
	}
	_, unbound := meaningOf(before, catalog.Get[*catalog.Routine](before.Snapshot, r.ID))
	var texts []string
	statements := must(parse.Statements(r.Body))
	for _, st := range statements {
		parse.Each(st.Node, func(name *pg.RangeVar) {
			t, _ := before.FindRelation(name.Schemaname, name.Relname)
			if t == nil || name.Schemaname == "" || catalog.IsSystem(t) {
				return
			}
			refuse(d.renamesColumnOf(rename, t, st.Node), "renaming a column that the body of "+r.Name+" names")
			follow(t, &name.Schemaname, &name.Relname)
			if name.Alias == nil && name.Relname != t.Name {
				name.Alias = &pg.Alias{Aliasname: t.Name}
			}
		})
		parse.Each(st.Node, func(call *pg.FuncCall) {
			if len(call.Funcname) != 2 || unbound == nil { // respellBodies and keepBodyMeanings know what it calls
				return
			}
			schema, name := &call.Funcname[0].GetString_().Sval, &call.Funcname[1].GetString_().Sval
			overloads := slices.DeleteFunc(before.FindRoutines(*schema, *name), func(o *catalog.Routine) bool {
				return !plan.MayCall(call, o)
			})
			if len(overloads) == 1 {
				follow(overloads[0], schema, name)
				return
			}
			for _, o := range overloads {
				is := catalog.Get[*catalog.Routine](now, o.ID)
				moved := is != nil && (is.Name != o.Name || is.Parent != o.Parent)
				refuse(moved, "renaming one of several functions that the body of "+r.Name+" might call")
			}
		})
		parse.Each(st.Node, func(t *pg.TypeName) {
			if len(t.Names) != 2 || t.PctType {
				return
			}
			schema, name := &t.Names[0].GetString_().Sval, &t.Names[1].GetString_().Sval
			if was := before.FindType(*schema, *name); was != nil && !catalog.IsSystem(was) {
				follow(was, schema, name)
			}
		})
	}
	if !changed || missing != "" {
		return r.Body, missing
	}
	for _, st := range statements {
		texts = append(texts, statementText(st.Node))
	}
	return strings.Join(texts, "; "), ""
}

// renamesColumnOf reports whether a table has lost the name of a column that a statement mentions.
func (d *change) renamesColumnOf(rename *pg.RenameStmt, was *catalog.Table, statement *pg.Node) (mentioned bool) {
	name := rename.GetSubname()
	if is := d.table(was.ID); name == "" || is == nil || was.Named(name) < 0 || is.Named(name) >= 0 {
		return false
	}
	parse.Each(statement, func(ref *pg.ColumnRef) {
		mentioned = mentioned || slices.Contains(plan.Strings(ref.Fields), name)
	})
	parse.Each(statement, func(target *pg.ResTarget) { mentioned = mentioned || target.Name == name })
	return mentioned
}
