// Package record is the record of a fault test: what clients sent and got, and what was done to the
// cluster meanwhile, all against one clock.
//
// It is all that the checks know, so a record can be checked again later, or written by hand. The
// clients work on two things that only grow, so that every read says exactly which writes came before it:
//
//	a list    a row to which transactions append their own ids:  list 42 = [7 19 23]
//	a book    five accounts, and the transfers between them; each attempt at a transfer is its own row
//
// Both are retired after some dozens of writes, so the cost of a read does not grow with the run.
package record

import (
	"fmt"
	"strings"
	"time"
)

// Time counts from the start of the run, on the monotonic clock of the one process that holds all clients.
type Time = time.Duration

// ID names a transaction. A retry has a new one.
type ID int64

func (id ID) String() string { return fmt.Sprintf("T%d", int64(id)) }

// History is a whole record.
type History struct {
	Run        Run
	Txns       []*Txn
	Books      []Book
	Faults     []Fault
	Minorities []Minority
	Sweeps     []Sweep
	Troubles   []Trouble

	SchemaChanges []SchemaChange
	SchemaReads   []SchemaRead
	Postings      []Posting
	Feed          []*FeedTxn // as they arrived
	Chain         *Chain     // nil if it was not read

	Counts []Count
	Holds  []Hold
	Draws  []Draw

	Batches []Batch
	Tallies []Tally
}

// Run says how the record was made.
type Run struct {
	Began     time.Time // by the wall clock, to find a moment in the nodes' logs
	Seed      uint64
	Nodes     int
	Scenarios []string
	Untimed   bool `json:",omitempty"` // recovery must happen, but may take longer than promised
}

// Outcome is what the client was told.
type Outcome string

// The outcomes. Only the first two allow the transaction to have had an effect.
const (
	Committed Outcome = "committed"
	Unknown   Outcome = "unknown"   // 40003, or no answer to COMMIT
	Failed    Outcome = "failed"    // any other error, or rolled back
	Declined  Outcome = "declined"  // the payer had too little
	Duplicate Outcome = "duplicate" // the idempotency key was used up
)

// Txn is one attempt at a transaction. It has Ops, or one of Transfer, Audit and Balance.
type Txn struct {
	ID         ID
	Node       string // the gateway
	Style      string // how the statements were sent
	Start, End Time   // before the first byte was sent, and after the last was received
	Outcome    Outcome
	Code       string        `json:",omitempty"` // the SQLSTATE
	Error      string        `json:",omitempty"`
	Staleness  time.Duration `json:",omitempty"` // the bound that it asked for
	Final      bool          `json:",omitempty"` // part of the reading of everything after the last fault

	Ops      []Op      `json:",omitempty"`
	Transfer *Transfer `json:",omitempty"`
	Audit    *Audit    `json:",omitempty"`
	Balance  *Balance  `json:",omitempty"`
}

// Op is a read of a list that was answered, or an append that was sent. A transaction appends to a
// list at most once.
type Op struct {
	List   int64
	Append bool `json:",omitempty"`
	Maybe  bool `json:",omitempty"` // an append that does nothing to a missing row, and was not answered
	Items  []ID `json:",omitempty"`
}

// Accounts is the number of accounts in a book.
const Accounts = 5

// Opening is what a book's accounts start with. Account 0 is hot, and stays near zero.
var Opening = [Accounts]int64{0, 10, 200, 200, 200}

// Book is the acknowledged opening of a book's accounts. No client uses them before it.
type Book struct {
	Number int64
	Opened Time
}

// Transfer moves money inside a book, under an idempotency key.
type Transfer struct {
	Book     int64
	Key      string
	Legs     []Leg // the first is the one debit
	Answered bool  `json:",omitempty"` // a statement after the key had a result
}

// Leg is what a transfer adds to one account.
type Leg struct {
	Account int
	Amount  int64
}

// Audit is a whole book, as one committed transaction read it.
type Audit struct {
	Book      int64
	Balances  []int64         // of the accounts that were found
	Transfers []ID            `json:",omitempty"`
	Entries   [Accounts]int64 // the sum of each account's entries
	Keys      []string        `json:",omitempty"` // the book's idempotency keys, if the read is Final
}

// Balance is a read of one account.
type Balance struct {
	Book    int64
	Account int
	Amount  int64 // -1 if the account was not found
}

// Fault is something done to the cluster. It is a moment if To is From.
type Fault struct {
	What     string
	From, To Time
	Round    bool `json:",omitempty"` // a whole scenario, of which other faults are the steps
}

// Minority is a time throughout which the nodes could reach no majority of regions.
type Minority struct {
	Nodes    []string
	From, To Time
}

// Sweep is an attempt to write to every range, begun at a fault or a restart.
type Sweep struct {
	After    string
	Failover bool // the fault is the loss of at most one region, which lasted until the sweep ended
	From     Time
	Limit    time.Duration   // as promised; zero if only recovery is, and no time
	Accepted map[string]Time // when each range first acknowledged a write
	Refused  []string        `json:",omitempty"` // ranges that never did
	Error    string          `json:",omitempty"` // the last that one of those gave
}

// Trouble is a failure that needs no analysis, such as a node that exited unasked.
type Trouble struct {
	At           Time
	Kind, Detail string
}

// Writes reports whether the transaction changes something if it commits.
func (t *Txn) Writes() bool {
	for _, op := range t.Ops {
		if op.Append {
			return true
		}
	}
	return t.Transfer != nil
}

// String tells the transaction in one line.
func (t *Txn) String() string {
	var parts []string
	for _, op := range t.Ops {
		if op.Append {
			parts = append(parts, fmt.Sprintf("append to list %d", op.List))
		} else {
			parts = append(parts, fmt.Sprintf("list %d = %s", op.List, Brief(op.Items)))
		}
	}
	if x := t.Transfer; x != nil {
		parts = append(parts, fmt.Sprintf("key %s, book %d:", x.Key, x.Book))
		for _, leg := range x.Legs {
			parts[0] += fmt.Sprintf(" %+d to account %d", leg.Amount, leg.Account)
		}
	}
	if a := t.Audit; a != nil {
		parts = append(parts, fmt.Sprintf("book %d has balances %v and transfers %s", a.Book, a.Balances, Brief(a.Transfers)))
	}
	if b := t.Balance; b != nil {
		parts = append(parts, fmt.Sprintf("book %d, account %d = %d", b.Book, b.Account, b.Amount))
	}
	if len(parts) > 8 {
		parts = append(parts[:8], "...")
	}
	how := t.Style
	if t.Staleness > 0 {
		how += fmt.Sprintf(", up to %v stale", t.Staleness)
	}
	return fmt.Sprintf("%v  %.3f-%.3f s  %s (%s)  %s: %s", t.ID, t.Start.Seconds(), t.End.Seconds(), t.Node, how,
		strings.TrimSpace(string(t.Outcome)+" "+t.Code), strings.Join(parts, "; "))
}

// Brief prints the last few of the ids.
func Brief(ids []ID) string {
	const shown = 6
	if len(ids) > shown {
		return fmt.Sprintf("[%d more, %s", len(ids)-shown, fmt.Sprint(ids[len(ids)-shown:])[1:])
	}
	return fmt.Sprint(ids)
}
