package record

import "fmt"

// Batch is one attempt to copy rows into a table. Each row names the batch. Batches share keys,
// so that many fail.
type Batch struct {
	ID         ID
	Table      string
	Node       string
	Start, End Time
	Rows       int64
	Outcome    Outcome
}

func (b Batch) String() string {
	return fmt.Sprintf("%v %.3f-%.3f s  %s  loads %d rows into %s: %s", b.ID, b.Start.Seconds(), b.End.Seconds(), b.Node,
		b.Rows, b.Table, b.Outcome)
}

// Tally is one statement's count of the rows of each batch in a table, through the table and through an index.
type Tally struct {
	Table         string
	Node          string
	Start, End    Time
	Final         bool `json:",omitempty"`
	Rows, Entries map[ID]int64
}

func (t Tally) String() string {
	return fmt.Sprintf("%.3f-%.3f s  %s  finds in %s the rows %v, and in its index %v", t.Start.Seconds(), t.End.Seconds(),
		t.Node, t.Table, t.Rows, t.Entries)
}
