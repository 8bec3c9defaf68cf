package certs

import (
	"log/slog"
	"testing"
	"time"
)

func TestAnAuthorityThatHasRunOutReplacesNoCertificate(t *testing.T) {
	dir := newFolder(t)
	old := t.TempDir()
	ok(t, CreateAuthority(old, -time.Minute))
	if CreateNode(old, dir, []string{"localhost"}, time.Hour) == nil {
		t.Error("it has signed")
	}
	_, err := LoadNode(dir, slog.New(slog.DiscardHandler))
	ok(t, err)
}
