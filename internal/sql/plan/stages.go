package plan

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// A loop or a cursor may leave a query before its end, and its reader may write between the rows. So the tables are read
// at once, but what has an effect waits until its row is asked for:
//
//	SELECT id, pay(id) FROM due    first:  SELECT id FROM due
//	                               finish: SELECT id, pay(id) FROM <some rows of first>

// InStages divides a SELECT so. The input of finish is rows of first, and it gives at most one row for each. If neither
// the select list nor the last condition has an effect, or they would see what is written between the stages, first
// is the whole plan and finish is nil.
func InStages(p *exec.Plan) (first, finish *exec.Plan) {
	if !p.Effects || p.Command != "SELECT" {
		return p, nil
	}
	project, ok := p.Root.(*exec.Project)
	if !ok {
		project = &exec.Project{Input: p.Root}
	}
	input, condition := lateCondition(project)
	if p.Hides { // a policy's functions run as a part of the statement that it applies to
		input, condition = project.Input, nil
	}
	early := &exec.Project{Input: input}
	late := new(exec.Project)
	for i, e := range project.Exprs {
		stage := early
		if hasEffect(e) || condition != nil {
			stage = late
		}
		stage.Exprs = append(stage.Exprs, e)
		stage.Slots = append(stage.Slots, project.Slots[i])
	}
	if late.Exprs == nil && condition == nil || slices.ContainsFunc(late.Exprs, readsSnapshot) {
		return p, nil
	}
	needed := reads(late.Exprs...).union(reads(condition))
	for _, c := range p.Columns {
		needed.add(c.Slot)
	}
	needed.remove(late.Slots...)
	carried := append(needed.list(), 0) // slot 0 gives a row a width even if nothing is needed of it
	late.Input = &exec.CTEScan{CTE: new(exec.CTE), Slots: carried}
	late.Input = filtered(late.Input, conjuncts(condition))

	first = new(*p)
	first.Root = early
	first.Columns = nil
	for _, at := range carried {
		first.Columns = append(first.Columns, exec.Output{Slot: at})
	}
	finish = new(*p)
	finish.Root = late
	finish.Writes = ""
	finish.Uses = nil
	finish.CatalogReads = nil // first has answered for those
	return first, finish
}

// lateCondition takes the conditions that have effects off a select list's input, if they and the list can wait.
func lateCondition(project *exec.Project) (input node, condition *expr) {
	filter, ok := project.Input.(*exec.Filter)
	if !ok {
		return project.Input, nil
	}
	late, early := divide(conjuncts(filter.Condition), hasEffect)
	if late == nil || slices.ContainsFunc(slices.Concat(late, project.Exprs), readsSnapshot) {
		return project.Input, nil
	}
	return filtered(filter.Input, early), connect(exec.And, late...)
}

// readsSnapshot reports whether an expression reads tables as they were when its statement began.
func readsSnapshot(e *expr) bool {
	return e.Contains(func(e *expr) bool {
		return e.Op == exec.Query || e.Routine != nil && e.Routine.Volatility == catalog.Stable
	})
}

// WritesForEachRow reports whether a SELECT calls a routine that may write as it gives its rows, and not before.
func WritesForEachRow(p *exec.Plan) bool { return p.Command == "SELECT" && writesAsItGoes(p.Root) }

func writesAsItGoes(n node) bool {
	switch n := n.(type) {
	case *exec.Sort, *exec.Aggregate, *exec.Window, *exec.Insert, *exec.Update, *exec.Delete, *exec.Instead:
		return false
	case *exec.Expand:
		if n.Input == node(exec.OneEmptyRow) { // a function in FROM gives all its rows at once
			return false
		}
	}
	parts := n.Parts()
	return mayWrite(parts.Exprs...) || slices.ContainsFunc(parts.Inputs, writesAsItGoes)
}
