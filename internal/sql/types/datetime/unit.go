package datetime

import (
	"strings"
)

// Unit is a unit of time, as in an interval's text, date_trunc and extract. A larger unit is higher.
type Unit uint8

// The units.
const (
	NoUnit Unit = iota
	Microseconds
	Milliseconds
	Seconds
	Minutes
	Hours
	Days
	Weeks
	Months
	Quarters
	Years
	Decades
	Centuries
	Millennia
)

var units = [...]struct {
	names  string
	length Interval
}{
	Microseconds: {"us usec usecs usecond useconds microsecon", Interval{Micros: 1}},
	Milliseconds: {"ms msec msecs msecond mseconds millisecon", Interval{Micros: 1000}},
	Seconds:      {"s sec secs second seconds", Interval{Micros: Second}},
	Minutes:      {"m min mins minute minutes", Interval{Micros: Minute}},
	Hours:        {"h hr hrs hour hours", Interval{Micros: Hour}},
	Days:         {"d day days", Interval{Days: 1}},
	Weeks:        {"w week weeks", Interval{Days: 7}},
	Months:       {"mon mons month months", Interval{Months: 1}},
	Quarters:     {"qtr quarter", Interval{Months: 3}},
	Years:        {"y yr yrs year years", Interval{Months: 12}},
	Decades:      {"dec decs decade decades", Interval{Months: 120}},
	Centuries:    {"c cent century centuries", Interval{Months: 1200}},
	Millennia:    {"mil mils millennium millennia", Interval{Months: 12000}},
}

var unitsByName = func() map[string]Unit {
	byName := map[string]Unit{}
	for u, unit := range units {
		for name := range strings.FieldsSeq(unit.names) {
			byName[name] = Unit(u)
		}
	}
	return byName
}()

// UnitNamed looks up a name in lower case. As in PostgreSQL, only ten letters count.
func UnitNamed(name string) Unit { return unitsByName[name[:min(len(name), 10)]] }

// Truncate drops the parts of an interval that are below the unit, which is not Weeks.
func (iv Interval) Truncate(u Unit) Interval {
	switch length := units[u].length; {
	case u >= Months:
		return Interval{Months: iv.Months / length.Months * length.Months}
	case u >= Days:
		iv.Micros = 0
	default:
		iv.Micros -= iv.Micros % length.Micros
	}
	return iv
}

// Truncate returns the start of the unit of time in which a timestamp lies.
func Truncate(t int64, u Unit) (int64, error) {
	if !IsFinite(t) {
		return t, nil
	}
	date, clock := Split(t)
	day := Midnight(date)
	floor := func(n, step int) int { return n - (n%step+step)%step }
	switch length := units[u].length; {
	case u < Days:
		return t - clock%length.Micros, nil
	case u == Weeks:
		date -= int64(day.Weekday()+6) % 7
	case u >= Centuries: // they begin with year 1
		date = DateOf(floor(day.Year()-1, int(length.Months/12))+1, 1, 1)
	case u >= Months:
		date = DateOf(0, floor(12*day.Year()+int(day.Month())-1, int(length.Months))+1, 1)
	}
	return Join(date, 0)
}
