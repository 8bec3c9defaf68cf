package session

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// sessionSettings is the settings that apply, and those that will once SET LOCAL has lapsed.
type sessionSettings struct {
	current, session settings.Values
	// ofRoutines names the parameters that running routines are to give back, once for each. Savepoints share it, so
	// it is never changed in place.
	ofRoutines []string
}

func settingsOf(v settings.Values) sessionSettings { return sessionSettings{current: v, session: v} }

// outlastRoutines notes a plain SET of some parameters, which no running routine is to undo.
func (s *sessionSettings) outlastRoutines(isSet func(name string) bool) {
	s.ofRoutines = slices.DeleteFunc(slices.Clone(s.ofRoutines), isSet)
}

// Setting implements catalog.Viewer.
func (s *Session) Setting(name string) (string, bool) {
	switch settings.Fold(name) {
	case settings.IdempotencyKey:
		return cmp.Or(s.txn.key, s.txn.keyOfTwin), true
	case settings.ReadOnly:
		return settings.OnOff(s.txn.readOnly), true
	}
	if value, ok := s.settings.current.Get(name); ok {
		return value, true
	}
	return s.initial.Get(name) // a custom parameter whose SET has been undone
}

// Settings implements catalog.Viewer.
func (s *Session) Settings() []string { return settings.Names() }

// Warn implements catalog.Viewer.
func (s *Session) Warn(format string, args ...any) { s.warn(sqlerr.Warning, format, args...) }

// AsReplica implements exec.Session.
func (s *Session) AsReplica() bool { return s.settings.current.AsReplica }

// permitSetting lets only a superuser turn off triggers and foreign keys, or choose what is logged.
func (s *Session) permitSetting(name, value string) error {
	folded := settings.Fold(name)
	asReplica := folded == settings.ReplicationRole && settings.Fold(value) == "replica"
	if !asReplica && !settings.ChoosesWhatIsLogged(folded) {
		return nil
	}
	return s.login.permit(func() error { return access.CheckSetter(s.login.role(), folded) })
}

func (s *Session) set(name, value string, local bool) error {
	if name == settings.IdempotencyKey && local { // the transaction keeps it, and bounds its size
		return s.useKey(value, local)
	}
	if err := s.permitSetting(name, value); err != nil {
		return err
	}
	if old, known := s.settings.current.Get(name); !known || len(value) > len(old) {
		const copies = 4 // the current values, the session's, the initial ones, and those at the transaction's start
		if err := s.memory.recountLasting(copies * (len(name) + len(value) - len(old))); err != nil {
			return err
		}
	}
	err := s.setUncounted(name, value, local)
	if err == nil && !local {
		name = settings.Fold(name)
		s.settings.outlastRoutines(func(other string) bool {
			return other == name || other == "role" && name == "session_authorization"
		})
	}
	return err
}

