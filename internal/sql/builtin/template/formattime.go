package template

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
)

var timeKeywords = strings.Fields(`FX A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 FF4 FF5 FF6 HH24 HH12 HH
	IDDD ID IW IYYY IYY IY I J MI MM MONTH Month MON Mon MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y`)

var romanMonths = strings.Fields("I II III IV V VI VII VIII IX X XI XII")

// fields is a timestamp or an interval, taken apart.
type fields struct {
	year, month, day, dayOfYear int64
	micros                      int64
	calendar                    time.Time // only of a timestamp
	isInterval                  bool
	zone                        string
	offset                      int64
}

// FormatTimestamp writes a finite timestamp, which has no time zone if zone is nil.
func FormatTimestamp(picture string, t int64, zone *time.Location) (string, error) {
	var f fields
	if zone != nil {
		f.zone, _ = datetime.ToTime(t).In(zone).Zone()
		f.offset = datetime.Offset(t, zone)
	}
	date, micros := datetime.Split(t + f.offset*datetime.Second)
	f.calendar = datetime.Midnight(date)
	f.micros = micros
	f.year = int64(f.calendar.Year())
	f.month = int64(f.calendar.Month())
	f.day = int64(f.calendar.Day())
	f.dayOfYear = int64(f.calendar.YearDay())
	return f.format(picture)
}

// FormatInterval writes an interval.
func FormatInterval(picture string, iv datetime.Interval) (string, error) {
	months := int64(iv.Months)
	days := int64(iv.Days)
	f := fields{year: months / 12, month: months % 12, day: days, dayOfYear: 30*months + days, micros: iv.Micros, isInterval: true}
	return f.format(picture)
}

func (f *fields) format(picture string) (string, error) {
	items, err := scanTime(picture)
	var out strings.Builder
	for _, it := range items {
		if it.keyword == "Q" && f.month == 0 { // an interval that has no months
			continue
		}
		if n, width, ok := f.number(it.keyword); ok {
			if it.compact && fractionDigits(it.keyword) == 0 {
				width = 0
			} else if n < 0 && !slices.Contains([]string{"DD", "DDD", "WW"}, it.keyword) && fractionDigits(it.keyword) == 0 {
				width++
			}
			digits := fmt.Sprintf("%0*d", width, n)
			out.WriteString(digits + ordinalSuffix(it.ordinal, digits))
			continue
		}
		if f.isInterval && slices.Contains([]string{"IYYY", "IYY", "IY", "I", "IW", "IDDD", "J"}, it.keyword) {
			return "", sqlerr.Unsupported("%q in the format of an interval", it.keyword)
		}
		word, width, ok := f.word(it)
		if !ok {
			return "", sqlerr.New(sqlerr.InvalidDatetimeFormat, "invalid format specification for an interval value")
		}
		if it.compact || it.local && it.keyword != "RM" {
			width = 0
		}
		fmt.Fprintf(&out, "%-*s", width, word)
	}
	return out.String(), err
}

// yearOfEra counts years before Christ upwards.
func (f *fields) yearOfEra(year int64) int64 {
	if year <= 0 && !f.isInterval {
		return 1 - year
	}
	return year
}

