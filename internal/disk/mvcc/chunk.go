package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// ErrBadChunk means that Import was given a chunk that is damaged, or is not for the span.
var ErrBadChunk = errors.New("bad snapshot chunk")

// chunk is the versions in the stretch [from, to) of stored keys, which may begin or end among the versions of one row.
// In its binary form each key is written as its difference from the one before, and the versions are compressed:
//
//	0 | from | to | flags | Since | blocks, if it has any | the versions | checksum
//
// Logs may still have merges with an earlier form, which never begins with 0.
type chunk struct {
	from, to   []byte
	compressed bool
	since      Since
	// If since.ListsOld is set, a version that is not after since.Time stands for all such versions of its row.
	versions []storedVersion
	blocks   storedBlocks // once the chunk has been read, versions has their entries too
}

type storedVersion struct {
	key, row []byte
	removed  bool // from the chunk's blocks; a chunk that has been read has none such
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

const (
	// sameTxn and sameGateway are flags beside a version's last byte. What they name is left out.
	sameTxn, sameGateway, lastByteMask = 0x10, 0x20, 0x0f
	// removesVersion is a flag there too: see storedVersion.removed.
	removesVersion = 0x40
	// compressedChunk and chunkWithBlocks are a chunk's flags.
	compressedChunk, chunkWithBlocks = 1, 2
	// gatewayAt is where the gateway's eight bytes are in a suffix.
	gatewayAt = 16
	// maxChunkBytes is above any value that a message can carry.
	maxChunkBytes = 512 << 20
)

// versionWriter lays out a chunk's versions, which must come in order.
type versionWriter struct {
	data   []byte
	prefix []byte // of the last one
	suffix [suffixBytes]byte
	blocks []byte // see storedBlocks.data
}

func (w *versionWriter) reset() {
	*w = versionWriter{data: w.data[:0], prefix: w.prefix[:0], blocks: w.blocks[:0]}
}

// addRow writes only that a row has versions which the receiver has too.
func (w *versionWriter) addRow(prefix []byte) {
	w.addPrefix(prefix)
	w.data = append(w.data, isBare)
}

func (w *versionWriter) addPrefix(prefix []byte) {
	shared := 0
	for limit := min(len(prefix), len(w.prefix)); shared < limit && prefix[shared] == w.prefix[shared]; {
		shared++
	}
	w.data = binary.AppendUvarint(w.data, uint64(shared))
	w.data = binary.AppendUvarint(w.data, uint64(len(prefix)-shared))
	w.data = append(w.data, prefix[shared:]...)
	w.prefix = append(w.prefix[:shared], prefix[shared:]...)
}

func (w *versionWriter) add(stored, row []byte) { w.addOrRemove(stored, row, false) }

func (w *versionWriter) addOrRemove(stored, row []byte, removed bool) {
	prefix := prefixOf(stored)
	suffix := stored[len(prefix):]
	if len(suffix) == 0 {
		w.addRow(prefix)
		return
	}
	w.addPrefix(prefix)
	flags := suffix[suffixBytes-1]
	if removed {
		flags |= removesVersion
		row = nil
	}
	if bytes.Equal(suffix[:suffixBytes-1], w.suffix[:suffixBytes-1]) {
		w.data = append(w.data, flags|sameTxn)
	} else {
		gateway := suffix[gatewayAt : suffixBytes-1]
		if bytes.Equal(gateway, w.suffix[gatewayAt:suffixBytes-1]) {
			flags |= sameGateway
			gateway = nil
		}
		time := binary.BigEndian.Uint64(suffix)
		w.data = append(w.data, flags)
		w.data = binary.AppendVarint(w.data, int64(time-binary.BigEndian.Uint64(w.suffix[:])))
		w.data = binary.AppendVarint(w.data, int64(binary.BigEndian.Uint64(suffix[8:])-time))
		w.data = append(w.data, gateway...)
		copy(w.suffix[:], suffix)
	}
	w.data = binary.AppendUvarint(w.data, uint64(len(row)))
	w.data = append(w.data, row...)
}

// seal returns the binary form of a chunk with the versions that have been added.
func (w *versionWriter) seal(k *chunk) []byte {
	head := len(k.from) + len(k.to) + len(k.blocks.first) + len(k.blocks.last) + len(k.blocks.data) + 96
	data := make([]byte, 1, head+s2.MaxEncodedLen(len(w.data)))
	data = codec.Append(data, (*chunkHead)(k))
	if k.compressed {
		data = data[:len(data)+len(s2.Encode(data[len(data):cap(data)], w.data))]
	} else {
		data = append(data, w.data...)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// chunkHead is a chunk but for its versions.
type chunkHead chunk

func (k *chunkHead) Code(c *codec.Coder) {
	c.Bytes(&k.from)
	c.Bytes(&k.to)
	var flags uint8
	if k.compressed {
		flags |= compressedChunk
	}
	if len(k.blocks.data) > 0 {
		flags |= chunkWithBlocks
	}
	codec.Uint(c, &flags)
	k.compressed = flags&compressedChunk != 0
	codec.Uint(c, &k.since.Time)
	c.Bool(&k.since.ListsOld)
	if flags&chunkWithBlocks != 0 {
		k.blocks.Code(c)
	}
}

func (k *chunk) encode() []byte {
	var w versionWriter
	k.blocks = storedBlocks{}
	for _, v := range k.versions {
		w.add(v.key, v.row)
	}
	return w.seal(k)
}

// plainChunk is a chunk in the earlier form.
type plainChunk chunk

func (k *plainChunk) Code(c *codec.Coder) {
	c.Bytes(&k.from)
	c.Bytes(&k.to)
	codec.Slice(c, &k.versions, func(v *storedVersion, c *codec.Coder) {
		c.Bytes(&v.key)
		c.Bytes(&v.row)
	})
}

// chunkReader has the memory of a decoded chunk, which lasts until it reads the next.
type chunkReader struct {
	chunk
	intact []intactBlock // in order

	unpacked, keys, entries []byte
	overlay, inBlock        []storedVersion
}

func decodeChunk(data []byte, within base.Span) (*chunk, error) {
	return new(chunkReader).read(data, within)
}

func (r *chunkReader) read(data []byte, within base.Span) (*chunk, error) {
	n := len(data) - crc32.Size
	if n <= 0 || crc32.Checksum(data[:n], castagnoli) != binary.LittleEndian.Uint32(data[n:]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrBadChunk)
	}
	k := &r.chunk
	isBound := func(b []byte) bool { return isVersion(b) || len(b) > 0 && b[len(b)-1] == isBare }
	r.intact = r.intact[:0]
	if !r.parse(data[:n]) || !isBound(k.from) || !isBound(k.to) || compare(k.from, k.to) > 0 || !r.mergeBlocks() {
		return nil, fmt.Errorf("%w: malformed", ErrBadChunk)
	}
	if lower, upper := bounds(within); compare(k.from, lower) < 0 || compare(k.to, upper) > 0 {
		return nil, fmt.Errorf("%w: outside %v", ErrBadChunk, within)
	}
	for i, v := range k.versions {
		inOrder := i > 0 && compare(k.versions[i-1].key, v.key) < 0 || i == 0 && compare(k.from, v.key) <= 0
		if !isVersion(v.key) || !inOrder || i == len(k.versions)-1 && compare(v.key, k.to) >= 0 {
			return nil, fmt.Errorf("%w: versions out of order", ErrBadChunk)
		}
	}
	return k, nil
}

func (r *chunkReader) parse(data []byte) (ok bool) {
	if data[0] != 0 {
		r.chunk = chunk{}
		return codec.Decode(data, (*plainChunk)(&r.chunk)) == nil
	}
	r.chunk = chunk{versions: r.versions[:0]}
	var c codec.Coder
	c.Borrow(data[1:])
	(*chunkHead)(&r.chunk).Code(&c)
	if c.Err() != nil || !r.compressed {
		return c.Err() == nil && r.parseVersions(&cutter{rest: c.Rest()})
	}
	size, err := s2.DecodedLen(c.Rest())
	if err != nil || size > maxChunkBytes {
		return false
	}
	r.unpacked, err = s2.Decode(r.unpacked[:cap(r.unpacked)], c.Rest())
	return err == nil && r.parseVersions(&cutter{rest: r.unpacked})
}

func (r *chunkReader) parseVersions(in *cutter) (ok bool) {
	var prefix []byte
	var suffix [suffixBytes]byte
	keys := r.keys[:0] // if it moves as it grows, earlier versions keep the old one
	for len(in.rest) > 0 && !in.failed {
		shared := in.uvarint()
		if shared > uint64(len(prefix)) {
			return false
		}
		start := len(keys)
		keys = append(append(keys, prefix[:shared]...), in.take(in.uvarint())...)
		prefix = keys[start:]
		flags := in.take(1)
		if in.failed {
			return false
		}
		if flags[0] == isBare {
			if r.since.ListsOld {
				keys = appendSeek(keys, r.since.Time)
			}
			r.versions = append(r.versions, storedVersion{key: keys[start:]})
			continue
		}
		if flags[0]&sameTxn == 0 {
			time := binary.BigEndian.Uint64(suffix[:]) + uint64(in.varint())
			binary.BigEndian.PutUint64(suffix[:], time)
			binary.BigEndian.PutUint64(suffix[8:], time+uint64(in.varint()))
		}
		if flags[0]&(sameTxn|sameGateway) == 0 {
			copy(suffix[gatewayAt:], in.take(8))
		}
		suffix[suffixBytes-1] = flags[0] & lastByteMask
		keys = append(keys, suffix[:]...)
		r.versions = append(r.versions, storedVersion{keys[start:], in.take(in.uvarint()), flags[0]&removesVersion != 0})
	}
	r.keys = keys
	return !in.failed
}

// cutter takes fields from the front of some bytes.
type cutter struct {
	rest   []byte
	failed bool
}

func (c *cutter) take(n uint64) []byte {
	if n > uint64(len(c.rest)) {
		c.failed = true
		return nil
	}
	taken := c.rest[:n:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cutter) uvarint() uint64 {
	v, n := binary.Uvarint(c.rest)
	c.failed = c.failed || n <= 0
	c.rest = c.rest[max(n, 0):]
	return v
}

func (c *cutter) varint() int64 {
	v := c.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// CutChunk returns a part of a span's only chunk.
func CutChunk(data []byte, within, part base.Span) ([]byte, error) {
	k, err := decodeChunk(data, within)
	if err != nil {
		return nil, err
	}
	k.from, k.to = bounds(part)
	isOutside := func(v storedVersion) bool { return compare(v.key, k.from) < 0 || compare(v.key, k.to) >= 0 }
	k.versions = slices.DeleteFunc(k.versions, isOutside)
	return k.encode(), nil
}
