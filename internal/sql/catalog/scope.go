package catalog

import (
	"cmp"
	_ "embed"
	"slices"
	"strings"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Scope resolves names as one session does. It implements types.Names.
type Scope struct {
	*Snapshot
	DatabaseID ID
	Path       []string // search_path, with "$user" replaced, and without the schemas that the user may not use
	Temp       string   // the schema of the session's temporary tables, if it has had any
	UserID     ID       // whose row security policies apply; zero for the work of the system itself
	SessionID  ID       // the role that SESSION_USER names
	// Namer is the user, who needs USAGE on each schema that a statement spells out. It is nil for the text of a stored
	// definition, whose names were checked when it was made.
	Namer Namer
	// Definer is the role whose rights the session has borrowed, if it has, and if it has a temporary schema.
	Definer ID
	// Replicates says that the session applies a subscription's changes. It may set any identity column, and may use
	// ctid in any way.
	Replicates bool
	// Env, if not nil, is the session's, so that planning in this scope counts its memory and can be cancelled.
	// A Scope that outlives its statement must not keep it.
	Env *types.Env
}

// Namer is a role, as package access judges it.
type Namer interface {
	CheckUsage(*Snapshot, *Schema) error
}

// IsElsewhere reports whether an OID names something in another database. All databases share one catalog, so whoever
// takes an OID from a user must treat such a one as unknown.
func (s Scope) IsElsewhere(id ID) bool {
	if id < FirstUserID || s.DatabaseID == 0 {
		return false
	}
	in := s.Unnoted() // nothing moves between databases
	object := in.object(id)
	if object == nil {
		if table, _ := in.Index(id); table != nil {
			object = table
		} else if in.Type(id) != nil { // the ID after a type's is that of its arrays
			object = in.object(id - 1)
		}
	}
	if object == nil {
		return false
	}
	parent := object.Header().Parent
	if schema := Get[*Schema](in, parent); schema != nil {
		parent = schema.Parent
	}
	return parent != s.DatabaseID && Get[*Database](in, parent) != nil
}

// Unchecked returns the scope for names that the user has not written.
func (s Scope) Unchecked() Scope {
	s.Namer = nil
	return s
}

// Guarded returns the schema with a name, if to spell that out needs a privilege, and otherwise nil.
func (s Scope) Guarded(schemaName string) *Schema {
	if s.Namer == nil || schemaName == "" || schemaName == s.Temp {
		return nil
	}
	if schema := s.Schema(s.DatabaseID, schemaName); schema != nil && !IsSystem(schema) {
		return schema
	}
	return nil
}

// CheckUsage returns an error if the user may not look into the schema with a name, which may be empty.
func (s Scope) CheckUsage(schemaName string) error {
	if schema := s.Guarded(schemaName); schema != nil {
		return s.Namer.CheckUsage(s.Snapshot, schema)
	}
	return nil
}

// FindsSameNames reports whether two scopes of one catalog resolve every name alike.
func (s Scope) FindsSameNames(other *Scope) bool {
	return s.DatabaseID == other.DatabaseID && s.Temp == other.Temp && s.Definer == other.Definer &&
		slices.Equal(s.Path, other.Path)
}

// TempPrefix begins the name of each schema of temporary tables.
const TempPrefix = "pg_temp_"

// Schemas returns the schemas of the search path that exist, after those that are always searched if
// implicit is set.
func (s Scope) Schemas(implicit bool) (schemas []*Schema) {
	temp := s.Schema(s.DatabaseID, s.Temp)
	if implicit && temp != nil && !slices.Contains(s.Path, "pg_temp") {
		schemas = append(schemas, temp)
	}
	if implicit && !slices.Contains(s.Path, "pg_catalog") {
		schemas = append(schemas, Get[*Schema](s.Snapshot, PgCatalog))
	}
	for _, name := range s.Path {
		if name == "pg_temp" {
			name = s.Temp
		} else if name != s.Temp && strings.HasPrefix(name, TempPrefix) { // it is another session's
			continue
		}
		if schema := s.Schema(s.DatabaseID, name); schema != nil && !slices.Contains(schemas, schema) {
			schemas = append(schemas, schema)
		}
	}
	return schemas
}

// PrecedesBuiltIns reports whether the search path names a schema before it names pg_catalog. Only then does an object
// of that schema hide a built-in one.
func (s Scope) PrecedesBuiltIns(schema ID) bool {
	before := s.Path[:max(0, slices.Index(s.Path, "pg_catalog"))]
	return len(before) > 0 && slices.Contains(before, Get[*Schema](s.Snapshot, schema).Name)
}

// Searched returns the one schema that is named, or else the search path.
func (s Scope) Searched(schemaName string) []*Schema {
	if schemaName == "" {
		return s.Schemas(true)
	} else if schemaName == "pg_temp" {
		schemaName = s.Temp
	}
	if schema := s.Schema(s.DatabaseID, schemaName); schema != nil {
		return []*Schema{schema}
	}
	return nil
}

// searchedFor is Searched for a relation or a type. A caller's temporary object is the last that a definer finds by
// its name. Otherwise any role could put its own table, with a trigger, in place of one that a definer's routine uses.
func (s Scope) searchedFor(schemaName, name string) []*Schema {
	schemas := s.Searched(schemaName)
	i := slices.IndexFunc(schemas, (*Schema).IsTemporary)
	if s.Definer == 0 || i < 0 {
		return schemas
	}
	temp := schemas[i]
	relation, _ := s.Relation(temp.ID, name)
	userType := s.UserType(temp.ID, name)
	if relation != nil && !s.definerTrusts(relation) || userType != nil && !s.definerTrusts(userType) {
		return append(slices.Delete(schemas, i, i+1), temp)
	}
	return schemas
}

// definerTrusts reports whether an object belongs to the Definer or to a superuser.
func (s Scope) definerTrusts(object Object) bool {
	owner := Get[*Role](s.Snapshot, object.Header().OwnerID())
	return owner.ID == s.Definer || owner.Superuser
}

// FindRelation is Snapshot.Relation for a schema's name, which may be empty.
func (s Scope) FindRelation(schemaName, name string) (*Table, *Index) {
	for _, schema := range s.searchedFor(schemaName, name) {
		if table, index := s.Relation(schema.ID, name); table != nil {
			return table, index
		}
	}
	if name == StatementsExtension && schemaName == s.ExtensionSchema(name).Name {
		return s.Relation(PgCatalog, name)
	}
	return nil, nil
}

//go:embed missing.txt
var missing string

// FindTable is FindRelation for what must exist and not be an index.
func (s Scope) FindTable(schemaName, name string) (*Table, error) {
	if err := s.CheckUsage(schemaName); err != nil {
		return nil, err
	}
	switch table, index := s.FindRelation(schemaName, name); {
	case table == nil && strings.Contains(missing, "\n"+Qualified(cmp.Or(schemaName, "pg_catalog"), name)+"\n"):
		return nil, sqlerr.Unsupported("the system relation %s", name)
	case table == nil:
		return nil, sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", Qualified(schemaName, name))
	case index != nil:
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%q is an index", name)
	default:
		return table, nil
	}
}

// FindType is Snapshot.UserType for a schema's name, which may be empty.
func (s Scope) FindType(schemaName, name string) Object {
	for _, schema := range s.searchedFor(schemaName, name) {
		if object := s.UserType(schema.ID, name); object != nil {
			return object
		}
	}
	return nil
}

// FindCastType is FindType for a name that is called like a function. As with a routine, one in the temporary schema is
// found only if that is spelled out.
func (s Scope) FindCastType(schemaName, name string) Object {
	if schemaName == "" {
		s.Temp = ""
	}
	return s.FindType(schemaName, name)
}

// HidesBuiltInType reports whether the search path finds a user's type of this name before pg_catalog. A temporary
// one never counts, since any role could then have its domain's checks run inside a definer's routine.
func (s Scope) HidesBuiltInType(name string) bool {
	s.Temp = ""
	if builtin.IsNewer(name) {
		return s.FindType("", name) != nil
	} else if slices.Index(s.Path, "pg_catalog") <= 0 {
		return false
	}
	object := s.FindType("", name)
	return object != nil && s.PrecedesBuiltIns(object.Header().Parent)
}

// Qualified joins two names for a message.
func Qualified(schemaName, name string) string {
	if schemaName == "" {
		return name
	}
	return schemaName + "." + name
}

// SplitNames reads identifiers, perhaps quoted, that a separator divides.
func SplitNames(text string, separator byte) (names []string, ok bool) {
	const maxText = 64 << 10 // far more than any real list, which keeps a hostile one from taking long
	if len(text) > maxText {
		return nil, false
	}
	for text = strings.TrimSpace(text); text != ""; {
		var name string
		if text[0] == '"' {
			var parts []string
			for strings.HasPrefix(text, `"`) {
				part, rest, closed := strings.Cut(text[1:], `"`)
				if !closed {
					return nil, false
				}
				parts = append(parts, part)
				text = rest
			}
			name = strings.Join(parts, `"`)
		} else {
			end := strings.IndexAny(text, " "+string(separator))
			if end < 0 {
				end = len(text)
			}
			name = strings.ToLower(text[:end])
			text = text[end:]
			if name == "" {
				return nil, false
			}
		}
		names = append(names, name)
		text = strings.TrimSpace(text)
		if text != "" {
			if text[0] != separator || len(text) == 1 {
				return nil, false
			}
			text = strings.TrimSpace(text[1:])
		}
	}
	return names, true
}

// Quote returns an identifier as SQL must spell it. It leaves keywords alone, so it is for showing
// names; SQL that is built to be run uses QuoteAlways.
func Quote(name string) string {
	if name != "" && (name[0] < '0' || name[0] > '9') && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" {
		return name
	}
	return QuoteAlways(name)
}

