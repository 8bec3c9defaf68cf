package builtin

import (
	"cmp"
	"math"
	"strings"
	"time"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
)

type span = datetime.Interval

func errTimeRange(format string, args ...any) error {
	return sqlerr.New(sqlerr.DatetimeFieldOverflow, format, args...)
}

func init() {
	defineClocks()
	defineDateArithmetic()
	defineIntervalArithmetic()
	defineTimestampFunctions(timestamp, Immutable, func(*env) *time.Location { return time.UTC })
	defineTimestampFunctions(timestamptz, Stable, (*env).Location)
	defineZoneConversions()
	defineTimeConstructors()
}

func defineClocks() {
	define("now transaction_timestamp", nil, types.Timestamptz, func(env *env, _ []value) (value, error) {
		return types.NewTimestamptz(env.TxnTime), nil
	}).stable()
	define("statement_timestamp", nil, types.Timestamptz, func(env *env, _ []value) (_ value, err error) {
		if env.SettleStatementTime != nil {
			err = env.SettleStatementTime()
		}
		return types.NewTimestamptz(env.StatementTime), err
	}).stable()
	define("clock_timestamp", nil, types.Timestamptz, func(env *env, _ []value) (value, error) {
		now, err := readClock(env)
		return types.NewTimestamptz(now), err
	}).volatile()
	define("timeofday", nil, types.Text, func(env *env, _ []value) (value, error) {
		now, err := readClock(env)
		if err != nil {
			return null, err
		}
		return text.put(now.In(env.Location()).Format("Mon Jan 02 15:04:05.000000 2006 MST"))
	}).volatile()
}

func readClock(env *env) (time.Time, error) {
	if env.Clock == nil {
		return env.StatementTime, nil
	}
	return env.Clock()
}

func addDays(day, days int64) (int64, error) {
	if !datetime.IsFinite(day) {
		return day, nil
	}
	return datetime.CheckDate(day + days)
}

// subtracting turns an addition of an interval into a subtraction.
func subtracting(add Scalar) Scalar {
	return func(env *env, a []value) (value, error) {
		negated, err := interval.result(a[1].Interval().Neg())
		if err != nil {
			return null, err
		}
		return add(env, []value{a[0], negated})
	}
}

// defineShifts declares t + interval, interval + t and t - interval.
func defineShifts(t, result *types.Type, volatility Volatility, add Scalar) {
	f := Func{Args: of(t, types.Interval), Result: result, Volatility: volatility, Eval: add}
	declare("+", f).commuted()
	f.Eval = subtracting(add)
	declare("-", f)
}

func defineDateArithmetic() {
	try2("+", date, int4, date, addDays).commuted()
	try2("-", date, int4, date, func(day, days int64) (int64, error) { return addDays(day, -days) })
	try2("-", date, date, int4, func(a, b int64) (int64, error) {
		if !datetime.IsFinite(a) || !datetime.IsFinite(b) {
			return 0, errTimeRange("cannot subtract infinite dates")
		}
		return a - b, nil
	})
	try2("+", date, clock, timestamp, datetime.Join).commuted()
	defineShifts(types.Date, types.Timestamp, Immutable, func(_ *env, a []value) (value, error) {
		midnight, err := datetime.Join(a[0].Int(), 0)
		if err != nil {
			return null, err
		}
		return timestamp.result(a[1].Interval().AddTo(midnight, time.UTC))
	})
	pure1("isfinite", date, boolean, datetime.IsFinite)

	pure2("-", clock, clock, interval, func(a, b int64) span { return span{Micros: a - b} })
	defineShifts(types.Time, types.Time, Immutable, func(_ *env, a []value) (value, error) {
		_, wrapped := datetime.Split(a[0].Int() + a[1].Interval().Micros%datetime.Day)
		return clock.put(wrapped)
	})
}

func defineIntervalArithmetic() {
	try1("-", interval, interval, span.Neg)
	try2("+", interval, interval, interval, span.Add)
	try2("-", interval, interval, interval, span.Sub)
	try2("*", interval, float8, interval, span.Mul).commuted()
	try2("/", interval, float8, interval, span.Div)
	try1("justify_days", interval, interval, span.JustifyDays)
	try1("justify_hours", interval, interval, span.JustifyHours)
	try1("justify_interval", interval, interval, span.Justify)
	pure1("isfinite", interval, boolean, func(span) bool { return true })
	try2("date_trunc", text, interval, interval, func(name string, iv span) (span, error) {
		unit, err := truncationUnit(name, types.Interval)
		if err != nil {
			return span{}, err
		}
		return iv.Truncate(unit), nil
	})
}

