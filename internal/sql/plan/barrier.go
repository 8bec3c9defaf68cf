package plan

import (
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// The optimizer tests conditions in any order, so an ordinary view hides nothing: WHERE card::int = 1 may meet a row
// that the view leaves out, and quote its card in the error. Over a security_barrier view, a reader's condition is
// tested only on the view's own rows, unless it is leakproof: it cannot fail, and calls nothing that could tell of its
// arguments. That is enough for WHERE id = $1 to use an index.
//
// One rule covers such views and row security, in reads and in writes. What hides rows stands below an exec.Barrier, and
// nothing that could leak is evaluated behind more barriers than it was written behind. Nor does a write lock a row
// before that has come through. checkBarriers holds every finished plan to this. The one row that is reached in another
// way is that which an upsert meets: see guardConflict.

// leakproofOver returns a test for the conditions that may be moved into a tree. They may read only its stored columns,
// since one that it computes would be computed for the hidden rows too.
func leakproofOver(tree node) func(*expr) bool {
	computed := makes(tree)
	walkTree(tree, func(n node) {
		if scan, ok := n.(*exec.Scan); ok {
			computed.remove(scan.Slots...)
		}
	})
	return func(e *expr) bool { return !reads(e).meets(computed) && !e.Contains(mayLeak) }
}

// mayLeak reports whether one operation, apart from its arguments, could fail or have an effect. Even the failure
// of a constant tells something, as it shows that some row has passed the conditions before it.
func mayLeak(e *expr) bool {
	switch e.Op {
	case exec.Const, exec.Param, exec.Column, exec.And, exec.Or, exec.Not, exec.IsNull, exec.IsTrue, exec.Any,
		exec.List:
		return false
	case exec.Element: // such as a trigger's NEW.account, which is a parameter in all but name
		return e.Args[0].Op != exec.Param || e.Args[1].Op != exec.Const
	case exec.Convert:
		from := e.Args[0].Type
		widens := from.IsInteger() && (e.Type.IsInteger() && from.Size <= e.Type.Size || e.Type == types.Numeric)
		return e.Cast.Convert != nil && !widens
	case exec.Call:
		_, _, _, compares := comparison(e)
		return e.Routine != nil || !compares
	}
	return true
}

// viewCondition is the WHERE of a statement that writes, or that of a view which it writes through.
type viewCondition struct {
	expr    *expr
	view    *catalog.Table // whose WHERE it is, or nil
	barrier bool           // the conditions after it must see only the rows that pass it, and those before it
}

// restricted returns the rows of a written table's source that meet some conditions, which go from the policies' and
// the innermost view's to the statement's own. Those up to a barrier are applied to the table alone, below a Barrier.
func (b *builder) restricted(s *exec.Source, conditions []viewCondition) node {
	rows := node(s.Scan)
	var pending []*expr
	for _, c := range conditions {
		pending = append(pending, c.expr)
		if c.barrier {
			rows = b.barrier(&exec.Filter{Input: rows, Condition: connect(exec.And, pending...)})
			pending = nil
		}
	}
	if join, ok := s.Input.(*exec.Join); ok {
		rows = &exec.Join{Left: rows, Right: join.Right}
	}
	if pending == nil {
		return rows
	}
	return &exec.Filter{Input: rows, Condition: connect(exec.And, pending...)}
}

// barrier hides the rows that a tree reads and does not pass on.
func (b *builder) barrier(tree node) node {
	b.plan.Hides = true
	return &exec.Barrier{Input: tree}
}

// walkBehind visits the nodes of a tree and of its subqueries, each with the number of barriers that it is behind.
func walkBehind(root node, visit func(n node, barriers uint8)) {
	type place struct {
		node     node
		barriers uint8
	}
	seen := map[place]bool{}
	for todo := []place{{root, 0}}; len(todo) > 0; {
		at := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if seen[at] {
			continue
		}
		seen[at] = true
		visit(at.node, at.barriers)
		if _, ok := at.node.(*exec.Barrier); ok {
			at.barriers++ // views and policies nest about 100 deep at most, and each adds one
		}
		for _, input := range at.node.Parts().Inputs {
			todo = append(todo, place{input, at.barriers})
		}
		for _, sub := range subqueriesOf(at.node) {
			todo = append(todo, place{sub.Plan, at.barriers})
		}
	}
}

// eachLeak visits the operations in a node's own expressions that could tell of their arguments.
func eachLeak(n node, visit func(*expr)) {
	for _, e := range n.Parts().Exprs {
		e.Walk(func(e *expr) bool {
			if mayLeak(e) {
				visit(e)
			}
			return true
		})
	}
}

// markBarriers notes in a bound tree how many barriers each scan and each such operation is behind. Copies that the
// optimizer makes keep the note.
func markBarriers(root node) {
	walkBehind(root, func(n node, barriers uint8) {
		if scan, ok := n.(*exec.Scan); ok {
			scan.Barriers = barriers
		}
		eachLeak(n, func(e *expr) { e.Clearance = max(e.Clearance, barriers+1) })
	})
}

// checkBarriers refuses an optimized tree that breaks the rule. That would be a bug in the optimizer, but one that
// costs a statement and not a secret.
func checkBarriers(root node) (err error) {
	broken := func(what string) {
		err = sqlerr.New(sqlerr.InternalError, "the plan would expose rows that a policy or a view hides: %s", what)
	}
	walkBehind(root, func(n node, barriers uint8) {
		switch n := n.(type) {
		case *exec.Scan:
			if barriers < n.Barriers {
				broken("a scan has left its barrier")
			}
		case *exec.Update:
			if n.Scan.Barriers > 0 && (n.Direct || n.Commute != nil || n.Scan.Lock) {
				broken("an update goes straight to its rows")
			}
		case *exec.Delete:
			if n.Scan.Barriers > 0 && n.Scan.Lock {
				broken("a delete locks its rows as it reads them")
			}
		}
		eachLeak(n, func(e *expr) {
			if e.Clearance != 0 && e.Clearance <= barriers {
				broken("an expression has moved behind a barrier")
			}
		})
	})
	return err
}
