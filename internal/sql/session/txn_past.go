package session

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/walltime"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/feed"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is reading the past: regionfast.as_of, and SET TRANSACTION SNAPSHOT.
//
// Such a transaction reads old rows with the present catalog, so that it has only the privileges that its role has now.
// That is right only for a table whose definition is older than the rows, and any other is refused. The role must have
// had those privileges at the time too, or a GRANT would give it the rows that were deleted beforehand.

func init() {
	builtin.Register(function("pg_export_snapshot", builtin.Volatile, types.Text, nil, (*Session).exportSnapshot))
}

// pastTxn is a transaction whose snapshot must not move up to its catalog's version, as any other's does.
type pastTxn struct {
	kv.FullTxn
	at base.Timestamp
}

func (t pastTxn) Snapshot(context.Context, base.Timestamp) (base.Timestamp, error) { return t.at, nil }

// Observed hides the snapshot, so that the catalog is confirmed as of the present. That is the time of the
// transaction's first statement, and the rows may be from later still, so the catalog must hold at their time too.
func (t pastTxn) Observed() (snapshot, latest base.Timestamp) { return 0, t.at }

// asOf returns the past timestamp that the transaction reads at, or will if it starts now. It is zero for the present.
func (s *Session) asOf() base.Timestamp {
	if past, ok := s.txn.kv.(pastTxn); ok {
		return past.at
	} else if s.txn.kv != nil {
		return 0
	}
	return s.wantedPast()
}

// wantedPast returns the past timestamp that the client asks to read at, or zero for the present.
func (s *Session) wantedPast() base.Timestamp { return cmp.Or(s.settings.current.AsOf, s.txn.imported) }

// allowedStaleness returns how old a snapshot may be. A routine's own setting can only lower that, since the statements
// after the routine read the same snapshot.
func (s *Session) allowedStaleness() time.Duration {
	if s.routines.scopedRoutines > 0 {
		return min(s.settings.current.MaxStaleness, s.routines.callersStaleness)
	}
	return s.settings.current.MaxStaleness
}

// checkSnapshotFits refuses a plan if the transaction's one snapshot was taken under settings that have since ended.
func (s *Session) checkSnapshotFits(p *exec.Plan) error {
	t := &s.txn
	if t.kv == nil || !p.Stored() && !p.ReadsCatalog {
		return nil
	}
	var ended string
	switch {
	case s.asOf() != s.wantedPast():
		ended = settings.AsOf
	case t.staleness > s.settings.current.MaxStaleness:
		ended = settings.MaxStaleness
	default:
		return nil
	}
	return sqlerr.New(sqlerr.ActiveSQLTransaction, "%s has changed since the transaction's first query", ended).
		WithDetail("A transaction has one snapshot, and the present setting does not allow it.").
		WithHint("Run the statement in a new transaction.")
}

// checkUnchangedSince refuses to read the past of a table whose definition has changed since.
func (s *Session) checkUnchangedSince(at base.Timestamp, tables []*catalog.Table) error {
	if s.runner.member != nil {
		return &kv.LostSpeculation{} // a group reads the present, so the gateway must run this itself
	}
	for _, t := range tables {
		if t.Kind == catalog.Stored && t.Written > at {
			return sqlerr.New(sqlerr.SnapshotTooOld,
				"table %q has been created or altered since the time that is being read", t.Name).
				WithHint("Read as of a later time, or bring the table back with 'regionfast restore --table'.")
		}
	}
	return nil
}

