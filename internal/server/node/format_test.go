package node

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"regionfast/internal/disk/datadir"
)

// labelWithFormat rewrites a folder's identity, as if an older binary had made it.
func labelWithFormat(t *testing.T, folder string, format int) {
	file := filepath.Join(folder, "identity.json")
	text, err := os.ReadFile(file)
	ok(t, err)
	set := func(field, value string) {
		text = regexp.MustCompile(`"`+field+`": [^,]+`).ReplaceAll(text, fmt.Appendf(nil, `"%s": %s`, field, value))
	}
	set("Format", fmt.Sprint(format))
	set("Checksum", `"00000000"`)
	set("Checksum", fmt.Sprintf(`"%08x"`, crc32.ChecksumIEEE(text)))
	ok(t, os.WriteFile(file, text, 0o600))
}

func TestAnOlderFolderIsMarkedWithTheFormatThatIsWrittenInIt(t *testing.T) {
	n := newTestNode(t, "east").start().awaitReady()
	n.expect("CREATE TABLE kept AS SELECT 7 AS n", "")
	n.stop()
	labelWithFormat(t, n.Data, datadir.OldestFormat)

	n.start().awaitReady()
	n.expect("SELECT n FROM kept", "7")
	n.stop()
	dir, err := datadir.Open(n.Data)
	ok(t, err)
	defer dir.Close()
	if dir.Identity.Format != datadir.NewestFormat {
		t.Errorf("the folder says that it has format %d, so an older binary would open it", dir.Identity.Format)
	}
}
