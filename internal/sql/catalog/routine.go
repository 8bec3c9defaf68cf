package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Routine is a function or a procedure. The names in its body are looked up when it runs.
type Routine struct {
	Meta
	Procedure  bool `json:",omitempty"`
	Language   string
	Body       string
	Atomic     bool `json:",omitempty"` // Body was BEGIN ATOMIC or RETURN, and so must keep to the objects that it named
	Params     []Param
	Result     types.OID // a record, if it has several outputs
	Set        bool      `json:",omitempty"`
	Volatility Volatility
	Strict     bool        `json:",omitempty"`
	Definer    bool        `json:",omitempty"` // SECURITY DEFINER
	Settings   [][2]string `json:",omitempty"` // names and values, that apply while it runs
	Aggregate  *Aggregate  `json:",omitempty"`
	// The planner makes a copy of a polymorphic routine for each call, with that call's types. Generic is the original.
	Generic        *Routine    `json:"-"`
	ConcreteResult *types.Type `json:"-"`
	ResultDomain   ID          `json:"-"` // whose base type ConcreteResult is
	UnderC         bool        `json:"-"` // it is a copy for a call whose arguments have the collation "C"
	// Compiled is where package routine keeps what it has made of Body.
	Compiled *atomic.Value `json:"-"`
}

// Aggregate is what CREATE AGGREGATE has said.
type Aggregate struct {
	State       types.OID
	Initial     *string `json:",omitempty"`
	Step, Final Support // Final may be zero
}

// Support is a routine, or if that is 0 a built-in function, that an aggregate calls.
type Support struct {
	Name    string
	Routine ID `json:",omitempty"`
}

// IsPolymorphic reports whether a parameter's type depends on the call.
func (r *Routine) IsPolymorphic() bool {
	return slices.ContainsFunc(r.Params, func(p Param) bool {
		t := types.ByOID(p.TypeOID)
		return t != nil && t.IsPolymorphic()
	})
}

// TypeOf returns a parameter's type.
func (s *Snapshot) TypeOf(p Param) *types.Type { return cmp.Or(p.Concrete, s.Type(p.TypeOID)) }

// Volatility is pg_proc.provolatile.
type Volatility byte

// The volatilities.
const (
	Immutable Volatility = 'i'
	Stable    Volatility = 's'
	Volatile  Volatility = 'v'
)

// Mode says which way a parameter goes. It is an element of pg_proc.proargmodes.
type Mode byte

// The modes.
const (
	In          Mode = 'i'
	Out         Mode = 'o'
	InOut       Mode = 'b'
	Variadic    Mode = 'v'
	TableColumn Mode = 't' // of RETURNS TABLE
)

// Param is a parameter of a Routine. Its type may be a domain's or a table's ID.
type Param struct {
	Name     string `json:",omitempty"`
	Mode     Mode
	TypeOID  types.OID
	Default  string      `json:",omitempty"`
	Concrete *types.Type `json:"-"` // see Routine.Generic
	Domain   ID          `json:"-"` // whose base type Concrete is
}

// DeclaredType returns the OID of the parameter's type, or of the domain that a call has made of a polymorphic one.
func (p Param) DeclaredType() types.OID { return cmp.Or(p.Domain, p.TypeOID) }

// DeclaredResult is Param.DeclaredType for the result.
func (r *Routine) DeclaredResult() types.OID { return cmp.Or(r.ResultDomain, r.Result) }

// IsInput reports whether the caller gives the parameter its value.
func (p Param) IsInput() bool { return p.Mode != Out && p.Mode != TableColumn }

// IsOutput reports whether the parameter is a part of the result.
func (p Param) IsOutput() bool { return p.Mode != In && p.Mode != Variadic }

// Inputs returns the parameters that are inputs.
func (r *Routine) Inputs() []Param {
	return slices.DeleteFunc(slices.Clone(r.Params), func(p Param) bool { return !p.IsInput() })
}

// Outputs returns the parameters that are outputs.
func (r *Routine) Outputs() []Param {
	return slices.DeleteFunc(slices.Clone(r.Params), func(p Param) bool { return !p.IsOutput() })
}

// Signature returns the types of the inputs, which tell routines of one name apart.
func (r *Routine) Signature() (oids []types.OID) {
	for _, p := range r.Inputs() {
		oids = append(oids, p.TypeOID)
	}
	return oids
}

// ResultOf returns the type of what a routine returns, or of each of those if it returns a set.
func (s *Snapshot) ResultOf(r *Routine) *types.Type {
	if r.Result != types.Record.OID || r.ConcreteResult != nil {
		return cmp.Or(r.ConcreteResult, s.Type(r.Result))
	}
	var fields []types.Field
	for i, p := range r.Outputs() {
		name := cmp.Or(p.Name, "column"+strconv.Itoa(i+1))
		fields = append(fields, types.Field{Name: name, Type: s.TypeOf(p), Domain: s.IfDomain(p.DeclaredType())})
	}
	return types.NewRecord(fields)
}