// permitPast refuses to read the past of rows that may decide what the role can see, such as a table of members or
// of tokens. Otherwise the role could choose a time before it was deleted from that.
func (s *Session) permitPast(p *exec.Plan) error {
	in := s.pin.Snapshot()
	caller := catalog.Get[*catalog.Role](in, s.login.callerID())
	if caller != nil && caller.Superuser {
		return nil
	}
	refuse := func(t *catalog.Table, why string) error {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to read the past of table %q %s", t.Name, why)
	}
	if p.PolicyReads != nil {
		return refuse(p.PolicyReads, "for a policy")
	}
	// Nor may old rows be judged by today's date or rights: one that was withdrawn under an embargo would show after it.
	if p.PolicyOfPresent != nil {
		return refuse(p.PolicyOfPresent, "under a policy that depends on the present")
	} else if p.ReadsPresent && s.routines.policyCalls > 0 {
		return sqlerr.New(sqlerr.InsufficientPrivilege,
			"permission denied to read the past under a policy that depends on the present")
	}
	readable := func(t *catalog.Table) bool {
		return access.Selects(in, caller, t) && !access.Restricted(in, caller, t)
	}
	for _, t := range p.Uses {
		borrowed := s.login.definer != 0 || slices.Contains(p.Borrowed, t)
		switch {
		case t.Kind != catalog.Stored:
		case s.routines.policyCalls > 0:
			return refuse(t, "for a policy")
		case borrowed && !slices.ContainsFunc(append(in.Ancestors(t), t), readable):
			return refuse(t, "with the rights of another role")
		}
	}
	return nil
}

// permitThen refuses to read a past that the role could not have read while it was the present.
func (s *Session) permitThen(at base.Timestamp, p *exec.Plan) error {
	now := s.pin.Snapshot()
	if now.Version() <= at || access.CheckSuperuser(catalog.Get[*catalog.Role](now, s.login.sessionRole()), "") == nil {
		return nil
	}
	refusal := func(object catalog.Object) error {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to read the past through %q",
			object.Header().Name).WithDetail("The role's rights to it are newer than the time that is being read.")
	}
	for _, need := range p.Needs {
		r, isRoutine := need.Object.(*catalog.Routine)
		if isRoutine && (s.routines.policyCalls > 0 || slices.Contains(p.PolicyCalls, r)) &&
			cmp.Or(r.Generic, r).Written > at {
			return refusal(r)
		}
	}
	if !p.Stored() {
		return nil
	}
	then, err := s.engine.catalog.Past(s.env.Context, at)
	if err != nil {
		return err
	}
	caller := catalog.Get[*catalog.Role](then, s.login.callerID())
	if caller != nil && caller.ID != s.login.sessionRole() {
		caller, _ = access.Assume(then, s.login.sessionRole(), caller.Name) // nil if it could not
	}
	for _, t := range p.Uses {
		readable := func(t *catalog.Table) bool {
			was := catalog.Get[*catalog.Table](then, t.ID)
			return was != nil && access.Selects(then, caller, was) && !access.Restricted(then, caller, was)
		}
		if t.Kind != catalog.Stored || slices.ContainsFunc(append(now.Ancestors(t), t), readable) {
			continue
		}
		// It could read only a part, by a view or under policies. That must have been the same part.
		if s.login.definer != 0 || slices.Contains(p.Borrowed, t) || !access.SameWay(then, now, caller, p.Needs, p.Uses) {
			return refusal(t)
		}
	}
	return nil
}

// resolveAsOf turns a value of regionfast.as_of into a timestamp, spelled as an LSN. So the moment stays the same for
// as long as the setting does, even if it was given as an interval.
func (s *Session) resolveAsOf(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	ctx := s.env.Context
	at, err := feed.ParseLSN(text)
	if err != nil {
		if at, err = s.timestampOf(text); err != nil {
			return "", err
		}
	}
	now, err := kv.ConfirmedNow(ctx, s.engine.config.DB)
	if err != nil {
		return "", err
	}
	if at > now.Add(maxAsOfAhead) {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "%s cannot be in the future: %q", settings.AsOf, text)
	}
	// Until the moment is past, a later commit could still fall before it, or would have to wait for it.
	return feed.FormatLSN(max(at, 1)), s.engine.config.Cluster.AwaitPast(ctx, at)
}

// maxAsOfAhead allows for the nodes' wall clocks, and their readings of the cluster's time, being a little apart.
const maxAsOfAhead = time.Second

