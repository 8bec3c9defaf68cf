package datetime

import (
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/sqlerr"
)

// Offset returns a zone's seconds east of Greenwich at a finite instant.
func Offset(t int64, zone *time.Location) int64 {
	if zone == time.UTC {
		return 0
	}
	_, offset := ToTime(t).In(zone).Zone()
	return int64(offset)
}

// ToLocal returns what a zone's clocks show at an instant.
func ToLocal(t int64, zone *time.Location) (int64, error) {
	if !IsFinite(t) {
		return t, nil
	}
	return Shift(t, Offset(t, zone)*Second)
}

// FromLocal returns the instant at which a zone's clocks show a time. If they show it twice or never,
// it is the later of the two candidates.
func FromLocal(local int64, zone *time.Location) (int64, error) {
	if !IsFinite(local) {
		return local, nil
	}
	offset := Offset(local+Day, zone)
	if Offset(local-offset*Second, zone) != offset {
		offset = Offset(local-Day, zone)
	}
	if zone.String() == "MSK" { // an abbreviation has the offset that it had at that instant, even for a time in a gap
		offset = Offset(local-offset*Second, zone)
	}
	return Shift(local, -offset*Second)
}

// InZone applies an operation on wall clocks to an instant.
func InZone(t int64, zone *time.Location, op func(local int64) (int64, error)) (int64, error) {
	local, err := ToLocal(t, zone)
	if err == nil {
		local, err = op(local)
	}
	if err != nil {
		return 0, err
	}
	return FromLocal(local, zone)
}

// abbreviations are the common ones of PostgreSQL's default set, in minutes east.
var abbreviations = map[string]int{
	"z": 0, "zulu": 0, "ut": 0, "utc": 0, "uct": 0, "gmt": 0, "wet": 0, "west": 60, "bst": 60, "wat": 60,
	"cet": 60, "met": 60, "cest": 120, "mest": 120, "eet": 120, "ist": 120, "sast": 120, "eest": 180,
	"eat": 180, "pkt": 300, "hkt": 480, "awst": 480, "jst": 540, "kst": 540,
	"acst": 570, "aest": 600, "acdt": 630, "aedt": 660, "nzst": 720, "nzdt": 780, "ndt": -150, "brt": -180,
	"adt": -180, "nst": -210, "ast": -240, "edt": -240, "est": -300, "cdt": -300, "cst": -360, "mdt": -360,
	"mst": -420, "pdt": -420, "pst": -480, "akdt": -480, "akst": -540, "hst": -600,
}

// missingAbbreviations are the rest of PostgreSQL's default set.
var missingAbbreviations = strings.Fields(`acsst act acwst aesst aft almst almt amst amt anast anat arst art awsst
	azost azot azst azt bdst bdt bnt bort bot bra brst btt cadt cast cct cetdst chadt chast chut ckt clst clt
	cot cxt davt ddut easst east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt gamt gest get gft gilt gyt
	ict idt iot irkst irkt irt jayt kdt kgst kgt kost krast krat lhdt lhst ligt lint lkt magst magt mart mawt
	mesz metdst mez mht mmt mpt msd must mut mvt myt nft novst novt npt nut nzt omsst omst pet petst pett pgt
	pht pkst pmdt pmst pont pwt pyst pyt ret sadt sct taht tft tjt tkt tmt tot trut tvt ulast ulat uyst uyt uzst
	uzt vet vlast vlat volt vut wadt wakt wast wdt wetdst wft wgst wgt xjt yakst yakt yapt yekst yekt`)

// zonesBehindAbbreviations has those whose offset PostgreSQL takes from the history of a zone.
var zonesBehindAbbreviations = map[string]string{"msk": "europe/moscow", "sgt": "asia/singapore"}

// moscowStandardTime is three hours east, but was four from March 2011 to October 2014. Unlike Europe/Moscow it has
// no summer time. Go makes a zone that changes only from the TZif format, which RFC 8536 describes.
var moscowStandardTime = sync.OnceValue(func() *time.Location {
	data := append([]byte("TZif"), make([]byte, 28)...)
	for _, n := range []uint32{2, 2, 4, 1301180400, 1414274400} { // changes, offsets, bytes of names; the two instants
		data = binary.BigEndian.AppendUint32(data, n)
	}
	data = append(data, 1, 0) // the offset that each change leads to
	for _, hours := range []uint32{3, 4} {
		data = append(binary.BigEndian.AppendUint32(data, hours*3600), 0, 0)
	}
	zone, err := time.LoadLocationFromTZData("MSK", append(data, "MSK\x00"...))
	assert.NoError(err, "making the zone MSK")
	return zone
})

