package plan

import (
	"slices"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// The one collation that there is sorts by bytes, and knows the cases of all letters. PostgreSQL's "C" sorts alike, but
// only its letters of ASCII have cases.

// CheckCollation accepts the names of the collations that sort by bytes.
func CheckCollation(names []*pg.Node) error {
	if len(names) == 0 {
		return nil
	}
	if name := Strings(names)[len(names)-1]; !slices.Contains([]string{"C", "POSIX", "default", "ucs_basic"}, name) {
		return sqlerr.Unsupported("the collation %q", name)
	}
	return nil
}

// caseFunctions change or ignore the case of letters.
var caseFunctions = []string{"lower", "upper", "initcap", "~~*", "!~~*", "~*", "!~*"}

// asksForC reports whether an argument is written with COLLATE "C", or a collation like it.
func asksForC(arg *pg.Node) bool {
	names := Strings(arg.GetCollateClause().GetCollname())
	return len(names) > 0 && names[len(names)-1] != "default"
}

// collatedCall is call, given how the arguments were written. Under COLLATE "C", a function of cases refuses the letters
// that PostgreSQL would leave alone. In a definition it does not, since rows may have been stored with its results.
func (b *builder) collatedCall(f *builtin.Func, args []*expr, written []*pg.Node, location int32) *expr {
	if !slices.ContainsFunc(written, asksForC) || !slices.Contains(caseFunctions, f.Name) || b.definitionDepth > 0 {
		return b.call(f, args, location)
	}
	hasCaseBeyondASCII := func(v types.Value) bool {
		return strings.ContainsFunc(v.Str(), func(r rune) bool { return r > unicode.MaxASCII && unicode.SimpleFold(r) != r })
	}
	guarded := *f
	guarded.Eval = func(env *types.Env, values []types.Value) (types.Value, error) {
		if slices.ContainsFunc(values, hasCaseBeyondASCII) {
			return types.Null, sqlerr.Unsupported(`the case of a letter beyond ASCII under COLLATE "C"`)
		}
		return f.Eval(env, values)
	}
	return b.call(&guarded, args, location)
}
