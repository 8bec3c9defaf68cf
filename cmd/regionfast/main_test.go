package main

import (
	"io"
	"strings"
	"testing"
)

func execute(t *testing.T, line string) error {
	root := rootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(io.Discard)
	return root.ExecuteContext(t.Context())
}

func TestBadCommandLineIsOneSentence(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, says := range map[string]string{
		"start --dta x":                        "unknown flag: --dta; see 'regionfast start --help'",
		"start now":                            "unknown command",
		"start --memory 512":                   "must be a size with a unit",
		"start --memory -1GiB":                 "must be a size with a unit",
		"start --memory 1MiB":                  "at least 64MiB",
		"start --log-format xml":               "text or json",
		"start --listen 0.0.0.0:7400":          "--insecure",
		"init --host db1":                      "must be a HOST:PORT",
		"init --host 192.0.2.1:7400":           "give --certs DIR, or --insecure",
		"init --certs x --insecure":            "contradict",
		"init --certs nowhere":                 "regionfast cert client admin",
		"status --host 127.0.0.1:1":            "cannot reach a node at 127.0.0.1:1",
		"node lst":                             "unknown command",
		"node decommission":                    "takes the ids",
		"node drain seven":                     "not a node's id",
		"region remove":                        "takes the name",
		"recover --host 127.0.0.1:1":           "--accept-data-loss",
		"cert node":                            "takes the host names",
		"cert node db1":                        "regionfast cert ca",
		"cert node db1:7400":                   "neither a host name",
		"cert client ../admin":                 "cannot be the name",
		"cert ca --days 0":                     "at least 1",
		"start --join 127.0.0.1:1,127.0.0.1:x": `--join "127.0.0.1:x"`,
	} {
		if err := execute(t, line); err == nil || !strings.Contains(err.Error(), says) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%s: got %v, want %q", line, err, says)
		}
	}
}

func TestEnvironmentFillsInFlags(t *testing.T) {
	t.Setenv("REGIONFAST_HOST", "127.0.0.1:2")
	for line, says := range map[string]string{"status": "127.0.0.1:2", "status --host 127.0.0.1:1": "127.0.0.1:1"} {
		if err := execute(t, line); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v, want %q", line, err, says)
		}
	}
	t.Setenv("REGIONFAST_INSECURE", "perhaps")
	if err := execute(t, "status"); err == nil || !strings.Contains(err.Error(), "REGIONFAST_INSECURE") {
		t.Errorf("got %v", err)
	}
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]int64{"512MiB": 512 << 20, "1.5GiB": 3 << 29, "2gb": 2e9, "": 0, "GiB": 0, "1e9": 0, "9999999TiB": 0} {
		if got, err := parseSize(text); got != want || (err == nil) != (want > 0) {
			t.Errorf("%q: %d, %v", text, got, err)
		}
	}
}
