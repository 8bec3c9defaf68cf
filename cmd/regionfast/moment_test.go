package main

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/server/backup"
)

func TestEverySpellingOfAMomentIsRead(t *testing.T) {
	want := time.Date(2027, 1, 31, 14, 5, 0, 0, time.UTC)
	for _, text := range []string{"2027-01-31 14:05:00Z", "2027-01-31T14:05:00Z", "2027-01-31 14:05:00 UTC",
		"2027-01-31T14:05:00 UTC", "2027-01-31 15:05:00+01", "2027-01-31 19:35:00+05:30"} {
		if got, err := parseMoment(text); err != nil || !got.Wall.Equal(want) {
			t.Errorf("%s is read as %v: %v", text, got.Wall, err)
		}
	}
	if got, err := parseMoment("0001-01-01 00:00:00Z"); err == nil && got == (backup.Moment{}) {
		t.Error("the year 1 is taken for the latest moment")
	}
}

// A script's variable that has not been set must not choose another moment, table or place, or no encryption.
func TestAnEmptyArgumentIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, args := range [][]string{
		{"restore", ".", "--at", ""},
		{"restore", ".", "--table", "", "--as", "t"},
		{"backup", ".", "--encryption-key", ""},
		{"backup", "verify", ".", "--at", ""},
		{"backup", ""},
		{"archive", ""},
		{"start", "--encryption-key", "", "--log-level", "none"},
		{"key", "rotate", ""},
	} {
		root := rootCommand()
		root.SetArgs(args)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "is empty") {
			t.Errorf("%q: got %v", args, err)
		}
	}
}
