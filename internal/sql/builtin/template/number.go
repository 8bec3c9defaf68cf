package template

import (
	"math"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
)

var numberKeywords = strings.Fields("FM TH EEEE RN MI PL PR SG SP 9 0 . , B C D G L S V")

// layout is a picture of a number. It has places for digits, which count from the left.
type layout struct {
	items               []item
	has                 map[string]bool
	whole, fraction     int  // places before and after the point
	firstZero, lastZero int  // the first place with a 0, and the one after the last
	signFirst           bool // an S stands before a place of the whole part
}

func newLayout(picture string) (*layout, error) {
	items, err := scanNumber(picture)
	l := &layout{items: items, has: map[string]bool{}, firstZero: math.MaxInt}
	for i, it := range items {
		switch it.keyword {
		case "EEEE", "RN", "V":
			return nil, sqlerr.Unsupported(`"%s" in a number format`, it.text)
		case "D", ".":
			items[i].keyword = "."
			if l.has["."] {
				return nil, sqlerr.New(sqlerr.SyntaxError, "multiple decimal points")
			}
		case "S", "MI", "SG", "PL", "PR":
			if l.conflicts(it.keyword) {
				return nil, sqlerr.New(sqlerr.SyntaxError, `cannot use "%s" and another sign together`, it.text)
			}
		case "0", "9":
			if l.has["PR"] {
				return nil, sqlerr.New(sqlerr.SyntaxError, `"%s" must be ahead of "PR"`, it.text)
			}
			if it.keyword == "0" {
				l.lastZero = l.whole + l.fraction + 1
				l.firstZero = min(l.firstZero, l.lastZero-1)
			}
			if l.has["."] {
				l.fraction++
			} else {
				l.whole++
				l.signFirst = l.has["S"]
			}
		}
		l.has[items[i].keyword] = true
	}
	return l, err
}

// conflicts reports whether a sign may not follow those that the picture has so far.
func (l *layout) conflicts(sign string) bool {
	hasPlain := l.has["MI"] || l.has["SG"] || l.has["PL"]
	return l.has["S"] || sign == "S" && (hasPlain || l.has["PR"]) || sign == "PR" && hasPlain
}

// newOutputLayout is newLayout for to_char. It refuses the pictures with a stray point, of which PostgreSQL
// makes something by accident.
func newOutputLayout(picture string) (*layout, error) {
	l, err := newLayout(picture)
	if err != nil {
		return nil, err
	}
	if l.has["PR"] && (l.has["MI"] || l.has["SG"] || l.has["PL"]) {
		return nil, sqlerr.Unsupported("this number format, with another sign after PR,")
	}
	if l.has["TH"] && l.whole == 0 && !l.has["."] {
		return nil, sqlerr.Unsupported("this number format, with TH and no digit,")
	}
	if l.has["."] && l.fraction == 0 && (l.whole == 0 || l.hasSignAfter()) {
		return nil, sqlerr.Unsupported("this number format, with no digit after its decimal point,")
	}
	return l, nil
}

func (l *layout) hasSignAfter() bool { return l.has["PR"] || l.has["S"] && !l.signFirst }

// FormatNumber writes a number.
func FormatNumber(picture string, d *decimal.Number) (string, error) {
	l, err := newOutputLayout(picture)
	if err != nil {
		return "", err
	}
	if l.has["TH"] && decimal.IsNaN(d) {
		return "", errOrdinalOfNaN()
	}
	return l.format(decimal.String(decimal.Round(d, l.fraction))), nil
}

// FormatFloat writes a float, with no more digits after the point than make up the given number.
func FormatFloat(picture string, f float64, digits int) (string, error) {
	l, err := newOutputLayout(picture)
	if err != nil {
		return "", err
	}
	if l.has["TH"] && math.IsNaN(f) {
		return "", errOrdinalOfNaN()
	}
	whole := len(floatText(math.Abs(f), 0))
	if l.fraction > 0 && whole >= digits { // PostgreSQL's result then breaks off, in a place that depends on the picture
		last := l.items[len(l.items)-1].keyword
		if l.hasSignAfter() || whole > l.whole && last != "0" && last != "9" {
			return "", sqlerr.Unsupported("this number format, for a float that has no digit left for its fraction,")
		}
	}
	l.fraction = max(min(l.fraction, digits-whole), 0)
	return l.format(floatText(f, l.fraction)), nil
}

