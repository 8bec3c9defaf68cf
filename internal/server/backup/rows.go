package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/klauspost/compress/zstd"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// fileBytes is the size of the blocks in one file, before they are compressed. A worker holds one file for each backup in the chain.
const fileBytes = 8 << 20

// pair is a row. In an incremental backup, a nil value says that the parent's row is gone.
type pair struct {
	key   base.Key
	value []byte
}

func (p pair) size() int { return len(p.key) + len(p.value) }

// weight is about what a row takes in memory, which is also a fair measure of the work that it makes.
func (p pair) weight() int { return p.size() + rowWeight }

const rowWeight = 64

type pairs []pair

func (list pairs) size() (bytes int) {
	for _, p := range list {
		bytes += p.size()
	}
	return bytes
}

func (p *pair) code(c *codec.Coder) {
	codec.String(c, &p.key)
	c.Bytes(&p.value)
}

func (list *pairs) Code(c *codec.Coder) { codec.Slice(c, (*[]pair)(list), (*pair).code) }

// File describes a file of rows.
type File struct {
	Name        string
	First, Last []byte // keys
	Rows        int
	Bytes       int64
	SHA256      string
}

func (f *File) code(c *codec.Coder) {
	codec.String(c, &f.Name)
	c.Bytes(&f.First)
	c.Bytes(&f.Last)
	codec.Uint(c, &f.Rows)
	codec.Uint(c, &f.Bytes)
	codec.String(c, &f.SHA256)
}

// These fail only on bad options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4))
	decompressor, _ = zstd.NewReader(nil)
)

// blockBytes is the weight of the rows that are compressed at a time, unless they are a page. A file is a series of such
// blocks, so that making it is spread out at the pace of reading. Whole files at once took every core for a tenth of a second.
const blockBytes = 128 << 10

// fileWriter puts rows into files.
type fileWriter struct {
	archive *Archive
	folder  string
	files   []File // that are done

	file  File
	size  int      // of its blocks
	begun rowBlock // the rows that have been added one by one since the last block
	plain codec.Coder
	data  []byte
	sum   hash.Hash
}

func (w *fileWriter) add(ctx context.Context, row pair) error {
	w.begun.add(row.key, row.value)
	if w.begun.weight() < blockBytes {
		return nil
	}
	defer w.begun.reset()
	return w.addBlock(ctx, &w.begun)
}

func (w *fileWriter) addBlock(ctx context.Context, b *rowBlock) error {
	if b.rows == 0 {
		return nil
	}
	if w.file.Rows == 0 {
		// Neither two commands nor two tries of one request may share a name.
		w.file, w.sum = File{Name: w.folder + strings.ToLower(rand.Text()[:16]) + ".rows", First: bytes.Clone(b.first)}, sha256.New()
	}
	w.file.Last = append(w.file.Last[:0], b.last...)
	w.file.Rows += b.rows
	w.plain.Reset()
	b.writeTo(&w.plain)
	w.size += len(w.plain.Written())
	before := len(w.data)
	w.data = compressor.EncodeAll(w.plain.Written(), w.data)
	w.sum.Write(w.data[before:])
	if w.size < fileBytes {
		return nil
	}
	return w.endFile(ctx)
}

// finish stores the rest of the rows, and returns all the files.
func (w *fileWriter) finish(ctx context.Context) (_ [][]File, err error) {
	if err = w.addBlock(ctx, &w.begun); err == nil {
		err = w.endFile(ctx)
	}
	return [][]File{w.files}, err
}

func (w *fileWriter) endFile(ctx context.Context) error {
	if w.file.Rows == 0 {
		return nil
	}
	w.file.Bytes, w.file.SHA256 = int64(len(w.data)), hex.EncodeToString(w.sum.Sum(nil))
	err := w.archive.put(ctx, w.file.Name, w.data)
	w.files = append(w.files, w.file)
	w.file = File{}
	w.size = 0
	w.data = w.data[:0]
	return err
}

// shared makes sure that a file which a node has written is in this archive, and not in a namesake of the node's own.
func (a *Archive) shared(ctx context.Context, f File) error {
	if size, err := a.store.size(ctx, f.Name); err != nil || size < f.Bytes { // encryption adds to it
		return errors.Join(fmt.Errorf("a node has written %s, but it is not in %s as this machine sees it; a direct backup needs a place that all share", f.Name, a.place), err)
	}
	return nil
}

// getChecked returns a file that is as it was written.
func (a *Archive) getChecked(ctx context.Context, f File) ([]byte, error) {
	data, err := a.get(ctx, f.Name)
	if err != nil {
		return nil, err
	} else if int64(len(data)) < f.Bytes {
		return nil, fmt.Errorf("%s is cut short: it has %d of %d bytes", f.Name, len(data), f.Bytes)
	} else if checksum(data) != f.SHA256 {
		return nil, fmt.Errorf("%s is corrupt: its checksum is wrong", f.Name)
	}
	return data, nil
}

