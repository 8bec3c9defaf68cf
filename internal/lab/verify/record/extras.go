package record

import "fmt"

// Count is one attempt to add 1 to a counter, or one reading of it. A counter starts at zero, and is
// kept in many rows that are always changed together: in a thousand ranges, or beside large values.
type Count struct {
	Counter    string
	Node       string
	Start, End Time
	Outcome    Outcome
	Adds       bool `json:",omitempty"`
	Final      bool `json:",omitempty"`
	// The lowest and the highest of the rows, if it committed. A missing or damaged row counts as -1.
	Least, Most int64
}

func (c Count) String() string {
	verb := "reads"
	if c.Adds {
		verb = "adds to"
	}
	const text = "%.3f-%.3f s  %s  %s the counter %s: %s, with rows from %d to %d"
	return fmt.Sprintf(text, c.Start.Seconds(), c.End.Seconds(), c.Node, verb, c.Counter, c.Outcome, c.Least, c.Most)
}

// Hold is a time throughout which a client was entitled to think that it held an advisory lock. The
// lock was granted before From, and after To the client's unlock said true, or its write committed.
type Hold struct {
	Lock     int64
	Node     string
	From, To Time
}

func (h Hold) String() string {
	return fmt.Sprintf("%.3f-%.3f s  %s  holds the lock %d", h.From.Seconds(), h.To.Seconds(), h.Node, h.Lock)
}

// Draw is a value that a sequence gave.
type Draw struct {
	Sequence string
	Node     string
	At       Time
	Value    int64

	// The rest is for a rising sequence whose order is checked. At is then when its transaction was acknowledged.
	Start Time `json:",omitempty"` // of that transaction
	// Read says that the value was only read: as the sequence's last_value, or as the highest id under Lock.
	Read bool  `json:",omitempty"`
	Lock int64 `json:",omitempty"` // the row under whose lock it was drawn
	Rank int64 `json:",omitempty"` // if not zero, how many ids had committed under that lock, this one included
}

func (d Draw) String() string {
	verb := "draws"
	if d.Read {
		verb = "reads"
	}
	text := fmt.Sprintf("%.3f s  %s  %s %d from %s", d.At.Seconds(), d.Node, verb, d.Value, d.Sequence)
	if d.Start != 0 {
		text = fmt.Sprintf("%.3f-%s", d.Start.Seconds(), text)
	}
	if d.Rank != 0 {
		text += fmt.Sprintf(", as the latest of %d under the lock of row %d", d.Rank, d.Lock)
	}
	return text
}
