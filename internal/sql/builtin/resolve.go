package builtin

import (
	"cmp"
	_ "embed"
	"slices"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file follows the chapter "Type Conversion" of PostgreSQL's manual, step by step.

// maxArgs is PostgreSQL's limit on the arguments of a call.
const maxArgs = 100

// declared has operators and functions alike, since their names cannot clash.
var declared = map[string][]*Func{}

// Register declares functions. It is for use while packages initialise.
func Register(funcs ...Func) {
	for _, f := range funcs {
		declared[f.Name] = append(declared[f.Name], &f)
	}
}

// Overloads returns the declarations of one name, as for asking whether it is an aggregate.
func Overloads(name string) []*Func { return declared[name] }

// FunctionNames returns, in order, the names of pg_catalog's functions. Operators are not among them.
func FunctionNames() (names []string) {
	for name := range declared {
		if name[0] >= 'a' && name[0] <= 'z' && !strings.Contains(name, ".") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Operator resolves an operator, by the parser's name for it ("<>", "~~"). Left is nil for a prefix one.
func Operator(name string, left, right *types.Type) (*Func, error) {
	args := []*types.Type{left, right}
	exact := []*types.Type{left, right}
	switch {
	case left == nil:
		args = args[1:]
		exact = exact[1:]
	case left == types.Unknown:
		exact[0] = right
	case right == types.Unknown:
		exact[1] = left
	}
	best := choose(declared[name], args, exact)
	if len(best) == 1 {
		return best[0].bind(args)
	}
	call := name + " " + right.Plain()
	if left != nil {
		call = left.Plain() + " " + call
	}
	if len(best) == 0 && inPostgres(name, args) {
		return nil, sqlerr.Unsupported("the operator %s", call)
	} else if len(best) == 0 {
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "operator does not exist: %s", call).
			WithHint("No operator matches the given name and argument types. " + hintCasts)
	}
	return nil, sqlerr.New(sqlerr.AmbiguousFunction, "operator is not unique: %s", call).
		WithHint("Could not choose a best candidate operator. " + hintCasts)
}

const hintCasts = "You might need to add explicit type casts."

// Function resolves a call. The name has no "pg_catalog." before it, and count(*) has no arguments.
func Function(name string, args []*types.Type) (*Func, error) {
	if len(args) > maxArgs {
		return nil, sqlerr.New(sqlerr.TooManyArguments, "cannot pass more than %d arguments to a function", maxArgs)
	}
	best := choose(declared[name], args, args)
	if len(best) == 1 {
		return best[0].bind(args)
	}
	if f := castCall(name, args); f != nil {
		return f, nil
	}
	names := make([]string, len(args))
	for i, t := range args {
		names[i] = t.Plain()
	}
	call := name + "(" + strings.Join(names, ", ") + ")"
	if len(best) == 0 && inPostgres(name, args) {
		return nil, sqlerr.Unsupported("the function %s", call)
	} else if len(best) == 0 {
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "function %s does not exist", call).
			WithHint("No function matches the given name and argument types. " + hintCasts)
	}
	return nil, sqlerr.New(sqlerr.AmbiguousFunction, "function %s is not unique", call).
		WithHint("Could not choose a best candidate function. " + hintCasts)
}

// castCall resolves a type's name that is used as a function, as in date(created_at).
func castCall(name string, args []*types.Type) *Func {
	to := types.ByName(name)
	if to == nil || len(args) != 1 || args[0].Category == types.CategoryPseudo {
		return nil
	}
	from := args[0].Base()
	if from == types.Unknown {
		from = types.Text
	}
	cast, ok := types.FindCast(from, to, types.Explicit)
	if !ok {
		return nil
	}
	f := &Func{Name: name, Args: []*types.Type{from}, Result: to}
	f.Eval = func(env *types.Env, args []types.Value) (types.Value, error) { return cast.Apply(env, args[0]) }
	if cast.Stable {
		f.Volatility = Stable
	}
	return f
}

// param returns the declared type of an argument.
func (f *Func) param(i int) *types.Type { return f.Args[min(i, len(f.Args)-1)] }

func (f *Func) takesDomain(i int) bool { return i < len(f.Domains) && f.Domains[i] != 0 }

// Choose returns those of some declarations that fit a call best, as Function would choose among its own.
func Choose(overloads []*Func, args []*types.Type) []*Func { return choose(overloads, args, args) }

// choose returns the overloads that fit best: one, unless the call is wrong or ambiguous.
func choose(overloads []*Func, args, exact []*types.Type) []*Func {
	var candidates []*Func
	for _, f := range overloads {
		if !f.Variadic && cmp.Or(f.Domains...) == 0 && slices.EqualFunc(f.Args, exact, (*types.Type).Is) {
			return []*Func{f}
		}
		if f.accepts(args) {
			candidates = append(candidates, f)
		}
	}
	candidates = keepBest(candidates, args, func(param, arg *types.Type) bool { return param.Is(arg) })
	candidates = keepBest(candidates, args, func(param, arg *types.Type) bool {
		return param.Is(arg) || param.Preferred && param.Category == arg.Category
	})
	if len(candidates) > 1 {
		candidates = guessCategories(candidates, args)
	}
	if len(candidates) > 1 {
		candidates = assumeOneType(candidates, args)
	}
	return candidates
}

// keepBest keeps the candidates that match in the most positions.
func keepBest(candidates []*Func, args []*types.Type, matches func(param, arg *types.Type) bool) (best []*Func) {
	highest := 0
	for _, f := range candidates {
		score := 0
		for i, arg := range args {
			if !f.takesDomain(i) && matches(f.param(i), arg) {
				score++
			}
		}
		if score > highest {
			best = nil
			highest = score
		}
		if score == highest {
			best = append(best, f)
		}
	}
	return best
}

// guessCategories takes each unknown argument for a string if any candidate does, or else for the
// category on which they all agree, and within the category favours the preferred type.
func guessCategories(candidates []*Func, args []*types.Type) []*Func {
	kept := slices.Clone(candidates)
	for i, arg := range args {
		if arg != types.Unknown {
			continue
		}
		some := func(test func(*types.Type) bool) bool {
			return slices.ContainsFunc(candidates, func(f *Func) bool { return test(f.param(i)) })
		}
		category := candidates[0].param(i).Category
		if some(func(t *types.Type) bool { return t.Category == types.CategoryString }) {
			category = types.CategoryString
		} else if some(func(t *types.Type) bool { return t.Category != category }) {
			return candidates
		}
		prefers := func(f *Func) bool {
			return f.param(i).Category == category && f.param(i).Preferred && !f.takesDomain(i)
		}
		preferred := slices.ContainsFunc(candidates, prefers)
		kept = slices.DeleteFunc(kept, func(f *Func) bool {
			return f.param(i).Category != category || prefers(f) != preferred
		})
	}
	if len(kept) == 0 {
		return candidates
	}
	return kept
}

// assumeOneType takes the unknown arguments for the type of all the others, if that leaves one candidate.
func assumeOneType(candidates []*Func, args []*types.Type) []*Func {
	known := slices.DeleteFunc(slices.Clone(args), types.Unknown.Is)
	if len(slices.CompactFunc(known, (*types.Type).Is)) != 1 {
		return candidates
	}
	assumed := slices.Repeat(known[:1], len(args))
	if kept := slices.DeleteFunc(slices.Clone(candidates), func(f *Func) bool { return !f.accepts(assumed) }); len(kept) == 1 {
		return kept
	}
	return candidates
}

func (f *Func) accepts(args []*types.Type) bool {
	if len(args) < len(f.Args) || len(args) > len(f.Args) && !f.Variadic {
		return false
	}
	for i, arg := range args {
		if param := f.param(i); param.Kind != types.KindNull && !types.Converts(arg, param) {
			return false
		}
	}
	_, ok := f.deduce(args)
	return ok
}

// deduction is what the polymorphic types of one call stand for. Nil means that nothing tells.
type deduction struct {
	element    *types.Type // anyelement and its family: the arguments must agree exactly
	compatible *types.Type // anycompatible and its family: they are converted to a common type
}

func (f *Func) deduce(args []*types.Type) (d deduction, ok bool) {
	var compatible []*types.Type
	for i, arg := range args {
		param := f.param(i)
		if param.Kind != types.KindNull || param == types.Any {
			continue
		}
		if arg == types.Unknown {
			continue
		}
		if param == types.AnyArray || param == types.AnyCompatibleArray {
			arg = arg.Elem
			if arg == nil {
				return d, false
			}
		}
		switch {
		case param == types.AnyCompatible || param == types.AnyCompatibleArray:
			compatible = append(compatible, arg)
		case d.element != nil && !d.element.Is(arg):
			return d, false
		default:
			d.element = arg.Base()
		}
	}
	if slices.Contains(f.Args, types.AnyEnum) && (d.element == nil || d.element.Category != types.CategoryEnum) {
		return d, false
	}
	if slices.Contains(f.Args, types.AnyNonArray) && d.element != nil && d.element.Elem != nil {
		return d, false
	}
	if slices.Contains(f.Args, types.AnyCompatible) || slices.Contains(f.Args, types.AnyCompatibleArray) {
		common, err := types.Common("argument", compatible...)
		if err != nil || common.Elem != nil && slices.Contains(f.Args, types.AnyCompatibleArray) {
			return d, false
		}
		d.compatible = common.Base()
	}
	return d, true
}

// concrete returns the type that a declared one stands for, given the argument in its place.
func (d deduction) concrete(param, arg *types.Type) (*types.Type, error) {
	t := d.element
	switch param {
	case types.Any:
		if arg == types.Unknown {
			return types.Text, nil
		}
		return arg, nil
	case types.Record:
		if arg.Is(types.Record) {
			return arg, nil
		}
		return param, nil
	case types.AnyCompatible, types.AnyCompatibleArray:
		t = d.compatible
	case types.AnyElement, types.AnyNonArray, types.AnyEnum, types.AnyArray:
	default:
		return param, nil
	}
	switch {
	case t == nil:
		return nil, sqlerr.New(sqlerr.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
	case param != types.AnyArray && param != types.AnyCompatibleArray:
		return t, nil
	case t.Array() == nil:
		return nil, sqlerr.New(sqlerr.UndefinedObject, "could not find array type for data type %s", t.Plain())
	}
	return t.Array(), nil
}

// Concrete returns the type that a declared one stands for, in a call with arguments that f accepts.
func (f *Func) Concrete(declared *types.Type, args []*types.Type) (*types.Type, error) {
	d, _ := f.deduce(args)
	return d.concrete(declared, types.Unknown)
}

// bind returns a copy of a declaration for arguments that it accepts.
func (f *Func) bind(args []*types.Type) (_ *Func, err error) {
	d, _ := f.deduce(args)
	bound := *f
	bound.Args = make([]*types.Type, len(args))
	bound.Variadic = false
	bound.Bind = nil
	for i, arg := range args {
		if bound.Args[i], err = d.concrete(f.param(i), arg); err != nil {
			return nil, err
		}
	}
	if bound.Result, err = d.concrete(f.Result, types.Unknown); err != nil {
		return nil, err
	}
	if f.Bind != nil {
		if err := f.Bind(&bound); err != nil {
			return nil, err
		}
	}
	return &bound, nil
}

// postgresFunctions lists PostgreSQL 15's functions and operators, so that one which we lack is not reported as a
// misspelling.
//
//go:embed postgres_functions.txt
var postgresFunctions string

// inPostgres reports whether PostgreSQL has a function or an operator that fits a call which none of ours does.
func inPostgres(name string, args []*types.Type) bool {
	for line := range strings.Lines(postgresFunctions) {
		if !strings.HasPrefix(line, name) {
			continue
		}
		words := strings.Fields(line)
		isMissing := declared[name] == nil && types.ByName(name) == nil && isWord(name)
		if words[0] == name && (isMissing || fitsSignature(words[1:], args)) {
			return true
		}
	}
	return false
}

func isWord(name string) bool {
	return name != "" && (name[0] == '_' || name[0] >= 'a' && name[0] <= 'z')
}

// fitsSignature reports whether arguments fit the types with some names, of which we may lack some.
func fitsSignature(names []string, args []*types.Type) bool {
	var params []*types.Type
	for _, name := range names {
		params = append(params, types.ByName(name))
	}
	if slices.Contains(params, nil) { // only literals could be of such a type, and the others need not be looked at
		return len(args) == len(params) && !slices.ContainsFunc(args, func(t *types.Type) bool { return t != types.Unknown })
	}
	return (&Func{Args: params}).accepts(args)
}

// Spread resolves a call whose last argument is VARIADIC: an array, which stands for its elements. The result takes the
// array, and finds the function for so many arguments each time that it is called.
func Spread(name string, args []*types.Type) (*Func, error) {
	last := len(args) - 1
	i := slices.IndexFunc(declared[name], func(f *Func) bool { return f.Variadic && len(f.Args) == len(args) })
	if i < 0 || declared[name][i].Eval == nil && declared[name][i].Bind == nil {
		return nil, sqlerr.Unsupported("VARIADIC in a call of %s", name)
	}
	variadic := declared[name][i]
	spread := &Func{Name: name, Args: slices.Clone(variadic.Args), Result: variadic.Result, CalledOnNull: true}
	spread.Volatility = max(variadic.Volatility, Stable)
	spread.Args[last] = variadic.Args[last].Array()
	if variadic.Args[last] == types.Any {
		spread.Args[last] = args[last]
	}
	if spread.Args[last].Elem == nil {
		return nil, sqlerr.New(sqlerr.DatatypeMismatch, "VARIADIC argument must be an array")
	}
	spread.Eval = func(env *types.Env, values []types.Value) (types.Value, error) {
		if values[last].IsNull() && name != "format" { // which takes it for no arguments
			return types.Null, nil
		}
		elements := values[last].List()
		f, err := variadic.bind(slices.Concat(spread.Args[:last], slices.Repeat(of(spread.Args[last].Elem), len(elements))))
		if err != nil {
			return types.Null, err
		}
		return f.Call(env, slices.Concat(values[:last], elements))
	}
	return spread, nil
}