// setUncounted is set for a value that the session had before, which must not fail for want of memory.
func (s *Session) setUncounted(name, value string, local bool) (err error) {
	switch settings.Fold(name) {
	case settings.AsOf:
		if value, err = s.setAsOf(value); err != nil {
			return err
		}
	case settings.IdempotencyKey:
		return s.useKey(value, local)
	case "role":
		return s.login.setRole(value, local)
	case "session_authorization":
		return s.login.setAuthorization(value, local)
	case "transaction_isolation":
		level, err := settings.LevelOf(name, value)
		checksLess := level == settings.OneSnapshot && s.login.level() != level
		if err == nil && !(s.txn.queried && checksLess) { // PostgreSQL refuses a change after a query
			s.txn.level = level
		}
		return err
	case settings.ReadOnly:
		readOnly, err := settings.Bool(name, value)
		if err == nil && !readOnly && s.txn.readOnly && (s.txn.queried || len(s.txn.savepoints) > 0) {
			return sqlerr.New(sqlerr.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
		} else if err == nil {
			s.txn.readOnly = readOnly
		}
		return err
	}
	if settings.IsClusterWide(name) {
		return sqlerr.New("55P02", "parameter %q is for the whole cluster", name).WithHint("Use ALTER SYSTEM.")
	}
	return s.store(name, value, local)
}

// store gives a parameter its value, with no check of whether it may change now.
func (s *Session) store(name, value string, local bool) error {
	if err := s.settings.current.Set(name, value); err != nil {
		return err
	}
	if _, known := s.initial.Get(name); !known {
		_ = s.initial.Set(name, "") // it now exists for the rest of the session, unless there are too many
	}
	s.restoreSettings(s.settings)
	if local {
		return nil
	}
	return s.settings.session.Set(name, value)
}

// restoreSettings replaces the settings, and with them all that is derived from them.
func (s *Session) restoreSettings(to sessionSettings) {
	s.settings = to
	s.env.Zone = to.current.Zone
	s.env.Styles = to.current.Styles
}

// endRoutineSetting gives a parameter back the value that it had outside a routine, unless a plain SET has outlasted
// that. It cannot be refused, whatever the routine has done: outside is all the values as they were.
func (s *Session) endRoutineSetting(name, value string, outside *settings.Values) {
	i := slices.Index(s.settings.ofRoutines, settings.Fold(name))
	if i < 0 {
		return
	}
	s.settings.ofRoutines = slices.Delete(slices.Clone(s.settings.ofRoutines), i, i+1)
	switch settings.Fold(name) {
	case "role":
		if s.login.setRole(value, true) != nil { // the caller has lost the right to take it on, but still has it
			s.settings.current.KeepRole(outside)
		}
	default:
		_ = s.store(name, value, true) // the value has been accepted before
	}
}

func (s *Session) reset(name string, local bool) error {
	if settings.Spelling(name) == settings.IdempotencyKey && s.txn.key == "" {
		return nil
	}
	value, _ := s.initial.Get(name)
	// A level is always shown as "serializable". PostgreSQL resets a transaction's own to READ COMMITTED.
	if folded := settings.Fold(name); folded == "transaction_isolation" ||
		folded == "default_transaction_isolation" && s.initial.DefaultIsolation == settings.SnapshotPerStatement {
		value = "read committed"
	}
	err := s.set(name, value, local)
	if err == nil && settings.Fold(name) == "default_transaction_isolation" { // which may have named no level
		s.settings.current.DefaultIsolation = s.initial.DefaultIsolation
		if !local {
			s.settings.session.DefaultIsolation = s.initial.DefaultIsolation
		}
	}
	return err
}

func (s *Session) setStatement(n *pg.VariableSetStmt, at *step) (string, error) {
	isKey := settings.Fold(n.Name) == settings.IdempotencyKey // for which finishImplicit has an error
	if n.IsLocal && !s.inBlock(at) && s.runner.shape().statements < 2 && !isKey {
		s.warn(sqlerr.NoActiveSQLTransaction, "SET LOCAL can only be used in transaction blocks")
	}
	switch n.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		reset := settingsOf(s.initial)
		reset.current.KeepRole(&s.settings.current)
		reset.session.KeepRole(&s.settings.session)
		reset.ofRoutines = s.settings.ofRoutines
		reset.outlastRoutines(func(name string) bool { return name != "role" && name != "session_authorization" })
		s.restoreSettings(reset)
		return "RESET", nil
	case pg.VariableSetKind_VAR_RESET:
		return "RESET", s.reset(n.Name, false)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", s.reset(n.Name, n.IsLocal)
	case pg.VariableSetKind_VAR_SET_VALUE:
		value, err := settings.Text(n.Name, n.Args)
		if err != nil {
			return "", err
		}
		return "SET", s.set(n.Name, value, n.IsLocal)
	}
	switch n.Name {
	case "SESSION CHARACTERISTICS":
		return "SET", s.setModes(n.Args, "default_transaction_")
	case "TRANSACTION SNAPSHOT":
		return "SET", s.importSnapshot(n.Args[0].GetAConst().GetSval().GetSval())
	case "TRANSACTION":
		if !s.inBlock(at) && s.runner.shape().statements < 2 {
			s.warn(sqlerr.NoActiveSQLTransaction, "SET TRANSACTION can only be used in transaction blocks")
		}
		return "SET", s.setModes(n.Args, "transaction_")
	}
	return "", sqlerr.Unsupported("this form of SET %s", n.Name)
}

// setModes applies READ ONLY or READ WRITE. The isolation level and DEFERRABLE ask for no more than every transaction
// has. The former is noted for login_policy_lookups.go, and the latter only for SHOW.
func (s *Session) setModes(modes []*pg.Node, prefix string) error {
	for _, mode := range modes {
		def := mode.GetDefElem()
		value := settings.OnOff(def.Arg.GetAConst().GetIval().GetIval() != 0)
		var err error
		switch def.Defname {
		case settings.ReadOnly:
			err = s.set(prefix+"read_only", value, false)
		case "transaction_isolation":
			err = s.setUncounted(prefix+"isolation", def.Arg.GetAConst().GetSval().GetSval(), false)
		case "transaction_deferrable":
			err = s.set(prefix+"deferrable", value, prefix == "transaction_")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) show(name string, p *portal, at *step) error {
	var rows [][]types.Value
	if name == "all" {
		for _, name := range settings.Names() {
			value, _ := s.Setting(name)
			rows = append(rows, []types.Value{types.NewString(name), types.NewString(value), types.NewString("")})
		}
	} else if value, ok := s.Setting(name); ok {
		rows = append(rows, []types.Value{types.NewString(value)})
	} else {
		return settings.Unknown(name)
	}
	p.columns, _, _ = s.utilityColumns(p.statement)
	return s.portals.sendRows(p, at, "SHOW", rows)
}
