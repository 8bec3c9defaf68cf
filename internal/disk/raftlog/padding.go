package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// A sync that makes a file longer must also commit the file system's journal, even if the blocks were allocated. That
// doubles its CPU and nearly its time. Recycled segments avoid it, but a log that grows has none: in a young cluster,
// and for as long as a node is away. So a new segment is padded with zeros a little ahead of its records, and only
// one sync in dozens makes it longer. Recovery takes the padding for the end, as it does what a recycled file had.

// paddingBytes takes a slow disk 2 ms. A write of a quarter of that or more is not padded, as it would gain little.
const paddingBytes = 256 << 10

var padding [paddingBytes]byte

// Padded returns a file system that pads the segments which a log writes. It must lie beneath any encryption, since
// encrypted zeros would give away the key stream of the records that replace them.
func Padded(plain vfs.FS) vfs.FS { return paddedFS{plain} }

type paddedFS struct{ vfs.FS }

func (fs paddedFS) Unwrap() vfs.FS { return fs.FS }

func (fs paddedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, opts...)
	if err != nil || !IsSpare(name) { // every segment is begun under a spare's name
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &paddedFile{File: file, size: info.Size()}, nil
}

// paddedFile has one writer. It pads only beyond all that was ever written to it.
type paddedFile struct {
	vfs.File
	size int64
}

func (f *paddedFile) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	if end := offset + int64(len(data)); end > f.size {
		f.size = end
		if err == nil && len(data) < paddingBytes/4 {
			padded, _ := f.File.WriteAt(padding[:], end) // on a full disk this costs only speed
			f.size += int64(padded)
		}
	}
	return n, err
}