// FindZone looks a zone up as AT TIME ZONE and timestamp literals do: an abbreviation comes first.
func FindZone(name string, by exprversion.Rules) (*time.Location, error) {
	if minutes, ok := abbreviations[strings.ToLower(name)]; ok {
		return time.FixedZone(strings.ToUpper(name), 60*minutes), nil
	}
	if strings.EqualFold(name, "MSK") {
		return moscowStandardTime(), nil
	}
	if zone := namedZone(cmp.Or(zonesBehindAbbreviations[strings.ToLower(name)], name), by); zone != nil {
		return zone, nil
	}
	if slices.Contains(missingAbbreviations, strings.ToLower(name)) {
		return nil, sqlerr.Unsupported("the time zone abbreviation %s", strings.ToUpper(name))
	} else if posixSummerTime.MatchString(name) {
		return nil, errSummerTime()
	}
	return nil, sqlerr.New(sqlerr.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

// FindOffsetOrZone is FindZone for make_timestamptz. There an offset needs its sign, and is east, as in a timestamp.
func FindOffsetOrZone(name string, by exprversion.Rules) (*time.Location, error) {
	if name == "" || !strings.Contains("+-"+digits, name[:1]) {
		return FindZone(name, by)
	}
	var m moment
	if isDigit(name[0]) || m.offset(name) != nil {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `invalid numeric time zone: "%s"`, name)
	}
	return m.zone, nil
}

// LoadZone reads a value of the setting TimeZone, where a bare number is hours east. The zone's String
// is what SHOW gives. A session outlasts a change of rules, so this is the latest form of the zone: see FormerZone.
func LoadZone(name string) (*time.Location, error) {
	if hours, err := strconv.ParseFloat(name, 64); err == nil && hours > -168 && hours < 168 {
		offset := int64(hours * 3600)
		east := AppendOffset(nil, offset, false)
		west := AppendOffset(nil, -offset, false)
		if offset == 0 {
			west[0] = '-'
		}
		return time.FixedZone("<"+string(east)+">"+string(west), int(offset)), nil
	}
	if zone := namedZone(name, exprversion.Latest); zone != nil {
		return zone, nil
	}
	if posixSummerTime.MatchString(name) {
		return nil, errSummerTime()
	}
	return nil, sqlerr.New(sqlerr.InvalidParameterValue, `invalid value for parameter "TimeZone": "%s"`, name)
}

// posixSummerTime matches a zone in POSIX's form that names a summer time, such as CET-1CEST,M3.5.0,M10.5.0/3.
var posixSummerTime = regexp.MustCompile(`^(?:[A-Za-z]{3,}|<[^<>]*>)[+-]?\d[\d:]*(?:[A-Za-z]{3}|<)`)

func errSummerTime() error { return sqlerr.Unsupported("a time zone in POSIX's form with summer time") }

var posixZone = regexp.MustCompile(`^(?:[A-Za-z]*|<[^<>]*>)([+-]?)(\d{1,3})(?::([0-5]?\d))?(?::([0-5]?\d))?$`)

// namedZone finds a zone of the IANA database, or one in POSIX's form, where UTC+3 is three hours west.
func namedZone(name string, by exprversion.Rules) *time.Location {
	lower := strings.ToLower(name)
	if lower == "utc" {
		return time.UTC
	}
	if zone, ok := ianaZones[by]()[strings.TrimPrefix(lower, "posix/")]; ok {
		return zone.load()
	}
	if len(name) > 64 {
		return nil
	}
	parts := posixZone.FindStringSubmatch(name)
	if parts == nil {
		return nil
	}
	west := 0
	for _, part := range parts[2:] {
		n, _ := strconv.Atoi(part)
		west = west*60 + n
	}
	if west >= 168*3600 {
		return nil
	}
	if parts[1] == "-" {
		west = -west
	}
	return time.FixedZone(strings.ToUpper(name), -west)
}
