package lint

import (
	"go/ast"
	"go/types"
	"strings"
	"testing"
)

// A time zone's name means one thing by the latest rules, which are the zero value, and may mean another by the former.
func TestAnEnvWithAZoneNamesItsRules(t *testing.T) {
	eachFile(t, func(_, path string, file *ast.File) {
		ast.Inspect(file, func(n ast.Node) bool {
			literal, ok := n.(*ast.CompositeLit)
			if !ok || literal.Type == nil || types.ExprString(literal.Type) != "types.Env" || strings.HasSuffix(path, "_test.go") {
				return true
			}
			named := map[string]bool{}
			for _, element := range literal.Elts {
				if field, ok := element.(*ast.KeyValueExpr); ok {
					named[types.ExprString(field.Key)] = true
				}
			}
			if named["Zone"] && !named["Rules"] {
				t.Errorf("%s makes a types.Env with a Zone and no Rules; take both from the statement", path)
			}
			return true
		})
	})
}
