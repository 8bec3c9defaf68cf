package access

import (
	"slices"
	"strings"

	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"
)

// prohibited is what RFC 4013 rules out, with the code points that Unicode 3.2 had not assigned.
var prohibited = []stringprep.Set{
	stringprep.TableA1, stringprep.TableC2_1, stringprep.TableC2_2, stringprep.TableC3, stringprep.TableC4,
	stringprep.TableC5, stringprep.TableC6, stringprep.TableC7, stringprep.TableC8, stringprep.TableC9,
}

// prepared returns the bytes that libpq hashes for a password. That is SASLprep (RFC 4013), except that the checks come
// before the normalisation, and that a password which fails them, or of which nothing is left, is used as it is.
func prepared(password string) string {
	const softHyphenOfTodoScript = '\u1806' // in the RFC's table B.1, but not in the library's
	mapped := strings.Map(func(r rune) rune {
		if stringprep.TableC1_2.Contains(r) {
			return ' '
		} else if _, dropped := stringprep.TableB1[r]; dropped || r == softHyphenOfTodoScript {
			return -1
		}
		return r
	}, password)
	runes := []rune(mapped)
	has := func(set stringprep.Set) bool { return slices.ContainsFunc(runes, set.Contains) }
	if len(runes) == 0 || slices.ContainsFunc(prohibited, has) {
		return password
	}
	rightToLeft, leftToRight := stringprep.TableD1, stringprep.TableD2
	endsRightToLeft := rightToLeft.Contains(runes[0]) && rightToLeft.Contains(runes[len(runes)-1])
	if has(rightToLeft) && (has(leftToRight) || !endsRightToLeft) {
		return password
	}
	return norm.NFKC.String(mapped)
}
