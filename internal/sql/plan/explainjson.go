package plan

import (
	"cmp"
	"math"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// Explained is an operator as EXPLAIN (FORMAT JSON) shows it. It has PostgreSQL's names for whatever PostgreSQL has too.
type Explained struct {
	NodeType     string   `json:"Node Type"`
	Operation    string   `json:",omitempty"`
	Command      string   `json:",omitempty"`
	Relationship string   `json:"Parent Relationship,omitempty"`
	SubplanName  string   `json:"Subplan Name,omitempty"`
	JoinType     string   `json:"Join Type,omitempty"`
	Direction    string   `json:"Scan Direction,omitempty"`
	IndexName    string   `json:"Index Name,omitempty"`
	RelationName string   `json:"Relation Name,omitempty"`
	CTEName      string   `json:"CTE Name,omitempty"`
	Alias        string   `json:",omitempty"`
	StartupTime  *float64 `json:"Actual Startup Time,omitempty"` // in milliseconds, for each loop
	TotalTime    *float64 `json:"Actual Total Time,omitempty"`
	ActualRows   *int64   `json:"Actual Rows,omitempty"` // for each loop
	ActualLoops  *int64   `json:"Actual Loops,omitempty"`
	Workers      int      `json:"Workers Launched,omitempty"`
	Filter       string   `json:",omitempty"`
	JoinFilter   string   `json:"Join Filter,omitempty"`
	// Description is the operator's lines in the text format.
	Description []string
	Plans       []*Explained `json:",omitempty"`
}

// ExplainTree returns a plan's operators, with what they have done if meters is not nil.
func ExplainTree(env *types.Env, p *exec.Plan, meters *exec.Meters) (*Explained, error) {
	x := newExplainer(env, p, meters)
	root := x.operator(p.Root, 0)
	return root, x.err
}

func newExplainer(env *types.Env, p *exec.Plan, meters *exec.Meters) *explainer {
	x := &explainer{env: env, meters: meters}
	if meters != nil && p.Hides && !meters.BehindBarriers {
		x.hidden = map[node]bool{}
		walkBehind(p.Root, func(n node, barriers uint8) { x.hidden[n] = x.hidden[n] || barriers > 0 })
	}
	return x
}

// measure fills in what an operator has done, if the user may know that.
func (x *explainer) measure(n node, out *Explained) {
	if x.meters == nil || x.hidden[n] {
		return
	}
	count := cmp.Or(x.meters.Counts[n], new(exec.Count))
	loops := float64(max(count.Runs, 1))
	out.ActualLoops = new(count.Runs)
	out.ActualRows = new(int64(math.Round(float64(count.Rows) / loops)))
	if x.hidden != nil { // times and workers would tell of the rows behind a barrier
		return
	}
	out.Workers = count.Workers
	if x.meters.Timed {
		out.StartupTime = new(math.Round(float64(count.Startup.Microseconds())/loops) / 1000)
		out.TotalTime = new(math.Round(float64(count.Total.Microseconds())/loops) / 1000)
	}
}

type explainer struct {
	env    *types.Env
	meters *exec.Meters
	hidden map[node]bool // whose counts are not shown
	err    error
}

// operator explains a node and all below it. PostgreSQL has no node for a projection or for WITH, so their subqueries
// go to their input.
func (x *explainer) operator(n node, depth int) (out *Explained) {
	if x.err != nil {
		return new(Explained)
	}
	switch n := n.(type) {
	case *exec.With:
		out = x.operator(n.Body, depth)
		var ctes []*Explained
		for _, cte := range n.CTEs {
			child := x.child(cte.Node, "InitPlan", depth)
			child.SubplanName = "CTE " + cte.Name
			ctes = append(ctes, child)
		}
		out.Plans = append(ctes, out.Plans...)
	case *exec.Project:
		if n.Input == node(exec.OneEmptyRow) {
			out = x.withInputs(n, depth)
		} else {
			out = x.operator(n.Input, depth)
		}
	default:
		out = x.withInputs(n, depth)
	}
	for _, sub := range subqueriesOf(n) {
		relationship := "SubPlan"
		if len(sub.Free) == 0 {
			relationship = "InitPlan"
		}
		out.Plans = append(out.Plans, x.child(sub.Plan, relationship, depth))
	}
	return out
}

func (x *explainer) child(n node, relationship string, depth int) *Explained {
	out := x.operator(n, depth+1)
	out.Relationship = relationship
	return out
}

func (x *explainer) withInputs(n node, depth int) *Explained {
	out := named(n)
	title, details := describe(n)
	out.Description = append([]string{title}, details...)
	const linesOfOperator, indentOfLevel = 16, 4
	bytes := (linesOfOperator + len(details)) * indentOfLevel * (depth + 4)
	for _, line := range out.Description {
		bytes += 2 * len(line)
	}
	x.err = cmp.Or(x.env.Interrupted(), x.env.Reserve(bytes))
	x.measure(n, out)
	for i, input := range x.inputsOf(n) {
		relationship := "Member"
		if out.NodeType != "Append" {
			relationship = [...]string{"Outer", "Inner"}[min(i, 1)]
		}
		out.Plans = append(out.Plans, x.child(input, relationship, depth))
	}
	return out
}

// named returns an operator's type, and what it works on.
func named(n node) *Explained {
	modify := func(operation string, target *exec.Target) *Explained {
		return &Explained{NodeType: "ModifyTable", Operation: operation, RelationName: target.Table.Name}
	}
	switch n := n.(type) {
	case *exec.Scan:
		return namedScan(n)
	case *exec.Join:
		out := &Explained{NodeType: "Nested Loop", JoinFilter: showIfAny(n.On)}
		out.JoinType = [...]string{"Inner", "Left", "Full", "Semi", "Anti"}[n.Kind]
		if !n.Again {
			out.NodeType = "Hash Join"
		}
		return out
	case *exec.Insert:
		return modify("Insert", n.Target)
	case *exec.Update:
		return modify("Update", n.Target)
	case *exec.Delete:
		return modify("Delete", n.Target)
	case *exec.Merge:
		return modify("Merge", n.Target)
	case *exec.SetOp:
		if n.Kind == exec.Union {
			return &Explained{NodeType: "Append"}
		}
		return &Explained{NodeType: "SetOp", Command: [...]string{"", "Intersect All", "Except All"}[n.Kind]}
	case *exec.CTEScan:
		if n.CTE.Node == nil && n.CTE.Marker != 0 {
			return &Explained{NodeType: "WorkTable Scan", CTEName: n.CTE.Name}
		}
		return &Explained{NodeType: "CTE Scan", CTEName: n.CTE.Name}
	case *exec.VirtualScan:
		return &Explained{NodeType: "Virtual Scan", RelationName: n.Table.Name}
	case *exec.Filter:
		return &Explained{NodeType: "Result", Filter: show(n.Condition)}
	case *exec.Expand:
		if n.Input == node(exec.OneEmptyRow) {
			return &Explained{NodeType: "Function Scan"}
		}
		return &Explained{NodeType: "ProjectSet"}
	}
	return &Explained{NodeType: nodeType(n)}
}

func nodeType(n node) string {
	switch n.(type) {
	case *exec.Project:
		return "Result"
	case *exec.Values:
		return "Values Scan"
	case *exec.Partitions:
		return "Append"
	case *exec.Aggregate:
		return "Aggregate"
	case *exec.Distinct:
		return "Unique"
	case *exec.Window:
		return "WindowAgg"
	case *exec.Recursive:
		return "Recursive Union"
	case *exec.Barrier:
		return "Subquery Scan"
	case *exec.Instead:
		return "ModifyTable"
	}
	title, _ := describe(n) // Sort, Limit and LockRows are called the same, and the others are our own
	return title
}

func namedScan(s *exec.Scan) *Explained {
	out := &Explained{RelationName: s.Table.Name, Alias: cmp.Or(s.Alias, s.Table.Name), Filter: showIfAny(s.Filter)}
	switch {
	case s.Search != nil:
		out.NodeType, out.IndexName = describeSearch(s.Search)
	case s.Ranges == nil && s.Index == s.Table.Primary && !s.Reverse:
		out.NodeType = "Seq Scan"
	default:
		out.NodeType = "Index Scan"
		out.IndexName = s.Index.Name
		out.Direction = "Forward"
		if s.Reverse {
			out.Direction = "Backward"
		}
	}
	return out
}

func showIfAny(e *expr) string {
	if e == nil {
		return ""
	}
	return show(e)
}
