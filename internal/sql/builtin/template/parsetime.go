package template

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
)

// numberFields has the keywords that read digits: what they set, and how many they take before another number.
var numberFields = map[string]struct {
	sets  string
	width int
}{
	"YYYY": {"year", 4}, "YYY": {"year", 3}, "YY": {"year", 2}, "Y": {"year", 1}, "MM": {"month", 2}, "DD": {"day", 2},
	"DDD": {"day of year", 3}, "J": {"julian", 1}, "Q": {"quarter", 1}, "D": {"weekday", 1},
	"IYYY": {"year", 4}, "IW": {"iso week", 2}, "ID": {"weekday", 1},
	"HH": {"hour", 2}, "HH12": {"hour", 2}, "HH24": {"hour", 2}, "MI": {"minute", 2}, "SS": {"second", 2},
	"SSSS": {"seconds", 4}, "SSSSS": {"seconds", 5}, "MS": {"millis", 3}, "US": {"micros", 6},
	"FF1": {"micros", 1}, "FF2": {"micros", 2}, "FF3": {"micros", 3}, "FF4": {"micros", 4}, "FF5": {"micros", 5}, "FF6": {"micros", 6},
	"TZH": {"zone hour", 2}, "TZM": {"zone minute", 2},
}

// unreadNumbers are the keywords that read digits in PostgreSQL, and not here. The field before one would take its digits.
var unreadNumbers = strings.Fields("CC I IY IYY IDDD W WW Y,YYY")

// The keywords of the two ways to name a day, which one text may not mix.
var (
	gregorianFields = strings.Fields("YYYY YYY YY Y MM MONTH MON DDD DD D")
	isoFields       = strings.Fields("IYYY IW ID")
)

const spaces = " \t\n\v\f\r"

// reader takes fields off the front of a text.
type reader struct {
	text, rest     string
	found          map[string]int
	precision      int // the digits of a second to round to, if FF1 to FF6 has given that
	twelveHour     bool
	gregorian, iso bool // one of gregorianFields, or of isoFields, has been read
	west           bool // the zone has a minus sign
	exact          bool // FX has been given, so each character of the picture takes one of the text
	// spare counts the spaces and separators that were passed since the last field, beyond those that the picture had.
	// Each stands for one letter of the picture.
	spare int
}

// ParseTimestamp reads an instant. The zone applies unless the text has one.
func ParseTimestamp(picture, text string, zone *time.Location) (int64, error) {
	r, date, micros, err := read(picture, text)
	if err != nil {
		return 0, err
	}
	hours, hasHours := r.found["zone hour"]
	if _, hasMinutes := r.found["zone minute"]; hasHours || hasMinutes {
		offset := 3600*hours + 60*r.found["zone minute"]
		if r.west {
			offset = -offset
		}
		zone = time.FixedZone("", offset)
	}
	local, err := datetime.Join(date, micros)
	if err != nil {
		return 0, err
	}
	instant, err := datetime.FromLocal(local, zone)
	if r.precision == 0 {
		return instant, err
	}
	unit := int64(math.Pow10(6 - r.precision))
	half := unit / 2
	if instant < 0 { // PostgreSQL rounds away from its epoch
		half = -half
	}
	return (instant + half) / unit * unit, err
}

// ParseDate reads a date.
func ParseDate(picture, text string) (int64, error) {
	_, date, _, err := read(picture, text)
	if err != nil {
		return 0, err
	}
	return datetime.CheckDate(date)
}

