package ddl

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// The defaults of a routine's parameters are kept as text, as a table's expressions are. This file keeps their meaning
// through drops and renames, as text.go and meaning.go do for tables.

// standIn returns a table of no columns, in whose definition names mean what they do in a routine's defaults.
func standIn(r *catalog.Routine) *catalog.Table { return &catalog.Table{Meta: r.Meta} }

// routinesWithDefaults returns those of the current database, but for the one that the statement defines.
func (d *change) routinesWithDefaults() []*catalog.Routine {
	return slices.DeleteFunc(catalog.All[*catalog.Routine](d.Scope().Snapshot), func(r *catalog.Routine) bool {
		hasDefault := func(p catalog.Param) bool { return p.Default != "" }
		return !d.isHere(r) || r.ID == d.defined || !slices.ContainsFunc(r.Params, hasDefault)
	})
}

func defaultBindings(in catalog.Scope, r *catalog.Routine) (all []plan.Binding, _ error) {
	for _, p := range r.Params {
		if p.Default != "" {
			found, err := plan.Bindings(in, standIn(r), parseExpr(p.Default), in.Type(p.TypeOID))
			if err != nil {
				return nil, err
			}
			all = append(all, found...)
		}
	}
	return all, nil
}

// respellDefaults makes the suspect defaults mean what they did before something was renamed, moved or added.
func (d *change) respellDefaults(before catalog.Scope, suspect func(text string) bool) {
	for _, r := range d.routinesWithDefaults() {
		old := standIn(catalog.Get[*catalog.Routine](before.Snapshot, r.ID))
		now := *r
		respelling := plan.Respelling{From: plan.TableScope(before, old), To: plan.TableScope(d.Scope(), standIn(r))}
		now.Params = slices.Clone(r.Params)
		for i, p := range r.Params {
			if p.Default == "" || !suspect(p.Default) {
				continue
			}
			n := parseExpr(p.Default)
			if respelling.Expr(old, n, before.Type(p.TypeOID)) == nil && !parse.Same(n, parseExpr(p.Default)) {
				now.Params[i].Default = exprText(n)
			}
		}
		if !slices.Equal(now.Params, r.Params) {
			d.put(&now)
		}
	}
}

// changedDefault returns a routine in whose defaults a name no longer stands for what it did, or nil.
func (d *change) changedDefault(before catalog.Scope) *catalog.Routine {
	for _, r := range d.routinesWithDefaults() {
		old := catalog.Get[*catalog.Routine](before.Snapshot, r.ID)
		if old == nil {
			continue
		}
		was, failed := defaultBindings(before, old)
		is, err := defaultBindings(d.Scope(), r)
		if failed == nil && (err != nil || !plan.KeepsBindings(was, is) || d.hasDropped(before, was)) {
			return r
		}
	}
	return nil
}

// dropByDefaults follows a drop. It drops the routines whose defaults need what has gone, if the statement cascades.
func (d *change) dropByDefaults(before catalog.Scope) {
	for r := d.changedDefault(before); r != nil; r = d.changedDefault(before) {
		d.dependent("this", r, "function "+r.Name)
		d.dropRoutine(r)
	}
}

// keepDefaults follows any other statement that adds or changes a name.
func (d *change) keepDefaults(before catalog.Scope) {
	if r := d.changedDefault(before); r != nil {
		check(sqlerr.Unsupported("giving another meaning to a name in a default of function %q", r.Name))
	}
}
