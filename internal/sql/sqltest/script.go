// Package sqltest holds Regionfast's SQL to PostgreSQL's answers.
//
// A script is a list of steps, each followed by what PostgreSQL 15 sent back. The tests replay the
// scripts in testdata through the wire protocol, so they need no PostgreSQL.
//
//	# A comment. A step starts in the first column, and goes on to the next line after a backslash.
//	SELECT 1 AS a, NULL
//		a:int4 | ?column?:text
//		1 | NULL
//		SELECT 1
//	wire: Parse "" "SELECT 1/$1" | Bind "" "" 0 | Execute "" 0 | Sync
//		ParseComplete
//		ERROR 22012
//		ready I
//
// Rows are sorted unless the statement orders them. Of an error, only the SQLSTATE and the constraint's
// name count. A step that starts with "differs:" is one where we knowingly differ: its answer is written
// by hand, and it is not sent to PostgreSQL.
//
// The command in ./oracle records scripts, and compares the two systems live on generated queries.
package sqltest

import (
	"fmt"
	"strings"
)

// Step is one exchange with a server.
type Step struct {
	Line     int
	Comments string // the comments and blank lines before it
	Input    string
	Output   []string
}

const differsPrefix = "differs: "

// Differs reports whether the step's output is ours and not PostgreSQL's.
func (s Step) Differs() bool { return strings.HasPrefix(s.Input, differsPrefix) }

// ParseScript reads a script.
func ParseScript(text string) []Step {
	var steps []Step
	comments := ""
	for i, line := range strings.Split(text, "\n") {
		last := len(steps) - 1
		switch {
		case last >= 0 && strings.HasSuffix(steps[last].Input, `\`):
			steps[last].Input += "\n" + line
		case line == "" || line[0] == '#':
			comments += line + "\n"
		case line[0] == '\t' && last >= 0:
			steps[last].Output = append(steps[last].Output, line[1:])
		default:
			steps = append(steps, Step{Line: i + 1, Comments: comments, Input: line})
			comments = ""
		}
	}
	return steps
}

// FormatScript is the inverse of ParseScript.
func FormatScript(steps []Step) string {
	var text strings.Builder
	for _, step := range steps {
		fmt.Fprintf(&text, "%s%s\n", step.Comments, step.Input)
		for _, line := range step.Output {
			fmt.Fprintf(&text, "\t%s\n", line)
		}
	}
	return text.String()
}

// ordersRows reports whether a statement has an ORDER BY outside all brackets.
func ordersRows(statement string) bool {
	depth := 0
	for i := range statement {
		switch {
		case statement[i] == '(':
			depth++
		case statement[i] == ')':
			depth--
		case depth == 0 && (strings.HasPrefix(statement[i:], "ORDER BY") || strings.HasPrefix(statement[i:], "FETCH")):
			return true
		}
	}
	return false
}
