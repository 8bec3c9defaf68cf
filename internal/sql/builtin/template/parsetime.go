package template

import (
	"cmp"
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
	"IYYY": {"iso year", 4}, "IW": {"iso week", 2}, "ID": {"iso day", 1},
	"HH": {"hour", 2}, "HH12": {"hour", 2}, "HH24": {"hour", 2}, "MI": {"minute", 2}, "SS": {"second", 2},
	"SSSS": {"seconds", 4}, "SSSSS": {"seconds", 5}, "MS": {"millis", 3}, "US": {"micros", 6},
	"FF1": {"micros", 1}, "FF2": {"micros", 2}, "FF3": {"micros", 3}, "FF4": {"micros", 4}, "FF5": {"micros", 5}, "FF6": {"micros", 6},
	"TZH": {"zone hour", 2}, "TZM": {"zone minute", 2},
}

// unreadNumbers are the keywords that read digits in PostgreSQL, and not here. The field before one would take its digits.
var unreadNumbers = strings.Fields("CC I IY IYY IDDD W WW Y,YYY")

// reader takes fields off the front of a text.
type reader struct {
	text, rest string
	found      map[string]int
	precision  int // the digits of a second to round to, if FF1 to FF6 has given that
	twelveHour bool
	west       bool // the zone has a minus sign
	exact      bool // FX has been given, so each character of the picture takes one of the text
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
		if hours > 15 || r.found["zone minute"] > 59 {
			return 0, sqlerr.New(sqlerr.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%s"`, text)
		} else if r.west {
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
	items, err := scan(picture, timeKeywords)
	items = slices.DeleteFunc(items, func(it item) bool { return it.keyword == "FM" || it.keyword == "TM" })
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
		if _, ok := numberFields[it.keyword]; ok {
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
	return r, date, micros, err
}

func (r *reader) skipSpaces() {
	if !r.exact {
		rest := strings.TrimLeftFunc(r.rest, unicode.IsSpace)
		r.spare += len(r.rest) - len(rest)
		r.rest = rest
	}
}

// skip passes a character of the picture. A separator there takes one separator of any kind, if there is one.
// Anything else takes any one character, unless a spare space has stood for it.
func (r *reader) skip(it item) {
	separates := func(c byte) bool { return c < utf8.RuneSelf && !isDigit(c) && !unicode.IsLetter(rune(c)) }
	isSeparator := separates(it.text[0]) && !it.quoted
	switch {
	case r.rest == "":
	case !r.exact && isSeparator && !separates(r.rest[0]), !r.exact && !isSeparator && r.spare > 0:
		r.spare--
	default:
		_, size := utf8.DecodeRuneInString(r.rest)
		r.rest = r.rest[size:]
	}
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
	r.rest = strings.TrimLeftFunc(r.rest, unicode.IsSpace)
	length := len(r.rest) - len(strings.TrimLeft(strings.TrimPrefix(r.rest, "-"), "0123456789"))
	if packed && length >= field.width {
		length = field.width
	}
	n, err := strconv.Atoi(r.rest[:length])
	switch {
	case length > 1 && err != nil || n != int(int32(n)):
		return r.errRange()
	case err != nil || packed && length < field.width:
		return r.errValue(it)
	case strings.HasPrefix(it.keyword, "FF") && length <= 6:
		n *= int(math.Pow10(6 - length))
		r.precision = field.width
	case field.sets == "micros" || field.sets == "millis":
		n *= int(math.Pow10(6 - min(length, field.width)))
	case field.sets == "year" && field.width < 4 && length < 4:
		n = yearNear2020(n)
	}
	r.twelveHour = r.twelveHour || it.keyword == "HH" || it.keyword == "HH12"
	r.rest = r.rest[min(length+len(it.ordinal), len(r.rest)):]
	return r.set(it, field.sets, n)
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
			return r.set(it, field, i+1)
		}
	}
	return r.errValue(it)
}

func (r *reader) clock() (int64, error) {
	get := func(field string) int64 { return int64(r.found[field]) }
	hour := cmp.Or(get("hour"), get("seconds")/3600)
	if _, stated := r.found["hour"]; r.twelveHour && (stated || get("seconds") > 0) {
		if hour < 1 || hour > 12 {
			return 0, sqlerr.New(sqlerr.InvalidDatetimeFormat, `hour "%d" is invalid for the 12-hour clock`, hour)
		}
		hour = hour%12 + 12*(get("meridiem")/2)
	}
	var micros int64
	for _, part := range [][3]int64{
		{hour, 24, datetime.Hour}, {cmp.Or(get("minute"), get("seconds")/60%60), 60, datetime.Minute},
		{cmp.Or(get("second"), get("seconds")%60), 60, datetime.Second}, {get("millis") + get("micros"), datetime.Second, 1},
	} {
		if part[0] < 0 || part[0] >= part[1] {
			return 0, r.errRange()
		}
		micros += part[0] * part[2]
	}
	return micros, nil
}

func (r *reader) date() (int64, error) {
	f := r.found
	year := f["year"] + f["iso year"]
	if f["era"] == 2 {
		year = -year
	}
	if year < 0 {
		year++
	}
	if f["iso year"]|f["iso week"]|f["iso day"] != 0 && f["year"]|f["month"]|f["day"]|f["day of year"] != 0 {
		return 0, sqlerr.New(sqlerr.InvalidDatetimeFormat, "invalid combination of date conventions")
	}
	if f["julian"] != 0 {
		date := int64(f["julian"]) + datetime.JulianEpoch
		if f["month"]|f["day"]|f["day of year"]|f["iso week"] == 0 {
			return date, nil
		}
		// As in PostgreSQL, a Julian day gives the year, and what else is missing.
		julian := datetime.Midnight(date)
		year = julian.Year()
		f["month"] = cmp.Or(f["month"], int(julian.Month()))
		f["day"] = cmp.Or(f["day"], julian.Day())
	}
	switch {
	case f["iso week"] != 0:
		fourth := datetime.DateOf(year, 1, 4) // always in the first week
		monday := fourth - int64(datetime.Midnight(fourth).Weekday()+6)%7
		day := min(max(f["iso day"], 1), 7)
		if f["weekday"] != 0 { // which counts from Sunday
			day = (f["weekday"]+5)%7 + 1
		}
		return monday + int64(7*(f["iso week"]-1)+day-1), nil
	case f["day of year"] != 0:
		inYear, month, day := datetime.Midnight(datetime.DateOf(year, 1, f["day of year"])).Date()
		if f["month"] > 1 { // as in PostgreSQL, the day of the year gives only what is missing
			month = time.Month(f["month"])
		}
		if f["day"] > 1 {
			day = f["day"]
		}
		if inYear == year && datetime.ValidDay(year, int(month), day) {
			return datetime.DateOf(year, int(month), day), nil
		}
	case f["month"] >= 0 && f["day"] >= 0 && datetime.ValidDay(year, max(f["month"], 1), max(f["day"], 1)):
		return datetime.DateOf(year, max(f["month"], 1), max(f["day"], 1)), nil
	}
	return 0, r.errRange()
}