// readFile returns a file's rows a block at a time. Those last, but the list of a block is used again.
func (a *Archive) readFile(ctx context.Context, f File) (next func() (_ pairs, last bool, _ error), _ error) {
	data, err := a.getChecked(ctx, f)
	if err != nil {
		return nil, err
	}
	// The decoder would otherwise copy all that it has so far for each further block.
	expected := min(max(fileBytes+fileBytes/8, len(data)), 4*len(data))
	if data, err = decompressor.DecodeAll(data, make([]byte, 0, expected)); err != nil || len(data) == 0 {
		return nil, fmt.Errorf("%s is corrupt: %w", f.Name, cmp.Or(err, codec.ErrMalformed))
	}
	var block pairs
	return func() (_ pairs, last bool, err error) {
		if block, data, err = appendBlock(block[:0], data); err != nil {
			return nil, false, fmt.Errorf("%s is corrupt: %w", f.Name, err)
		}
		return block, len(data) == 0, nil
	}, nil
}

// stream is rows in order of key, fetched a page at a time.
type stream struct {
	page pairs
	more func() (page pairs, last bool, _ error) // nil at the end
}

// peek returns the next row, or nil at the end.
func (s *stream) peek() (*pair, error) {
	for len(s.page) == 0 && s.more != nil {
		page, last, err := s.more()
		if err != nil {
			return nil, err
		}
		s.page = page
		if last {
			s.more = nil
		}
	}
	if len(s.page) == 0 {
		return nil, nil
	}
	return &s.page[0], nil
}

// overlapping returns those of a backup's files that may have rows in a span.
func overlapping(files []File, span base.Span) []File {
	files = files[sort.Search(len(files), func(i int) bool { return base.Key(files[i].Last) >= span.Start }):]
	return files[:sort.Search(len(files), func(i int) bool { return base.Key(files[i].First) >= span.End })]
}

// files returns the files that each backup of the chain has in a span, the newest backup's first.
func (c *Chain) files(span base.Span) (files [][]File) {
	for _, m := range c.Manifests {
		files = append(files, overlapping(m.Files, span))
	}
	return files
}

// rows yields the rows that restoring a chain's files puts in a span.
func (a *Archive) rows(ctx context.Context, chain [][]File, span base.Span) iter.Seq2[pair, error] {
	return func(yield func(pair, error) bool) {
		for m, err := range merge(append([]*stream{{}}, a.streams(ctx, chain, span)...)) {
			if (err != nil || m.older != nil) && !yield(pair{m.key, m.older}, err) {
				return
			}
		}
	}
}

// streams returns the rows that each backup of a chain has in a span.
func (a *Archive) streams(ctx context.Context, chain [][]File, span base.Span) (streams []*stream) {
	for _, files := range chain {
		streams = append(streams, a.stream(ctx, overlapping(files, span), span))
	}
	return streams
}

// stream returns the rows that some files have in a span.
func (a *Archive) stream(ctx context.Context, files []File, span base.Span) *stream {
	var nextBlock func() (pairs, bool, error) // of the file that has been begun, or nil
	return &stream{more: func() (_ pairs, _ bool, err error) {
		if nextBlock == nil {
			if len(files) == 0 {
				return nil, true, nil
			} else if nextBlock, err = a.readFile(ctx, files[0]); err != nil {
				return nil, false, err
			}
			files = files[1:]
		}
		rows, last, err := nextBlock()
		if last {
			nextBlock = nil
		}
		from := func(key base.Key) int { return sort.Search(len(rows), func(i int) bool { return rows[i].key >= key }) }
		return rows[from(span.Start):from(max(span.Start, span.End))], false, err
	}}
}

// merged is a key, with its value in the first of some streams, and in the first of the others that names it.
type merged struct {
	key          base.Key
	first, older []byte
}

// merge yields every key of the streams in order.
func merge(streams []*stream) iter.Seq2[merged, error] {
	return func(yield func(merged, error) bool) {
		for {
			m := merged{key: base.MaxKey}
			for _, s := range streams {
				if p, err := s.peek(); err != nil {
					yield(m, err)
					return
				} else if p != nil {
					m.key = min(m.key, p.key)
				}
			}
			for i, s := range slices.Backward(streams) {
				if len(s.page) == 0 || s.page[0].key != m.key {
					continue
				} else if i == 0 {
					m.first = s.page[0].value
				} else {
					m.older = s.page[0].value
				}
				s.page = s.page[1:]
			}
			if m.key == base.MaxKey || !yield(m, nil) {
				return
			}
		}
	}
}

// batcher hands rows on in batches of about a weight.
type batcher struct {
	limit  int
	send   func(pairs) error // which must not keep the slice
	rows   pairs
	weight int
}

func (b *batcher) add(p pair) error {
	b.rows, b.weight = append(b.rows, p), b.weight+p.weight()
	if b.weight < b.limit {
		return nil
	}
	return b.flush()
}

func (b *batcher) flush() error {
	rows := b.rows
	b.rows = rows[:0]
	b.weight = 0
	if len(rows) == 0 {
		return nil
	}
	return b.send(rows)
}
