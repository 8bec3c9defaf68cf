package exec

import (
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// Merge does for each row of its input the first clause that applies, and emits if that writes. The input is
// the source, left-joined to the target.
type Merge struct {
	Source
	Target  *Target
	Clauses []MergeClause
}

// MergeClause is one WHEN.
type MergeClause struct {
	Matched bool
	When    *Expr
	Command string  // "INSERT", "UPDATE", "DELETE", or empty for DO NOTHING
	Values  []*Expr // as Insert.Columns or Update.Set
}

// Parts implements Node.
func (m *Merge) Parts() Parts {
	p := Parts{Inputs: []Node{m.Input}, Reads: append(slices.Clip(m.Scan.Slots), m.Scan.Key), Makes: m.Target.Row}
	for _, clause := range m.Clauses {
		p.Exprs = append(append(p.Exprs, clause.When), clause.Values...)
	}
	return p
}

// Run implements Node.
func (m *Merge) Run(c *Context, emit func() error) error {
	return c.metered(m.Input).Run(c, func() error {
		for _, clause := range m.Clauses {
			if clause.Matched == c.slots[m.Scan.Key].IsNull() {
				continue
			}
			if applies, err := clause.When.Passes(c); err != nil || applies && clause.Command == "" {
				return err
			} else if !applies {
				continue
			}
			if err := m.write(c, clause); err != nil {
				return unlessSkipped(err)
			}
			return emit()
		}
		return nil
	})
}

func (m *Merge) write(c *Context, clause MergeClause) error {
	if !clause.Matched {
		t, err := (&Insert{Target: m.Target, Columns: clause.Values}).propose(c)
		if err != nil {
			return err
		}
		return t.insert(c)
	}
	old := m.old(c)
	if c.changedByStatement(old.key) {
		return errMergedTwice()
	}
	c.ask(kv.Op{Kind: kv.Lock, Key: old.key}, question{})
	if clause.Command == "DELETE" {
		return m.Target.erase(c, old)
	}
	err := m.Target.change(c, old, clause.Values)
	if err == errOvertaken {
		return errMergedTwice()
	}
	return err
}

func errMergedTwice() error {
	return sqlerr.New(sqlerr.CardinalityViolation, "MERGE command cannot affect row a second time").
		WithHint("Ensure that not more than one source row matches any one target row.")
}
