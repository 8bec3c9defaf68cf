// Package history records what clients asked and were told, and proves that strictly serializable.
//
// Searching for a serial order is exponential, and checking one is linear. So the transactions that
// prepared are put in the order of their commit timestamps, and the rest are fitted in between:
//
//	committed   W1 ------ W2 ------ W3 ------ W4     replayed on a plain map, each result compared
//	read-only        R1                  R2          at the earliest place where all its results hold
//
// The timestamps are only a suggestion. What is checked is the clients' own record: every result, and
// that whatever had ended when a transaction began comes before it. A wrong suggestion can make a good
// history fail, but never a bad one pass.
package history

import (
	"fmt"
	"math"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// Outcome is what a client knows of its transaction.
type Outcome uint8

// The outcomes.
const (
	Failed    Outcome = iota // rolled back, refused, or cut short before its commit
	Unknown                  // kv.ErrAmbiguous, or the gateway died during the commit
	Committed                // acknowledged
)

// Never is the end of a transaction whose client did not live to see one.
const Never time.Duration = math.MaxInt64

// Txn is one transaction, as its client saw it.
type Txn struct {
	Name       string
	Start, End time.Duration // in true time
	Staleness  time.Duration // that it asked for
	Guessed    bool          // its results mean nothing unless it committed
	Steps      []Step
	Withheld   int // the client would have had the results of the last so many Steps only with the commit
	Outcome    Outcome
	Err        error
	// Key is the idempotency key, which Err may say was used.
	Key base.Key

	// Version is where the cluster says that it committed, or zero if it never did by preparing.
	Version base.Version
	// Rank is its place among the members of a group, which share a Version.
	Rank int
}

// StepKind says what a step did.
type StepKind uint8

// The kinds of step.
const (
	Get        StepKind = iota // Key had Row at the snapshot
	Lock                       // Key had Row, under a lock or as a condition of the commit
	Put                        // Row was written to Key
	Change                     // was made if Done; otherwise Row shows why not
	Scan                       // Span held exactly Rows, in order of key
	Savepoint                  // the writes so far are marked
	RollbackTo                 // the writes since the last Savepoint are undone
	Total                      // the rows of Spans with at least Least in Column came to Count and Sum
	Plan                       // the transaction relies on a cached catalog, which is Row at Key
	Presume                    // Key was taken to be free, on the word of a replica that may lag
)

// Step is one operation with its result.
type Step struct {
	Kind   StepKind
	Key    base.Key
	Row    []byte
	Change *row.Delta
	Done   bool
	After  *[]byte // of a Change, if the client asked: the row as it left it, or nil if the commit was not acknowledged
	Span   base.Span
	Rows   []kv.Pair
	Tally
}

// Tally is an aggregate read, with its result.
type Tally struct {
	Spans      []base.Span
	Column     row.Column
	Least      int64
	Count, Sum int64
}

// Add counts a row in, if it qualifies.
func (t *Tally) Add(r []byte) {
	if n := row.Find(r, t.Column).Int; n >= t.Least {
		t.Count = t.Count + 1
		t.Sum = t.Sum + n
	}
}

func (s *Step) onlyReads() bool { return s.Kind == Get || s.Kind == Scan || s.Kind == Total }

func (t *Txn) String() string {
	var b strings.Builder
	end := t.End.String()
	if t.End == Never {
		end = "never"
	}
	fmt.Fprintf(&b, "%s, from %v to %s, %s", t.Name, t.Start, end, [...]string{"failed", "unknown", "committed"}[t.Outcome])
	if t.Err != nil {
		fmt.Fprintf(&b, " (%v)", t.Err)
	}
	if t.Guessed {
		b.WriteString(", guessed")
	}
	if t.Staleness != 0 {
		fmt.Fprintf(&b, ", stale by %v", t.Staleness)
	}
	if t.Version.Time != 0 {
		fmt.Fprintf(&b, ", at %d as %v", t.Version.Time, t.Version.Txn)
	}
	for _, s := range t.Steps {
		fmt.Fprintf(&b, "\n\t%v", s)
	}
	return b.String()
}

func (s Step) String() string {
	names := [...]string{"get", "lock", "put", "change", "scan", "savepoint", "rollback to savepoint", "total", "plan", "presume"}
	switch name := names[s.Kind]; s.Kind {
	case Change:
		text := fmt.Sprintf("change %q", s.Key)
		for _, t := range s.Change.Tests {
			text += fmt.Sprintf(" if c%d%s%d", t.Operand.Column, [...]string{">=", "<", ">", "<=", "=", "!="}[t.Comparison], t.Operand.Int)
		}
		for _, add := range s.Change.Adds {
			text += fmt.Sprintf(" c%d%+d", add.Column, add.Int)
		}
		for _, set := range s.Change.Sets {
			text += fmt.Sprintf(" c%d:=%d", set.Column, set.Int)
		}
		if !s.Done {
			text += ": declined on " + Show(s.Row)
		}
		return text
	case Scan:
		return fmt.Sprintf("scan %v: %s", s.Span, ShowAll(s.Rows))
	case Total:
		return fmt.Sprintf("total %+v", s.Tally)
	case Savepoint, RollbackTo:
		return name
	default:
		return fmt.Sprintf("%s %q: %s", name, s.Key, Show(s.Row))
	}
}

// Show returns a row of integers as text.
func Show(r []byte) string {
	if r == nil {
		return "none"
	}
	var values []int64
	for f := range row.Fields(r) {
		values = append(values, f.Int)
	}
	return fmt.Sprint(values)
}

// ShowAll returns rows of integers as text.
func ShowAll(rows []kv.Pair) string {
	var texts []string
	for _, p := range rows {
		texts = append(texts, fmt.Sprintf("%q=%s", p.Key, Show(p.Row)))
	}
	return "{" + strings.Join(texts, " ") + "}"
}
