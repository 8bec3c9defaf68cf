package backup

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/klauspost/compress/zstd"

	"regionfast/internal/base"
	"regionfast/internal/codec"
)

// fileBytes is the rows in one file, before compression. A worker holds one file for each backup in the chain.
const fileBytes = 8 << 20

// pair is a row. In an incremental backup, a nil value says that the parent's row is gone.
type pair struct {
	key   base.Key
	value []byte
}

func (p pair) size() int { return len(p.key) + len(p.value) }

type pairs []pair

func (list *pairs) Code(c *codec.Coder) {
	codec.Slice(c, (*[]pair)(list), func(p *pair, c *codec.Coder) {
		codec.String(c, &p.key)
		c.Bytes(&p.value)
	})
}

// File describes a file of rows.
type File struct {
	Name        string
	First, Last []byte // keys
	Rows        int
	Bytes       int64
	SHA256      string
}

// These fail only on bad options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	decompressor, _ = zstd.NewReader(nil)
)

func (a *Archive) putRows(ctx context.Context, name string, rows pairs) (File, error) {
	data := compressor.EncodeAll(codec.Append(nil, &rows), nil)
	return File{name, []byte(rows[0].key), []byte(rows[len(rows)-1].key), len(rows), int64(len(data)), checksum(data)}, a.put(ctx, name, data)
}

func (a *Archive) getRows(ctx context.Context, f File) (rows pairs, _ error) {
	data, err := a.get(ctx, f.Name)
	if err != nil {
		return nil, err
	} else if int64(len(data)) < f.Bytes {
		return nil, fmt.Errorf("%s is cut short: it has %d of %d bytes", f.Name, len(data), f.Bytes)
	} else if checksum(data) != f.SHA256 {
		return nil, fmt.Errorf("%s is corrupt: its checksum is wrong", f.Name)
	}
	if data, err = decompressor.DecodeAll(data, nil); err == nil {
		err = codec.Decode(data, &rows)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is corrupt: %w", f.Name, err)
	}
	return rows, nil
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
		} else if s.page = page; last {
			s.more = nil
		}
	}
	if len(s.page) == 0 {
		return nil, nil
	}
	return &s.page[0], nil
}

// streams returns the rows that each backup of the chain has in a span, the newest backup's first.
func (c *Chain) streams(ctx context.Context, span base.Span) (streams []*stream) {
	for _, m := range c.Manifests {
		files := m.Files[sort.Search(len(m.Files), func(i int) bool { return base.Key(m.Files[i].Last) >= span.Start }):]
		streams = append(streams, &stream{more: func() (pairs, bool, error) {
			if len(files) == 0 || base.Key(files[0].First) >= span.End {
				return nil, true, nil
			}
			rows, err := c.archive.getRows(ctx, files[0])
			files = files[1:]
			return slices.DeleteFunc(rows, func(p pair) bool { return !span.Contains(p.key) }), false, err
		}})
	}
	return streams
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

// batcher hands rows on in batches of about a size.
type batcher struct {
	limit int
	send  func(pairs) error
	rows  pairs
	bytes int
}

func (b *batcher) add(p pair) error {
	if b.rows, b.bytes = append(b.rows, p), b.bytes+p.size(); b.bytes < b.limit {
		return nil
	}
	return b.flush()
}

func (b *batcher) flush() error {
	rows := b.rows
	if b.rows, b.bytes = nil, 0; len(rows) == 0 {
		return nil
	}
	return b.send(rows)
}
