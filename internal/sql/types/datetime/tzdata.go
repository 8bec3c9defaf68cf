package datetime

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base/assert"
)

// tzdata is the IANA time zone database, which is in the public domain, as Go ships it in lib/time. Package time would
// prefer the machine's own, and two nodes whose zones differ corrupt an index. Whoever replaces the file must name its
// release in exprversion.Zones.
//
//go:embed zoneinfo.zip
var tzdata string

// ianaZones has a loader for each zone, by its name in lower case.
var ianaZones = sync.OnceValue(func() map[string]func() *time.Location {
	archive, err := zip.NewReader(strings.NewReader(tzdata), int64(len(tzdata)))
	assert.NoError(err, "opening the time zones")
	zones := map[string]func() *time.Location{}
	for _, file := range archive.File {
		zones[strings.ToLower(file.Name)] = sync.OnceValue(func() *time.Location {
			data, err := fs.ReadFile(archive, file.Name)
			assert.NoError(err, "reading a time zone")
			zone, err := time.LoadLocationFromTZData(file.Name, data)
			assert.NoError(err, "decoding a time zone")
			return zone
		})
	}
	return zones
})
