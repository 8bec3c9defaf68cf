package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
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
	var damage string
	switch {
	case n < len(block):
		return n, err
	case n >= largeBlock && blockChecksum(block[:n-4]) != binary.LittleEndian.Uint32(block[n-4:]):
		damage = "fails its checksum"
	case namesStrangeFormat(block):
		damage = "names a format that no build has written"
	default:
		return n, err
	}
	err = fmt.Errorf("%w: the block of %d bytes at %d %s", pebble.ErrCorruption, n, offset, damage)
	t.damaged(pebble.DataCorruptionInfo{Path: t.path, Details: err})
	return 0, err
}

// A table ends with the number of its format and with tableMagic, which no block's trailer can equal.
const (
	tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	rowsFormat = 4
	// From this format on a footer has a checksum. The tables of columns that earlier builds wrote are among them.
	firstCheckedFormat = 6
)

// namesStrangeFormat reports whether some bytes are a footer whose format is damaged. Pebble would believe it, and
// would then panic, or give each row a byte too many.
func namesStrangeFormat(read []byte) bool {
	footer, isFooter := bytes.CutSuffix(read, []byte(tableMagic))
	if !isFooter || len(footer) < 4 {
		return false
	}
	format := binary.LittleEndian.Uint32(footer[len(footer)-4:])
	return format != rowsFormat && format < firstCheckedFormat
}

// blockChecksum is the masked CRC of LevelDB's table format.
func blockChecksum(data []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(data, castagnoli), -15) + 0xa282ead8
}
