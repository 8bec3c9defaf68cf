package datetime

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
)

// ParseInterval reads "1 day 02:03:04", "1-2", "3 hours ago" or "P1DT2H". A number with no unit has the
// unit bare: that is Seconds, unless the type is like INTERVAL DAY. With minutesFirst, which is for INTERVAL MINUTE TO
// SECOND, "5:06" is minutes and seconds.
func ParseInterval(text string, bare Unit, minutesFirst bool) (Interval, error) {
	var sum intervalSum
	var err error
	if rest, iso := strings.CutPrefix(text, "P"); iso && rest != "" {
		err = sum.iso(rest)
	} else {
		err = sum.verbose(text, bare, minutesFirst)
	}
	if err == nil && (sum.overflowed || sum.days != int64(int32(sum.days))) {
		err = errField
	}
	if err != nil {
		return Interval{}, explain(err, "interval", text)
	}
	return sum.interval(sum.months, sum.days, sum.micros)
}

type intervalSum struct {
	checked
	months, days, micros int64
}

// quantity adds a number of some unit. A fraction spills into the smaller parts, but that of a year
// only into months.
func (sum *intervalSum) quantity(number string, u Unit) error {
	whole, decimals, _ := strings.Cut(strings.TrimLeft(number, "+-"), ".")
	fraction, err := strconv.ParseFloat("0."+decimals, 64)
	if err != nil || whole+decimals == "" || prefix(whole+decimals, digits) < len(whole+decimals) {
		return errSyntax
	}
	sign := "+"
	if number[0] == '-' {
		sign = "-"
		fraction = -fraction
	}
	n, err := strconv.ParseInt(sign+"0"+whole, 10, 64)
	if err != nil || u >= Days && n != int64(int32(n)) {
		return errField
	}
	length := units[u].length
	sum.months += n * int64(length.Months)
	sum.days += n * int64(length.Days)
	sum.micros = sum.add(sum.micros, sum.mul(n, length.Micros))
	if u > Months {
		sum.months += int64(math.RoundToEven(fraction * float64(length.Months)))
		return nil
	}
	days, dayFraction := math.Modf(float64(fraction * float64(30*length.Months+length.Days)))
	micros, rest := math.Modf(float64(dayFraction*float64(Day)) + float64(fraction*float64(length.Micros)))
	sum.days += int64(days)
	sum.micros = sum.add(sum.micros, int64(micros+math.RoundToEven(rest)))
	return nil
}

// verbose reads from the right, since a unit follows its number.
func (sum *intervalSum) verbose(text string, unit Unit, minutesFirst bool) error {
	tokens, err := tokenize(text)
	if err != nil {
		return err
	}
	const clockUnits = 1<<(Hours+1) - 1
	seen := 0
	ago := false
	for _, token := range slices.Backward(tokens) {
		stated := 0
		switch unsigned := strings.TrimLeft(token, "+-"); {
		case token == "ago":
			ago = true
			unit = NoUnit
		case isLetter(token[0]):
			unit = UnitNamed(token)
			if unit == NoUnit || unit == Quarters {
				return errSyntax
			}
		case strings.Contains(token, ":"):
			var micros int64
			if micros, err = parseClock(unsigned, minutesFirst); token[0] == '-' {
				micros = -micros
			}
			sum.micros = sum.add(sum.micros, micros)
			stated = clockUnits
			unit = Days
		case strings.Contains(unsigned, "-"):
			err = sum.yearsAndMonths(unsigned, token[0] == '-')
			stated = 1 << Months
			unit = Months
		case unit == NoUnit:
			return errSyntax
		default:
			err = sum.quantity(token, unit)
			stated = 1 << unit
			if _, decimals, _ := strings.Cut(token, "."); unit == Seconds && strings.Trim(decimals, "0") != "" {
				stated = 1<<(Seconds+1) - 1 // a fraction states the smaller units too
			}
			if unit == Hours {
				unit = Days
			}
		}
		if err != nil {
			return err
		}
		if seen&stated != 0 {
			return errSyntax
		}
		seen |= stated
	}
	if seen == 0 {
		return errSyntax
	}
	if ago {
		sum.months, sum.days, sum.micros = -sum.months, -sum.days, sum.sub(0, sum.micros)
	}
	return nil
}

func (sum *intervalSum) yearsAndMonths(token string, negative bool) error {
	before, after, _ := strings.Cut(token, "-")
	years, err := atoi(before)
	if err != nil {
		return err
	}
	months, err := atoi(after)
	if err != nil {
		return err
	}
	if months < 0 || months > 11 {
		return errField
	}
	months += 12 * years
	if negative {
		months = -months
	}
	sum.months += int64(months)
	return nil
}

var (
	isoWithoutDesignators = regexp.MustCompile(`^-?\d[-\d:.]*$`)
	exponent              = regexp.MustCompile(`\d[eE][-+]?\d`)
)

// iso reads what follows the P of ISO 8601's form with designators.
func (sum *intervalSum) iso(text string) error {
	date, clock, _ := strings.Cut(text, "T")
	if isoWithoutDesignators.MatchString(date) || isoWithoutDesignators.MatchString(clock) {
		return sqlerr.Unsupported("ISO 8601's alternative format for an interval")
	} else if exponent.MatchString(text) {
		return sqlerr.Unsupported("an exponent in an interval")
	}
	if err := sum.designated(date, "YMWD", Years, Months, Weeks, Days); err != nil {
		return err
	}
	return sum.designated(clock, "HMS", Hours, Minutes, Seconds)
}

func (sum *intervalSum) designated(text, designators string, meanings ...Unit) error {
	for text != "" {
		end := strings.IndexAny(text, designators)
		if end < 0 || text[0] == '+' {
			return errSyntax
		}
		if err := sum.quantity(text[:end], meanings[strings.IndexByte(designators, text[end])]); err != nil {
			return err
		}
		text = text[end+1:]
	}
	return nil
}
