package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// A name that finds a routine need not choose it, since another overload may fit the arguments better. So a call is
// given the shortest of these spellings that overload resolution takes to the same function where it will be read:
//
//	fee(amount)      billing.fee(amount)      billing.fee(amount::numeric)

// callee returns the routine that a call would choose under another name and in another scope, or the type that it
// would cast to. That is 0 for a built-in function. It returns false if the call would be ambiguous, or find nothing.
func (s site) callee(in catalog.Scope, schema, name string, n *pg.FuncCall, args []*expr) (catalog.ID, bool) {
	outer := s.Scope
	s.Scope = in
	defer func() { s.Scope = outer }()
	routines := in.FindRoutines(schema, name)
	rivals := builtin.Overloads(builtInName(schema, name, routines))
	if rivals == nil {
		if target := s.castTarget(n, in.FindCastType(schema, name), routines, args); target != 0 {
			return target, true
		}
	}
	if chosen := s.chooseRoutine(n, routines, rivals, args); chosen.routine != nil {
		return chosen.routine.ID, !chosen.ambiguous
	}
	return 0, rivals != nil
}

// spellBuiltInCall notes that a call has chosen a built-in function.
func (s site) spellBuiltInCall(n *pg.FuncCall, args []*expr) {
	if !s.respelling() {
		return
	}
	schema, name := s.split(Strings(n.Funcname), n.Location)
	extension := catalog.ExtensionOf(name)
	if extension == nil && schema != "" && schema != "public" { // which only may stand for pg_catalog
		return
	}
	to := s.speller.To
	rival, _ := s.callee(to, "", name, n, args)
	home := "pg_catalog"
	needsSchema := rival != 0 || schema != "" && !s.speller.ToShow
	if extension != nil {
		s.noteBinding(BoundExtension, extension.ID)
	}
	if extension != nil && s.speller.ToShow { // as PostgreSQL must be told
		home = to.ExtensionSchema(extension.Name).Name
		needsSchema = needsSchema || home != "pg_catalog" && !slices.Contains(to.Path, home)
	}
	if !needsSchema {
		home = ""
	}
	s.rename(&n.Funcname, home, name)
}

// spellRoutineCall notes that a call has chosen a routine.
func (s site) spellRoutineCall(n *pg.FuncCall, m match, args []*expr) {
	if !s.respelling() {
		return
	}
	s.noteBinding(BoundRoutine, m.routine.ID)
	isChosen := s.spellCallee(n, m.routine.ID, args)
	if isChosen && !s.speller.ShowCasts || s.speller.castCalls[n] {
		return
	}
	s.speller.castCalls[n] = true // some expressions are bound twice
	for i, arg := range args {
		oid := m.params[m.places[i]].TypeOID
		if m.packs && m.places[i] == len(m.params)-1 {
			oid = m.argumentType(s.Scope, i).Declared()
		}
		if !s.Scope.Type(oid).IsPolymorphic() && oid != cmp.Or(namedType(arg), arg.Type.Declared()) {
			delete(s.speller.uncast, arg)
			s.writeCast(unnamed(n.Args)[i], oid)
		}
	}
}

// spellCallee has a call name a routine or a type, with its schema if it needs that. It reports whether that is enough.
func (s site) spellCallee(n *pg.FuncCall, id catalog.ID, args []*expr) bool {
	schema, name := s.speller.nameOf(id)
	for _, schema := range []string{"", schema} {
		s.rename(&n.Funcname, schema, name)
		if chosen, ok := s.callee(s.speller.To, schema, name, n, args); ok && chosen == id {
			return true
		}
	}
	return false
}

// writeCast has an expression cast to a type.
func (b *builder) writeCast(n *pg.Node, oid types.OID) {
	to := b.speller.To
	name := &pg.TypeName{Typemod: -1}
	if element := to.Type(oid).Elem; element != nil && to.IfDomain(oid) == 0 {
		name.ArrayBounds = []*pg.Node{pg.MakeIntNode(-1)}
		oid = element.Declared()
	}
	if t := types.ByOID(oid); t != nil {
		b.spellBuiltInType(&name.Names, t.Name)
	} else {
		b.spellUserType(&name.Names, oid)
	}
	b.speller.edits = append(b.speller.edits, func() {
		n.Node = &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: &pg.Node{Node: n.Node}, TypeName: name}}
	})
}

// spellBuiltInType has a name stand for a built-in type.
func (b *builder) spellBuiltInType(names *[]*pg.Node, name string) {
	if b.speller.To.HidesBuiltInType(name) {
		b.rename(names, "pg_catalog", name)
	} else {
		b.rename(names, "", name)
	}
}

// spellUserType has a name stand for a type of the user's.
func (b *builder) spellUserType(names *[]*pg.Node, id catalog.ID) {
	schema, name := b.speller.nameOf(id)
	if found := b.speller.To.FindType("", name); found != nil && found.Header().ID == id && types.ByName(name) == nil {
		schema = ""
	}
	b.rename(names, schema, name)
}

// nameOf returns the names that an object and its schema have where the definition will be read.
func (s *speller) nameOf(id catalog.ID) (schema, name string) {
	object := catalog.Get[catalog.Object](s.To.Snapshot, id).Header()
	return catalog.Get[*catalog.Schema](s.To.Snapshot, object.Parent).Name, object.Name
}

// rename has a name replaced. The schema may be empty.
func (b *builder) rename(names *[]*pg.Node, schema, name string) {
	spelled := nameNodes(schema, name)
	if schema == "" {
		spelled = spelled[1:]
	}
	b.speller.edits = append(b.speller.edits, func() { *names = spelled })
}
