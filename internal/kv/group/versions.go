package group

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/txn/buffer"
)

// A member that has drawn from a sequence must not commit after an outside writer of its row that has drawn later: see
// txn/drew.go. So the row may have no version after the member's draw, except those of the executor's own groups. A
// leaseholder looks only at the newest version, and one of those groups would hide what lies under it:
//
//	member A   writes the row ......................... commits
//	member B          sees that write, draws 5 ................. must not commit
//	outside                   draws 6, commits the row as it was
//
// So every group relies on the versions of the rows that it has read and writes, even if it has drawn nothing. The
// executor then knows since when each row has had only its own groups' versions, and a member may pass over those
// only if it has drawn since.

// ownVersions is the versions that the executor's groups have given a row, with no other among them.
type ownVersions struct {
	since  base.Timestamp // every version after this, up to latest, is one of them
	latest base.Timestamp // zero if there is none
	// isUndrawn says that since is no member's draw, but only when a member joined. Blocks of values may be older.
	isUndrawn bool
}

// ownVersions returns those of a row that the executor remembers.
func (r *recentRows) ownVersions(key base.Key) ownVersions {
	own := r.rows[key].own
	own.latest = r.writtenAt(key)
	return own
}

// relyOnVersion sets the timestamp after which a row that a group has read may have no version. It returns what the
// row's versions will be if the group writes it. The entry's Written is as add has left it.
func (own ownVersions) relyOnVersion(e *buffer.Entry) ownVersions {
	drew := e.DrewBehind
	switch {
	case drew == 0 && !e.Put:
		return own
	case drew == 0 && own.latest == 0:
		e.DrewBehind = e.Written
		return ownVersions{since: e.Written, isUndrawn: true}
	case drew == 0 || own.since <= drew && drew <= own.latest:
		e.DrewBehind = own.latest
		return own
	}
	return ownVersions{since: drew} // if that is before own.latest, the group is refused
}

// drawAbove returns the timestamp above which a member that has seen a row should draw, or its group would be refused.
// The caller holds x.mu.
func (x *Executor) drawAbove(key base.Key) base.Timestamp {
	recent := x.recent.rows[key]
	if recent.own.isUndrawn {
		return recent.own.since
	} else if recent.own.since != 0 {
		return 0
	}
	if e, ok := x.open.buf.Get(key); ok && e.Put && e.DrewBehind == 0 {
		return e.Written
	}
	return 0
}
