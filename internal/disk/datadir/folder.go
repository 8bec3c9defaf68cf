package datadir

import (
	"errors"
	"os"
	"path/filepath"
)

// MakeFolder is os.MkdirAll for a private folder, whose name then survives a loss of power.
func MakeFolder(path string) error { return makeFolder(path, syncPaths) }

func makeFolder(path string, sync func(paths ...string) error) error {
	var parents []string // that get a new entry
	for name := filepath.Clean(path); name != filepath.Dir(name); name = filepath.Dir(name) {
		if _, err := os.Stat(name); !errors.Is(err, os.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(name))
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return sync(parents...)
}
