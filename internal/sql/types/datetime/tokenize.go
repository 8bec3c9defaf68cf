package datetime

import (
	"strings"
	"time"
)

func isDigit(c byte) bool  { return c >= '0' && c <= '9' }
func isLetter(c byte) bool { return c >= 'a' && c <= 'z' }

// prefix returns the length of the run of s that consists of the given bytes.
func prefix(s, set string) int { return len(s) - len(strings.TrimLeft(s, set)) }

const (
	digits  = "0123456789"
	letters = "abcdefghijklmnopqrstuvwxyz"
	spaces  = " \t\n\r\f\v"
	// maxInput is several times the longest text that means anything.
	maxInput = 256
)

// tokenize cuts text into words, numbers, dates, clocks, signed numbers and zone names, in lower case.
func tokenize(text string) ([]string, error) {
	if len(text) > maxInput {
		return nil, errSyntax
	}
	var tokens []string
	for s := strings.ToLower(text); s != ""; {
		var n int
		switch c := s[0]; {
		case c == '+' || c == '-':
			s = s[:1] + strings.TrimLeft(s[1:], spaces)
			n = 1 + prefix(s[1:], letters)
			if n == 1 {
				if len(s) == 1 || !isDigit(s[1]) {
					return nil, errSyntax
				}
				n += prefix(s[1:], digits+":.-")
			}
		case isDigit(c):
			n = numberLength(s)
		case c == '.':
			n = 1 + prefix(s[1:], digits)
		case isLetter(c):
			n = prefix(s, letters)
			if rest := s[n:]; rest != "" && (strings.Contains("-/._", rest[:1]) || (rest[0] == '+' || isDigit(rest[0])) && !isKeyword(s[:n])) {
				n = prefix(s, letters+digits+"+-/_.:")
			}
		case c > '~' || c < ' ' && !strings.Contains(spaces, s[:1]):
			return nil, errSyntax
		default:
			s = s[1:]
			continue
		}
		tokens = append(tokens, s[:n])
		s = s[n:]
	}
	return tokens, nil
}

// numberLength returns the length of a token that begins with a digit.
func numberLength(s string) int {
	n := prefix(s, digits)
	switch {
	case n == len(s):
	case s[n] == ':':
		n = prefix(s, digits+":.")
	case strings.Contains("-/.", s[n:n+1]):
		if n+1 < len(s) && isDigit(s[n+1]) {
			return prefix(s, digits+s[n:n+1])
		}
		n = prefix(s, digits+letters+s[n:n+1])
	}
	return n
}

// isKeyword reports whether a word stands alone even before a number, rather than begin a zone like EST5EDT.
func isKeyword(word string) bool {
	return strings.Contains(" t j d h m s y am pm ad bc at on allballs now today tomorrow yesterday ", " "+word+" ") || isWeekday(word) || monthNamed(word) > 0
}

// monthNamed returns the number of a month's English name or abbreviation in lower case, or zero.
func monthNamed(word string) int {
	for m := time.January; m <= time.December; m++ {
		if name := m.String(); strings.EqualFold(word, name) || strings.EqualFold(word, name[:3]) {
			return int(m)
		}
	}
	if word == "sept" {
		return 9
	}
	return 0
}

func isWeekday(word string) bool {
	const names = " sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat saturday "
	return strings.Contains(names, " "+word+" ")
}
