package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A short statement can make a large plan, through views, * or conditions that are copied into every arm of a UNION.
// So the builder counts what it makes, and checks for cancellation as it does.

// These estimate the bytes of a plan's parts, with what the builder keeps about them.
const (
	exprBytes     = 160
	slotBytes     = 160
	relationBytes = 1 << 10 // of a query, or of an item of FROM
)

const (
	// maxNesting bounds the builder's own recursion, which goes on through views. One statement's text has 2,000 levels
	// at most, and optimizing takes up to four calls for each.
	maxNesting = 10_000
	// maxJoined bounds the relations of one join, since choosing their order takes the cube of their number.
	maxJoined = 1000
	// maxFields bounds the fields of a row's type, with those of rows inside it. ROW(a, a) doubles them at each level.
	maxFields = 1 << 14
	// maxEntries is PostgreSQL's bound on a select list or a ROW.
	maxEntries = 1664
	// maxAdded bounds how much an expression may grow when it is moved below the one that computes its columns.
	// a + a over a + a over ... would double at each level.
	maxAdded = 256
)

// spend adds to the plan's size, and fails if there is no memory for it or the statement has been cancelled.
func (b *builder) spend(bytes int) {
	b.plan.Bytes += bytes
	b.checkRoom(0)
}

// checkRoom is spend for memory that is needed only for a moment.
func (b *builder) checkRoom(bytes int) {
	b.check(nowhere, b.env.Interrupted())
	b.check(nowhere, b.share.Cover(b.env.Memory, b.plan.Bytes+bytes))
}

// descend begins a recursive call, and ascend ends it.
func (b *builder) descend(bytes int) {
	b.nesting++
	b.deepest = max(b.deepest, b.nesting)
	b.plan.Height = b.deepest + b.operators
	if b.nesting > maxNesting || b.plan.Height > exec.MaxHeight {
		b.check(nowhere, exec.ErrTooDeep())
	}
	b.spend(bytes)
}

func (b *builder) ascend() { b.nesting-- }

// descendBy is descend for a list that is flat in the text, but in which each item adds a level to the plan, as a
// subscript does. The caller ends it with ascendTo.
func (b *builder) descendBy(levels int) {
	b.nesting += levels - 1
	b.descend(0)
}

func (b *builder) ascendTo(nesting int) { b.nesting = nesting }

// descendIntoRelation is descend for a query or an item of FROM. When the plan runs, their operators call each other
// whether or not they were nested in the text.
func (b *builder) descendIntoRelation() {
	const operatorsPerRelation = 3
	b.operators += operatorsPerRelation
	b.descend(relationBytes)
}

func (b *builder) tooComplex(detail string, args ...any) {
	b.check(nowhere, sqlerr.New(sqlerr.StatementTooComplex, "the statement is too complex").WithDetail(detail, args...))
}

// expr binds an expression.
func (s site) expr(n *pg.Node) *expr {
	s.descend(exprBytes)
	e := s.exprByKind(n)
	s.noteSyntax(e, n)
	s.ascend()
	if e.Type != nil && countFields(e.Type, maxFields) > maxFields {
		s.tooComplex("A row may have %d fields, with those of the rows inside it.", maxFields)
	}
	if e.Type != nil && n.GetRowExpr() == nil { // one name can stand for a row, to be put together or taken apart
		s.spend(len(e.Type.Fields) * exprBytes)
	}
	return e
}

// CheckFields refuses a type that has too many fields for any expression to have it.
func CheckFields(t *types.Type) error {
	if countFields(t, maxFields) > maxFields {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "type %q would have too many fields", t.Name).
			WithDetail("A row may have %d fields, with those of the rows inside it.", maxFields)
	}
	return nil
}

// countFields stops counting at some number above limit.
func countFields(t *types.Type, limit int) (count int) {
	if t.Elem != nil {
		t = t.Elem
	}
	for i := 0; i < len(t.Fields) && count <= limit; i++ {
		count += 1 + countFields(t.Fields[i].Type, limit-count-1)
	}
	return count
}

func countNodes(e *expr) (count int) {
	e.Walk(func(*expr) bool {
		count++
		return true
	})
	return count
}

// addedBy returns how many nodes an expression gains if each slot is replaced by so many more.
func addedBy(e *expr, more map[slot]int) (added int) {
	e.Walk(func(part *expr) bool {
		if part.Op == exec.Column {
			added += more[part.Slot]
		}
		return true
	})
	return added
}

// substituted is substitute, with the copy counted.
func (b *builder) substituted(e *expr, slots []slot, by []*expr) *expr {
	bytes := 0
	e.Walk(func(part *expr) bool {
		if len(part.Args) > 0 {
			bytes += exprBytes + 8*len(part.Args)
		}
		return true
	})
	b.spend(bytes)
	return substitute(e, slots, by)
}

func (b *builder) checkJoined(relations int) {
	if relations > maxJoined {
		b.tooComplex("A query may join %d relations.", maxJoined)
	}
}