// number returns the value and the width of a keyword that stands for a number.
func (f *fields) number(keyword string) (n int64, width int, ok bool) {
	lastDigits := func(year int64) (int64, int, bool) {
		year = f.yearOfEra(year)
		if len(keyword) < 4 {
			year %= int64(math.Pow10(len(keyword)))
		}
		return year, len(keyword), true
	}
	switch keyword {
	case "HH24":
		return f.micros / datetime.Hour, 2, true
	case "HH", "HH12":
		n = f.micros / datetime.Hour % 12
		if n == 0 {
			n = 12
			if f.micros <= -datetime.Hour { // PostgreSQL keeps the place of the sign that is lost
				return n, 3, true
			}
		}
		return n, 2, true
	case "MI":
		return f.micros / datetime.Minute % 60, 2, true
	case "SS":
		return f.micros / datetime.Second % 60, 2, true
	case "SSSS", "SSSSS":
		return f.micros / datetime.Second, 0, true
	case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		width = fractionDigits(keyword)
		return f.micros % datetime.Second / int64(math.Pow10(6-width)), width, true
	case "YYYY", "YYY", "YY", "Y":
		return lastDigits(f.year)
	case "CC":
		n = f.year / 100
		if !f.isInterval && f.year > 0 {
			n = (f.year + 99) / 100
		} else if !f.isInterval {
			n--
		}
		return n, 2, true
	case "Q":
		return (f.month-1)/3 + 1, 0, true
	case "MM":
		return f.month, 2, true
	case "DD":
		return f.day, 2, true
	case "DDD":
		return f.dayOfYear, 3, true
	case "W":
		return (f.day-1)/7 + 1, 0, true
	case "WW":
		return (f.dayOfYear-1)/7 + 1, 2, true
	}
	isoYear, isoWeek := f.calendar.ISOWeek()
	isoDay := int64(f.calendar.Weekday()+6)%7 + 1
	switch keyword {
	case "IYYY", "IYY", "IY", "I":
		n, width, _ = lastDigits(int64(isoYear))
	case "IW":
		n = int64(isoWeek)
		width = 2
	case "ID":
		n = isoDay
	case "IDDD":
		n = 7*int64(isoWeek-1) + isoDay
		width = 3
	case "D":
		n = isoDay%7 + 1
	case "J":
		n = datetime.DateOf(int(f.year), int(f.month), int(f.day)) - datetime.JulianEpoch
	default:
		return 0, 0, false
	}
	return n, width, !f.isInterval
}

// fractionDigits returns how many digits of a second's fraction a keyword stands for, if any.
func fractionDigits(keyword string) int {
	switch {
	case keyword == "MS":
		return 3
	case keyword == "US":
		return 6
	case strings.HasPrefix(keyword, "FF"):
		return int(keyword[2] - '0')
	}
	return 0
}

// either picks the first or the second of two abbreviations, and dots it if the keyword is dotted.
func either(it item, second bool, words ...string) string {
	word := words[0]
	if second {
		word = words[1]
	}
	if strings.Contains(it.keyword, ".") {
		word = word[:1] + "." + word[1:] + "."
	}
	return inCaseOf(it.text, word)
}

// word returns the text and the width of any other item, or false if an interval has no such thing.
func (f *fields) word(it item) (word string, width int, ok bool) {
	switch it.keyword {
	case "":
		return it.text, 0, true
	case "FX":
		return "", 0, true
	case "AM", "PM", "A.M.", "P.M.":
		return either(it, f.micros%datetime.Day >= 12*datetime.Hour, "AM", "PM"), 0, true
	case "Y,YYY":
		word = fmt.Sprintf("%d,%03d", f.yearOfEra(f.year)/1000, f.yearOfEra(f.year)%1000)
		return word + ordinalSuffix(it.ordinal, word), 0, true
	case "AD", "BC", "A.D.", "B.C.":
		word = either(it, f.year <= 0, "AD", "BC")
	case "MONTH":
		word = inCaseOf(it.text, f.calendar.Month().String())
		width = 9
	case "MON":
		word = inCaseOf(it.text, f.calendar.Month().String()[:3])
	case "DAY":
		word = inCaseOf(it.text, f.calendar.Weekday().String())
		width = 9
	case "DY":
		word = inCaseOf(it.text, f.calendar.Weekday().String()[:3])
	case "RM":
		if f.month == 0 && f.year == 0 { // an interval that has no months
			return "", 0, true
		}
		index := f.month - 1
		if f.month < 0 || f.month == 0 && f.year < 0 { // a negative interval counts back from December
			index++
		}
		return inCaseOf(it.text, romanMonths[(index+12)%12]), 4, true
	case "TZ":
		name, _, _ := strings.Cut(strings.TrimPrefix(f.zone, "<"), ">") // a fixed offset is called <+01>-01
		word = inCaseOf(it.text, name)
	case "TZH":
		word = string(datetime.AppendOffset(nil, f.offset, true)[:3])
	case "TZM":
		word = fmt.Sprintf("%02d", max(f.offset, -f.offset)/60%60)
	case "OF":
		word = string(datetime.AppendOffset(nil, f.offset/60*60, false))
		if it.compact {
			word = word[:1] + strings.TrimPrefix(word[1:], "0")
		}
	}
	return word, width, !f.isInterval
}
