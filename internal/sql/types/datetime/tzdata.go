package datetime

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/exprversion"
)

// These are the IANA time zone database, which is in the public domain, as Go ships it in lib/time. Package time would
// prefer the machine's own, and two nodes whose zones differ corrupt an index. Whoever replaces a file must name its
// release in package exprversion.
var (
	//go:embed zoneinfo.zip
	tzdata string
	//go:embed zoneinfo_previous.zip
	previousTzdata string
)

type ianaZone struct {
	file *zip.File
	load func() *time.Location
}

// zoneSet has the zones of one release, by their names in lower case.
type zoneSet map[string]ianaZone

// ianaZones has a zoneSet for each exprversion.Rules.
var ianaZones = [2]func() zoneSet{exprversion.Latest: zonesIn(tzdata), exprversion.Former: zonesIn(previousTzdata)}

func zonesIn(zipped string) func() zoneSet {
	return sync.OnceValue(func() zoneSet {
		archive, err := zip.NewReader(strings.NewReader(zipped), int64(len(zipped)))
		assert.NoError(err, "opening the time zones")
		zones := zoneSet{}
		for _, file := range archive.File {
			zones[strings.ToLower(file.Name)] = ianaZone{file, sync.OnceValue(func() *time.Location {
				data, err := fs.ReadFile(archive, file.Name)
				assert.NoError(err, "reading a time zone")
				zone, err := time.LoadLocationFromTZData(file.Name, data)
				assert.NoError(err, "decoding a time zone")
				return zone
			})}
		}
		return zones
	})
}

// UsePreviousZones is for tests that play an upgrade. Nothing else may be using a zone meanwhile.
func UsePreviousZones(zipped string) (restore func()) {
	was := ianaZones[exprversion.Former]
	ianaZones[exprversion.Former] = zonesIn(zipped)
	return func() { ianaZones[exprversion.Former] = was }
}

// FormerZone returns what a zone from LoadZone was in the previous release.
func FormerZone(zone *time.Location) *time.Location {
	if former, ok := ianaZones[exprversion.Former]()[strings.ToLower(zone.String())]; ok && zone != time.UTC {
		return former.load()
	}
	return zone
}

// MayNameZone reports whether a text may lead FindZone to the IANA database.
func MayNameZone(text string) bool { return mayName(text, func(string) bool { return true }) }

// MayNameChangedZone is MayNameZone for the zones that are not as the previous release had them.
func MayNameChangedZone(text string) bool {
	return mayName(text, func(name string) bool {
		now, was := ianaZones[exprversion.Latest]()[name].file, ianaZones[exprversion.Former]()[name].file
		return now == nil || was == nil || now.CRC32 != was.CRC32 || now.UncompressedSize64 != was.UncompressedSize64
	})
}

func mayName(text string, counts func(name string) bool) bool {
	text = strings.ToLower(text)
	for abbreviation, name := range zonesBehindAbbreviations {
		if hasName(text, abbreviation) && counts(name) {
			return true
		}
	}
	for _, zones := range ianaZones {
		for name := range zones() {
			if _, isFixed := abbreviations[name]; !isFixed && hasName(text, name) && counts(name) {
				return true
			}
		}
	}
	return false
}

// hasName reports whether a text has a name with no letter on either side.
func hasName(text, name string) bool {
	isLetterAt := func(i int) bool { return i >= 0 && i < len(text) && text[i] >= 'a' && text[i] <= 'z' }
	for i := range len(text) {
		if strings.HasPrefix(text[i:], name) && !isLetterAt(i-1) && !isLetterAt(i+len(name)) {
			return true
		}
	}
	return false
}
