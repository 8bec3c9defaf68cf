package backup

import (
	"log/slog"
	"strings"
	"testing"
)

func TestAnArchiverThatIsRestartedAtOnceWarnsOfNoGap(t *testing.T) {
	f := newFragile(t)
	ctx, a := t.Context(), f.place()
	// start is an archiver that is stopped before it has moved its hold.
	start := func() (began message, warnings string) {
		var log strings.Builder
		archiver := &Archiver{Node: f.Client, Archive: a, Log: slog.New(slog.NewTextHandler(&log, nil))}
		began, err := archiver.begin(ctx)
		f.must(err)
		return began, log.String()
	}
	const gap = "cannot be restored"

	first, warnings := start()
	if strings.Contains(warnings, gap) {
		t.Fatalf("a new archive warned: %s", warnings)
	}
	second, warnings := start()
	if second.at != first.at || second.since != first.since {
		t.Fatalf("the archive began at %v, and went on at %v as if since %v", first.at, second.at, second.since)
	}
	if strings.Contains(warnings, gap) {
		t.Errorf("it went on where it was, and warned: %s", warnings)
	}

	f.must(StopArchive(ctx, f.Client, a))
	if _, warnings := start(); !strings.Contains(warnings, gap) {
		t.Errorf("after a real gap it said %q", warnings)
	}
}
