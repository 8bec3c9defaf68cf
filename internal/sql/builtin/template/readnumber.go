package template

import (
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
)

// numberReader walks a text along with its picture, each item of which takes about one character.
type numberReader struct {
	*layout
	rest          string
	sign          string // empty until one has been read
	before, after []byte // the digits on each side of the point
	pastPoint     bool
	signs         bool // the picture has MI, PL or SG
}

// ParseNumber reads a number as PostgreSQL's to_number does. It stops where the picture ends, and fails if the digits
// before the point are more than the picture has places for.
func ParseNumber(picture, text string) (*decimal.Number, error) {
	l, err := newLayout(picture)
	if err != nil {
		return nil, err
	}
	r := numberReader{layout: l, rest: text, signs: l.has["MI"] || l.has["PL"] || l.has["SG"]}
	for _, it := range l.items {
		r.readItem(it)
	}
	if len(r.before)+len(r.after) == 0 {
		return nil, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type numeric: %q", text)
	}
	if len(strings.TrimLeft(string(r.before), "0")) > l.whole {
		return nil, sqlerr.New(sqlerr.NumericValueOutOfRange, "numeric field overflow").
			WithDetail("The format has %d places before the decimal point.", l.whole)
	}
	return decimal.Parse(r.sign + string(r.before) + "." + string(r.after))
}

func (r *numberReader) readItem(it item) {
	switch it.keyword {
	case "":
		r.skip()
	case "0", "9", ".":
		r.readPlace(it.keyword != ".")
	case ",", "G":
		if !r.has["FM"] {
			r.rest = strings.TrimPrefix(r.rest, ",")
		}
	case "TH":
		if !r.has["."] {
			r.skipDecoration()
			r.skipDecoration()
		}
	case "L":
		r.skipDecoration()
	case "MI", "PL", "SG":
		if !r.takeSign(map[string]string{"MI": "-", "PL": "+", "SG": "-+"}[it.keyword]) {
			r.skipDecoration()
		}
	}
}

// readPlace reads what stands at a place for a digit or for the point. Beside it there may be a space and a sign.
func (r *numberReader) readPlace(forDigit bool) {
	r.rest = strings.TrimPrefix(r.rest, " ")
	if r.sign == "" && forDigit && len(r.before)+len(r.after) == 0 {
		if r.has["PR"] {
			r.takeSign("-+<")
		} else {
			r.takeSign("-+")
		}
	}
	if r.rest == "" {
		return
	}
	c := r.rest[0]
	r.rest = r.rest[1:]
	taken := true
	switch {
	case isDigit(c) && !r.pastPoint:
		r.before = append(r.before, c)
	case isDigit(c) && len(r.after) < r.fraction:
		r.after = append(r.after, c)
	case isDigit(c): // the fraction is full
		return
	case c == '.' && r.has["."] && !r.pastPoint:
		r.pastPoint = true
	default:
		taken = false
	}
	switch {
	case r.sign != "" || len(r.before)+len(r.after) == 0:
	case taken && r.has["S"]:
		r.takeSign("-+")
	case !taken && !r.has["S"] && r.signs && (c == '-' || c == '+'):
		r.sign = string(c)
	}
}

// takeSign reads the next character as the number's sign, if it is one of those given.
func (r *numberReader) takeSign(signs string) bool {
	if r.rest == "" || !strings.Contains(signs, r.rest[:1]) {
		return false
	}
	r.sign = strings.Replace(r.rest[:1], "<", "-", 1)
	r.rest = r.rest[1:]
	return true
}

func (r *numberReader) skip() {
	_, size := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[size:]
}

// skipDecoration skips a character unless it could be part of the number.
func (r *numberReader) skipDecoration() {
	if r.rest != "" && !strings.Contains("0123456789.,+-", r.rest[:1]) {
		r.skip()
	}
}
