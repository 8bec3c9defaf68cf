// Package parse turns SQL text into PostgreSQL's own syntax trees.
//
// The grammar is PostgreSQL's, compiled from C. That code recurses once for each level of the tree, on
// a thread's fixed stack, and an overflow there kills the process: no recover can catch it. So long
// text is first measured with the scanner, which does not recurse, and refused if it could be too deep.
// The same bound protects every Go function that later walks the tree.
package parse

import (
	"cmp"
	"errors"
	"strings"
	"unicode/utf8"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"regionfast/internal/sql/sqlerr"
)

// Statement is one statement of a query string.
type Statement struct {
	Text string // without the semicolon and the white space around it
	// Offset is where Text starts in the query string, in bytes. The locations in Node count from
	// the start of the query string too.
	Offset int
	Node   *pg_query.Node
}

// Statements parses a query string, which may hold any number of statements. Errors are *sqlerr.Error.
func Statements(sql string) ([]Statement, error) {
	// C would take a zero byte for the end of the text, and silently drop the rest.
	if !utf8.ValidString(sql) || strings.IndexByte(sql, 0) >= 0 {
		return nil, sqlerr.New(sqlerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	if err := checkSize(sql); err != nil {
		return nil, err
	}
	if err := checkOperators(sql); err != nil {
		return nil, err
	}
	if err := checkDepth(sql); err != nil {
		return nil, err
	}
	if err := checkRepeated(sql); err != nil {
		return nil, err
	}
	tree, err := parseAs15(sql)
	if err != nil {
		return nil, syntaxError(err)
	}
	statements := make([]Statement, len(tree.Stmts))
	for i, raw := range tree.Stmts {
		start := int(raw.StmtLocation)
		end := len(sql)
		if raw.StmtLen > 0 {
			end = start + int(raw.StmtLen)
		}
		text := strings.TrimLeft(sql[start:end], whiteSpace)
		statements[i] = Statement{Text: strings.TrimRight(text, whiteSpace), Offset: end - len(text), Node: raw.Stmt}
	}
	return statements, nil
}

// Tokens divides text into tokens, comments included.
func Tokens(sql string) ([]*pg_query.ScanToken, error) {
	if err := cmp.Or(checkSize(sql), checkOperators(sql)); err != nil {
		return nil, err
	}
	scanned, err := pg_query.Scan(sql)
	if err != nil {
		return nil, sqlerr.New(sqlerr.SyntaxError, "%s", err)
	}
	return scanned.Tokens, nil
}

// maxRescanned bounds the time of one scan, which nothing can cancel, to some tens of milliseconds.
const maxRescanned = 1 << 23

// checkOperators refuses long runs such as -+-+-+ or /*/*/*. The scanner reads to the end of the run to find
// each token in it, which takes time in proportion to the square. All but one in two hold a + or a /.
func checkOperators(sql string) error {
	rescanned := 0
	tokens := 0
	for i := range len(sql) {
		switch sql[i] {
		case '+', '/':
			tokens++
			fallthrough
		case '-', '*', '<', '>', '=', '~', '!', '@', '#', '%', '^', '&', '|', '`', '?':
			rescanned += max(tokens-1, 0)
		default:
			tokens = 0
		}
	}
	if rescanned > maxRescanned {
		return sqlerr.New(sqlerr.StatementTooComplex, "the query has thousands of operator signs in a row").WithHint("Send such a value as a parameter.")
	}
	return nil
}

const whiteSpace = " \t\r\n\f"

func syntaxError(err error) error {
	var refused *parser.Error
	if !errors.As(err, &refused) {
		return tooDeep() // the one other failure: decoding the tree met its own limit on recursion
	}
	// The library drops the SQLSTATE. Nearly all of the grammar's errors have this one.
	e := sqlerr.New(sqlerr.SyntaxError, "%s", refused.Message)
	e.Position = refused.Cursorpos
	return e
}
