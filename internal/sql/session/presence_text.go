package session

import (
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// This file decides what text of a statement a log, a view or a page may keep. It goes by the text alone. What a routine
// does with its arguments shows only once it has run, and a line may be written while it waits, or after it has failed.
// Only an entry that commits in the audit log has more, once the statement has ended without setting a password.

const secretText = "<a statement that may hold a password>"

// maxShown is how many characters of a query string are shown.
const maxShown = 1024

// keptText returns what may be kept of the text of some statements.
func keptText(text string, statements ...*pg.Node) string {
	switch {
	case slices.ContainsFunc(statements, access.SetsPassword):
		return secretText
	case slices.ContainsFunc(statements, passesConstants):
		return parse.MaskConstants(types.FirstChars(text, maxCachedText))
	}
	return text
}

// passesConstants reports whether a statement can give its constants to code that may set a password. A trigger cannot set one.
func passesConstants(n *pg.Node) (passes bool) {
	parse.Each(n, func(part *pg.Node) {
		if call := part.GetFuncCall(); call != nil {
			name := strings.TrimPrefix(strings.Join(plan.Strings(call.Funcname), "."), "pg_catalog.")
			passes = passes || builtin.Overloads(name) == nil
		}
		passes = passes || part.GetCallStmt() != nil || part.GetDoStmt() != nil || part.GetExecuteStmt() != nil
	})
	return passes
}

// mayHoldPassword reports whether a statement is of a kind that can spell a password out.
func mayHoldPassword(p parse.Statement) bool {
	return p.Node.GetCreateRoleStmt() != nil || p.Node.GetAlterRoleStmt() != nil || access.SetsPassword(p.Node) ||
		(p.Node.GetDoStmt() != nil || p.Node.GetCreateFunctionStmt() != nil) && parse.MayHoldPassword(p.Text)
}

// showLater returns a function that gives what others may see of a query string. Most are never looked at. It keeps no
// tree but that of a lone statement, since a statement's memory counts only its own.
func showLater(source string, all []parse.Statement) func() string {
	var lone *pg.Node
	if len(all) == 1 {
		lone = all[0].Node
	}
	return sync.OnceValue(func() string {
		var text string
		if len(source) > maxCachedText { // too long to search for calls
			text = parse.MaskConstants(types.FirstChars(source, maxShown))
		} else if lone != nil {
			text = keptText(source, lone)
		} else {
			tree, _ := pg.Parse(source) // it has been parsed before
			var nodes []*pg.Node
			for _, raw := range tree.GetStmts() {
				nodes = append(nodes, raw.Stmt)
			}
			text = keptText(source, nodes...)
		}
		return strings.Clone(types.FirstChars(text, maxShown))
	})
}

// shown returns what others may see of a statement, which may be nil.
func (st *statement) shown() string {
	switch {
	case st == nil:
		return ""
	case st.secret:
		return secretText
	case st.show == nil: // it is a summary, or is not SQL
		return types.FirstChars(st.source, maxShown)
	}
	return st.show()
}
