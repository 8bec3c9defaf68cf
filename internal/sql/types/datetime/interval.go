package datetime

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"regionfast/internal/sql/sqlerr"
)

// Interval is a length of time. Its parts are kept apart because months and days vary in length.
type Interval struct {
	Months, Days int32
	Micros       int64
}

// checked is arithmetic that remembers an overflow, so that a formula needs one test at its end.
type checked struct{ overflowed bool }

func (c *checked) fail(overflowed bool) { c.overflowed = c.overflowed || overflowed }

func (c *checked) add(a, b int64) int64 {
	c.fail((a+b > a) != (b > 0))
	return a + b
}

func (c *checked) sub(a, b int64) int64 {
	c.fail((a-b < a) != (b > 0))
	return a - b
}

func (c *checked) mul(a, b int64) int64 {
	c.fail(a != 0 && (a*b/a != b || a == -1 && b == math.MinInt64))
	return a * b
}

func (c *checked) whole(f float64) int64 {
	c.fail(!(f >= math.MinInt64 && f < math.MaxInt64))
	return int64(f)
}

func (c *checked) interval(months, days, micros int64) (Interval, error) {
	iv := Interval{int32(months), int32(days), micros}
	if c.overflowed || int64(iv.Months) != months || int64(iv.Days) != days {
		return Interval{}, errRange("interval")
	}
	return iv, nil
}

// NewInterval returns an interval, or an error if a part is too large.
func NewInterval(months, days, minutes int64, seconds float64) (Interval, error) {
	var c checked
	return c.interval(months, days, c.add(c.mul(minutes, Minute), c.whole(math.RoundToEven(seconds*1e6))))
}

// Span returns the length by which intervals are compared: a month is 30 days and a day 24 hours.
func (iv Interval) Span() (days, micros int64) {
	days, micros = Split(iv.Micros)
	return days + int64(iv.Days) + 30*int64(iv.Months), micros
}

// Compare orders intervals by their Span.
func (iv Interval) Compare(o Interval) int {
	days, micros := iv.Span()
	otherDays, otherMicros := o.Span()
	return cmp.Or(cmp.Compare(days, otherDays), cmp.Compare(micros, otherMicros))
}

// Add returns iv+o.
func (iv Interval) Add(o Interval) (Interval, error) {
	var c checked
	return c.interval(int64(iv.Months)+int64(o.Months), int64(iv.Days)+int64(o.Days), c.add(iv.Micros, o.Micros))
}

// Sub returns iv-o.
func (iv Interval) Sub(o Interval) (Interval, error) {
	var c checked
	return c.interval(int64(iv.Months)-int64(o.Months), int64(iv.Days)-int64(o.Days), c.sub(iv.Micros, o.Micros))
}

// Neg returns -iv.
func (iv Interval) Neg() (Interval, error) { return Interval{}.Sub(iv) }

// Mul returns iv*factor.
func (iv Interval) Mul(factor float64) (Interval, error) {
	return iv.scale(func(part float64) float64 { return part * factor })
}

// Div returns iv/divisor.
func (iv Interval) Div(divisor float64) (Interval, error) {
	if divisor == 0 {
		return Interval{}, sqlerr.New(sqlerr.DivisionByZero, "division by zero")
	}
	return iv.scale(func(part float64) float64 { return part / divisor })
}

// scale scales each part. A fraction of a month spills into days, and one of a day into microseconds.
func (iv Interval) scale(by func(float64) float64) (Interval, error) {
	var c checked
	round := func(f float64) float64 { return math.RoundToEven(f*1e6) / 1e6 }
	months, monthFraction := math.Modf(by(float64(iv.Months)))
	days, dayFraction := math.Modf(by(float64(iv.Days)))
	spilled := round(monthFraction * 30)
	seconds := round((dayFraction + spilled - math.Trunc(spilled)) * 86400)
	carried := math.Trunc(seconds / 86400)
	micros := math.RoundToEven(by(float64(iv.Micros)) + float64((seconds-float64(carried*86400))*1e6))
	return c.interval(c.whole(months), c.whole(days+math.Trunc(spilled)+carried), c.whole(micros))
}

// carry moves whole units from small to large, and leaves the two with one sign.
func carry(large, small, unit int64) (int64, int64) {
	large = large + small/unit
	small = small % unit
	switch {
	case large > 0 && small < 0:
		return large - 1, small + unit
	case large < 0 && small > 0:
		return large + 1, small - unit
	}
	return large, small
}

// JustifyHours turns every 24 hours into a day.
func (iv Interval) JustifyHours() (Interval, error) {
	days, micros := carry(int64(iv.Days), iv.Micros, Day)
	return new(checked).interval(int64(iv.Months), days, micros)
}

// JustifyDays turns every 30 days into a month.
func (iv Interval) JustifyDays() (Interval, error) {
	months, days := carry(int64(iv.Months), int64(iv.Days), 30)
	return new(checked).interval(months, days, iv.Micros)
}

// Justify does both, and leaves all parts with one sign.
func (iv Interval) Justify() (Interval, error) {
	days, micros := iv.Span()
	days, micros = carry(days, micros, Day)
	return new(checked).interval(days/30, days%30, micros)
}

