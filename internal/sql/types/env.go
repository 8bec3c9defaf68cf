package types

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/priority"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
)

// Env is what conversions and functions may know of a session. The zero Env is in UTC and has no catalog.
type Env struct {
	Context context.Context // of the running statement; may be nil
	Overdue *atomic.Bool    // if not nil, set when a speculative run has had its time
	Work    *priority.Work  // by which a long statement gives way to short ones; may be nil
	Zone    *time.Location  // from LoadZone; nil means UTC
	Styles
	// Rules are those of the running plan's catalog, unless they are Pinned.
	Rules  exprversion.Rules
	Pinned bool
	// Staging counts the running statements that have rows which they have yet to give the transaction.
	Staging          int
	TxnTime          time.Time       // now()
	StatementTime    time.Time       // statement_timestamp()
	Memory           *budget.Account // the session's; may be nil
	OldRows, NewRows []Value         // the transition tables of the innermost trigger that has them
	Names            Names           // may be nil
	Session          any             // for the functions that other packages give to builtin.Register
	LastUUIDTick     int64           // the time in the session's last uuidv7()
	RandomUUIDs      [2]string       // the latest that the running statement has drawn, so that no client knows them yet
	OnlyASCIILetters bool            // the function that is being called has the collation "C"

	// Clock is clock_timestamp(), and may be nil. It may wait for locks, so its error must end the statement.
	Clock func() (time.Time, error)
	// SettleStatementTime, if not nil, comes before statement_timestamp() reads StatementTime. It may call Clock.
	SettleStatementTime func() error
	// Roles returns those of the session at present, and may be nil.
	Roles func() sqlerr.Roles
}

// Styles are the settings that change how values are read and written. The zero Styles are the defaults.
type Styles struct {
	IntervalStyle string             // iso_8601, postgres_verbose, or else postgres
	DateOrder     datetime.DateOrder // the second part of DateStyle
}

// Notation is all the settings by which a date or a time is read.
type Notation struct {
	Zone *time.Location
	Styles
}

// Notation returns the session's.
func (e *Env) Notation() Notation { return Notation{cmp.Or(e.Zone, time.UTC), e.Styles} }

// Equal goes by the names of the zones, since each SET may load its own.
func (n Notation) Equal(other Notation) bool {
	return n.Styles == other.Styles && n.Zone.String() == other.Zone.String()
}

func (e *Env) reading() datetime.Reading {
	if e == nil {
		return datetime.Reading{Now: e.now()}
	}
	return datetime.Reading{Now: e.now(), Order: e.DateOrder, Rules: e.Rules}
}

// PinRules has all evaluate by some rules until unpin, routines and their statements too.
func (e *Env) PinRules(rules exprversion.Rules) (unpin func()) {
	was, wasPinned := e.Rules, e.Pinned
	e.Rules, e.Pinned = rules, true
	return func() { e.Rules, e.Pinned = was, wasPinned }
}

// Names translates between the OIDs and the names of the catalog's objects. The kind is RegClass,
// RegType, RegNamespace, RegRole, RegProc or RegProcedure. Built-in types are never asked about.
type Names interface {
	// OIDOf looks up a name as the user wrote it, perhaps quoted and qualified.
	OIDOf(kind *Type, name string) (OID, error)
	// NameOf returns false for an OID that names nothing.
	NameOf(kind *Type, oid OID) (string, bool)
}

// Location returns the session's time zone.
func (e *Env) Location() *time.Location {
	if e == nil || e.Zone == nil {
		return time.UTC
	} else if e.Rules == exprversion.Former {
		return datetime.FormerZone(e.Zone)
	}
	return e.Zone
}

// ErrOverdue interrupts a speculative run. It never reaches a client, since the transaction is then run again.
var ErrOverdue = errors.New("a speculative run has taken too long")

// Interrupted returns an error if the statement has been cancelled. Long loops call it, and hold no mutex
// meanwhile, because a statement that has run long rests here.
func (e *Env) Interrupted() error {
	if e == nil {
		return nil
	}
	e.Work.Tick(e.Context)
	if e.Overdue != nil && e.Overdue.Load() {
		return ErrOverdue
	}
	if e.Context == nil || e.Context.Err() == nil {
		return nil
	}
	return context.Cause(e.Context)
}

// Account returns where memory is counted, which may be nil.
func (e *Env) Account() *budget.Account {
	if e == nil {
		return nil
	}
	return e.Memory
}

// Reserve asks for memory that a function or a conversion is about to allocate, when that can be far more than its
// arguments take. Whoever called the function gives it back.
func (e *Env) Reserve(bytes int) error { return e.Account().Reserve(bytes) }

// now returns the start of the transaction in the session's zone.
func (e *Env) now() time.Time {
	if e == nil || e.TxnTime.IsZero() { // the planner only checks a literal, and year 1 has no yesterday
		return time.Unix(0, 0).UTC()
	}
	return e.TxnTime.In(e.Location())
}

// LoadZone reads a value of the setting TimeZone. The zone's String is what SHOW gives.
func LoadZone(name string) (*time.Location, error) { return datetime.LoadZone(name) }
