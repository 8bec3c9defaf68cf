package session

import (
	"errors"
	"maps"
	"slices"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

// A schema change holds the turn for several trips, however little it does. So when the jobs of a parallel restore all
// wait for the turn, one session takes it, runs the others' statements as if they were its own, and commits once:
//
//	A: waits for the turn --> its statement, B's and C's --> one notice, one commit --> answers
//	B, C: wait for A ----------------------------------------------------------------> answer, or else try by themselves
//
// That is only for short statements which are transactions by themselves, from a superuser's sessions that are alike.

// mostTogether bounds the statements of one commit.
const mostTogether = 32

// together is the statements of a node that wait for the turn in this way.
type together struct {
	leading chan struct{} // has room for one, and is full while a session asks for the turn or has it

	mu      sync.Mutex
	waiting []*jointChange
}

// jointChange is one of those. Whoever takes it off the list has the use of its session, until it closes ended.
type jointChange struct {
	s         *Session
	statement *pg.Node
	ahead     *ddl.Ahead // may be nil
	ended     chan struct{}
	outcome   error // nil if it has committed, and errLeftOut if it certainly has not
}

var errLeftOut = errors.New("another session has not made the schema change")

// mayChangeTogether reports whether nothing would tell, but for the time, that another session had run a statement.
func (sc *schemaChanges) mayChangeTogether() bool {
	s := sc.s
	return s.login.loggedInAsSuperuser() && s.settings.current.LockTimeout == 0 && sc.tempSchema == "" && s.locks.Count() == 0 &&
		!s.txn.readOnly && !s.engine.catalog.Current().Switched(catalog.AuditSwitch)
}

func (sc *schemaChanges) isLike(other *Session) bool {
	s := sc.s
	return s.login.loginRole == other.login.loginRole && s.database == other.database &&
		s.login.sessionUser() == other.login.sessionUser() &&
		s.settings.current.Role == other.settings.current.Role &&
		maps.Equal(s.settings.current.Changes(), other.settings.current.Changes())
}

// take removes the first so many waiting statements that suit.
func (t *together) take(most int, suits func(*jointChange) bool) (taken []*jointChange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = slices.DeleteFunc(t.waiting, func(c *jointChange) bool {
		if len(taken) == most || !suits(c) {
			return false
		}
		taken = append(taken, c)
		return true
	})
	return taken
}

// changeTogether commits a statement.
func (sc *schemaChanges) changeTogether(n *pg.Node, ahead *ddl.Ahead) error {
	s := sc.s
	t := &s.engine.together
	c := &jointChange{s: s, statement: n, ahead: ahead, ended: make(chan struct{}), outcome: errLeftOut}
	stopped := s.env.Context.Done()
	t.mu.Lock()
	t.waiting = append(t.waiting, c)
	t.mu.Unlock()
	leads := false
	select {
	case t.leading <- struct{}{}:
		leads = true
	case <-c.ended:
	case <-stopped:
	}
	stepDown := sync.OnceFunc(func() {
		if leads {
			<-t.leading
		}
	})
	defer stepDown()
	if t.take(1, func(other *jointChange) bool { return other == c }) != nil {
		return c.lead(stepDown)
	}
	stepDown()
	<-c.ended
	if c.outcome == errLeftOut {
		return sc.runAhead(n, ahead)
	}
	s.rollback()
	sc.endOwnCommit()
	return c.outcome
}

// endOwnCommit follows the end of a transaction inside its only statement, which is then never run again.
func (sc *schemaChanges) endOwnCommit() {
	sc.s.runner.letAnswersStand()
	sc.s.open()
}

func (c *jointChange) lead(stepDown func()) error {
	s := c.s
	if err := s.schema.runAhead(c.statement, c.ahead); err != nil {
		return err
	}
	others := s.engine.together.take(mostTogether, func(other *jointChange) bool {
		return other.s.schema.isLike(s) && !s.pin.Snapshot().Switched(catalog.AuditSwitch)
	})
	defer func() {
		for _, other := range others {
			close(other.ended)
		}
	}()
	joined := s.schema.runJointChanges(others)
	for _, other := range joined {
		other.outcome = kv.ErrAmbiguous // as it is after a panic
	}
	s.txn.afterCommit = stepDown
	err := s.commit()
	if errors.Is(err, kv.ErrAmbiguous) {
		return err
	}
	for _, other := range joined {
		other.outcome = nil
		if err != nil {
			other.outcome = errLeftOut
		}
	}
	if err == nil {
		s.schema.endOwnCommit()
	}
	return err
}

// runJointChanges runs the statements of other sessions, and returns those that have neither failed nor given a notice.
func (sc *schemaChanges) runJointChanges(others []*jointChange) (joined []*jointChange) {
	s := sc.s
	at, err := s.Txn().Snapshot(s.env.Context, 0)
	if err != nil {
		return nil
	}
	// Each transaction checks the rows that it has relied on up to that timestamp, and this one does from then on.
	holds := make([]bool, len(others))
	var checks sync.WaitGroup
	for i, other := range others {
		for _, keys := range other.ahead.ReliesOn() {
			s.Txn().RelyOn(keys)
		}
		checks.Go(func() { holds[i] = other.holdsAt(at) })
	}
	checks.Wait()
	for i, other := range others {
		if !holds[i] {
			continue
		}
		point, mark := s.savepoint(""), s.client.Buffered()
		if sc.runAhead(other.statement, other.ahead) == nil && s.client.Buffered() == mark {
			joined = append(joined, other)
			s.txn.othersLoads = append(s.txn.othersLoads, other.s.txn.loads...)
			continue
		}
		s.client.Truncate(mark)
		_ = s.returnTo(point) // which fails only for an idempotency key
	}
	return joined
}

func (c *jointChange) holdsAt(at base.Timestamp) bool {
	ctx := c.s.env.Context
	if c.ahead.ReliesOn() == nil {
		return ctx.Err() == nil
	}
	_, err := c.s.Txn().Snapshot(ctx, at)
	return err == nil && ctx.Err() == nil
}
