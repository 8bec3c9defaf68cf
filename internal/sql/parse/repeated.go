package parse

import (
	"regexp"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/sqlerr"
)

// The parser writes the source of SET (a, b, c) = ... out once for each column. A source may hold another such SET, so
// the tree of a short text can be of any size. This file finds that size before the parser runs.

// maxRepeatedBytes bounds what the copies take. It lets a thousand columns be set from a row of a thousand parameters.
const maxRepeatedBytes = 512 << 20

var (
	hasSet = regexp.MustCompile(`(?i)set`)
	// hasListBeforeEquals takes the start of a comment for a possible equals sign.
	hasListBeforeEquals = regexp.MustCompile(`\)[\s\v]*(?:=|/\*|--)`)
)

func mayRepeat(sql string) bool {
	return hasListBeforeEquals.MatchString(sql) && hasSet.MatchString(sql)
}

func checkRepeated(sql string) error {
	if repeatedBytes(sql) > maxRepeatedBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the query sets too many columns at once from too large a source").
			WithHint("Write SET a = ..., b = ... in place of SET (a, b) = ....")
	}
	return nil
}

// enclosure is what is known of the text inside one pair of brackets, or outside all.
type enclosure struct {
	outer, copies int  // of the bracket as a whole, and of its present item
	commas        int  // so far
	inSet         bool // its items are those of a SET
	mayBeColumns  bool // it opened an item of a SET
}

// repeatedBytes estimates the memory of the further copies, up to a little over maxRepeatedBytes.
func repeatedBytes(sql string) (bytes int) {
	if !mayRepeat(sql) || checkOperators(sql) != nil {
		return 0
	}
	scanned, err := pg_query.Scan(sql)
	if err != nil { // and so will the parser, before it has written anything out
		return 0
	}
	open := []enclosure{{outer: 1, copies: 1}}
	var previous pg_query.Token
	columns := 1 // of the list that has just closed
	for _, t := range scanned.Tokens {
		if t.Token == pg_query.Token_SQL_COMMENT || t.Token == pg_query.Token_C_COMMENT {
			continue
		}
		in := &open[len(open)-1]
		bytes += (in.copies - 1) * (bytesPerToken + copies*int(t.End-t.Start))
		if bytes > maxRepeatedBytes {
			break
		}
		closed := columns
		columns = 1
		switch t.Token {
		case pg_query.Token_ASCII_40, pg_query.Token_ASCII_91: // ( [
			beginsItem := previous == pg_query.Token_SET || previous == pg_query.Token_ASCII_44
			open = append(open, enclosure{outer: in.copies, copies: in.copies, mayBeColumns: in.inSet && beginsItem})
		case pg_query.Token_ASCII_41, pg_query.Token_ASCII_93: // ) ]
			if in.mayBeColumns {
				columns = in.commas + 1
			}
			open = open[:max(len(open)-1, 1)]
		case pg_query.Token_ASCII_61: // =
			in.copies *= closed
		case pg_query.Token_ASCII_44: // ,
			in.commas++
			in.copies = in.outer
		case pg_query.Token_SET:
			in.inSet = true
		case pg_query.Token_ASCII_59, pg_query.Token_WHERE, pg_query.Token_RETURNING:
			if previous != pg_query.Token_ASCII_46 { // or else it is a name, as in t.where
				in.inSet = false
				in.copies = in.outer
			}
		}
		previous = t.Token
	}
	return bytes
}
