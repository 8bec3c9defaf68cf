package builtin

import "regionfast/internal/sql/types"

// Operator resolves an operator, by the parser's name for it ("<>", "~~"). Left is nil for a prefix one.
func Operator(name string, left, right *types.Type) (*Func, error) { panic("pending") }

// Function resolves a call. The name has no "pg_catalog." before it, and count(*) has no arguments.
func Function(name string, args []*types.Type) (*Func, error) { panic("pending") }

// Overloads returns the declarations of one name, as for asking whether it is an aggregate.
func Overloads(name string) []*Func { panic("pending") }

// Register declares functions. It is for use while packages initialise.
func Register(funcs ...Func) { panic("pending") }
