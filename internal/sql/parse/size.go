package parse

import (
	"cmp"
	"context"
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

const (
	// maxTokens bounds the time of one parse, which nothing can stop, to some seconds.
	maxTokens = 2_000_000
	// bytesPerToken is what a token takes, going by a list of numbers. The text itself is copied several times, on its
	// way to C and back.
	bytesPerToken, copies = 235, 4
)

// Footprint estimates the memory that parsing a text takes. Its tree takes less afterwards.
func Footprint(sql string) int {
	const maxScanned = 16 << 20 // the scan of a larger text takes memory that must itself be counted, as For does
	bytes := textFootprint(sql)
	if bytes <= maxScanned {
		bytes += repeatedBytes(sql)
	}
	return bytes
}

func textFootprint(sql string) int { return copies*len(sql) + countTokens(sql)*bytesPerToken }

// For is Statements on behalf of a session, whose Env may be nil. A long text must fit in the node's memory for
// statements while it is parsed. If the statement is cancelled meanwhile, For returns at once, and the memory stays
// counted until the parser has ended. The caller counts the trees, if it keeps them.
func For(env *types.Env, sql string) ([]Statement, error) {
	footprint := int64(textFootprint(sql))
	if env.Account() == nil || footprint <= budget.Allowance && Footprint(sql) <= budget.Allowance {
		return Statements(sql)
	}
	if err := cmp.Or(checkSize(sql), checkOperators(sql)); err != nil {
		return nil, err
	}
	pool := env.Memory.Pool
	if err := pool.Take(footprint); err != nil {
		return nil, err
	}
	repeated := int64(repeatedBytes(sql))
	if err := pool.Take(repeated); err != nil {
		pool.Release(footprint)
		return nil, err
	}
	footprint += repeated
	var statements []Statement
	parsed := make(chan error, 1)
	go func() {
		var err error
		statements, err = Statements(sql)
		pool.Release(footprint)
		parsed <- err
	}()
	select {
	case err := <-parsed:
		return statements, err
	case <-env.Context.Done():
		return nil, context.Cause(env.Context)
	}
}

func checkSize(sql string) error {
	if len(sql) > maxTokens && countTokens(sql) > maxTokens {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the query has more than %d words and signs", maxTokens).
			WithHint("Send many rows with COPY, and large values as parameters.")
	}
	return nil
}

// countTokens counts words and signs, which is about what the tokens are. The scanner cannot be asked, because it needs
// memory for every token too. A plain string counts as one. From the first thing that makes it hard to tell what is in
// a string (an escape string, dollar quotes, a block comment), everything is counted as if it were outside.
func countTokens(sql string) (count int) {
	inWord := false
	sure := true
	for i := 0; i < len(sql); i++ {
		b := sql[i]
		word := isDigit(b) || b|0x20 >= 'a' && b|0x20 <= 'z' || b >= utf8.RuneSelf
		if b > ' ' && !(word && inWord) {
			count++
		}
		if sure && !word {
			rest := sql[i+1:]
			switch {
			case b == '\'' && inWord,
				b == '/' && strings.HasPrefix(rest, "*"),
				b == '$' && (rest == "" || !isDigit(rest[0])):
				sure = false
			case b == '\'' || b == '"':
				i += 1 + strings.IndexByte(rest, b) // if it does not end, the scanner stops here
			case b == '-' && strings.HasPrefix(rest, "-"):
				end := strings.IndexAny(rest, "\r\n")
				if end < 0 {
					return count
				}
				i += end
			}
		}
		inWord = word
	}
	return count
}