// defineTimestampFunctions declares what both kinds of timestamp have. One without a zone behaves as if in UTC.
func defineTimestampFunctions(t sqlType[int64], volatility Volatility, zoneOf func(*env) *time.Location) {
	zoned := func(name string, args []*types.Type, result *types.Type, eval Scalar) aliases {
		return declare(name, Func{Args: args, Result: result, Volatility: volatility, Eval: eval})
	}
	try2("-", t, t, interval, datetime.Between)
	defineShifts(t.Type, t.Type, volatility, func(env *env, a []value) (value, error) {
		return t.result(a[1].Interval().AddTo(a[0].Int(), zoneOf(env)))
	})
	pure1("isfinite", t, boolean, datetime.IsFinite)
	try3("date_bin", interval, t, t, t, dateBin)
	zoned("date_trunc", of(types.Text, t.Type), t.Type, func(env *env, a []value) (value, error) {
		return t.result(truncate(a[0].Str(), t.Type, a[1].Int(), zoneOf(env)))
	})
	zoned("age", of(t.Type, t.Type), types.Interval, func(env *env, a []value) (value, error) {
		later, err := datetime.ToLocal(a[0].Int(), zoneOf(env))
		if err != nil {
			return null, err
		}
		return age(later, a[1].Int(), zoneOf(env))
	})
	zoned("age", of(t.Type), types.Interval, func(env *env, a []value) (value, error) {
		year, month, day := env.TxnTime.In(env.Location()).Date()
		return age(datetime.DateOf(year, int(month), day)*datetime.Day, a[0].Int(), zoneOf(env))
	}).stable()
	for _, first := range of(t.Type, types.Interval) {
		for _, second := range of(t.Type, types.Interval) {
			zoned("overlaps", of(t.Type, first, t.Type, second), types.Bool, func(env *env, a []value) (value, error) {
				end, err := periodEnd(a[0], a[1], zoneOf(env))
				otherEnd, otherErr := periodEnd(a[2], a[3], zoneOf(env))
				return overlaps(a[0], end, a[2], otherEnd), cmp.Or(err, otherErr)
			}).onNull()
		}
	}
}

// periodEnd returns the end of a period that was given with either its end or its length.
func periodEnd(start, extent value, zone *time.Location) (value, error) {
	switch {
	case extent.Kind() != types.KindInterval:
		return extent, nil
	case start.IsNull():
		return null, nil
	}
	return timestamp.result(extent.Interval().AddTo(start.Int(), zone))
}

func age(local, since int64, zone *time.Location) (value, error) {
	since, err := datetime.ToLocal(since, zone)
	if err != nil {
		return null, err
	}
	return interval.result(datetime.Age(local, since))
}

// overlaps is SQL's OVERLAPS, for periods whose ends may be NULL or the wrong way round.
func overlaps(start, end, otherStart, otherEnd value) value {
	if types.Compare(start, end) > 0 {
		start, end = end, start
	}
	if types.Compare(otherStart, otherEnd) > 0 {
		otherStart, otherEnd = otherEnd, otherStart
	}
	if types.Compare(start, otherStart) > 0 {
		start, end, otherStart, otherEnd = otherStart, otherEnd, start, end
	}
	switch together := types.Compare(start, otherStart) == 0; {
	case otherStart.IsNull() || end.IsNull():
		return null
	case !together && otherStart.Int() < end.Int():
		return types.NewBool(true)
	case otherEnd.IsNull():
		return null
	default:
		return types.NewBool(together)
	}
}

func truncationUnit(name string, t *types.Type) (datetime.Unit, error) {
	unit := datetime.UnitNamed(strings.ToLower(name))
	if unit == datetime.NoUnit || unit == datetime.Weeks && t == types.Interval {
		return unit, errUnit(name, t, unit != datetime.NoUnit || strings.HasPrefix(strings.ToLower(name), "timezone"))
	}
	return unit, nil
}

func errUnit(name string, t *types.Type, known bool) error {
	if known {
		return sqlerr.New(sqlerr.FeatureNotSupported, `unit "%s" not supported for type %s`, strings.ToLower(name), t.Plain())
	}
	return invalid(`unit "%s" not recognized for type %s`, strings.ToLower(name), t.Plain())
}

func truncate(name string, t *types.Type, instant int64, zone *time.Location) (int64, error) {
	if !datetime.IsFinite(instant) {
		return instant, nil
	}
	unit, err := truncationUnit(name, t)
	if err != nil {
		return 0, err
	}
	if unit < datetime.Days { // an hour that the clocks show twice must not become the other one
		zone = time.FixedZone("", int(datetime.Offset(instant, zone)))
	}
	return datetime.InZone(instant, zone, func(local int64) (int64, error) { return datetime.Truncate(local, unit) })
}

