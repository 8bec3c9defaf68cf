package pattern

import (
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file spells out the cases that PostgreSQL gives a character when case is ignored: its lower and its upper one.
// Go takes all that fold alike, which for a few letters are others. It takes ς for σ, and not ı for I.

// casesOf returns a character's two cases. Under the collation "C", only ASCII has any.
func casesOf(r rune, underC bool) (lower, upper rune) {
	if underC && r > unicode.MaxASCII {
		return r, r
	}
	return unicode.ToLower(r), unicode.ToUpper(r)
}

// mayFoldOtherwise reports whether a pattern starts with a character that eitherCase must see. Go takes the Kelvin
// sign for k, and the long ſ for s.
func mayFoldOtherwise(s string) bool {
	return s[0] > unicode.MaxASCII || strings.IndexByte("kKsS", s[0]) >= 0 || s[0] == '\\' && codePoint.MatchString(s)
}

// eitherCase translates the character or the code point that a pattern starts with, outside brackets.
func eitherCase(s string, underC bool) (length int, piece string) {
	length, piece = oneCharacter(s)
	r, _ := utf8.DecodeRuneInString(piece)
	if digits, ok := strings.CutPrefix(piece, `\x{`); ok {
		code, _ := strconv.ParseInt(strings.TrimSuffix(digits, "}"), 16, 32) // Go refuses one that is too large
		r = rune(code)
	}
	lower, upper := casesOf(r, underC)
	if unicode.SimpleFold(lower) == upper && unicode.SimpleFold(upper) == lower {
		return length, piece
	}
	return length, "(?-i:[" + string(lower) + string(upper) + "])"
}

// withOtherCases returns brackets that have the other cases of what they list, and that Go does not fold. The second
// argument is the same brackets without their named classes, which have their cases already.
func withOtherCases(brackets, listed string, underC bool) string {
	opening := "["
	if strings.HasPrefix(brackets, "[^") {
		opening = "[^"
	}
	tree, err := syntax.Parse(`[\d`+listed[len(opening):], syntax.Perl)
	if err != nil {
		return brackets // and so the whole pattern is refused
	}
	var others []rune
	for bounds := tree.Rune; len(bounds) >= 2; bounds = bounds[2:] {
		first, last := bounds[0], bounds[1]
		for _, cased := range unicode.CaseRanges {
			for r := max(first, rune(cased.Lo)); r <= min(last, rune(cased.Hi)); r++ {
				lower, upper := casesOf(r, underC)
				for _, other := range []rune{lower, upper} {
					if other < first || other > last {
						others = append(others, other)
					}
				}
			}
		}
	}
	return "(?-i:" + opening + string(others) + brackets[len(opening):] + ")"
}
