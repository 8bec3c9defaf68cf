package lint

import (
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// TestAConditionHidesNoAction allows an if or a switch to begin only with a declaration, or with setting err or ok.
func TestAConditionHidesNoAction(t *testing.T) {
	eachFile(t, func(_, path string, file *ast.File) {
		ast.Inspect(file, func(n ast.Node) bool {
			var first ast.Stmt
			switch n := n.(type) {
			case *ast.IfStmt:
				first = n.Init
			case *ast.SwitchStmt:
				first = n.Init
			}
			if first != nil && !declaresOrChecks(first) {
				t.Errorf("%s: a condition begins with an action; give the action a statement of its own",
					positions.Position(first.Pos()))
			}
			return true
		})
	})
}

func declaresOrChecks(statement ast.Stmt) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok {
		return false
	}
	last := types.ExprString(assignment.Lhs[len(assignment.Lhs)-1])
	return assignment.Tok == token.DEFINE || last == "err" || last == "ok"
}

// retired maps private words that the project once used to the field's words for them.
var retired = map[string]string{
	"heir": "transferee or successor", "sieve": "pushdown", "fleeting": "DropOnCommit", "chore": "job or work",
	"lobby": "preauth", "roster": "membership", "crew": "workerpool", "keeper": "time server",
	"courting": "merge request", "welcoming": "merge accept", "bequest": "merge payload", "confess": "report",
	"leisure": "idle tick", "squeeze": "compress", "bequeathing": "merge payload",
	"errand": "remote task or side request", "relent": "requeue", "concede": "fail", "prevail": "fail",
}

var wordOfIdentifier = regexp.MustCompile(`[A-Z]?[a-z]+`)

func TestRetiredWordsStayRetired(t *testing.T) {
	eachFile(t, func(_, path string, file *ast.File) {
		var reported []string
		ast.Inspect(file, func(n ast.Node) bool {
			identifier, ok := n.(*ast.Ident)
			if !ok || slices.Contains(reported, identifier.Name) {
				return true
			}
			for _, word := range wordOfIdentifier.FindAllString(identifier.Name, -1) {
				if standard := retired[strings.TrimSuffix(strings.ToLower(word), "s")]; standard != "" {
					t.Errorf("%s: in %s, say %s in place of %q", path, identifier.Name, standard, word)
					reported = append(reported, identifier.Name)
				}
			}
			return true
		})
	})
}
