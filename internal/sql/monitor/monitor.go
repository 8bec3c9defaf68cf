// Package monitor has the views that show what the whole cluster is doing now: pg_stat_activity, pg_locks,
// regionfast.lock_waits and pg_stat_statements.
//
//	view --Topic--> every live node --Report--> the viewer's node hides what its role may not see --> rows
//
// In PostgreSQL these read one server's memory. Here each node knows only its own sessions, so a view surveys them all.
// That takes no transaction, so it works when ranges do not, which is when it is needed most. The reports are not of
// one instant, and a node that does not answer is left out with a warning. Package session fills the reports.
package monitor

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/usage"
)

// Topic is what a node is asked about.
type Topic string

// The topics.
const (
	TopicSessions        Topic = "sessions"
	TopicConnections     Topic = "connections"
	TopicLocks           Topic = "locks"
	TopicLongWaits       Topic = "long waits"
	TopicStatements      Topic = "statements"
	TopicResetStatements Topic = "reset statements"
	TopicRangeRates      Topic = "range rates"
	TopicRebuilds        Topic = "rebuilds"
	// These two say that somebody is waiting for the catalog's lock, and that a superuser has been for long.
	TopicTurnWanted  Topic = "turn wanted"
	TopicTurnOverdue Topic = "turn overdue"
	// TopicTurnToRevoke says that a superuser has waited for a few seconds to take rights away.
	TopicTurnToRevoke Topic = "turn to revoke"
	// TopicTurnToRevokeFrom is followed by the ids of the roles that are to lose those rights, each between two spaces.
	TopicTurnToRevokeFrom Topic = "turn to revoke from "
)

// Report is a node's answer. Only the fields of its topic are set.
type Report struct {
	Node        base.NodeID
	Sessions    []Activity               `json:",omitempty"`
	Connections map[catalog.ID]int       `json:",omitempty"` // by role
	Lockers     []kv.Locker              `json:",omitempty"`
	Advisory    []ordering.AdvisoryHold  `json:",omitempty"`
	LongWaits   []LongWait               `json:",omitempty"`
	RangeRates  map[base.RangeID]float64 `json:",omitempty"`
	Rebuilds    []Progress               `json:",omitempty"` // of the work that the node does unasked
	RowsAtFault []catalog.ID             `json:",omitempty"` // the tables in which that has last found any
	Statements  []usage.Totals           `json:",omitempty"`
}

// Env is what a Viewer needs of its session.
type Env interface {
	// Gather returns the reports of all live nodes, and which of those did not answer.
	Gather(Topic) (_ []Report, silent []base.NodeID)
	Role() *catalog.Role
	RoleID() catalog.ID
	Database() catalog.ID
	Warn(format string, args ...any)
}

// Viewer serves one session.
type Viewer struct {
	pin     *catalog.Pin
	account *budget.Account
	env     Env

	lockPicture *lockPicture // if the running statement has asked for it
}

// NewViewer returns a Viewer for the session that has a pin and an account of memory.
func NewViewer(pin *catalog.Pin, account *budget.Account, env Env) Viewer {
	return Viewer{pin: pin, account: account, env: env}
}

// Host is the types.Env.Session of a statement that uses this package's views.
type Host interface{ Viewer() *Viewer }

func viewerOf(env *types.Env) *Viewer { return env.Session.(Host).Viewer() }

// Survey returns the reports of all live nodes, and warns the client of any that is missing.
func (v *Viewer) Survey(topic Topic) []Report {
	reports, silent := v.env.Gather(topic)
	if silent != nil {
		v.env.Warn("the %s of nodes %v are missing, as those did not answer", topic, silent)
	}
	return reports
}

// hiddenQuery stands for the statements of a role that the viewer may not see.
const hiddenQuery = "<insufficient privilege>"

func (v *Viewer) maySee(role catalog.ID) bool {
	return role == v.env.RoleID() || access.CheckSuperuser(v.env.Role(), "") == nil
}
