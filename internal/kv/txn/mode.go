package txn

import (
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
)

// mode is how a transaction runs: where its rows come from, and so what its commit must check. Begin chooses one. If
// kv.Options.Speculation allows, the first read that needs a trip then moves it to the right, and it never moves back:
//
//	locking    -> peekingToRead
//	assuming   -> speculating
//	newMember  -> member
//	recalling
//
// Which timestamp it reads at is a separate matter: see view.
type mode uint8

const (
	// locking reads at its snapshot, and locks what it writes. Its client may see each result at once.
	locking mode = iota
	// peekingToRead reads from replicas near by, and is validated at its snapshot. It cannot write.
	peekingToRead
	// assuming takes it that its inserts find no row and its deltas fit, and leaves the checks to its prepares.
	assuming
	// speculating assumes likewise, and peeks at the other rows that it needs: see speculate.go.
	speculating
	// newMember is a run of a shipped transaction that has yet to read a row.
	newMember
	// member peeks through the writes of earlier members, and commits in a group: see member.go.
	member
	// recalling only takes locks for a group, and ends any deadlock that it is in by failing.
	recalling
)

// firstMode returns the mode in which a transaction begins.
func firstMode(options *kv.Options) mode {
	switch {
	case options.Speculation != nil && options.Speculation.Member != nil:
		assert.That(options.Optimistic, "a member's run is not optimistic")
		return newMember
	case options.Optimistic:
		return assuming
	}
	return locking
}

// peeking returns the mode that follows this one at the first peek.
func (m mode) peeking() mode {
	switch m {
	case locking:
		return peekingToRead
	case assuming:
		return speculating
	case newMember:
		return member
	}
	return m
}

// peeks reports whether its rows come from replicas near by. Its buffer then has Peeks.
func (m mode) peeks() bool { return m == peekingToRead || m == speculating || m == member }

// assumes reports whether it assumes things of rows that it has not read. A member does not, since one wrong assumption
// would fail its whole group.
func (m mode) assumes() bool { return m == assuming || m == speculating }

// isMember reports whether it is a run of a shipped transaction. Txn.member is then set.
func (m mode) isMember() bool { return m == newMember || m == member }

// isOptimistic reports whether nobody sees its results before it has committed: see kv.Options.Optimistic.
func (m mode) isOptimistic() bool { return m.assumes() || m.isMember() }
