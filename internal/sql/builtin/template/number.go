package template

import (
	"math"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
)

var numberKeywords = strings.Fields("FM TH EEEE RN MI PL PR SG 9 0 . , B C D G L S V")

// layout is a picture of a number. It has places for digits, which count from the left.
type layout struct {
	items               []item
	has                 map[string]bool
	whole, fraction     int  // places before and after the point
	firstZero, lastZero int  // the first place with a 0, and the one after the last
	signFirst           bool // an S stands before a place of the whole part
}

func newLayout(picture string) (*layout, error) {
	items, err := scan(picture, numberKeywords)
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
		case "S", "MI", "SG", "PR":
			if l.has["S"] || l.has["PR"] || it.keyword != "MI" && it.keyword != "SG" && (l.has["MI"] || l.has["SG"] || l.has["PL"]) {
				return nil, sqlerr.New(sqlerr.SyntaxError, `cannot use "%s" and another sign together`, it.text)
			}
		case "PL":
			if l.has["S"] {
				return nil, sqlerr.New(sqlerr.SyntaxError, `cannot use "S" and "PL" together`)
			}
		case "0", "9":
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

// newOutputLayout is newLayout for to_char. It refuses the pictures with a stray point, of which PostgreSQL
// makes something by accident.
func newOutputLayout(picture string) (*layout, error) {
	l, err := newLayout(picture)
	if err != nil || !l.has["."] {
		return l, err
	}
	if l.fraction == 0 && (l.whole == 0 || l.hasSignAfter()) {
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
	return l.format(decimal.String(decimal.Round(d, l.fraction))), nil
}

// FormatFloat writes a finite float, with no more digits after the point than make up the given number.
func FormatFloat(picture string, f float64, digits int) (string, error) {
	l, err := newOutputLayout(picture)
	if err != nil {
		return "", err
	}
	whole := len(strconv.FormatFloat(math.Abs(f), 'f', 0, 64))
	if l.fraction > 0 && whole >= digits { // PostgreSQL's result then breaks off, in a place that depends on the picture
		last := l.items[len(l.items)-1].keyword
		if l.hasSignAfter() || whole > l.whole && last != "0" && last != "9" {
			return "", sqlerr.Unsupported("this number format, for a float that has no digit left for its fraction,")
		}
	}
	l.fraction = max(min(l.fraction, digits-whole), 0)
	return l.format(strconv.FormatFloat(f, 'f', l.fraction, 64)), nil
}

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
	started := false
	place := 0
	write := func(s string) {
		if s != " " {
			s = before + s
			before = ""
			started = true
		} else if l.has["FM"] {
			return
		}
		out.WriteString(s)
	}
	for _, it := range l.items {
		switch it.keyword {
		case "0", "9":
			if place < len(places) {
				write(places[place : place+1])
			}
			place++
			if place == l.whole+l.fraction {
				out.WriteString(after)
			}
		case ".":
			if !strings.ContainsAny(unsigned+places, ".#") {
				return out.String()
			}
			write(".")
		case ",", "G":
			if started {
				write(",")
			} else {
				write(" ")
			}
		case "L":
			out.WriteString(" ")
		case "":
			out.WriteString(it.text)
		default:
			out.WriteString(at[it.keyword])
		}
		if it.ordinal != "" && !negative && !l.has["."] && !strings.Contains(places, "#") {
			out.WriteString(it.ordinalSuffix(unsigned))
		}
	}
	return out.String()
}
