package session

import "regionfast/internal/base/priority"

// bulkLine says whose share a statement that has run long is paid from: see priority.Work. A member of a group does
// not rest while it has the turn for its hot rows, because all their transactions would wait for it.
func (s *Session) bulkLine() (_ priority.Line, mayRest bool) {
	line := priority.Line{Kind: priority.Reads, ID: uint64(s.login.loginRole)}
	if s.txn.wrote || s.pin.Locked() {
		line.Kind = priority.Writes
	}
	return line, s.runner.member == nil || !s.runner.member.HoldsTurn()
}
