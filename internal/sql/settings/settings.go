// Package settings is the run-time parameters of a session: what SET changes and SHOW shows.
//
// A Values is cheap to copy and a copy is independent, which is all that transactions, savepoints and
// retries need in order to undo a SET. A parameter is either obeyed, or makes no difference to any result,
// or accepts only the values that describe what we do anyway. Others are refused.
package settings

import (
	_ "embed"
	"maps"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Values is the value of every parameter. The zero Values is not valid: start from Defaults.
//
// It is one pointer, since a session copies its values several times for each statement. Its fields are only to be
// read. Each method that changes one makes a new edition.
type Values struct{ *edition }

// edition does not change once two Values may share it.
type edition struct {
	StatementTimeout, LockTimeout, IdleTimeout time.Duration
	MaxStaleness                               time.Duration
	LogMinDuration                             time.Duration  // negative if no statement is logged
	AsOf                                       base.Timestamp // zero for the present
	TCP                                        TCP
	types.Styles
	Zone            *time.Location
	SearchPath      string
	Path            []string // SearchPath, divided
	Role            string   // that SET ROLE has named, or empty
	Authorization   string   // that SET SESSION AUTHORIZATION has named, or empty
	Application     string
	Encoding        charset.Encoding // of the client
	AsReplica       bool
	DefaultReadOnly bool
	// UnorderedOpenDraws says that OrderOpenDraws is off.
	UnorderedOpenDraws bool
	// ChecksKeysLate says that LateUniqueChecks is on.
	ChecksKeysLate bool
	// DefaultIsolation is what the client has asked for, if anything. It gets SERIALIZABLE, and is shown that.
	DefaultIsolation          Level
	HideNotices, HideWarnings bool

	logLockWaits    bool
	deadlockTimeout time.Duration // which decides only when a wait is logged

	changed map[string]string // by name in lower case; never modified
	bytes   int               // of changed
}

// Bytes estimates the memory that the values hold.
func (v *Values) Bytes() int { return v.bytes }

// SameAs reports whether one of the two is an unchanged copy of the other.
func (v *Values) SameAs(other *Values) bool { return v.edition == other.edition }

// ListMemory adds the values to a list.
func (v *Values) ListMemory(list *prefetch.List) { list.Add(v.edition) }

// edit lets the caller change the fields.
func (v *Values) edit() { v.edition = new(*v.edition) }

// parameter describes one setting.
type parameter struct {
	name     string // as SHOW spells it
	initial  string
	reported bool // the client is told when it changes
	// apply checks a value, acts on it, and returns it as SHOW gives it. Nil means that it cannot be changed.
	apply func(v *Values, name, text string) (string, error)
}

// Fold returns a name or a keyword in lower case. As in PostgreSQL, only the letters of ASCII have two cases. Whoever
// checks a setting must fold it with this, or a spelling could pass the check as one thing and be applied as another.
func Fold(text string) string {
	var folded []byte
	for i := range len(text) {
		if c := text[i]; 'A' <= c && c <= 'Z' {
			if folded == nil {
				folded = []byte(text)
			}
			folded[i] = c - 'A' + 'a'
		}
	}
	if folded == nil {
		return text
	}
	return string(folded)
}

var byName = func() map[string]*parameter {
	m := map[string]*parameter{}
	for i, p := range parameters {
		m[Fold(p.name)] = &parameters[i]
	}
	return m
}()

// Defaults returns the values that a session starts with.
func Defaults() Values {
	return Values{&edition{
		Zone: time.UTC, SearchPath: `"$user", public`, Path: []string{"$user", "public"}, LogMinDuration: -1,
		deadlockTimeout: time.Second,
		TCP:             TCP{Idle: defaultIdle * time.Second, Interval: defaultInterval * time.Second, Count: defaultCount},
	}}
}

// Names returns the names of the built-in parameters, in order.
func Names() (names []string) {
	for _, key := range slices.Sorted(maps.Keys(byName)) {
		names = append(names, byName[key].name)
	}
	return names
}

// Spelling returns a parameter's name as SHOW gives it.
func Spelling(name string) string {
	if p := byName[Fold(name)]; p != nil {
		return p.name
	}
	return Fold(name)
}

// IsCustom reports whether a parameter that has been set, in lower case, is one that an application has made up.
func IsCustom(name string) bool { return byName[name] == nil }

// ShapesResults reports whether a parameter, in lower case, can change what an expression returns. The others say who the
// session is, how it talks to its client, or how it runs its transactions.
func ShapesResults(name string) bool {
	return IsCustom(name) || slices.Contains([]string{"search_path", "timezone", "datestyle", "intervalstyle"}, name)
}

//go:embed postgres_parameters.txt
var postgresParameters string

// Unknown returns the error for a name that is no parameter's.
func Unknown(name string) error {
	if !strings.Contains(name, "\n") && strings.Contains(postgresParameters, "\n"+Fold(name)+"\n") {
		return sqlerr.Unsupported("the parameter %s", name)
	}
	return sqlerr.New(sqlerr.UndefinedObject, "unrecognized configuration parameter %q", name)
}

// Get returns a parameter as SHOW gives it.
func (v *Values) Get(name string) (string, bool) {
	name = Fold(name)
	if text, ok := v.changed[name]; ok {
		return text, true
	} else if p := byName[name]; p != nil {
		return p.initial, true
	}
	return "", false
}

// maxCustom bounds the parameters that an application makes up, like "app.tenant".
const maxCustom = 1000

// maxBuiltin bounds the value of any other parameter, since those are parsed, searched and shown to other sessions.
const maxBuiltin = 16 << 10

// Set changes a parameter. If it fails, nothing has changed.
func (v *Values) Set(name, text string) (err error) {
	key := Fold(name)
	next := *v
	next.edit()
	switch p := byName[key]; {
	case p == nil && (!strings.Contains(key, ".") || strings.HasPrefix(key, "regionfast.")),
		p == nil && strings.HasPrefix(key, "plpgsql."):
		return Unknown(name)
	case p == nil && len(v.changed) > maxCustom:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a session may set at most %d parameters", maxCustom)
	case p == nil:
	case p.apply == nil:
		return sqlerr.New(sqlerr.CantChangeRuntimeParam, "parameter %q cannot be changed", p.name)
	case len(text) > maxBuiltin:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a value of %q may have at most %d bytes", p.name, maxBuiltin)
	default:
		if text, err = p.apply(&next, p.name, text); err != nil {
			return err
		}
	}
	next.show(key, text)
	*v = next
	return nil
}

// entryBytes is the memory of a changed parameter, apart from its name and its text.
const entryBytes = 64

// Force sets what SHOW gives for a parameter, even one that the user cannot change.
func (v *Values) Force(name, text string) {
	v.edit()
	v.show(name, text)
}

// show is Force for values that are being edited.
func (v *Values) show(name, text string) {
	changed := map[string]string{}
	maps.Copy(changed, v.changed)
	key := Fold(name)
	if old, ok := changed[key]; ok {
		v.bytes -= entryBytes + len(key) + len(old)
	}
	changed[key] = text
	v.bytes += entryBytes + len(key) + len(text)
	v.changed = changed
}

// ForbidStaleReads has all reads be of the present, whatever SHOW gives.
func (v *Values) ForbidStaleReads() {
	v.edit()
	v.MaxStaleness = 0
}

// KeepRole gives the values the role that others have, as RESET ALL leaves it.
func (v *Values) KeepRole(was *Values) {
	if was.Authorization != "" && v.Authorization != was.Authorization {
		superuser, _ := was.Get("is_superuser")
		v.SetAuthorization(was.Authorization, superuser)
	}
	if v.Role != was.Role {
		name, _ := was.Get("role")
		superuser, _ := was.Get("is_superuser")
		v.SetRole(name, superuser)
	}
}

// SetRole sets role, and is_superuser with it.
func (v *Values) SetRole(name, superuser string) {
	v.edit()
	_, _ = role(v, "role", name) // it accepts any name
	v.show("role", name)
	v.show("is_superuser", superuser)
}

// SetAuthorization sets session_authorization, and ends SET ROLE.
func (v *Values) SetAuthorization(name, superuser string) {
	v.edit()
	v.Authorization = name
	v.show("session_authorization", name)
	v.SetRole("none", superuser)
}

func role(v *Values, _, text string) (string, error) {
	v.Role = text
	if text == "none" {
		v.Role = ""
	}
	return text, nil
}

// Changes returns all that sets the values apart from the defaults. The caller must not modify it.
func (v *Values) Changes() map[string]string { return v.changed }

// Adopt makes the values those whose Changes are given, and keeps the map.
func (v *Values) Adopt(changes map[string]string) {
	if maps.Equal(v.changed, changes) {
		return
	}
	*v = Defaults()
	for key, text := range changes {
		if p := byName[key]; p != nil && p.apply != nil {
			_, _ = p.apply(v, p.name, text) // it has accepted this text before
		}
		v.bytes += entryBytes + len(key) + len(text)
	}
	v.Authorization = changes["session_authorization"]
	v.changed = changes
}

// Report calls tell for each parameter that the client must hear of, if it knows those in known. With
// a nil known, that is all of them.
func (v *Values) Report(known *Values, tell func(name, value string)) {
	if known != nil && known.SameAs(v) {
		return
	}
	for _, p := range parameters {
		if !p.reported {
			continue
		}
		now, _ := v.Get(p.name)
		if known == nil {
			tell(p.name, now)
		} else if was, _ := known.Get(p.name); was != now {
			tell(p.name, now)
		}
	}
}
