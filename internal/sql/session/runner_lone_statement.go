package session

// A statement is lone if it is all of its transaction. Such a statement may take paths that would otherwise show: it may
// end the transaction and begin others, read in another one, or commit rows that the transaction itself never sees.
//
// To count the client's statements does not tell. A pipeline may have sent others before its last Flush, the arguments of
// an EXECUTE and the domains of a Bind may call functions, and so may a Bind that follows.

// isLone reports whether nothing came before the client's running statement, and only the commit will follow it. A
// statement of a routine must not ask.
func (r *runner) isLone() bool { return r.attempt.lone }

// beginStatement is called when the client's statement is about to run. For EXECUTE it is called again after the arguments.
func (r *runner) beginStatement(p *portal) {
	a := &r.attempt
	a.lone = r.endsWithStatement() && r.hasDoneNothingBut(p)
	r.beginJobStatement(p)
}

// endsWithStatement reports whether the transaction's end is in hand, so that the client cannot put it off.
func (r *runner) endsWithStatement() bool {
	a := &r.attempt
	return a.oneShot && a.isLoneStatement() && !a.lingers
}

// hasDoneNothingBut reports whether a rollback would lose nothing but a portal, and whether no row has been read.
func (r *runner) hasDoneNothingBut(own *portal) bool {
	s := r.s
	t := &s.txn
	for _, p := range t.portals {
		if p != own {
			return false
		}
	}
	sameSettings := s.settings.current.SameAs(&t.settings.current) && s.settings.session.SameAs(&t.settings.session) &&
		t.readOnly == t.settings.current.DefaultReadOnly && t.timing == nil && t.imported == 0
	return sameSettings && t.kv == nil && t.outbox == nil && t.listens == nil && !s.locks.TxnHasLocked()
}
