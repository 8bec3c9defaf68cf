package catalog

import (
	"hash/fnv"
	"slices"
	"strings"
	"sync"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// Procedure is a built-in function as the catalog names it.
type Procedure struct {
	ID        ID
	Name      string
	Arguments string        // their types, as regprocedure prints them
	Func      *builtin.Func // nil for one of typeFunctions
}

// The functions that can be called get OIDs that PostgreSQL 15 does not use, from a hash of their signatures.
const firstBuiltInID, builtInIDs = 6400, 3600

// BuiltIns returns all the functions of pg_catalog, so that a migration can ask whether there is one.
var BuiltIns = sync.OnceValue(func() (all []Procedure) {
	all = typeProcedures()
	taken := map[ID]bool{}
	for _, name := range builtin.FunctionNames() {
		for _, f := range builtin.Overloads(name) {
			var arguments []string
			for _, t := range f.Args {
				arguments = append(arguments, t.Plain())
			}
			p := Procedure{Name: name, Arguments: strings.Join(arguments, ","), Func: f}
			hash := fnv.New32()
			hash.Write([]byte(p.Name + "(" + p.Arguments))
			for n := hash.Sum32() % builtInIDs; p.ID == 0 || taken[p.ID]; n = (n + 1) % builtInIDs {
				p.ID = firstBuiltInID + n
			}
			taken[p.ID] = true
			all = append(all, p)
		}
	}
	return all
})

// builtInsNamed returns the built-in functions that a name may stand for.
func builtInsNamed(schemaName, name string) []Procedure {
	if schemaName != "" && schemaName != "pg_catalog" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(BuiltIns()), func(p Procedure) bool { return p.Name != name })
}

// BuiltInWithID returns a built-in function, or false.
func BuiltInWithID(id types.OID) (Procedure, bool) {
	i := slices.IndexFunc(BuiltIns(), func(p Procedure) bool { return p.ID == id })
	if i < 0 {
		return Procedure{}, false
	}
	return BuiltIns()[i], true
}
