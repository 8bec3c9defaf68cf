package session

import (
	"net"
	"runtime"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// sessionFunc is a SQL function that needs its session.
type sessionFunc func(s *Session, args []types.Value) (types.Value, error)

func function(name string, volatility builtin.Volatility, result *types.Type, args []*types.Type, eval sessionFunc) builtin.Func {
	return builtin.Func{Name: name, Args: args, Result: result, Volatility: volatility,
		Eval: func(env *types.Env, args []types.Value) (types.Value, error) {
			s := env.Session.(*Session)
			s.login.notePartial()
			return eval(s, args)
		}}
}

func of(args ...*types.Type) []*types.Type { return args }

var void = types.NewString("")

func init() {
	fact := func(name string, result *types.Type, get func(*Session) types.Value) builtin.Func {
		return function(name, builtin.Stable, result, nil, func(s *Session, _ []types.Value) (types.Value, error) { return get(s), nil })
	}
	setConfig := function("set_config", builtin.Volatile, types.Text, of(types.Text, types.Text, types.Bool), (*Session).setConfig)
	setConfig.CalledOnNull = true
	builtin.Register(
		setConfig,
		function("current_setting", builtin.Stable, types.Text, of(types.Text), (*Session).currentSetting),
		function("current_setting", builtin.Stable, types.Text, of(types.Text, types.Bool), (*Session).currentSetting),
		fact("current_user", types.Name, func(s *Session) types.Value { return types.NewString(s.User()) }),
		fact("pg_trigger_depth", types.Int4, func(s *Session) types.Value { return types.NewInt(int64(s.routines.triggerDepth)) }),
		fact("session_user", types.Name, func(s *Session) types.Value { return types.NewString(s.login.sessionUser()) }),
		fact("pg_client_encoding", types.Name, func(s *Session) types.Value {
			return types.NewString(s.settings.current.Encoding.String())
		}),
		fact("pg_backend_pid", types.Int4, func(s *Session) types.Value { return types.NewInt(int64(s.id)) }),
		fact("version", types.Text, func(*Session) types.Value {
			return types.NewString("PostgreSQL " + settings.Version + " (Regionfast) on " + runtime.GOARCH + "-" + runtime.GOOS + ", 64-bit")
		}),
		fact("current_database", types.Name, func(s *Session) types.Value { return s.replication.databaseName(s.database) }),
		fact("current_schema", types.Name, func(s *Session) types.Value { return s.schemaNames(false).Element(1) }),
		function("current_schemas", builtin.Stable, types.Name.Array(), of(types.Bool), func(s *Session, args []types.Value) (types.Value, error) {
			return s.schemaNames(args[0].Bool()), nil
		}),
		function("pg_sleep", builtin.Volatile, types.Void, of(types.Float8), func(s *Session, args []types.Value) (types.Value, error) {
			return void, s.sleepSeconds(args[0].Float())
		}),
		function("pg_sleep_for", builtin.Volatile, types.Void, of(types.Interval), (*Session).sleepFor),
		function("pg_sleep_until", builtin.Volatile, types.Void, of(types.Timestamptz), (*Session).sleepUntil),
		function("current_query", builtin.Volatile, types.Text, nil, (*Session).currentQuery),
		fact("pg_postmaster_start_time", types.Timestamptz, func(s *Session) types.Value {
			return types.NewInt(s.origin.nodeStarted)
		}),
		fact("inet_client_addr", types.Inet, func(s *Session) types.Value {
			return monitor.InetOf(s.origin.client)
		}),
		fact("inet_client_port", types.Int4, func(s *Session) types.Value {
			return monitor.PortOf(s.origin.client)
		}),
		fact("inet_server_addr", types.Inet, func(s *Session) types.Value {
			return monitor.InetOf(s.origin.server)
		}),
		fact("inet_server_port", types.Int4, func(s *Session) types.Value {
			return monitor.PortOf(s.origin.server)
		}),
	)
}

// origin describes a session's connection. A shipped transaction takes it along to the node that runs it.
type origin struct {
	client, server string // each an address and a port; empty if the connection is not over IP
	nodeStarted    int64  // when the node that the client is connected to started, as a timestamptz
}

// SetAddresses tells the session the two ends of its connection, for inet_client_addr and the like.
func (s *Session) SetAddresses(client, server net.Addr) {
	s.origin.client = client.String()
	s.origin.server = server.String()
	s.presence.withActivity(func(a *activity) { a.client = s.origin.client })
}

func (s *Session) currentQuery([]types.Value) (types.Value, error) {
	return types.NewString(s.batch.queryText), nil
}

func (s *Session) sleepSeconds(seconds float64) error {
	length := time.Duration(min(max(seconds, 0), 1e9) * float64(time.Second))
	if s.runner.member != nil && s.runner.speculates() {
		return s.runner.rehearseSleep(length)
	}
	if err := s.runner.forgoSpeculation(); err != nil {
		return err
	}
	s.draws.endDrawing()
	return s.runner.awaitOutside(func() error { return sleep.For(s.env.Context, length) })
}

func (s *Session) sleepFor(args []types.Value) (types.Value, error) {
	now := types.NewTimestamptz(s.engine.config.WallClock()).Int()
	until, err := args[0].Interval().AddTo(now, s.env.Location())
	if err != nil {
		return void, err
	}
	return s.sleepUntil([]types.Value{types.NewInt(until)})
}

func (s *Session) sleepUntil(args []types.Value) (types.Value, error) {
	now := types.NewTimestamptz(s.engine.config.WallClock()).Int()
	microseconds := float64(args[0].Int()) - float64(now) // as floats, since the time may be infinite
	return void, s.sleepSeconds(microseconds / 1e6)
}

func (s *Session) schemaNames(implicit bool) types.Value {
	var names []types.Value
	for _, schema := range s.Scope().Schemas(implicit) {
		names = append(names, types.NewString(schema.Name))
	}
	return types.NewList(names)
}

func (s *Session) setConfig(args []types.Value) (_ types.Value, err error) {
	name := args[0].Str()
	local := args[2].Bool()
	switch {
	case args[0].IsNull():
		err = sqlerr.New(sqlerr.NullValueNotAllowed, "SET requires parameter name")
	case args[1].IsNull() && settings.Spelling(name) != settings.IdempotencyKey:
		err = s.reset(name, local)
	default:
		err = s.set(name, args[1].Str(), local)
	}
	value, _ := s.Setting(name)
	return types.NewString(value), err
}

func (s *Session) currentSetting(args []types.Value) (types.Value, error) {
	if value, ok := s.Setting(args[0].Str()); ok {
		return types.NewString(value), nil
	} else if len(args) > 1 && args[1].Bool() {
		return types.Null, nil
	}
	return types.Null, settings.Unknown(args[0].Str())
}
