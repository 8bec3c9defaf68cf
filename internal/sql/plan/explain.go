package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// Explain returns the lines that EXPLAIN shows for a plan. They take the square of its depth, so they are reserved.
// They say what each operator has done, if meters is not nil.
func Explain(env *types.Env, p *exec.Plan, meters *exec.Meters) (lines []string, err error) {
	x := newExplainer(env, p, meters)
	var visit func(n node, indent, arrow string)
	visit = func(n node, indent, arrow string) {
		if err != nil {
			return
		}
		title, details := describe(n)
		title += x.actual(n)
		bytes := len(indent) + len(title)
		for _, detail := range details {
			bytes += len(indent) + len(detail)
		}
		err = cmp.Or(env.Interrupted(), env.Reserve(bytes))
		lines = append(lines, indent+arrow+title)
		indent += strings.Repeat(" ", len(arrow)+2)
		for _, detail := range details {
			lines = append(lines, indent+detail)
		}
		for _, input := range x.inputsOf(n) {
			visit(input, indent, "->  ")
		}
		for _, sub := range subqueriesOf(n) {
			visit(sub.Plan, indent, "Subquery: ")
		}
	}
	visit(p.Root, "", "")
	return lines, err
}

// inputsOf returns those that are shown. A join that has become a hash join has that one's scan as a third.
func (x *explainer) inputsOf(n node) []node {
	inputs := slices.DeleteFunc(n.Parts().Inputs, func(input node) bool { return input == node(exec.OneEmptyRow) })
	if j, ok := n.(*exec.Join); ok && j.Fallback != nil && x.meters != nil && x.meters.Counts[j.Fallback.Join.Right] != nil {
		return append(inputs, j.Fallback.Join.Right)
	}
	return inputs
}

// actual spells what an operator has done, as PostgreSQL does.
func (x *explainer) actual(n node) string {
	var out Explained
	x.measure(n, &out)
	if out.ActualLoops == nil {
		return ""
	} else if *out.ActualLoops == 0 {
		return " (never executed)"
	}
	text := " (actual "
	if out.TotalTime != nil {
		text += fmt.Sprintf("time=%.3f..%.3f ", *out.StartupTime, *out.TotalTime)
	}
	text += fmt.Sprintf("rows=%d loops=%d)", *out.ActualRows, *out.ActualLoops)
	if out.Workers > 0 {
		text += fmt.Sprintf(" (workers=%d)", out.Workers)
	}
	return text
}

// subqueriesOf returns the subqueries in a node's own expressions.
func subqueriesOf(n node) (subqueries []*exec.Subquery) {
	for _, e := range n.Parts().Exprs {
		e.Walk(func(e *expr) bool {
			if e.Op == exec.Query && !slices.Contains(subqueries, e.Sub) {
				subqueries = append(subqueries, e.Sub)
			}
			return true
		})
	}
	return subqueries
}

func describe(n node) (title string, details []string) {
	condition := func(label string, e *expr) {
		if e != nil {
			details = append(details, label+": "+show(e))
		}
	}
	switch n := n.(type) {
	case *exec.Scan:
		title = describeScan(n)
		condition("Filter", n.Filter)
		if n.Clauses != nil && !n.Point {
			details = append(details, fmt.Sprintf("At the ranges: %d of %d conditions", len(n.Clauses), len(conjuncts(n.Filter))))
		}
		if n.Prunings != nil {
			details = append(details, "Skipped unless its bounds fit the conditions")
		}
		condition("Rows at first", n.Wanted)
	case *exec.Join:
		title = map[bool]string{false: "Hash", true: "Nested Loop"}[n.Again] + [...]string{"", " Left", " Full", " Semi", " Anti"}[n.Kind] + " Join"
		condition("Join Filter", n.On)
		if n.Fallback != nil {
			details = append(details, "Becomes a Hash Join if there are many rows")
		}
	case *exec.Partitions:
		title = "Partitions of " + n.Whole.Table.Name
		condition("Rows of each", n.Each)
	case *exec.Aggregate:
		title = "Aggregate"
		if n.Counting != nil {
			title += " at the ranges"
		}
	case *exec.Prefetch:
		title = "Batch Lookups"
		for _, scan := range n.Scans {
			details = append(details, "For: "+describeScan(scan))
		}
	case *exec.Filter:
		title = "Filter: " + show(n.Condition)
	case *exec.Update:
		title = "Update on " + n.Target.Table.Name
		details = []string{"Commutes: " + commutes(n)}
	case *exec.Insert:
		title = "Insert on " + n.Target.Table.Name
		if n.Conflict != nil && n.Conflict.Update != nil {
			details = []string{"DO UPDATE Commutes: " + commutes(n.Conflict.Update)}
		}
	case *exec.Instead:
		title = "Triggers of " + n.View.Name
	case *exec.Merge:
		title = "Merge on " + n.Target.Table.Name
	case *exec.Delete:
		title = "Delete on " + n.Target.Table.Name
	case *exec.VirtualScan:
		title = "Virtual Scan on " + n.Table.Name
	case *exec.CTEScan:
		title = "CTE Scan on " + n.CTE.Name
	case *exec.SetOp:
		title = [...]string{"Append", "Intersect", "Except"}[n.Kind]
	default:
		title = strings.TrimPrefix(fmt.Sprintf("%T", n), "*exec.")
	}
	return title, details
}

