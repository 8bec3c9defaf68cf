package datetime

import "time"

// plainMoment reads what dumps and drivers write, such as 2026-12-31 23:59:59.5+01, in a tenth of parseMoment's time.
// It reports false for any other text, and for any that is doubtful.
func plainMoment(text string, zone *time.Location) (date, clock int64, _ *time.Location, ok bool) {
	const dateForm, clockForm = "0000-00-00", " 00:00:00"
	if !hasForm(text, dateForm) {
		return 0, 0, nil, false
	}
	year, month, day := 100*twoDigits(text)+twoDigits(text[2:]), twoDigits(text[5:]), twoDigits(text[8:])
	if year == 0 || month < 1 || month > 12 || !ValidDay(year, month, day) {
		return 0, 0, nil, false
	}
	date = DateOf(year, month, day)
	text = text[len(dateForm):]
	if !hasForm(text, clockForm) {
		return date, 0, zone, text == ""
	}
	hour, minute, second := twoDigits(text[1:]), twoDigits(text[4:]), twoDigits(text[7:])
	clock = int64((hour*60+minute)*60+second) * Second
	text = text[len(clockForm):]
	if hasForm(text, ".0") {
		text = text[1:]
		for unit := int64(Second / 10); unit > 0 && hasForm(text, "0"); unit /= 10 {
			clock += int64(text[0]-'0') * unit
			text = text[1:]
		}
	}
	if (hasForm(text, "+00") || hasForm(text, "-00")) && twoDigits(text[1:]) <= 15 {
		east := 3600 * twoDigits(text[1:])
		if text[0] == '-' {
			east = -east
		}
		zone = time.FixedZone("", east)
		text = text[3:]
	}
	return date, clock, zone, text == "" && hour < 24 && minute < 60 && second < 60
}

// hasForm reports whether text begins as a form does, in which 0 stands for any digit.
func hasForm(text, form string) bool {
	for i := range len(form) {
		if i == len(text) || text[i] != form[i] && (form[i] != '0' || !isDigit(text[i])) {
			return false
		}
	}
	return true
}

func twoDigits(text string) int { return int(text[0]-'0')*10 + int(text[1]-'0') }