// timestampOf reads a time by the wall clock, or a negative interval from now.
func (s *Session) timestampOf(text string) (base.Timestamp, error) {
	ctx := s.env.Context
	config := &s.engine.config
	timeline, err := walltime.Read(ctx, config.DB, config.Cluster, 0, config.WallClock)
	if err != nil {
		return 0, err
	}
	if strings.HasPrefix(text, "-") {
		interval, err := types.Interval.Parse(&s.env, text)
		if err != nil {
			return 0, err
		}
		now, err := kv.ConfirmedNow(ctx, config.DB)
		if err != nil {
			return 0, err
		}
		micros, err := interval.Interval().AddTo(0, time.UTC)
		return timeline.Ago(now, -time.Duration(min(max(micros, -maxMicros), maxMicros))*time.Microsecond), err
	}
	moment, err := types.Timestamptz.Parse(&s.env, text)
	if err != nil {
		return 0, sqlerr.New(sqlerr.InvalidParameterValue, "invalid value for parameter %q: %q", settings.AsOf, text).
			WithHint("Give a time such as '2027-01-31 14:05:00+00', an interval such as '-2min', or an LSN.")
	}
	micros := min(max(moment.Int(), -maxMicros), maxMicros)
	found := timeline.Timestamps(postgresEpoch.Add(time.Duration(micros) * time.Microsecond))
	if len(found) == 0 {
		return 0, sqlerr.New(sqlerr.InvalidParameterValue, "the cluster's wall clock was set forward past %q", text).
			WithHint("Give an interval such as '-2min', or an LSN.")
	} else if len(found) > 1 {
		return 0, sqlerr.New(sqlerr.InvalidParameterValue, "the cluster's wall clock was set back over %q", text).
			WithHint("Give an LSN: it first read that at %s, and last at %s.",
				feed.FormatLSN(found[len(found)-1]), feed.FormatLSN(found[0]))
	}
	return found[0], nil
}

// maxMicros is 142 years, so that infinity does not overflow.
const maxMicros = 1 << 52

var postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// setAsOf returns the value to store for a SET of regionfast.as_of.
func (s *Session) setAsOf(text string) (string, error) {
	resolved, err := s.resolveAsOf(text)
	at, _ := feed.ParseLSN(resolved) // zero for the present
	if err == nil && s.txn.kv != nil && at != s.asOf() {
		err = sqlerr.New(sqlerr.ActiveSQLTransaction, "%s must be set before the transaction's first query",
			settings.AsOf)
	}
	if err == nil && at != s.txn.imported {
		s.txn.imported = 0
	}
	return resolved, err
}

// A snapshot's name is its LSN, with a hyphen for the slash as tools expect.
func snapshotName(at base.Timestamp) string { return strings.Replace(feed.FormatLSN(at), "/", "-", 1) }

func (s *Session) exportSnapshot([]types.Value) (types.Value, error) {
	if err := s.runner.forgoSpeculation(); err != nil {
		return types.Null, err
	}
	// From here on neither the snapshot nor the catalog may move, so both are brought up to date first.
	if err := s.pin.Freshen(s.env.Context); err != nil {
		return types.Null, err
	}
	at, err := s.Txn().Snapshot(s.env.Context, s.pin.MinReadTime())
	if err != nil {
		return types.Null, err
	}
	if s.asOf() == 0 {
		s.txn.exported = true
		s.txn.kv.FixSnapshot(true)
		s.pin.Fix()
	}
	return types.NewString(snapshotName(at)), nil
}

// importSnapshot is SET TRANSACTION SNAPSHOT. Unlike in PostgreSQL, the transaction can then only read.
func (s *Session) importSnapshot(name string) error {
	at, err := feed.ParseLSN(strings.Replace(name, "-", "/", 1))
	if err != nil {
		return sqlerr.New(sqlerr.InvalidParameterValue, "invalid snapshot identifier: %q", name)
	}
	if err := s.set(settings.AsOf, feed.FormatLSN(at), true); err != nil {
		return err
	}
	s.txn.imported = s.settings.current.AsOf // which outlasts RESET ALL
	return nil
}