func describeSearch(s *exec.Search) (title, indexes string) {
	if s.Arms == nil {
		return "Inverted Index Scan", s.Index.Name
	}
	var names []string
	for _, arm := range s.Arms {
		names = append(names, arm.Index.Name)
	}
	if len(names) == 1 {
		return "Index Scan", names[0]
	}
	return "Index Union", strings.Join(names, ", ")
}

func describeScan(s *exec.Scan) string {
	title := "Index Scan"
	switch {
	case s.Search != nil:
		title, indexes := describeSearch(s.Search)
		return strings.TrimSpace(title + " using " + indexes + " on " + s.Table.Name + " " + s.Alias)
	case s.Point && s.Lock:
		title = "Locking Key Lookup"
	case s.Point:
		title = "Key Lookup"
	case s.Ranges == nil && s.Index == s.Table.Primary:
		title = "Full Scan"
	}
	if s.Reverse {
		title += " Backward"
	}
	if s.Index.Name != "" {
		title += " using " + s.Index.Name
	}
	return strings.TrimSpace(title + " on " + s.Table.Name + " " + s.Alias)
}

// show spells an expression, closely enough to recognise it by.
func show(e *expr) string {
	args := make([]string, len(e.Args))
	for i, arg := range e.Args {
		args[i] = show(arg)
	}
	switch e.Op {
	case exec.Const:
		text := e.Type.Format(new(types.Env), e.Value)
		if e.Value.IsNull() || e.Type.Category == types.CategoryNumeric {
			return text
		}
		return "'" + strings.ReplaceAll(text, "'", "''") + "'"
	case exec.Param:
		return "$" + itoa(int(e.Slot)+1)
	case exec.Column:
		if e.Name == "" {
			return "?"
		}
		return e.Name
	case exec.Convert, exec.Once:
		return args[0]
	case exec.And:
		return "(" + strings.Join(args, " AND ") + ")"
	case exec.Or:
		return "(" + strings.Join(args, " OR ") + ")"
	case exec.IsNull:
		return "(" + args[0] + " IS NULL)"
	case exec.Call:
		if name := e.Func.Name; len(args) == 2 && (name[0] < 'a' || name[0] > 'z') {
			return "(" + args[0] + " " + name + " " + args[1] + ")"
		}
		return e.Func.Name + "(" + strings.Join(args, ", ") + ")"
	}
	name := map[exec.Op]string{exec.Not: "NOT", exec.IsTrue: "IS TRUE", exec.Case: "CASE", exec.Coalesce: "COALESCE", exec.Greatest: "GREATEST",
		exec.Least: "LEAST", exec.Let: "WITH", exec.Any: "ANY", exec.Element: "ELEMENT", exec.Slice: "SLICE", exec.Replace: "REPLACE", exec.Query: "SUBQUERY"}[e.Op]
	return name + "(" + strings.Join(args, ", ") + ")"
}

func commutes(u *exec.Update) string {
	switch m := u.Commute; {
	case m == nil:
		return "no, because " + u.WhyNot
	case m.Adds == nil || m.DeferredReturning:
		return "in a transaction that arrives whole"
	case m.Pinned != nil:
		return "yes, while the other columns that it reads stay as this node last saw them"
	}
	return "yes"
}
