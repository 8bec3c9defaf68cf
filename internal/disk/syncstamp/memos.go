package syncstamp

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"regionfast/internal/base/encryption"
)

// Memos are small files that a machine keeps about a data folder, outside it. They outlive a reboot, unlike a stamp
// page, and stay if only the folder is put back. They may be lost or old themselves. The zero Memos keeps nothing.
type Memos struct{ dir, cluster, folder string }

// lastingDir is where any user may keep files through a reboot.
const lastingDir = "/var/tmp"

// OpenMemos returns those of a cluster's node. dir is the value of REGIONFAST_PEERS_DIR: a folder, Off, or empty for
// the default. A copy of the data folder at another path is somebody's clone, and has memos of its own.
func OpenMemos(dir, cluster, dataDir string) (Memos, error) {
	dataDir, err := filepath.Abs(dataDir)
	switch {
	case err != nil || dir == Off:
		return Memos{}, err
	case dir == "":
		dir = filepath.Join(lastingDir, filepath.Base(usualDir()))
		err = makePrivateDir(dir, true)
	default:
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return Memos{}, err
	}
	return Memos{dir, cluster, fmt.Sprintf("%.8x", sha256.Sum256([]byte(dataDir)))}, nil
}

func (m Memos) prefix() string { return m.cluster + "-" + m.folder + "." }

func (m Memos) path(name string) string { return filepath.Join(m.dir, m.prefix()+name) }

// files returns the names of all the machine's memos.
func (m Memos) files() (names []string) {
	entries, _ := os.ReadDir(m.dir) // none may be kept
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// Read decodes a memo into value, if there is one.
func (m Memos) Read(name string, value any) error {
	if m.dir == "" {
		return nil
	}
	content, err := os.ReadFile(m.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// Write replaces a memo, durably.
func (m Memos) Write(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil || m.dir == "" {
		return err
	}
	return encryption.ReplaceFile(m.path(name), content)
}
