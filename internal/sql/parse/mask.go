package parse

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// MaskPasswords returns the text of a routine's definition, or of a DO block, with '***' for each literal that follows
// the keyword PASSWORD or CONNECTION. It looks inside other literals too, as those hold the body and what that
// executes. It goes by tokens, so nothing but such a literal can be made to disappear.
func MaskPasswords(text string) string {
	const levels = 3 // the statement, its body, and an EXECUTE
	return maskPasswords(text, levels)
}

// MayHoldPassword reports whether a text has the words that come before a role's password, or a subscription's.
func MayHoldPassword(text string) bool {
	lower := strings.ToLower(text)
	return strings.Contains(lower, "password") ||
		strings.Contains(lower, "subscription") && strings.Contains(lower, "connection")
}

func maskPasswords(text string, levels int) string {
	if levels == 0 || !MayHoldPassword(text) {
		return text
	}
	scanned, err := pg.Scan(text)
	if err != nil { // it is a literal that is not SQL
		return text
	}
	var masked strings.Builder
	done, afterKeyword := 0, false
	for _, token := range scanned.Tokens {
		if token.Token == pg.Token_SQL_COMMENT || token.Token == pg.Token_C_COMMENT {
			continue
		}
		if token.Token == pg.Token_SCONST {
			literal := "'***'"
			if !afterKeyword {
				literal = maskInside(text[token.Start:token.End], levels-1)
			}
			masked.WriteString(text[done:token.Start])
			masked.WriteString(literal)
			done = int(token.End)
		}
		afterKeyword = token.Token == pg.Token_PASSWORD || token.Token == pg.Token_CONNECTION ||
			afterKeyword && token.Token == pg.Token_SCONST // it may go on
	}
	return masked.String() + text[done:]
}

// maskInside is maskPasswords for what a literal holds.
func maskInside(literal string, levels int) string {
	if literal[0] == '$' {
		quote := literal[:strings.IndexByte(literal[1:], '$')+2]
		return quote + maskPasswords(literal[len(quote):len(literal)-len(quote)], levels) + quote
	}
	start := strings.IndexByte(literal, '\'') + 1
	inside := strings.ReplaceAll(literal[start:len(literal)-1], "''", "'")
	if masked := maskPasswords(inside, levels); masked != inside {
		return literal[:start] + strings.ReplaceAll(masked, "'", "''") + "'"
	}
	return literal
}

// MaskConstants returns some statements with '***' for each string and each number. Of a DO block between dollar signs
// it keeps the code. A text that ends inside a literal is cut before its first one.
func MaskConstants(text string) string {
	scanned, err := pg.Scan(text)
	if err != nil {
		if i := strings.IndexAny(text, "'$0123456789"); i >= 0 {
			return text[:i] + "..."
		}
		return text
	}
	var masked strings.Builder
	done, beginsStatement, inDo := 0, true, false
	for _, token := range scanned.Tokens {
		switch token.Token {
		case pg.Token_SQL_COMMENT, pg.Token_C_COMMENT:
			continue
		case pg.Token_SCONST, pg.Token_USCONST, pg.Token_BCONST, pg.Token_XCONST, pg.Token_ICONST, pg.Token_FCONST:
			literal := "'***'"
			if body := text[token.Start:token.End]; inDo && body[0] == '$' {
				quote := body[:strings.IndexByte(body[1:], '$')+2]
				literal = quote + MaskConstants(body[len(quote):len(body)-len(quote)]) + quote
			}
			masked.WriteString(text[done:token.Start])
			masked.WriteString(literal)
			done = int(token.End)
		}
		if beginsStatement {
			inDo = token.Token == pg.Token_DO
		}
		beginsStatement = token.Token == pg.Token_ASCII_59
	}
	return masked.String() + text[done:]
}
