package kv

import (
	"fmt"

	"regionfast/internal/base"
)

// Speculation lets a one-shot transaction run without a trip. Its reads are answered by the replicas in the gateway's
// own region, it takes no locks, and Commit checks that every row and span is exactly as it was shown.
//
// Until then the rows may be out of date, of different ages, or written by transactions that never commit. So once
// Start has agreed, the caller must let nothing that the transaction computes take effect or reach a client unless
// Commit or Validate succeeds. It must also bound the time of the run.
//
// Without Options.Optimistic only Get and Read speculate. What cannot speculate is done in the ordinary way if it comes
// before Start, and otherwise fails with a *LostSpeculation.
type Speculation struct {
	// Start is asked once, before the first read. If it returns false, the transaction does not speculate.
	Start func() bool
	// Corrections are rows to use in place of the replicas'. They come from an earlier run's LostSpeculation.
	Corrections []Pair
	// NotBefore is the timestamp of the catalog. A replica that may lack older commits is not asked.
	NotBefore base.Timestamp
	// Scouts makes this a run that only shows Options.Ticket which rows the transaction uses. If Start has agreed,
	// Commit fails with ErrScouted, so that the transaction can be shipped.
	Scouts bool
	// Member, if not nil, makes the transaction the next run of that member of a group. Start must agree.
	Member GroupMember
}

// ErrScouted ends a run with Speculation.Scouts. It has not committed.
var ErrScouted = fmt.Errorf("%w: the run was only to find its rows", ErrWrongAssumption)

// LostSpeculation is the error of a speculative transaction that has to run again. It has not committed.
type LostSpeculation struct {
	// Contended are keys that other transactions are using, so that another speculative run would lose too.
	// A span that was read is named by its first key.
	Contended []base.Key
	// Corrections are the current rows, if the run lost only because those were out of date. Another speculative
	// run that uses them is likely to win.
	Corrections []Pair
}

func (l *LostSpeculation) Error() string {
	return fmt.Sprintf("a speculative run lost, with %d contended keys and %d outdated rows",
		len(l.Contended), len(l.Corrections))
}

// Unwrap makes a lost speculation a kind of wrong assumption, which never reaches a client.
func (*LostSpeculation) Unwrap() error { return ErrWrongAssumption }