// AddTo returns a timestamp plus the interval. Months and days are counted on the zone's calendar.
func (iv Interval) AddTo(t int64, zone *time.Location) (_ int64, err error) {
	if !IsFinite(t) {
		return t, nil
	}
	if iv.Months != 0 {
		t, err = InZone(t, zone, func(local int64) (int64, error) {
			date, clock := Split(local)
			year, month, day := Midnight(date).Date()
			target := int(month) + int(iv.Months)
			return Join(DateOf(year, target, min(day, DaysIn(year, target))), clock)
		})
	}
	if iv.Days != 0 && err == nil {
		t, err = InZone(t, zone, func(local int64) (int64, error) { return Join(int64(iv.Days), local) })
	}
	if err != nil {
		return 0, err
	}
	return Shift(t, iv.Micros)
}

// Between returns a-b in days and microseconds.
func Between(a, b int64) (Interval, error) {
	if !IsFinite(a) || !IsFinite(b) {
		return Interval{}, sqlerr.New(sqlerr.DatetimeFieldOverflow, "cannot subtract infinite timestamps")
	}
	var c checked
	micros := c.sub(a, b)
	return c.interval(0, micros/Day, micros%Day)
}

// Age returns a-b as people count it, in months and days of the calendar.
func Age(a, b int64) (Interval, error) {
	if !IsFinite(a) || !IsFinite(b) {
		return Interval{}, errRange("timestamp")
	}
	later := ToTime(max(a, b))
	earlier := ToTime(min(a, b))
	_, laterClock := Split(max(a, b))
	_, earlierClock := Split(min(a, b))
	months := 12*(later.Year()-earlier.Year()) + int(later.Month()-earlier.Month())
	days := later.Day() - earlier.Day()
	micros := laterClock - earlierClock
	if micros < 0 {
		days = days - 1
		micros = micros + Day
	}
	for days < 0 {
		months = months - 1
		days = days + DaysIn(earlier.Year(), int(earlier.Month()))
	}
	age := Interval{int32(months), int32(days), micros}
	if a < b {
		return age.Neg()
	}
	return age, nil
}

// Append appends the interval's text.
func (iv Interval) Append(buf []byte) []byte {
	start := len(buf)
	afterNegative := false
	begin := func(n int64) {
		if len(buf) > start {
			buf = append(buf, ' ')
		}
		if afterNegative && n > 0 {
			buf = append(buf, '+')
		}
		afterNegative = n < 0
	}
	for i, n := range [...]int32{iv.Months / 12, iv.Months % 12, iv.Days} {
		if n != 0 {
			begin(int64(n))
			buf = append(strconv.AppendInt(buf, int64(n), 10), [...]string{" year", " mon", " day"}[i]...)
			if n != 1 {
				buf = append(buf, 's')
			}
		}
	}
	if iv.Micros == 0 && len(buf) > start {
		return buf
	}
	begin(iv.Micros)
	if iv.Micros < 0 {
		return AppendClock(append(buf, '-'), uint64(-iv.Micros))
	}
	return AppendClock(buf, uint64(iv.Micros))
}

// AppendISO appends the interval as IntervalStyle iso_8601 shows it.
func (iv Interval) AppendISO(buf []byte) []byte {
	const second, minute, hour = 1e6, 60e6, 3600e6
	part := func(n int64, unit byte) {
		if n != 0 {
			buf = append(strconv.AppendInt(buf, n, 10), unit)
		}
	}
	buf = append(buf, 'P')
	if iv == (Interval{}) {
		return append(buf, "T0S"...)
	}
	part(int64(iv.Months/12), 'Y')
	part(int64(iv.Months%12), 'M')
	part(int64(iv.Days), 'D')
	if iv.Micros != 0 {
		buf = append(buf, 'T')
	}
	part(iv.Micros/hour, 'H')
	part(iv.Micros%hour/minute, 'M')
	if iv.Micros%minute != 0 {
		buf = append(strconv.AppendFloat(buf, float64(iv.Micros%minute)/second, 'f', -1, 64), 'S')
	}
	return buf
}

// AppendVerbose appends the interval's text in the style postgres_verbose: "@ 1 day 2 hours ago".
func (iv Interval) AppendVerbose(buf []byte) []byte {
	parts := [...]int64{
		int64(iv.Months / 12), int64(iv.Months % 12), int64(iv.Days), iv.Micros / Hour, iv.Micros % Hour / Minute,
		iv.Micros % Minute,
	}
	sign := int64(0) // of the first part that is shown, by which all are multiplied
	buf = append(buf, '@')
	for i, n := range parts {
		if n == 0 {
			continue
		}
		if sign == 0 {
			sign = max(-1, min(n, 1))
		}
		unit := [...]string{" year", " mon", " day", " hour", " min", " sec"}[i]
		number := strconv.FormatInt(n*sign, 10)
		if unit == " sec" {
			number = strconv.FormatFloat(float64(n*sign)/1e6, 'f', -1, 64)
		}
		buf = append(buf, " "+number+unit...)
		if number != "1" && (unit != " sec" || number != "-1") {
			buf = append(buf, 's')
		}
	}
	if sign == 0 {
		return append(buf, " 0"...)
	} else if sign < 0 {
		return append(buf, " ago"...)
	}
	return buf
}
