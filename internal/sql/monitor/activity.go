package monitor

import (
	"net/netip"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// This file is pg_stat_activity.

func init() {
	const id = catalog.InformationSchema - 1
	catalog.RegisterVirtual(catalog.PgCatalog, id, "pg_stat_activity", []types.Field{
		{Name: "datid", Type: types.Oid}, {Name: "datname", Type: types.Name}, {Name: "pid", Type: types.Int4},
		{Name: "usesysid", Type: types.Oid}, {Name: "usename", Type: types.Name}, {Name: "application_name", Type: types.Text},
		{Name: "client_addr", Type: types.Inet}, {Name: "client_hostname", Type: types.Text},
		{Name: "client_port", Type: types.Int4},
		{Name: "backend_start", Type: types.Timestamptz}, {Name: "xact_start", Type: types.Timestamptz}, {Name: "query_start", Type: types.Timestamptz},
		{Name: "wait_event_type", Type: types.Text}, {Name: "wait_event", Type: types.Text},
		{Name: "state", Type: types.Text}, {Name: "query", Type: types.Text}, {Name: "backend_type", Type: types.Text},
		{Name: "node_id", Type: types.Int8},
	}, activityRows)
}

// Activity is a row of pg_stat_activity, before any check of who is looking.
type Activity struct {
	Node                            base.NodeID
	PID                             uint32
	Database, Role                  catalog.ID
	User, Application, State, Query string
	Opened, Began, Queried          time.Time
	Client                          string        // its address and port
	Progress                        *Progress     // nil unless it is at such work
	Running                         time.Duration // for how long its statement has been; zero if it is idle
	LogWaitsAfter                   time.Duration // zero if its waits for locks are not logged
}

// withoutPrivateFields returns what any role may see of a session.
func (a Activity) withoutPrivateFields() Activity {
	return Activity{
		Node: a.Node, PID: a.PID, Database: a.Database, Role: a.Role, User: a.User, Application: a.Application, Query: hiddenQuery,
	}
}

func timeOrNull(t time.Time) types.Value {
	if t.IsZero() {
		return types.Null
	}
	return types.NewTimestamptz(t)
}

func (v *Viewer) databaseName(a Activity) types.Value {
	if d := catalog.Get[*catalog.Database](v.pin.Snapshot(), a.Database); d != nil {
		return types.NewString(d.Name)
	}
	return types.Null
}

func activityRows(env *types.Env, emit func([]types.Value) error) error {
	viewer := viewerOf(env)
	text := types.NewString
	var all []Activity
	waiting := map[uint32]bool{}
	for _, report := range viewer.Survey(TopicSessions) {
		all = append(all, report.Sessions...)
		for _, l := range report.Lockers {
			waiting[l.Session] = true
		}
	}
	for _, a := range all {
		database := viewer.databaseName(a)
		state, kind := text(a.State), text("client backend")
		waitType, wait := types.Null, types.Null
		if !viewer.maySee(a.Role) {
			a = a.withoutPrivateFields()
			state, kind = types.Null, types.Null
		} else if waiting[a.PID] {
			waitType, wait = text("Lock"), text("transactionid")
		}
		err := emit([]types.Value{
			types.NewInt(int64(a.Database)), database, types.NewInt(int64(a.PID)), types.NewInt(int64(a.Role)),
			text(a.User), text(a.Application), InetOf(a.Client), types.Null, PortOf(a.Client),
			timeOrNull(a.Opened), timeOrNull(a.Began), timeOrNull(a.Queried), waitType, wait, state, text(a.Query),
			kind, types.NewInt(int64(a.Node)),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// InetOf returns the address of one end of a connection, or NULL if it has none.
func InetOf(end string) types.Value {
	parsed, err := netip.ParseAddrPort(end)
	if err != nil {
		return types.Null
	}
	return types.NewInet(netip.PrefixFrom(parsed.Addr(), parsed.Addr().BitLen()))
}

// PortOf returns the port of one end of a connection, or NULL if it has none.
func PortOf(end string) types.Value {
	parsed, err := netip.ParseAddrPort(end)
	if err != nil {
		return types.Null
	}
	return types.NewInt(int64(parsed.Port()))
}
