// Package datetime is PostgreSQL's calendar: dates, times, timestamps, intervals and time zones.
//
// All are counts from 2000-01-01, as on the wire: a date in days, a timestamp in microseconds. A
// timestamp with a time zone is an instant, and one without is what some wall clock shows. Calendar
// arithmetic is done on the second kind:
//
//	instant --ToLocal--> wall clock --add a month, truncate--> wall clock --FromLocal--> instant
//
// Output is that of DateStyle ISO, and of IntervalStyle postgres or iso_8601.
package datetime

import (
	"math"
	"strconv"
	"time"

	"regionfast/internal/sql/sqlerr"
)

// Lengths of time, in microseconds.
const (
	Second int64 = 1e6
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// The infinite dates and timestamps.
const (
	Infinity    int64 = math.MaxInt64
	NegInfinity int64 = math.MinInt64
)

const (
	// UnixEpoch is the timestamp of 1970-01-01.
	UnixEpoch = -946684800 * Second
	// JulianEpoch is the date of Julian day zero, 4714-11-24 BC, which is also the lowest.
	JulianEpoch = -2451545

	endDate         = 2145031949 // 5874898-01-01
	endTimestampDay = 106751983  // 294277-01-01
)

// IsFinite reports whether a date or a timestamp is finite.
func IsFinite(t int64) bool { return t != Infinity && t != NegInfinity }

func errRange(what string) error {
	return sqlerr.New(sqlerr.DatetimeFieldOverflow, "%s out of range", what)
}

// CheckDate returns a finite date, or an error if it is out of range.
func CheckDate(date int64) (int64, error) {
	if date < JulianEpoch || date >= endDate {
		return 0, errRange("date")
	}
	return date, nil
}

// Join returns the timestamp some microseconds after the start of a date.
func Join(date, micros int64) (int64, error) {
	if !IsFinite(date) {
		return date, nil
	}
	days, clock := Split(micros)
	date += days
	if date < JulianEpoch || date >= endTimestampDay {
		return 0, errRange("timestamp")
	}
	return date*Day + clock, nil
}

// Split returns the date and the time of day of a finite timestamp.
func Split(t int64) (date, clock int64) {
	date = t / Day
	clock = t % Day
	if clock < 0 {
		return date - 1, clock + Day
	}
	return date, clock
}

// Shift returns a timestamp some microseconds later.
func Shift(t, micros int64) (int64, error) {
	if !IsFinite(t) {
		return t, nil
	}
	date, clock := Split(t)
	return Join(date+micros/Day, clock+micros%Day)
}

// Midnight returns the start of a finite date in UTC, for Go's calendar to take apart.
func Midnight(date int64) time.Time { return time.Unix(date*86400-UnixEpoch/Second, 0).UTC() }

// ToTime returns a finite timestamp as an instant in UTC.
func ToTime(t int64) time.Time {
	date, clock := Split(t)
	return Midnight(date).Add(time.Duration(clock) * time.Microsecond)
}

// FromTime returns the timestamp of an instant of about our own age.
func FromTime(t time.Time) int64 { return t.UnixMicro() + UnixEpoch }

// DateOf returns the date of a day of the calendar. Year 0 is 1 BC, and an excess carries over.
func DateOf(year, month, day int) int64 {
	return (time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC).Unix() + UnixEpoch/Second) / 86400
}

// DaysIn returns the length of a month.
func DaysIn(year, month int) int { return int(DateOf(year, month+1, 1) - DateOf(year, month, 1)) }

// ValidDay reports whether the calendar has such a day.
func ValidDay(year, month, day int) bool {
	return month >= 1 && month <= 12 && day >= 1 && day <= DaysIn(year, month)
}

// RoundFraction rounds microseconds to some digits after the second, a half away from zero.
func RoundFraction(t int64, digits int) int64 {
	unit := int64(math.Pow10(6 - min(digits, 6)))
	switch {
	case t > Infinity-unit || t < NegInfinity+unit:
		return t
	case t < 0:
		return (t - unit/2) / unit * unit
	}
	return (t + unit/2) / unit * unit
}

// AppendPadded appends a number that is not negative, with at least the given number of digits.
func AppendPadded(buf []byte, n int64, width int) []byte {
	if width == 2 && n < 100 {
		return append(buf, byte('0'+n/10), byte('0'+n%10))
	}
	for limit := int64(10); width > 1; width, limit = width-1, limit*10 {
		if n < limit {
			buf = append(buf, '0')
		}
	}
	return strconv.AppendInt(buf, n, 10)
}

// AppendClock appends hours, minutes and seconds, and their fraction if there is one.
func AppendClock(buf []byte, micros uint64) []byte {
	seconds := int64(micros / 1e6)
	fraction := int64(micros % 1e6)
	buf = append(AppendPadded(buf, seconds/3600, 2), ':')
	buf = append(AppendPadded(buf, seconds/60%60, 2), ':')
	buf = AppendPadded(buf, seconds%60, 2)
	if fraction == 0 {
		return buf
	}
	for buf = AppendPadded(append(buf, '.'), fraction, 6); buf[len(buf)-1] == '0'; {
		buf = buf[:len(buf)-1]
	}
	return buf
}

// AppendOffset appends a zone's seconds east of Greenwich, as +02 or +05:30.
func AppendOffset(buf []byte, offset int64, alwaysMinutes bool) []byte {
	sign := byte('+')
	if offset < 0 {
		sign = '-'
		offset = -offset
	}
	buf = AppendPadded(append(buf, sign), offset/3600, 2)
	if offset%3600 != 0 || alwaysMinutes {
		buf = AppendPadded(append(buf, ':'), offset/60%60, 2)
	}
	if offset%60 != 0 {
		buf = AppendPadded(append(buf, ':'), offset%60, 2)
	}
	return buf
}

func appendInfinity(buf []byte, t int64) []byte {
	if t < 0 {
		buf = append(buf, '-')
	}
	return append(buf, "infinity"...)
}

// appendDay appends a date without its clock epoch, and returns what must end the text.
func appendDay(buf []byte, date int64) (_ []byte, era string) {
	year, month, day := Midnight(date).Date()
	if year <= 0 {
		year = 1 - year
		era = " BC"
	}
	buf = append(AppendPadded(buf, int64(year), 4), '-')
	buf = append(AppendPadded(buf, int64(month), 2), '-')
	return AppendPadded(buf, int64(day), 2), era
}

// AppendDate appends a date's text.
func AppendDate(buf []byte, date int64) []byte {
	if !IsFinite(date) {
		return appendInfinity(buf, date)
	}
	buf, era := appendDay(buf, date)
	return append(buf, era...)
}

// AppendTimestamp appends a timestamp's text: without a time zone if zone is nil. JSON has its own style.
func AppendTimestamp(buf []byte, t int64, zone *time.Location, json bool) []byte {
	if !IsFinite(t) {
		return appendInfinity(buf, t)
	}
	var offset int64
	if zone != nil {
		offset = Offset(t, zone)
	}
	date, clock := Split(t + offset*Second)
	buf, era := appendDay(buf, date)
	separator := byte(' ')
	if json {
		separator = 'T'
	}
	buf = AppendClock(append(buf, separator), uint64(clock))
	if zone != nil {
		buf = AppendOffset(buf, offset, json)
	}
	return append(buf, era...)
}
