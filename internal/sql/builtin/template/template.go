// Package template is the pictures of to_char, to_date, to_timestamp and to_number, such as
// 'YYYY-MM-DD' and 'FM999,990.00'. Names are English, and numbers are as in the C locale.
package template

import (
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
)

// maxPicture bounds the memory of a parsed picture.
const maxPicture = 64 << 10

// item is a keyword of a picture, or a character that stands for itself.
type item struct {
	keyword string // in upper case; empty for a character
	text    string // as written
	quoted  bool   // it stood between double quotes
	compact bool   // FM came before it: no padding
	local   bool   // TM came before it: a name has no padding
	ordinal string // TH or th came after it
}

func checkSize(picture string) error {
	if len(picture) > maxPicture {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "format string is too long")
	}
	return nil
}

// cutKeyword takes a keyword, as listed or in lower case, off the front of s. It takes nothing if none is there. Of
// keywords that begin alike, the longer must be listed first.
func cutKeyword(s string, keywords ...string) (text, rest string) {
	for _, keyword := range keywords {
		if start := s[:min(len(s), len(keyword))]; start == keyword || start == strings.ToLower(keyword) {
			return start, s[len(start):]
		}
	}
	return "", s
}

// cutLiteral takes one character off the front of s, or all that stand between double quotes.
func cutLiteral(s string) (items []item, rest string) {
	s, quoted := strings.CutPrefix(s, `"`)
	for s != "" && (quoted || items == nil) {
		if s[0] == '"' {
			return items, s[1:]
		}
		if len(s) > 1 && s[0] == '\\' && (quoted || s[1] == '"') {
			s = s[1:]
		}
		_, size := utf8.DecodeRuneInString(s)
		items = append(items, item{text: s[:size], quoted: quoted})
		s = s[size:]
	}
	return items, s
}

// scanTime cuts the picture of a date into items. A keyword has at most one prefix and one suffix, which touch it. A
// prefix of anything else is dropped, and a suffix of anything else is just letters.
func scanTime(picture string) (items []item, err error) {
	if err := checkSize(picture); err != nil {
		return nil, err
	}
	for s := picture; s != ""; {
		var prefix string
		var it item
		prefix, s = cutKeyword(s, "FM", "TM")
		it.text, s = cutKeyword(s, timeKeywords...)
		if it.text == "" {
			literal, rest := cutLiteral(s)
			items = append(items, literal...)
			s = rest
			continue
		}
		it.keyword = strings.ToUpper(it.text)
		it.compact = strings.EqualFold(prefix, "FM")
		it.local = strings.EqualFold(prefix, "TM")
		it.ordinal, s = cutKeyword(s, "TH")
		if it.ordinal == "" {
			s = strings.TrimPrefix(s, "SP") // which PostgreSQL reads, and does nothing about
		}
		items = append(items, it)
	}
	return items, nil
}

// scanNumber cuts the picture of a number into items.
func scanNumber(picture string) (items []item, err error) {
	if err := checkSize(picture); err != nil {
		return nil, err
	}
	for s := picture; s != ""; {
		text, rest := cutKeyword(s, numberKeywords...)
		if text == "" {
			var literal []item
			literal, rest = cutLiteral(s)
			items = append(items, literal...)
		} else {
			items = append(items, item{keyword: strings.ToUpper(text), text: text})
		}
		s = rest
	}
	return items, nil
}

// inCaseOf returns a capitalised word in the case in which a keyword was written: MON, Mon or mon.
func inCaseOf(written, word string) string {
	switch written {
	case strings.ToUpper(written):
		return strings.ToUpper(word)
	case strings.ToLower(written):
		return strings.ToLower(word)
	}
	return word
}

// ordinalSuffix returns what follows digits to make 1st or 12th of them, if TH or th asks for it.
func ordinalSuffix(ordinal, digits string) string {
	if ordinal == "" {
		return ""
	}
	suffix := "th"
	if last := digits[len(digits)-1]; last >= '1' && last <= '3' && !strings.HasSuffix(digits[:len(digits)-1], "1") {
		suffix = [...]string{"st", "nd", "rd"}[last-'1']
	}
	return inCaseOf(ordinal, suffix)
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }
