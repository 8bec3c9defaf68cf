// Package spill keeps on the disk the rows of a sort or of a cursor that do not fit in memory.
//
//	Folder (a node's) --> File (one sort's) --> Run, Run, ... (each written once, and read in order)
//
// A File has no name, so it is gone when it is closed or its process ends. It is always encrypted, under a key that is
// only ever in memory.
package spill

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"regionfast/internal/base/codec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// bufferBytes is how much of a Run is read at once, unless Open says otherwise.
const bufferBytes = 32 << 10

// Folder is where a node's sessions spill. It is safe for concurrent use.
type Folder struct {
	Path string
	// Room returns how many bytes all Files together may take now.
	Room func() int64

	used, written, files atomic.Int64

	mu    sync.Mutex
	lists map[uint32]int // how many Lists have a File, by Holder.Role
}

// Holder is a session's part of a Folder. It is safe for concurrent use. A nil Holder is the node's own work.
type Holder struct {
	Role uint32
	// Reclaim, if not nil, is called when the Folder lacks room for so many bytes. It reports whether it has made that.
	Reclaim func(bytes int64) bool

	used atomic.Int64
}

// Used returns how many bytes the Holder's Files take.
func (h *Holder) Used() int64 { return h.used.Load() }

// MakeRoom reports whether a Holder may write so many bytes more, if need be because others have had to give way.
func (d *Folder) MakeRoom(h *Holder, bytes int64) bool {
	return d.Used()+bytes <= d.Room() || h != nil && h.Reclaim != nil && h.Reclaim(bytes)
}

// Used returns how many bytes the open Files take.
func (d *Folder) Used() int64 { return d.used.Load() }

// Written returns how many bytes have ever been spilled.
func (d *Folder) Written() int64 { return d.written.Load() }

// File is some runs of rows. It is for one goroutine, and must be closed.
type File struct {
	folder *Folder
	holder *Holder
	file   *os.File
	cipher cipher.Block
	writer *bufio.Writer
	size   int64
}

// Create returns an empty File.
func (d *Folder) Create(h *Holder) (*File, error) {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, failure(err)
	}
	file, err := os.CreateTemp(d.Path, "spill-")
	if err != nil {
		return nil, failure(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, failure(errors.Join(err, file.Close()))
	}
	d.files.Add(1)
	return &File{folder: d, holder: h, file: file, cipher: block, writer: bufio.NewWriterSize(nil, 2*bufferBytes)}, nil
}

// Close gives the file's room back.
func (f *File) Close() {
	_ = f.file.Close() // nothing in it is needed any more
	f.grow(-f.size)
	f.folder.files.Add(-1)
}

func (f *File) grow(bytes int64) {
	f.size += bytes
	f.folder.used.Add(bytes)
	if f.holder != nil {
		f.holder.used.Add(bytes)
	}
}

// stream returns the cipher of the run that starts at an offset.
func (f *File) stream(start int64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(start))
	return cipher.NewCTR(f.cipher, counter[:])
}

// appender is a File as an io.Writer of its end.
type appender File

func (a *appender) Write(p []byte) (int, error) {
	if !a.folder.MakeRoom(a.holder, int64(len(p))) {
		return 0, sqlerr.New(sqlerr.DiskFull, "there is no more room for temporary files on this node").
			WithHint("Work on less at a time, or give the node more disk and --memory.")
	}
	(*File)(a).grow(int64(len(p)))
	a.folder.written.Add(int64(len(p)))
	return a.file.Write(p)
}

// Write adds a run of the rows that next returns before nil, which are all of one width. They may come from other runs of
// this File. After an error the File can only be closed.
func (f *File) Write(next func() ([]types.Value, error)) (*Run, error) {
	run := &Run{file: f, start: f.size}
	w := f.writer
	w.Reset(cipher.StreamWriter{S: f.stream(f.size), W: (*appender)(f)})
	var coder codec.Coder
	for {
		row, err := next()
		if err != nil {
			return nil, err
		} else if row == nil {
			break
		}
		run.rows++
		run.width = len(row)
		coder.Reset()
		for i := range row {
			row[i].Code(&coder)
		}
		_, _ = w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(coder.Written())))) // w keeps its error
		if _, err := w.Write(coder.Written()); err != nil {
			return nil, failure(err)
		}
	}
	err := w.Flush()
	run.size = f.size - run.start
	return run, failure(err)
}

// Run is some rows, which are read in order.
type Run struct {
	file        *File
	start, size int64
	rows, width int
	unread      int
	reader      *bufio.Reader
	encoded     []byte
}

// Open goes to the run's first row. It returns the size of the buffer that it takes, which is at most the one given.
func (r *Run) Open(buffer int) int {
	buffer = int(min(r.size, int64(buffer)))
	if r.reader == nil || r.reader.Size() != buffer {
		r.reader = bufio.NewReaderSize(nil, buffer)
	}
	encrypted := io.NewSectionReader(r.file.file, r.start, r.size)
	r.reader.Reset(cipher.StreamReader{S: r.file.stream(r.start), R: encrypted})
	r.unread = r.rows
	return buffer
}

// Next returns the next row, or nil at the end.
func (r *Run) Next() ([]types.Value, error) {
	if r.reader == nil {
		r.Open(bufferBytes)
	}
	if r.unread == 0 {
		return nil, nil
	}
	r.unread--
	size, err := binary.ReadUvarint(r.reader)
	if err != nil || size > uint64(r.size) {
		return nil, failure(errors.Join(err, io.ErrUnexpectedEOF))
	}
	r.encoded = slices.Grow(r.encoded[:0], int(size))[:size]
	if _, err := io.ReadFull(r.reader, r.encoded); err != nil {
		return nil, failure(err)
	}
	var coder codec.Coder
	coder.Borrow(r.encoded)
	row := make([]types.Value, r.width)
	for i := range row {
		row[i].Code(&coder)
	}
	return row, failure(coder.Err())
}

func failure(err error) error {
	if _, explained := err.(*sqlerr.Error); err == nil || explained {
		return err
	}
	code := sqlerr.IOError
	if errors.Is(err, syscall.ENOSPC) {
		code = sqlerr.DiskFull
	}
	if named, ok := errors.AsType[*os.PathError](err); ok { // a client is not told the node's paths
		err = named.Err
	}
	return sqlerr.New(code, "could not use a temporary file: %v", err)
}