// Routines returns those of one name in a schema.
func (s *Snapshot) Routines(schema ID, routineName string) []*Routine {
	s.derive()
	s.reads.note(nameEntry, schema, routineName)
	return s.routines.get(name{parent: schema, name: routineName})
}

// FindRoutines returns those of one name, but none that an earlier schema's hides. A temporary routine is found
// only by its qualified name, so that a session cannot slip one under a routine that runs with more privileges.
func (s Scope) FindRoutines(schemaName, name string) (found []*Routine) {
	for _, schema := range s.Searched(schemaName) {
		if schemaName == "" && schema.Name == s.Temp {
			continue
		}
		for _, r := range s.Routines(schema.ID, name) {
			if !slices.ContainsFunc(found, func(o *Routine) bool { return slices.Equal(o.Signature(), r.Signature()) }) {
				found = append(found, r)
			}
		}
	}
	return found
}

// routineBySignature looks up "name(type, ...)".
func (s Scope) routineBySignature(text string) (types.OID, error) {
	qualified, list, _ := strings.Cut(text, "(")
	names, ok := SplitNames(qualified, '.')
	list, closed := strings.CutSuffix(strings.TrimSpace(list), ")")
	if !ok || !closed || len(names) == 0 {
		return 0, sqlerr.New(sqlerr.InvalidTextRepresentation, "expected a name, and types in brackets")
	}
	var signature []types.OID
	var typeNames []string
	for name := range strings.SplitSeq(list, ",") {
		name = strings.TrimSpace(name)
		if name != "" {
			oid, err := types.RegType.Parse(&types.Env{Names: s}, name)
			signature = append(signature, types.OID(oid.Int()))
			if err != nil {
				return 0, err
			}
			typeNames = append(typeNames, types.RegType.Format(nil, oid))
		}
	}
	names = append([]string{""}, names...)
	schemaName := names[len(names)-2]
	name := names[len(names)-1]
	if err := s.CheckUsage(schemaName); err != nil {
		return 0, err
	}
	for _, r := range s.FindRoutines(schemaName, name) {
		if slices.Equal(r.Signature(), signature) {
			return r.ID, nil
		}
	}
	for _, builtIn := range builtInsNamed(schemaName, name) {
		if builtIn.Arguments == strings.Join(typeNames, ",") {
			return builtIn.ID, nil
		}
	}
	return 0, sqlerr.New(sqlerr.UndefinedFunction, "function %q does not exist", text)
}

// Event is a set of the commands that fire a trigger, as bits of pg_trigger.tgtype.
type Event uint8

// The events.
const (
	OnInsert Event = 4 << iota
	OnDelete
	OnUpdate
	OnTruncate
)

// Commands returns the events' keywords.
func (e Event) Commands() (commands []string) {
	for i, command := range []string{"INSERT", "DELETE", "UPDATE", "TRUNCATE"} {
		if e&(OnInsert<<i) != 0 {
			commands = append(commands, command)
		}
	}
	return commands
}

// Trigger calls a routine when its table is written.
type Trigger struct {
	ID                               ID
	Name                             string
	Comment                          string `json:",omitempty"`
	Routine                          ID
	Args                             []string `json:",omitempty"`
	Events                           Event
	Before, Row, Disabled            bool         `json:",omitempty"`
	Columns                          []row.Column `json:",omitempty"` // of UPDATE OF
	When                             string       `json:",omitempty"`
	Uses                             []row.Column `json:",omitempty"` // the columns that When names
	Constraint, Deferrable, Deferred bool         `json:",omitempty"`
	// Instead goes with Before, for a trigger of a view that writes in place of the statement.
	Instead bool `json:",omitempty"`
	// OldTable and NewTable are the names that REFERENCING gives to the rows which a statement has written.
	OldTable, NewTable string `json:",omitempty"`
}

// HasTransitions reports whether the trigger has a REFERENCING clause.
func (t *Trigger) HasTransitions() bool { return t.OldTable != "" || t.NewTable != "" }

// Timing returns BEFORE, AFTER or INSTEAD OF.
func (t *Trigger) Timing() string {
	switch {
	case t.Instead:
		return "INSTEAD OF"
	case t.Before:
		return "BEFORE"
	}
	return "AFTER"
}

// HasInsteadOf reports whether a view has an INSTEAD OF trigger for an event.
func (t *Table) HasInsteadOf(event Event) bool {
	return slices.ContainsFunc(t.Triggers, func(x *Trigger) bool { return x.Instead && x.Events&event != 0 })
}