// QuoteAlways returns an identifier in double quotes.
func QuoteAlways(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// FullName returns a table's name for SQL that is built to be run.
func (s *Snapshot) FullName(t *Table) string {
	return QuoteAlways(Get[*Schema](s, t.Parent).Name) + "." + QuoteAlways(t.Name)
}

// arrayOID returns the OID of the arrays of a user's type.
func (s Scope) arrayOID(element string) (types.OID, error) {
	oid, err := s.OIDOf(types.RegType, strings.TrimRight(element, "[]"))
	if err != nil {
		return 0, err
	} else if enum := Get[*Enum](s.Snapshot, oid); enum != nil {
		return enum.ArrayID, nil
	} else if t := Get[*Table](s.Snapshot, oid); t != nil && t.Kind == Composite {
		return oid + 1, nil
	}
	return 0, sqlerr.Unsupported("an array of a domain, or of a table's rows,")
}

// OIDOf implements types.Names.
func (s Scope) OIDOf(kind *types.Type, text string) (types.OID, error) {
	if kind.Base() == types.RegProcedure {
		return s.routineBySignature(text)
	}
	if element, isArray := strings.CutSuffix(text, "[]"); isArray && kind.Base() == types.RegType {
		return s.arrayOID(element)
	}
	names, ok := SplitNames(text, '.')
	if !ok || len(names) == 0 || len(names) > 3 {
		return 0, sqlerr.New(sqlerr.InvalidName, "invalid name syntax")
	}
	names = append([]string{""}, names...)
	schemaName := names[len(names)-2]
	name := names[len(names)-1]
	if err := s.CheckUsage(schemaName); err != nil {
		return 0, err
	}
	switch kind.Base() {
	case types.RegClass:
		if table, index := s.FindRelation(schemaName, name); index != nil {
			return index.ID, nil
		} else if table != nil {
			return table.ID, nil
		} else if t, ok := s.FindType(schemaName, name).(*Table); ok && t.Kind == Composite {
			return t.ID, nil
		}
		return 0, sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", Qualified(schemaName, name))
	case types.RegNamespace:
		if schema := s.Schema(s.DatabaseID, name); schema != nil {
			return schema.ID, nil
		}
		return 0, sqlerr.New(sqlerr.InvalidSchemaName, "schema %q does not exist", name)
	case types.RegType:
		if object := s.FindType(schemaName, name); object != nil {
			return object.Header().ID, nil
		}
		return 0, sqlerr.New(sqlerr.UndefinedObject, "type %q does not exist", Qualified(schemaName, name))
	case types.RegProc:
		builtIn := builtInsNamed(schemaName, name)
		switch found := s.FindRoutines(schemaName, name); {
		case len(found) == 1:
			return found[0].ID, nil
		case len(found)+len(builtIn) > 1:
			return 0, sqlerr.New(sqlerr.AmbiguousFunction, "more than one function named %q", text)
		case len(builtIn) == 1:
			return builtIn[0].ID, nil
		}
	case types.RegRole:
		if role := s.Role(name); role != nil {
			return role.ID, nil
		}
		return 0, sqlerr.New(sqlerr.UndefinedObject, "role %q does not exist", name)
	}
	return 0, sqlerr.New(sqlerr.UndefinedFunction, "function %q does not exist", text)
}

// NameOf implements types.Names. It qualifies only what the search path would not find.
func (s Scope) NameOf(kind *types.Type, oid types.OID) (string, bool) {
	if s.IsElsewhere(oid) {
		return "", false
	}
	qualified := func(schema ID, name string, visible bool) string {
		if visible {
			return Quote(name)
		}
		return Quote(Get[*Schema](s.Snapshot, schema).Name) + "." + Quote(name)
	}
	switch kind.Base() {
	case types.RegClass:
		if table, index := s.Index(oid); index != nil {
			_, found := s.FindRelation("", index.Name)
			return qualified(table.Parent, index.Name, found == index), true
		}
		if table := Get[*Table](s.Snapshot, oid); table != nil {
			found, _ := s.FindRelation("", table.Name)
			return qualified(table.Parent, table.Name, found == table || found == nil && s.FindType("", table.Name) == table), true
		}
	case types.RegNamespace:
		if schema := Get[*Schema](s.Snapshot, oid); schema != nil {
			return Quote(schema.Name), true
		}
	case types.RegType:
		if object := Get[Object](s.Snapshot, oid); object != nil && s.Type(oid) != nil {
			return qualified(object.Header().Parent, object.Header().Name, s.FindType("", object.Header().Name) == object), true
		} else if s.Type(oid) != nil {
			name, _ := s.NameOf(kind, oid-1)
			return name + "[]", true
		}
	case types.RegProcedure:
		if r := Get[*Routine](s.Snapshot, oid); r != nil {
			name, _ := s.NameOf(types.RegProc, oid)
			var args []string
			for _, t := range r.Signature() {
				args = append(args, types.RegType.Format(&types.Env{Names: s}, types.NewInt(int64(t))))
			}
			return name + "(" + strings.Join(args, ",") + ")", true
		}
		if builtIn, ok := BuiltInWithID(oid); ok {
			return builtIn.Name + "(" + builtIn.Arguments + ")", true
		}
	case types.RegProc:
		if r := Get[*Routine](s.Snapshot, oid); r != nil {
			return qualified(r.Parent, r.Name, slices.Contains(s.FindRoutines("", r.Name), r)), true
		}
		if builtIn, ok := BuiltInWithID(oid); ok {
			return builtIn.Name, true
		}
	case types.RegRole:
		if role := Get[*Role](s.Snapshot, oid); role != nil {
			return Quote(role.Name), true
		}
	}
	return "", false
}

// PathBytes returns the memory of the search path, which a client chooses and each cached plan keeps.
func (s Scope) PathBytes() (bytes int) {
	const bytesOfEach = 32 // a string's header, and the slice's spare room
	for _, name := range s.Path {
		bytes += bytesOfEach + len(name)
	}
	return bytes
}