func read(picture, text string) (r *reader, date, micros int64, err error) {
	r = &reader{text: text, rest: text, found: map[string]int{}}
	items, err := scanTime(picture)
	for _, it := range items {
		if slices.Contains(unreadNumbers, it.keyword) {
			return r, 0, 0, sqlerr.Unsupported(`reading the formatting field "%s"`, it.text)
		}
	}
	for i := 0; i < len(items) && r.rest != "" && err == nil; i++ {
		it := items[i]
		if it.keyword == "FX" {
			r.exact = true
			continue
		}
		if it.keyword != "" || i == 0 {
			r.skipSpaces()
		}
		if it.keyword == "" {
			r.skip(it)
			continue
		}
		r.gregorian = r.gregorian || slices.Contains(gregorianFields, it.keyword)
		r.iso = r.iso || slices.Contains(isoFields, it.keyword)
		if r.gregorian && r.iso {
			err = sqlerr.New(sqlerr.InvalidDatetimeFormat, "invalid combination of date conventions")
		} else if _, ok := numberFields[it.keyword]; ok {
			packed := i+1 < len(items) && (numberFields[items[i+1].keyword].width > 0 && items[i+1].keyword != "TZH" || isDigit(items[i+1].text[0]))
			err = r.number(it, packed && !it.compact && it.ordinal == "")
		} else {
			err = r.word(it)
		}
		r.spare = 0
		r.skipSpaces()
	}
	if err == nil {
		micros, err = r.clock()
	}
	if err == nil {
		date, err = r.date()
	}
	hours, minutes := r.found["zone hour"], r.found["zone minute"]
	if err == nil && (hours < 0 || hours > 15 || minutes < 0 || minutes > 59) {
		err = sqlerr.New(sqlerr.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%s"`, text)
	}
	return r, date, micros, err
}

func (r *reader) skipSpaces() {
	if !r.exact {
		rest := strings.TrimLeft(r.rest, spaces)
		r.spare += len(r.rest) - len(rest)
		r.rest = rest
	}
}

// skip passes a character of the picture. A separator there takes one separator of any kind, if there is one.
// Anything else takes any one character, unless a spare space has stood for it.
func (r *reader) skip(it item) {
	separates := func(c byte) bool {
		return strings.IndexByte(spaces, c) >= 0 || ' ' < c && c <= '~' && !isDigit(c) && !unicode.IsLetter(rune(c))
	}
	isSeparator := separates(it.text[0]) && !it.quoted
	switch {
	case r.rest == "":
	case !r.exact && isSeparator && !separates(r.rest[0]), !r.exact && !isSeparator && r.spare > 0:
		r.spare--
	default:
		r.skipCharacter()
	}
}

func (r *reader) skipCharacter() {
	_, size := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[size:]
}

// zoneSign reads the sign before TZH. A separator of the picture may have taken it already.
func (r *reader) zoneSign() {
	if r.rest != "" && strings.Contains("+- ", r.rest[:1]) {
		r.west = r.rest[0] == '-'
		r.rest = r.rest[1:]
		return
	}
	r.west = r.spare > 0 && strings.HasSuffix(r.text[:len(r.text)-len(r.rest)], "-")
}

func (r *reader) errValue(it item) error {
	return sqlerr.New(sqlerr.InvalidDatetimeFormat, `invalid value "%s" for "%s"`, r.rest, it.text)
}

func (r *reader) errRange() error {
	return sqlerr.New(sqlerr.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, r.text)
}

func (r *reader) set(it item, field string, n int) error {
	if old := r.found[field]; old != 0 && old != n {
		return sqlerr.New(sqlerr.InvalidDatetimeFormat, `conflicting values for "%s" field in formatting string`, it.text)
	}
	r.found[field] = n
	return nil
}

func (r *reader) number(it item, packed bool) error {
	field := numberFields[it.keyword]
	if it.keyword == "J" && packed { // PostgreSQL would take one digit, for a day in 4714 BC
		return sqlerr.Unsupported("reading a Julian day that another number follows at once")
	}
	if it.keyword == "TZH" {
		r.zoneSign()
	}
	before := len(r.rest)
	n, err := r.integer(it, packed)
	if err == nil && it.keyword != "Q" { // which says nothing
		err = r.set(it, field.sets, n)
	}
	if err != nil {
		return err
	}
	length := before - len(r.rest)
	switch {
	case field.sets == "micros":
		n *= int(math.Pow10(max(6-length, 0)))
	case field.sets == "millis":
		n *= int(math.Pow10(max(3-length, 0)))
	case field.sets == "year" && field.width < 4 && length < 4:
		n = yearNear2020(n)
	case it.keyword == "ID" && n >= 7: // a weekday counts from Sunday
		n = 1
	case it.keyword == "ID":
		n++
	}
	r.found[field.sets] = n
	if strings.HasPrefix(it.keyword, "FF") {
		r.precision = field.width
	}
	r.twelveHour = r.twelveHour || it.keyword == "HH" || it.keyword == "HH12"
	if it.ordinal != "" && !strings.HasPrefix(it.keyword, "TZ") {
		r.skipCharacter()
		r.skipCharacter()
	}
	return nil
}

// integer takes a number with its sign. One that is packed against the next must fill the width of its field.
func (r *reader) integer(it item, packed bool) (int, error) {
	r.rest = strings.TrimLeft(r.rest, spaces)
	unsigned := r.rest
	if strings.HasPrefix(r.rest, "-") || strings.HasPrefix(r.rest, "+") {
		unsigned = r.rest[1:]
	}
	length := len(r.rest) - len(strings.TrimLeft(unsigned, "0123456789"))
	if width := numberFields[it.keyword].width; packed && length < width {
		return 0, r.errValue(it)
	} else if packed {
		length = width
	}
	n, err := strconv.ParseInt(r.rest[:length], 10, 32)
	if errors.Is(err, strconv.ErrRange) {
		return 0, r.errRange()
	} else if err != nil {
		return 0, r.errValue(it)
	}
	r.rest = r.rest[length:]
	return int(n), nil
}

func yearNear2020(lastDigits int) int {
	switch {
	case lastDigits >= 520:
		return 1000 + lastDigits
	case lastDigits >= 70 && lastDigits < 100:
		return 1900 + lastDigits
	}
	return 2000 + lastDigits
}

func (r *reader) word(it item) error {
	var field string
	var words []string
	switch it.keyword {
	case "AM", "PM", "A.M.", "P.M.":
		field = "meridiem"
		words = []string{either(it, false, "AM"), either(it, false, "PM")}
		r.twelveHour = true
	case "AD", "BC", "A.D.", "B.C.":
		field = "era"
		words = []string{either(it, false, "AD"), either(it, false, "BC")}
	case "MONTH", "MON":
		field = "month"
		words = strings.Fields("January February March April May June July August September October November December")
	case "DAY", "DY":
		field = "weekday"
		words = strings.Fields("Sunday Monday Tuesday Wednesday Thursday Friday Saturday")
	default:
		return sqlerr.New(sqlerr.FeatureNotSupported, `formatting field "%s" is only supported in to_char`, it.text)
	}
	for i, word := range words {
		if it.keyword == "MON" || it.keyword == "DY" {
			word = word[:3]
		}
		if strings.EqualFold(word, r.rest[:min(len(word), len(r.rest))]) {
			r.rest = r.rest[len(word):]
			if field == "month" {
				return r.set(it, field, i+1)
			}
			err := r.set(it, field, i)
			if field == "weekday" {
				r.found[field]++
			}
			return err
		}
	}
	return r.errValue(it)
}

func (r *reader) clock() (int64, error) {
	get := func(field string) int64 { return int64(r.found[field]) }
	hour := cmp.Or(get("hour"), get("seconds")/3600)
	if r.twelveHour {
		if hour < 1 || hour > 12 {
			return 0, sqlerr.New(sqlerr.InvalidDatetimeFormat, `hour "%d" is invalid for the 12-hour clock`, hour)
		}
		hour = hour%12 + 12*get("meridiem")
	}
	var micros int64
	for _, part := range [][3]int64{
		{hour, 24, datetime.Hour}, {cmp.Or(get("minute"), get("seconds")/60%60), 60, datetime.Minute},
		{cmp.Or(get("second"), get("seconds")%60), 60, datetime.Second}, {1000*get("millis") + get("micros"), datetime.Second, 1},
	} {
		if part[0] < 0 || part[0] >= part[1] {
			return 0, r.errRange()
		}
		micros += part[0] * part[2]
	}
	return micros, nil
}

// date puts the fields together in PostgreSQL's order, in which a later one overrides what an earlier has given.
func (r *reader) date() (int64, error) {
	f := r.found
	year, month, day := f["year"], 1, 1
	if f["era"] == 1 {
		year = -year
	}
	if year < 0 {
		year++
	}
	hasYear := f["year"] != 0
	setDate := func(date int64) {
		t := datetime.Midnight(date)
		year, month, day = t.Year(), int(t.Month()), t.Day()
		hasYear = true
	}
	if f["julian"] != 0 {
		setDate(int64(f["julian"]) + datetime.JulianEpoch)
	}
	if f["iso week"] != 0 {
		setDate(isoWeekDate(year, f["iso week"], f["weekday"]))
	}
	month = cmp.Or(f["month"], month)
	day = cmp.Or(f["day"], day)
	if f["day of year"] != 0 && (month <= 1 || day <= 1) { // it gives only what is missing
		if year == 0 && f["era"] == 0 {
			return 0, sqlerr.New(sqlerr.InvalidDatetimeFormat, "cannot calculate day of year without year information")
		}
		itsMonth, itsDay := splitDayOfYear(year, f["day of year"])
		if month <= 1 {
			month = itsMonth
		}
		if day <= 1 {
			day = itsDay
		}
	}
	if month < 1 || month > 12 || day < 1 || day > 31 || hasYear && !datetime.ValidDay(year, month, day) {
		return 0, r.errRange()
	}
	return datetime.DateOf(year, month, day), nil
}

// isoWeekDate returns a day of an ISO week. The weekday counts from Sunday, and 0 stands for Monday.
func isoWeekDate(year, week, weekday int) int64 {
	fourth := datetime.DateOf(year, 1, 4) // always in the first week
	monday := fourth - int64(datetime.Midnight(fourth).Weekday()+6)%7 + 7*int64(week-1)
	switch {
	case weekday == 0:
		return monday
	case weekday > 1:
		return monday + int64(weekday-2)
	}
	return monday + 6
}

// splitDayOfYear returns the month and the day for a day of a year. One beyond the year is in month 13.
func splitDayOfYear(year, dayOfYear int) (month, day int) {
	daysBefore := func(month int) int { return int(datetime.DateOf(year, month, 1) - datetime.DateOf(year, 1, 1)) }
	month = 1
	for month <= 12 && dayOfYear > daysBefore(month+1) {
		month++
	}
	return month, dayOfYear - daysBefore(month)
}