func dateBin(stride span, t, origin int64) (int64, error) {
	days, micros := stride.Span()
	switch {
	case !datetime.IsFinite(t):
		return t, nil
	case !datetime.IsFinite(origin):
		return 0, errTimeRange("origin out of range")
	case stride.Months != 0:
		return 0, sqlerr.New(sqlerr.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years")
	case days < 0 || days == 0 && micros == 0:
		return 0, errTimeRange("stride must be greater than zero")
	}
	distance, err := subInts(t, origin)
	if err != nil || days >= math.MaxInt64/datetime.Day {
		return 0, errTimeRange("interval out of range")
	}
	length := days*datetime.Day + micros
	excess := distance % length
	if excess < 0 {
		excess += length
	}
	return datetime.Shift(t, -excess)
}

// defineZoneConversions declares AT TIME ZONE.
func defineZoneConversions() {
	convert := func(from, to sqlType[int64], move func(int64, *time.Location) (int64, error)) {
		define("timezone", of(types.Text, from.Type), to.Type, func(env *env, a []value) (value, error) {
			t := a[1].Int()
			zone, err := datetime.FindZone(a[0].Str(), env.Rules)
			if err != nil && datetime.IsFinite(t) {
				return null, err
			}
			return to.result(move(t, zone))
		})
		try2("timezone", interval, from, to, func(offset span, t int64) (int64, error) {
			if (offset.Months != 0 || offset.Days != 0) && datetime.IsFinite(t) {
				return 0, invalid(`interval time zone "%s" must not include months or days`, offset.Append(nil))
			}
			return move(t, time.FixedZone("", int(int32(offset.Micros/datetime.Second))))
		})
	}
	convert(timestamptz, timestamp, datetime.ToLocal)
	convert(timestamp, timestamptz, datetime.FromLocal)
	inZone := of(types.Text, types.Timestamptz, types.Text)
	define("date_trunc", inZone, types.Timestamptz, func(env *env, a []value) (value, error) {
		unit, t, name := a[0].Str(), a[1].Int(), a[2].Str()
		if strings.EqualFold(name, "MSK") { // here alone, PostgreSQL takes the zone behind it, with its summer time
			name = "Europe/Moscow"
		}
		zone, err := datetime.FindZone(name, env.Rules)
		if err != nil && datetime.IsFinite(t) {
			return null, err
		}
		return timestamptz.result(truncate(unit, types.Timestamptz, t, zone))
	}).stable()
}

func defineTimeConstructors() {
	try3("make_date", int4, int4, int4, date, makeDate)
	try3("make_time", int4, int4, float8, clock, makeTime)
	fields := of(types.Int4, types.Int4, types.Int4, types.Int4, types.Int4, types.Float8)
	define("make_timestamp", fields, types.Timestamp, func(_ *env, a []value) (value, error) { return makeTimestamp(a, time.UTC) })
	define("make_timestamptz", fields, types.Timestamptz, func(env *env, a []value) (value, error) {
		return makeTimestamp(a, env.Location())
	}).stable()
	define("make_timestamptz", append(fields[:6:6], types.Text), types.Timestamptz, func(env *env, a []value) (value, error) {
		zone, err := datetime.FindOffsetOrZone(a[6].Str(), env.Rules)
		if err != nil {
			return null, err
		}
		return makeTimestamp(a, zone)
	}).stable()
	zero := types.NewInt(0)
	define("make_interval", append(of(types.Int4), fields...), types.Interval, func(_ *env, a []value) (value, error) {
		return interval.result(datetime.NewInterval(12*a[0].Int()+a[1].Int(), 7*a[2].Int()+a[3].Int(), 60*a[4].Int()+a[5].Int(), a[6].Float()))
	}).withDefaults(zero, zero, zero, zero, zero, zero, types.NewFloat(0))
	try1("to_timestamp", float8, timestamptz, func(seconds float64) (int64, error) {
		micros := math.RoundToEven((seconds + float64(datetime.UnixEpoch/datetime.Second)) * 1e6)
		switch {
		case math.IsInf(seconds, 1):
			return datetime.Infinity, nil
		case math.IsInf(seconds, -1):
			return datetime.NegInfinity, nil
		case !(math.Abs(micros) < math.MaxInt64):
			return 0, errTimeRange(`timestamp out of range: "%g"`, seconds)
		}
		return datetime.Join(0, int64(micros))
	})
}

func makeDate(year, month, day int64) (int64, error) {
	astronomical := int(year)
	if year < 0 {
		astronomical++
	}
	if year == 0 || !datetime.ValidDay(astronomical, int(month), int(day)) {
		return 0, errTimeRange("date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return datetime.CheckDate(datetime.DateOf(astronomical, int(month), int(day)))
}

func makeTime(hour, minute int64, seconds float64) (int64, error) {
	micros := hour*datetime.Hour + minute*datetime.Minute + int64(math.RoundToEven(seconds*1e6))
	if hour < 0 || hour > 24 || minute < 0 || minute > 59 || !(seconds >= 0 && seconds <= 60) || micros > datetime.Day {
		return 0, errTimeRange("time field value out of range: %d:%02d:%02g", hour, minute, seconds)
	}
	return micros, nil
}

func makeTimestamp(a []value, zone *time.Location) (value, error) {
	day, err := makeDate(a[0].Int(), a[1].Int(), a[2].Int())
	if err != nil {
		return null, err
	}
	micros, err := makeTime(a[3].Int(), a[4].Int(), a[5].Float())
	if err != nil {
		return null, err
	}
	local, err := datetime.Join(day, micros)
	if err != nil {
		return null, err
	}
	return timestamp.result(datetime.FromLocal(local, zone))
}
