package pattern

import (
	"strings"
	"sync"
	"unicode"
)

// Go's classes of characters know only ASCII, which is right under the collation "C". This file has them as they are
// under glibc's C.UTF-8, spelled for use between brackets.

// IsAlphanumeric reports whether a character is a letter or a digit. The vowel signs of many scripts are letters.
func IsAlphanumeric(r rune) bool {
	return unicode.In(r, unicode.L, unicode.Nl, unicode.Nd, unicode.Other_Alphabetic)
}

func isAlphabetic(r rune) bool { return IsAlphanumeric(r) && (r < '0' || r > '9') }

func isUpper(r rune) bool { return unicode.In(r, unicode.Lu, unicode.Lt, unicode.Other_Uppercase) }

// isLower also holds for a letter such as ǅ, which has an upper case of its own.
func isLower(r rune) bool {
	return unicode.In(r, unicode.Ll, unicode.Other_Lowercase) || unicode.ToUpper(r) != r
}

func isWord(r rune) bool { return IsAlphanumeric(r) || r == '_' }

func isBlank(r rune) bool {
	const noBreak = "\u00a0\u2007\u202f"
	return r == '\t' || unicode.Is(unicode.Zs, r) && !strings.ContainsRune(noBreak, r)
}

func isSpace(r rune) bool {
	return isBlank(r) || '\n' <= r && r <= '\r' || unicode.In(r, unicode.Zl, unicode.Zp)
}

func isPrintable(r rune) bool { return unicode.IsGraphic(r) || unicode.In(r, unicode.Cf, unicode.Co) }

func isGraphic(r rune) bool { return isPrintable(r) && !isSpace(r) }

// classes has each class by its name, or by the letter of its escape.
var classes = map[string]func() string{
	"[:alpha:]": class("L Nl", isAlphabetic),
	"[:alnum:]": class("L Nl Nd", IsAlphanumeric),
	"[:word:]":  class("L Nl Nd", isWord),
	"[:upper:]": class("Lu Lt", isUpper),
	"[:lower:]": class("Ll", isLower),
	"[:space:]": class("", isSpace),
	"[:print:]": class("L M N P S Zs Cf Co", isPrintable),
	"[:graph:]": class("L M N P S Cf Co", isGraphic),
	"[:punct:]": class("No P Sm Sc Sk Cf Co", func(r rune) bool { return isGraphic(r) && !IsAlphanumeric(r) }),
	"W":         class("No Pd Ps Pe Pi Pf Po Sm Sc Sk Z Cc Cf Co Cn", func(r rune) bool { return !isWord(r) }),
	"S":         class("L M N P S Cf Co Cn", func(r rune) bool { return !isSpace(r) }),
}

// class spells a class as some categories of Unicode that it has whole, and then its other members one by one. Go has
// the cases of a category ready, and would visit every character of a range to find them.
func class(categories string, has func(rune) bool) func() string {
	return sync.OnceValue(func() string {
		var out strings.Builder
		var tables []*unicode.RangeTable
		for name := range strings.FieldsSeq(categories) {
			out.WriteString(`\p{` + name + `}`)
			tables = append(tables, unicode.Categories[name])
		}
		// The other planes have only ideographs and private characters.
		for _, plane := range []rune{0, 0x10000, 0xe0000} {
			for r := plane; r < plane+0x10000; r++ {
				if has(r) && !unicode.In(r, tables...) && !unicode.Is(unicode.Cs, r) {
					out.WriteRune(r)
				}
			}
		}
		return out.String()
	})
}

// namedClassOf translates a class such as [:alpha:].
func namedClassOf(name string, underC bool) string {
	if name == "[:cntrl:]" { // under any collation
		return `\p{Cc}`
	}
	if members := classes[name]; members != nil && !underC {
		return members()
	}
	return name
}

// classEscape translates \w, \W, \s or \S, given its letter.
func classEscape(letter byte, inClass, underC bool) string {
	name := "word"
	if letter == 's' || letter == 'S' {
		name = "space"
	}
	members := namedClassOf("[:"+name+":]", underC)
	switch negated := letter < 'a'; {
	case !inClass && negated:
		return "[^" + members + "]"
	case !inClass:
		return "[" + members + "]"
	case negated && underC:
		return "[:^" + name + ":]"
	case negated:
		return classes[string(letter)]()
	}
	return members
}
