// Package builtin is PostgreSQL's operators and functions, and its rules for choosing among those of
// one name.
//
// A planner asks with the types that it has, and gets a Func whose types are all concrete:
//
//	Operator("+", integer, unknown)  ->  Func{Args: {integer, integer}, Result: integer, Eval: ...}
//
// It converts each argument to its entry in Args with an implicit cast, which is also how a parameter
// gets its type. What does not evaluate all its arguments (AND, CASE, COALESCE, IN, ANY) is the
// planner's own. Functions that need the catalog or the session are added with Register.
package builtin

import (
	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/sql/types"
)

// Volatility says when a call may be evaluated ahead of time.
type Volatility uint8

// The volatilities.
const (
	Immutable Volatility = iota // depends only on its arguments
	Stable                      // does not change within a statement
	Volatile
)

// Func is one overload of an operator or a function. Exactly one of Eval, Aggregate, Window and Rows is
// set. It is immutable, and none of them keeps or modifies the slice of arguments.
type Func struct {
	Name       string
	Args       []*types.Type
	Variadic   bool // in a declaration: the last of Args stands for one or more
	Result     *types.Type
	Volatility Volatility
	// CalledOnNull is false for a strict function, which must not see a NULL argument: Eval's result is
	// then NULL, Rows has none, and an Accumulator skips the row. Call, Open and Accumulate see to that.
	CalledOnNull bool
	IsUnderC     bool // it is called under the collation "C": see UnderC
	// SelfContained says that the function is this package's own, and so does not use Env.Session.
	SelfContained bool

	// Answers, for a comparison, is its result when types.Compare finds the left below, equal to and above the right.
	Answers *[3]bool

	Eval      Scalar
	Aggregate func() Accumulator
	Window    func(*WindowRow) (types.Value, error)
	Rows      func(env *types.Env, args []types.Value) (Next, error)
	// Columns names the columns of Rows, if they have names of their own. With more than one, Result is
	// a record of them.
	Columns []types.Field
	// Grows says that an Accumulator keeps its input, so that the input counts as memory in use.
	Grows bool
	// Combines says that an Accumulator is a Combiner.
	Combines bool
	// Picks says that an Accumulator keeps one of its inputs, which its Result returns cheaply.
	Picks bool
	// WithinGroup says that an aggregate is called as f(a) WITHIN GROUP (ORDER BY b). Its arguments are then
	// a and b, and it must be given the rows in that order.
	WithinGroup bool

	// Bind, in a declaration, completes a copy whose Args and Result have been made concrete.
	Bind func(*Func) error

	// Domains, for a user's routine, has for each of Args the domain that it is declared with, or 0. Such a parameter
	// takes what its base type does, but is no argument's own type, and never a preferred one.
	Domains []types.OID
}

// Scalar computes one value.
type Scalar func(env *types.Env, args []types.Value) (types.Value, error)

// Next returns a set's next row, valid until the next call, or nil at the end.
type Next func() ([]types.Value, error)

// Accumulator is an aggregate over one group.
type Accumulator interface {
	Add(env *types.Env, args []types.Value) error
	// Result may be called between Adds, as a running total does.
	Result() (types.Value, error)
}

// Merger is an Accumulator that can take many values at once, given their count and their sum, which is
// small + large. Those of count, and of sum and avg over exact numbers, are.
type Merger interface {
	Merge(count, small int64, large *apd.Decimal) error
}

// Combiner is an Accumulator that can take all the rows of another of the same function, as if they came after its own.
// The other is left as it is.
type Combiner interface {
	Accumulator
	Combine(later Accumulator) error
}

// WindowRow is one row's place in its partition. Rows count from zero, and ends are exclusive.
type WindowRow struct {
	Index, Rows          int
	PeerStart, PeerEnd   int // the rows that sort equal to this one
	PeerGroup            int // how many groups of peers come before
	FrameStart, FrameEnd int
	// Arg returns an argument of the function, as evaluated on any row of the partition.
	Arg func(row, arg int) (types.Value, error)
}

func (f *Func) skips(args []types.Value) bool {
	if !f.CalledOnNull {
		for i := range args {
			if args[i].IsNull() {
				return true
			}
		}
	}
	return false
}

// Call is Eval for arguments that may be NULL.
func (f *Func) Call(env *types.Env, args []types.Value) (types.Value, error) {
	if f.skips(args) {
		return types.Null, nil
	}
	return f.Eval(env, args)
}

// Open is Rows for arguments that may be NULL.
func (f *Func) Open(env *types.Env, args []types.Value) (Next, error) {
	if f.skips(args) {
		return func() ([]types.Value, error) { return nil, nil }, nil
	}
	return f.Rows(env, args)
}

// Accumulate is Accumulator.Add for arguments that may be NULL.
func (f *Func) Accumulate(env *types.Env, a Accumulator, args []types.Value) error {
	if f.skips(args) {
		return nil
	}
	return a.Add(env, args)
}
