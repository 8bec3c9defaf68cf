package session

import (
	"context"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/parse"
)

// A role must not keep its rights by keeping the turn to change the catalog (see schema_turn.go). So a superuser who waits to take
// rights away names the roles that are to lose them. A borrower that is one of those, or a member, is ended whatever it owns.
// So is one that owns nothing, since it could be keeping the turn for them, and has no migration to lose.

// asksOfRevoked is how often in maxBorrowedTurn that is said. Half a second lets a short change come to its commit.
const asksOfRevoked = 30

// topicToRevoke returns the monitor.Topic that lists the roles which a statement names as losing rights.
func (sc *schemaChanges) topicToRevoke(n *pg.Node) string {
	scope := sc.s.Scope()
	scope.Snapshot = scope.Unnoted()
	topic := []byte(monitor.TopicTurnToRevokeFrom)
	parse.Each(n, func(spec *pg.RoleSpec) {
		if spec.Roletype == pg.RoleSpecType_ROLESPEC_PUBLIC {
			topic = fmt.Appendf(topic, "%d ", catalog.Everybody)
		} else if role, err := access.FindRole(scope, sc.s.login.role(), spec); err == nil {
			topic = fmt.Appendf(topic, "%d ", role.ID)
		}
	})
	return string(topic)
}

func (e *Engine) askRevokedForTurn(ctx context.Context, topic monitor.Topic) {
	for sleep.For(ctx, e.maxBorrowedTurn/asksOfRevoked) == nil {
		e.tellAllNodes(ctx, topic, e.maxBorrowedTurn/asksInTurn)
	}
}

// recallTurnOfRevoked ignores any other topic. It spares a commit, whose client would be left in doubt.
func (e *Engine) recallTurnOfRevoked(topic monitor.Topic) {
	if !strings.HasPrefix(string(topic), string(monitor.TopicTurnToRevokeFrom)) {
		return
	}
	in := e.catalog.Current().Snapshot
	for _, s := range e.sessionList.all() {
		a, _ := s.presence.look()
		login := catalog.Get[*catalog.Role](in, a.loan.login)
		if a.loan.since.IsZero() || login == nil || a.terminate == nil || s.presence.committing.Load() {
			continue
		}
		givesWay := !a.loan.migrates
		for role := range access.Memberships(in, login) {
			givesWay = givesWay || strings.Contains(string(topic), fmt.Sprintf(" %d ", role.ID))
		}
		if givesWay {
			e.config.Log.Warn("ending a session that has kept a superuser from taking rights away",
				"user", s.login.user, "pid", s.id)
			a.terminate()
		}
	}
}
