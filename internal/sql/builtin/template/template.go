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
	ordinal string // TH or th came after it
}

// scan cuts a picture into items. Of keywords that begin alike, the longer must be listed first.
func scan(picture string, keywords []string) ([]item, error) {
	if len(picture) > maxPicture {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "format string is too long")
	}
	var items []item
	quoted := false
	compact := false
	for s := picture; s != ""; {
		if s[0] == '"' {
			s = s[1:]
			quoted = !quoted
			continue
		}
		if len(s) > 1 && s[0] == '\\' && (quoted || s[1] == '"') {
			s = s[1:]
		}
		_, size := utf8.DecodeRuneInString(s)
		it := item{text: s[:size], quoted: quoted}
		for _, keyword := range keywords {
			if start := s[:min(len(s), len(keyword))]; !quoted && (start == keyword || start == strings.ToLower(keyword)) {
				it = item{keyword: strings.ToUpper(keyword), text: start}
				break
			}
		}
		s = s[len(it.text):]
		switch last := len(items) - 1; {
		case it.keyword == "TH" && last >= 0 && (items[last].ordinal != "" || items[last].keyword == "TH"):
			return nil, sqlerr.Unsupported("TH after TH in a format")
		case it.keyword == "TH" && last >= 0 && items[last].keyword != "":
			items[last].ordinal = it.text
		case it.keyword == "FM":
			items = append(items, it)
			compact = true
		default:
			it.compact = compact
			compact = false
			items = append(items, it)
		}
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

// ordinalSuffix returns what follows digits to make 1st or 12th of them, if the item asks for it.
func (it item) ordinalSuffix(digits string) string {
	if it.ordinal == "" {
		return ""
	}
	suffix := "th"
	if last := digits[len(digits)-1]; last >= '1' && last <= '3' && !strings.HasSuffix(digits[:len(digits)-1], "1") {
		suffix = [...]string{"st", "nd", "rd"}[last-'1']
	}
	return inCaseOf(it.ordinal, suffix)
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }
