package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeBlock is the size from which a block is checked here, before Pebble sees it. Pebble reports a damaged block
// only after looking for the flipped bit, with up to 330,000 more checksums of all of it: a tenth of a second at this
// size, and minutes for a row or a range's state of megabytes.
const largeBlock = 16 << 10

// checkedFS checks the large blocks and the footers of tables. On a local disk Pebble reads each block by itself,
// checksum and all, and nothing else of that size.
type checkedFS struct {
	vfs.FS
	damaged func(pebble.DataCorruptionInfo)
}

func (fs *checkedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return checkedTable{file, name, fs.damaged}, nil
}

type checkedTable struct {
	vfs.File
	path    string
	damaged func(pebble.DataCorruptionInfo)
}

func (t checkedTable) ReadAt(block []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(block, offset)
	if n < len(block) && !errors.Is(err, io.EOF) {
		return n, err
	}
	damage := "fails its checksum"
	if n < len(block) {
		damage = "has been cut short"
	} else if n < largeBlock || passesChecksum(block) {
		damaged, readErr := endsWithDamagedFooter(t.File, block, offset+int64(n))
		if readErr != nil {
			return 0, readErr
		} else if !damaged {
			return n, err
		}
		damage = "is a footer that does not fit its table"
	}
	err = fmt.Errorf("%w: the block of %d bytes at %d %s", pebble.ErrCorruption, n, offset, damage)
	t.damaged(pebble.DataCorruptionInfo{Path: t.path, Details: err})
	return 0, err
}

func passesChecksum(block []byte) bool {
	n := len(block) - 4
	return blockChecksum(block[:n]) == binary.LittleEndian.Uint32(block[n:])
}

// blockChecksum is the masked CRC of LevelDB's table format.
func blockChecksum(data []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(data, castagnoli), -15) + 0xa282ead8
}
