// Package run decides how a transaction runs, and what follows a run that has failed.
//
// A transaction is one-shot when all its statements are in hand before any has run. Its client has then seen nothing
// until it ends, so it may first run in a way that is quick but can lose. Each run that loses is followed by one that
// takes less for granted:
//
//	                  outdated rows
//	                    +------+
//	                    v      |       contended, or too slow              a wrong assumption,
//	SpeculativeRead --> Speculative --------------------------> Assuming ----------------------> Locking
//	      it writes after all  |                                   ^       or a second conflict
//	                           +--contended--> Member --sent back--+
//
// [Mode] names those ways, and [Policy] chooses among them. It has no clock, no randomness and no I/O, so package session
// and the simulator's clients make the same choices with the same code. Taking a run's answers back, waiting and
// shipping are the caller's job. Package kv/txn carries out each run, and makes it safe whichever mode is chosen.
package run

// Mode is the way in which one run of a transaction gets its rows.
type Mode uint8

const (
	// Locking reads current rows and locks those that it changes. It is the only mode of an interactive transaction.
	Locking Mode = iota
	// Assuming takes it that rows exist and that checks pass, and has the commit find out: see kv.Options.Optimistic.
	Assuming
	// SpeculativeRead may read the replicas in its own region, and assumes nothing: see kv.Speculation.
	SpeculativeRead
	// Speculative may read those replicas, and assumes what it need not read.
	Speculative
	// Member is a speculative run at the executor of hot rows, which commits in a group: see kv.GroupMember.
	Member
)

// ModeOf returns the mode that takes the most for granted, of those that a transaction's statements allow.
func ModeOf(mayAssume, maySpeculate bool) Mode {
	switch {
	case mayAssume && maySpeculate:
		return Speculative
	case mayAssume:
		return Assuming
	case maySpeculate:
		return SpeculativeRead
	}
	return Locking
}

// Assumes reports whether the run is optimistic, so that what it is told may be untrue until it commits.
func (m Mode) Assumes() bool { return m == Assuming || m == Speculative || m == Member }

// MaySpeculate reports whether the run is offered a kv.Speculation.
func (m Mode) MaySpeculate() bool { return m == SpeculativeRead || m == Speculative || m == Member }

// WithoutSpeculation returns the mode of a run that declines that offer.
func (m Mode) WithoutSpeculation() Mode { return ModeOf(m.Assumes(), false) }

func (m Mode) String() string {
	return [...]string{"locking", "assuming", "speculative read", "speculative", "member"}[m]
}
