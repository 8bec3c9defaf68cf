package builtin

import (
	"strings"

	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

const secondsAYear = 365.25 * 86400

func init() {
	for _, t := range of(types.Date, types.Time, types.Timestamp, types.Timestamptz, types.Interval) {
		exact := define("extract", of(types.Text, t), types.Numeric, func(env *env, a []value) (value, error) {
			d, err := extract(env, a[0].Str(), t, a[1])
			if d == nil {
				return null, err
			}
			return numeric.put(d)
		})
		rough := define("date_part", of(types.Text, t), types.Float8, func(env *env, a []value) (_ value, err error) {
			t := t
			v := a[1]
			if t == types.Date {
				if v, err = timestamp.result(datetime.Join(v.Int(), 0)); err != nil {
					return null, err
				}
				t = types.Timestamp
			}
			if iv := v.Interval(); t == types.Interval && strings.EqualFold(a[0].Str(), "epoch") { // rounded at each step
				seconds := float64(iv.Micros)/1e6 + float64(float64(iv.Months/12)*secondsAYear)
				seconds += float64(float64(iv.Months%12) * 30 * 86400)
				return float8.put(seconds + float64(float64(iv.Days)*86400))
			}
			d, err := extract(env, a[0].Str(), t, v)
			if d == nil {
				return null, err
			}
			if unit := datetime.UnitNamed(strings.ToLower(a[0].Str())); unit == datetime.Seconds || unit == datetime.Milliseconds {
				seconds := decimal.Trunc(d, decimal.Scale(d)-6) // PostgreSQL adds the fraction in floating point
				return float8.put(decimal.Float(seconds) + decimal.Float(decimal.Sub(d, seconds)))
			}
			return float8.put(decimal.Float(d))
		})
		if t == types.Timestamptz {
			append(exact, rough...).stable()
		}
	}
}

// extract returns a field of a value, or nil for NULL.
func extract(env *env, name string, t *types.Type, v value) (d number, err error) {
	name = strings.ToLower(name)
	unit := datetime.UnitNamed(name)
	switch t {
	case types.Interval:
		d = intervalField(name, unit, v.Interval())
	case types.Time:
		d = clockField(unit, v.Int())
		if name == "epoch" {
			d = decimal.Scaled(v.Int(), 6)
		}
	default:
		finite := v.Int()
		if !datetime.IsFinite(finite) {
			finite = 0
		}
		d = timestampField(env, name, unit, t, finite)
		if d != nil && finite != v.Int() {
			// Only the fields that grow with time have a value at infinity.
			if unit < datetime.Years && name != "epoch" && name != "julian" && name != "isoyear" {
				return nil, nil
			}
			return map[int64]number{datetime.Infinity: decimal.Infinity, datetime.NegInfinity: decimal.NegInfinity}[v.Int()], nil
		}
	}
	if d == nil {
		return nil, errUnit(name, t, timestampField(env, name, unit, types.Timestamptz, 0) != nil)
	}
	return d, nil
}

// The functions below return nil for a field that their type lacks.

func clockField(unit datetime.Unit, micros int64) number {
	switch unit {
	case datetime.Microseconds:
		return decimal.FromInt(micros % datetime.Minute)
	case datetime.Milliseconds:
		return decimal.Scaled(micros%datetime.Minute, 3)
	case datetime.Seconds:
		return decimal.Scaled(micros%datetime.Minute, 6)
	case datetime.Minutes:
		return decimal.FromInt(micros / datetime.Minute % 60)
	case datetime.Hours:
		return decimal.FromInt(micros / datetime.Hour)
	}
	return nil
}

func intervalField(name string, unit datetime.Unit, iv span) number {
	years := int64(iv.Months / 12)
	months := int64(iv.Months % 12)
	if name == "epoch" {
		return decimal.Add(decimal.FromInt(years*secondsAYear+(30*months+int64(iv.Days))*86400), decimal.Scaled(iv.Micros, 6))
	}
	n, ok := map[datetime.Unit]int64{
		datetime.Days: int64(iv.Days), datetime.Months: months, datetime.Quarters: months/3 + 1, datetime.Years: years,
		datetime.Decades: years / 10, datetime.Centuries: years / 100, datetime.Millennia: years / 1000,
	}[unit]
	if !ok {
		return clockField(unit, iv.Micros)
	}
	return decimal.FromInt(n)
}

func timestampField(env *env, name string, unit datetime.Unit, t *types.Type, n int64) number {
	const unixEpoch = datetime.UnixEpoch / datetime.Second
	if t == types.Date {
		if name == "epoch" {
			return decimal.FromInt(n*86400 - unixEpoch)
		}
		return dateField(name, unit, n)
	}
	var offset int64
	if t == types.Timestamptz {
		offset = datetime.Offset(n, env.Location())
		switch name {
		case "timezone":
			return decimal.FromInt(offset)
		case "timezone_hour":
			return decimal.FromInt(offset / 3600)
		case "timezone_minute":
			return decimal.FromInt(offset / 60 % 60)
		}
	}
	day, micros := datetime.Split(n + offset*datetime.Second)
	switch {
	case name == "epoch":
		return decimal.Sub(decimal.Scaled(n, 6), decimal.FromInt(unixEpoch))
	case name == "julian":
		fraction, _ := decimal.Div(decimal.FromInt(micros), decimal.FromInt(datetime.Day))
		return decimal.Add(dateField(name, unit, day), fraction)
	case unit != datetime.NoUnit && unit < datetime.Days:
		return clockField(unit, micros)
	}
	return dateField(name, unit, day)
}

// ordinal numbers the period of some years in which a year lies, where there is no period zero.
func ordinal(year, years int) int {
	if year > 0 {
		return (year + years - 1) / years
	}
	return -((years - year) / years)
}

func dateField(name string, unit datetime.Unit, day int64) number {
	t := datetime.Midnight(day)
	isoYear, isoWeek := t.ISOWeek()
	var n int
	switch {
	case unit == datetime.Days:
		n = t.Day()
	case unit == datetime.Weeks:
		n = isoWeek
	case unit == datetime.Months:
		n = int(t.Month())
	case unit == datetime.Quarters:
		n = int(t.Month()+2) / 3
	case unit == datetime.Years:
		n = ordinal(t.Year(), 1)
	case unit == datetime.Decades:
		n = (t.Year() - (t.Year()%10+10)%10) / 10
	case unit == datetime.Centuries:
		n = ordinal(t.Year(), 100)
	case unit == datetime.Millennia:
		n = ordinal(t.Year(), 1000)
	case name == "isoyear":
		n = ordinal(isoYear, 1)
	case name == "dow":
		n = int(t.Weekday())
	case name == "isodow":
		n = int(t.Weekday()+6)%7 + 1
	case name == "doy":
		n = t.YearDay()
	case name == "julian":
		n = int(day - datetime.JulianEpoch)
	default:
		return nil
	}
	return decimal.FromInt(int64(n))
}
