package datetime

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"regionfast/internal/base/exprversion"
)

func TestTheMachinesTimeZonesAreIgnored(t *testing.T) {
	dir := t.TempDir()
	utc := append([]byte("TZif"), make([]byte, 32)...)
	utc = append(utc, "\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00UTC\x00"...)
	for _, name := range []string{"Japan", "Atlantis"} {
		if err := os.WriteFile(filepath.Join(dir, name), utc, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("ZONEINFO", dir) // which package time reads before all else
	zone, err := LoadZone("Japan")
	if err != nil {
		t.Fatal(err)
	}
	if _, offset := time.Unix(1e9, 0).In(zone).Zone(); offset != 9*3600 {
		t.Errorf("Japan is %d s east", offset)
	}
	if _, err := LoadZone("Atlantis"); err == nil {
		t.Error("a zone that only the machine has was found")
	}
}

func TestEveryZoneIsFoundInAnyCase(t *testing.T) {
	for lower, iana := range ianaZones[exprversion.Latest]() {
		if zone, err := LoadZone(lower); err != nil || zone.String() != iana.load().String() {
			t.Errorf("%s gives %v, %v", lower, zone, err)
		}
	}
}

func TestTheZonesAreThoseThatTheVersionNames(t *testing.T) {
	digests := map[string]string{"2025c": "8f55634d05f8bca1"}
	for rules, zipped := range []string{exprversion.Latest: tzdata, exprversion.Former: previousTzdata} {
		named := exprversion.Rules(rules).Version().Zones
		if got := fmt.Sprintf("%.8x", sha256.Sum256([]byte(zipped))); got != digests[named] {
			t.Errorf("the file for %s has the digest %s; name its release in package exprversion, and add both here", named, got)
		}
	}
}