func floatText(f float64, fraction int) string {
	text := strconv.FormatFloat(f, 'f', fraction, 64)
	if math.IsInf(f, 0) {
		return strings.TrimPrefix(text, "+") + "inity"
	}
	return text
}

func errOrdinalOfNaN() error { return sqlerr.Unsupported("TH for NaN") }

// places returns what goes into each place, where a space is none.
func (l *layout) places(unsigned string) string {
	whole, fraction, _ := strings.Cut(unsigned, ".")
	if whole == "0" && l.fraction > 0 && l.whole > 0 {
		whole = ""
	}
	if len(whole) > l.whole {
		return strings.Repeat("#", l.whole+l.fraction)
	}
	if l.has["FM"] {
		fraction = fraction[:max(len(strings.TrimRight(fraction, "0")), min(l.lastZero-l.whole, len(fraction)))]
		if whole == "" && fraction == "" && l.whole > 0 {
			whole = "0"
		}
	}
	blanks := min(l.whole-len(whole), l.firstZero)
	return strings.Repeat(" ", blanks) + strings.Repeat("0", l.whole-len(whole)-blanks) + whole + fraction
}

// signs returns what goes directly before and after the digits, and at each keyword that is a sign.
func (l *layout) signs(negative bool) (before, after string, at map[string]string) {
	blank := " "
	if l.has["FM"] {
		blank = ""
	}
	at = map[string]string{"MI": blank, "PL": "+", "SG": "+"}
	if negative {
		at = map[string]string{"MI": "-", "PL": blank, "SG": "-"}
	}
	switch {
	case l.has["S"] && l.signFirst:
		before = at["SG"]
	case l.has["S"]:
		after = at["SG"]
	case l.has["PR"] && negative:
		before = "<"
		after = ">"
	case l.has["PR"]:
		before = blank
		after = blank
	case !l.has["MI"] && !l.has["SG"]:
		before = at["MI"]
	}
	return before, after, at
}

func (l *layout) format(number string) string {
	unsigned, negative := strings.CutPrefix(number, "-")
	places := l.places(unsigned)
	before, after, at := l.signs(negative)
	var out strings.Builder
	afterDigit := false
	// PostgreSQL writes the zero of "0." under FM in place of a blank, and no separator follows it.
	isLoneZero := l.fraction > 0 && l.firstZero >= l.whole && strings.TrimLeft(places, " ") == "0" && len(places) == l.whole
	place := 0
	write := func(s string) {
		if s != " " {
			s = before + s
			before = ""
		} else if l.has["FM"] {
			return
		}
		out.WriteString(s)
	}
	for _, it := range l.items {
		switch it.keyword {
		case "0", "9":
			if place >= l.whole+l.fraction && (it.keyword == "0" || !l.has["FM"]) { // a float has no digit left
				return out.String()
			}
			if place < len(places) {
				write(places[place : place+1])
			}
			afterDigit = place < len(places) && places[place] != ' ' && !isLoneZero
			place++
			if place == l.whole+l.fraction {
				out.WriteString(after)
			}
		case ".":
			if !strings.Contains(unsigned, ".") && len(unsigned) <= l.whole {
				return out.String()
			}
			write(".")
			afterDigit = false
		case ",", "G":
			if afterDigit {
				write(",")
			} else {
				write(" ")
			}
		case "TH":
			if !negative && !l.has["."] && !strings.Contains(places, "#") {
				out.WriteString(ordinalSuffix(it.text, unsigned))
			}
		case "L":
			out.WriteString(" ")
		case "":
			out.WriteString(it.text)
		default:
			out.WriteString(at[it.keyword])
		}
	}
	return out.String()
}
