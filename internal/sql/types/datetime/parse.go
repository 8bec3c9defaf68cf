package datetime

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/sqlerr"
)

// The ways in which input is wrong. explain adds the input to them.
var (
	errSyntax = errors.New("syntax")
	errField  = errors.New("field")
	errOffset = errors.New("offset")
)

func explain(err error, typeName, text string) error {
	switch {
	case err == errSyntax:
		return sqlerr.New(sqlerr.InvalidDatetimeFormat, `invalid input syntax for type %s: "%s"`, typeName, text)
	case err == errField && typeName == "interval":
		return sqlerr.New(sqlerr.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
	case err == errField:
		return sqlerr.New(sqlerr.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, text)
	case err == errOffset:
		return sqlerr.New(sqlerr.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%s"`, text)
	}
	return err
}

// DateOrder says what the first number of a date such as 01/02/03 is.
type DateOrder uint8

// The orders.
const (
	MonthFirst DateOrder = iota
	DayFirst
	YearFirst
)

// Reading is all that decides what the text of a date or a time means.
type Reading struct {
	Now   time.Time // in the session's zone, for words like "today"
	Order DateOrder
	Rules exprversion.Rules
}

// ParseDate reads a date.
func ParseDate(text string, in Reading) (int64, error) {
	m, err := parseMoment(text, in, false)
	if err != nil || !IsFinite(m.date) {
		return m.date, explain(err, "date", text)
	}
	return CheckDate(m.date)
}

// ParseTime reads a time of day.
func ParseTime(text string, in Reading) (int64, error) {
	m, err := parseMoment(text, in, true)
	return m.clock, explain(err, "time", text)
}

// ParseTimestamp reads a timestamp without a time zone, and ignores any zone in the text.
func ParseTimestamp(text string, in Reading) (int64, error) {
	m, err := parseMoment(text, in, false)
	if err != nil {
		return 0, explain(err, "timestamp", text)
	}
	return Join(m.date, m.clock)
}

// ParseInstant reads a timestamp with a time zone, which is the session's if the text has none.
func ParseInstant(text string, in Reading) (int64, error) {
	m, err := parseMoment(text, in, false)
	if err != nil {
		return 0, explain(err, "timestamp with time zone", text)
	}
	local, err := Join(m.date, m.clock)
	if err != nil {
		return 0, err
	}
	return FromLocal(local, m.zone)
}

// part is a set of the things that a text may state, each at most once.
type part uint

const (
	partYear part = 1 << iota
	partMonth
	partDay
	partClock
	partZone
	partEra
	partMeridiem
	partWeekday
	partDate = partYear | partMonth | partDay
)

// moment gathers a date and a time from tokens in nearly any order.
type moment struct {
	date, clock int64 // the results, with zone
	zone        *time.Location

	seen                        part
	repeated                    bool
	year, month, day, dayOfYear int
	shortYear, namedMonth       bool
	bc, pm                      bool
	julianNext, julian          bool // the next token is, or the date was, a Julian day
	namedZone                   bool // the zone needs a date, unless it has only one offset
	clockOnly                   bool
	order                       DateOrder
	now                         time.Time
	rules                       exprversion.Rules
}

func (m *moment) saw(p part) {
	m.repeated = m.repeated || m.seen&p != 0
	m.seen |= p
}

func parseMoment(text string, in Reading, clockOnly bool) (moment, error) {
	if date, clock, zone, ok := plainMoment(text, in.Now.Location()); ok && !clockOnly {
		return moment{date: date, clock: clock, zone: zone}, nil
	}
	m := moment{zone: in.Now.Location(), now: in.Now, order: in.Order, rules: in.Rules, clockOnly: clockOnly}
	tokens, err := tokenize(text)
	if len(tokens) > 2 && tokens[0] == "y" && isDigit(tokens[1][0]) && tokens[2] == "m" {
		return m, sqlerr.Unsupported("a date with labelled fields, such as Y2001M12D27,")
	}
	if len(tokens) == 1 && !clockOnly {
		switch tokens[0] {
		case "infinity":
			return moment{date: Infinity}, nil
		case "-infinity":
			return moment{date: NegInfinity}, nil
		case "epoch":
			return moment{date: UnixEpoch / Day, zone: time.UTC}, nil
		}
	}
	for i := 0; i < len(tokens) && err == nil; i++ {
		if tokens[i] == "t" && !m.clockMayFollow(tokens[i+1:]) {
			return m, errSyntax
		}
		switch s := tokens[i]; {
		case clockOnly && i == 0 && startsWithDate(tokens):
			err = m.wholeDate(s)
		case clockOnly && isDigit(s[0]) && isCompound(s) && !m.julianNext:
			err = m.clockWithOffset(s)
		default:
			err = m.token(s)
		}
		if err == nil && m.repeated {
			err = errSyntax
		}
	}
	if err == nil {
		err = m.finish()
	}
	return m, err
}

// isCompound reports whether a token has the form of a whole date, which 040506-08 and Europe/Paris have too.
func isCompound(s string) bool {
	if isLetter(s[0]) {
		return prefix(s, letters) < len(s)
	}
	return isDigit(s[0]) && !strings.Contains(s, ":") && (prefix(s, digits+".") < len(s) || strings.Count(s, ".") > 1)
}

// startsWithDate reports whether the first token of a time of day stands for a date.
func startsWithDate(tokens []string) bool {
	switch {
	case len(tokens) == 1:
		return false
	case isCompound(tokens[len(tokens)-1]):
		return isCompound(tokens[0]) || strings.Contains(tokens[0], ".") && prefix(tokens[0], digits+".") == len(tokens[0])
	}
	return isCompound(tokens[0]) && isDigit(tokens[1][0]) && strings.Contains(tokens[1], ":")
}

// clockMayFollow reports whether a T is in its place, between a date and a clock, given the tokens after it.
func (m *moment) clockMayFollow(rest []string) bool {
	return (m.clockOnly || m.seen&partDate == partDate) && len(rest) > 0 && isDigit(rest[0][0])
}

func (m *moment) token(s string) (err error) {
	switch {
	case m.julianNext:
		return m.julianDay(s)
	case s[0] == '+' || s[0] == '-':
		return m.offset(s)
	case prefix(s, letters) == len(s):
		return m.word(s)
	case isLetter(s[0]) && (m.clockOnly || monthNamed(s[:prefix(s, letters)]) == 0):
		if !m.clockOnly && m.seen&(partMonth|partDay) != partMonth|partDay { // the name of a zone follows the date
			return errSyntax
		}
		m.saw(partZone)
		if m.zone, err = FindZone(s, m.rules); err != nil && !strings.Contains(s, "/") && !isUnsupported(err) {
			return errSyntax
		}
		m.namedZone = true
		return err
	case strings.Contains(s, ":"):
		m.saw(partClock)
		if m.clock, err = parseClock(s, false); err == nil && m.clock > Day {
			err = errField
		}
		return err
	case prefix(s, digits+".") == len(s) && strings.Count(s, ".") <= 1:
		return m.number(s)
	case m.seen&partDate == partDate:
		return m.clockWithOffset(s)
	}
	return m.wholeDate(s)
}

// clockWithOffset reads 040506-08.
func (m *moment) clockWithOffset(s string) error {
	i := strings.Index(s, "-")
	if i < 0 {
		return errSyntax
	} else if err := m.number(s[:i]); err != nil {
		return err
	}
	return m.offset(s[i:])
}

func isUnsupported(err error) bool {
	return err != nil && sqlerr.From(err).Code == sqlerr.FeatureNotSupported
}

// julianDay reads what follows a J: 2451187, 2451187.5, or 2451187-08 with an offset.
func (m *moment) julianDay(s string) error {
	m.julianNext = false
	m.julian = true
	number, west, hasOffset := strings.Cut(s, "-")
	whole, decimals, dotted := strings.Cut(number, ".")
	day, err := atoi(whole)
	fraction, fractionErr := strconv.ParseFloat("0."+decimals, 64)
	if err != nil {
		return err
	} else if fractionErr != nil || prefix(number, digits+".") < len(number) {
		return errSyntax
	}
	m.setDate(Midnight(int64(day) + JulianEpoch))
	if dotted {
		m.saw(partClock)
		m.clock = int64(fraction * float64(Day))
	}
	if hasOffset && west != "" {
		return m.offset("-" + west)
	} else if hasOffset {
		return errSyntax
	}
	return nil
}

func (m *moment) setDate(t time.Time) {
	m.saw(partDate)
	m.year = t.Year()
	m.month = int(t.Month())
	m.day = t.Day()
}

func (m *moment) word(s string) error {
	namesDay := s == "today" || s == "tomorrow" || s == "yesterday" || isWeekday(s) || monthNamed(s) > 0
	if m.clockOnly && namesDay {
		return errSyntax
	}
	switch s {
	case "t", "at", "on":
	case "j":
		m.julianNext = true
	case "am", "pm":
		m.saw(partMeridiem)
		m.pm = s == "pm"
	case "ad", "bc":
		m.saw(partEra)
		m.bc = s == "bc"
	case "allballs":
		m.saw(partClock | partZone)
		m.zone = time.UTC
	case "now":
		m.setDate(m.now)
		m.saw(partClock | partZone)
		_, offset := m.now.Zone()
		_, m.clock = Split(FromTime(m.now) + int64(offset)*Second)
		m.zone = time.FixedZone("", offset)
	case "today":
		m.setDate(m.now)
	case "tomorrow":
		m.setDate(m.now.AddDate(0, 0, 1))
	case "yesterday":
		m.setDate(m.now.AddDate(0, 0, -1))
	default:
		if month := monthNamed(s); month > 0 {
			if m.seen&(partMonth|partDay) == partMonth && !m.namedMonth { // the 8 of "8 Jan" was not a month
				m.day = m.month
				m.seen = m.seen ^ (partMonth | partDay)
			}
			m.saw(partMonth)
			m.month = month
			m.namedMonth = true
		} else if isWeekday(s) {
			m.saw(partWeekday)
		} else {
			zone, err := FindZone(s, m.rules)
			if isUnsupported(err) {
				return err
			} else if err != nil {
				return errSyntax
			}
			m.saw(partZone)
			m.zone = zone
			m.namedZone = zonesBehindAbbreviations[s] == ""
		}
	}
	return nil
}

// wholeDate reads 2024-01-08, 1/8/2024 or 08-jan-2024.
func (m *moment) wholeDate(s string) error {
	pieces := strings.FieldsFunc(s, func(r rune) bool { return !isDigit(byte(r)) && !isLetter(byte(r)) })
	m.namedMonth = false
	for _, piece := range pieces {
		if isLetter(piece[0]) {
			if monthNamed(piece) == 0 {
				return errSyntax
			}
			m.saw(partMonth)
			m.month = monthNamed(piece)
			m.namedMonth = true
		}
	}
	for _, piece := range pieces {
		if isDigit(piece[0]) {
			if err := m.dateNumber(piece); err != nil {
				return err
			}
		}
	}
	if m.seen&^partZone != partDate {
		return errSyntax
	}
	return nil
}

// number reads one part of a date, or a date or a clock that is written without separators.
func (m *moment) number(s string) (err error) {
	whole, fraction, dotted := strings.Cut(s, ".")
	switch {
	case m.clockOnly || m.seen&partDate == partDate:
		if len(whole) != 4 && len(whole) != 6 || dotted && fraction == "" {
			return errSyntax
		}
		m.saw(partClock)
		m.clock, err = parseClock(whole[:2]+":"+whole[2:4]+":"+(whole + "00")[4:6]+"."+fraction, false)
		return err
	case dotted && m.seen&partDate != 0:
		return errSyntax
	case dotted:
		return m.wholeDate(s)
	case len(s) >= 6 && m.seen&partDate == 0:
		n, err := atoi(s)
		m.saw(partDate)
		m.year = n / 10000
		m.month = n / 100 % 100
		m.day = n % 100
		m.shortYear = len(s) == 6
		return err
	case len(s) >= 6 && m.seen&partClock == 0: // a second date
		return errSyntax
	}
	return m.dateNumber(s)
}

func atoi(s string) (int, error) {
	n, err := strconv.ParseInt(s, 10, 32)
	switch {
	case errors.Is(err, strconv.ErrRange):
		return 0, errField
	case err != nil:
		return 0, errSyntax
	}
	return int(n), nil
}

// dateNumber places a number by what has come before. Where that leaves it open, the order decides.
func (m *moment) dateNumber(s string) error {
	n, err := atoi(s)
	if err != nil {
		return err
	}
	long := len(s) >= 3
	switch seen := m.seen & partDate; {
	case seen == partYear && len(s) == 3 && n >= 1 && n <= 366:
		m.saw(partMonth | partDay)
		m.month = 1
		m.day = 1
		m.dayOfYear = n
	case seen == partYear|partMonth && m.namedMonth && long && m.shortYear: // what was taken for the year was the day
		m.saw(partDay)
		m.day = m.year
		m.year = n
		m.shortYear = false
	case seen == partMonth|partDay, (seen == 0 || seen == partMonth && m.namedMonth) && (long || m.order == YearFirst):
		m.saw(partYear)
		m.year = n
		m.shortYear = !long
	case seen&partMonth == 0 && (seen != 0 || m.order != DayFirst):
		m.saw(partMonth)
		m.month = n
	default:
		m.saw(partDay)
		m.day = n
	}
	return nil
}

// offset reads +2, -0830 or +05:30:15.
func (m *moment) offset(s string) error {
	pieces := strings.Split(s[1:], ":")
	if n := len(pieces[0]); len(pieces) == 1 && n > 2 && isDigit(s[1]) {
		pieces = []string{pieces[0][:n-2], pieces[0][n-2:]}
	}
	seconds := 0
	for i, piece := range pieces {
		n, err := atoi(piece)
		if err == errSyntax || i > 2 {
			return errSyntax
		}
		if err != nil || n < 0 || n > [...]int{15, 59, 59}[i] {
			return errOffset
		}
		seconds += n * [...]int{3600, 60, 1}[i]
	}
	if s[0] == '-' {
		seconds = -seconds
	}
	m.saw(partZone)
	m.zone = time.FixedZone("", seconds)
	return nil
}

// parseClock reads h:m, h:m:s, h:m:s.f or m:s.f, with any number of hours. Two parts can be told to mean m:s.
func parseClock(s string, minutesFirst bool) (int64, error) {
	whole, fraction, dotted := strings.Cut(s, ".")
	pieces := strings.Split(whole, ":")
	if len(pieces) == 2 && (dotted || minutesFirst) {
		pieces = []string{"0", pieces[0], pieces[1]}
	}
	f, err := strconv.ParseFloat("0."+fraction, 64)
	if err != nil || len(pieces) > 3 || prefix(s, digits+":.") < len(s) {
		return 0, errSyntax
	}
	var sum checked
	micros := int64(math.RoundToEven(f * 1e6))
	for i, piece := range pieces {
		n, err := strconv.ParseInt("0"+piece, 10, 64)
		if err != nil || i == 1 && n > 59 || i == 2 && n > 60 {
			return 0, errField
		}
		micros = sum.add(micros, sum.mul(n, [...]int64{Hour, Minute, Second}[i]))
	}
	if sum.overflowed {
		return 0, errField
	}
	return micros, nil
}

func (m *moment) finish() error {
	if m.seen&partMeridiem != 0 {
		if m.clock >= 13*Hour {
			return errField
		}
		m.clock %= 12 * Hour
		if m.pm {
			m.clock += 12 * Hour
		}
	}
	switch {
	case m.julianNext:
		return errSyntax
	case m.seen&partYear == 0, m.julian:
	case m.year == 0 && (m.bc || !m.shortYear):
		return errField
	case m.bc:
		m.year = 1 - m.year
	case m.shortYear && m.year < 70:
		m.year += 2000
	case m.shortYear:
		m.year += 1900
	}
	switch {
	case m.clock > Day, m.seen&partMonth != 0 && (m.month < 1 || m.month > 12), m.seen&partDay != 0 && !ValidDay(m.year, m.month, m.day):
		return errField
	case m.clockOnly && m.seen&partClock == 0, !m.clockOnly && m.seen&partDate != partDate:
		return errSyntax
	case m.namedZone && m.seen&partDate != partDate && !hasOneOffset(m.zone):
		return errSyntax
	}
	m.date = DateOf(m.year, m.month, max(m.day, m.dayOfYear))
	return nil
}

func hasOneOffset(zone *time.Location) bool {
	start, end := time.Unix(0, 0).In(zone).ZoneBounds()
	return start.IsZero() && end.IsZero()
}
