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

// InStages divides a SELECT so. The input of finish is rows of first. If the select list has no effect, or would see
// what is written between the stages, first is the whole plan and finish is nil.
func InStages(p *exec.Plan) (first, finish *exec.Plan) {
	project, ok := p.Root.(*exec.Project)
	if !ok || !p.Effects || p.Command != "SELECT" {
		return p, nil
	}
	early := &exec.Project{Input: project.Input}
	late := new(exec.Project)
	for i, e := range project.Exprs {
		stage := early
		if hasEffect(e) {
			stage = late
		}
		stage.Exprs = append(stage.Exprs, e)
		stage.Slots = append(stage.Slots, project.Slots[i])
	}
	if late.Exprs == nil || slices.ContainsFunc(late.Exprs, readsSnapshot) {
		return p, nil
	}
	needed := reads(late.Exprs...)
	for _, c := range p.Columns {
		needed.add(c.Slot)
	}
	needed.remove(late.Slots...)
	carried := append(needed.list(), 0) // slot 0 gives a row a width even if nothing is needed of it
	late.Input = &exec.CTEScan{CTE: new(exec.CTE), Slots: carried}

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
