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

// Nor must it when it is passed on through the environment, as in a unit's file or a container's settings.
func TestAnEmptyVariableIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, c := range []struct{ variable, line string }{
		{"REGIONFAST_ENCRYPTION_KEY", "start --log-level none"},
		{"REGIONFAST_ENCRYPTION_KEY", "backup . --host 127.0.0.1:1"},
		{"REGIONFAST_ENCRYPTION_KEY", "archive . --host 127.0.0.1:1"},
		{"REGIONFAST_AT", "restore . --host 127.0.0.1:1"},
		{"REGIONFAST_TABLE", "restore . --host 127.0.0.1:1"},
	} {
		t.Run(c.line, func(t *testing.T) {
			t.Setenv(c.variable, "")
			if err := execute(t, c.line); err == nil || !strings.Contains(err.Error(), c.variable+" is empty") {
				t.Errorf("with an empty %s: got %v", c.variable, err)
			}
		})
	}
	t.Setenv("REGIONFAST_ENCRYPTION_KEY", "")
	err := execute(t, "start --encryption-key some.key --log-level none")
	if err == nil || !strings.Contains(err.Error(), "--log-level") {
		t.Errorf("the command line does not override the variable: %v", err)
	}
}
