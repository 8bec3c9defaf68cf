package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/klauspost/compress/s2"

	"regionfast/internal/base/codec"
)

// Nearly all of a large range is in the bottom. So a whole export sends the bottom's blocks as they are on the disk, and
// beside them, as rows, what the runs and the arenas have to add or to remove:
//
//	a chunk   [from ------------------------------------------ to)
//	rows              +k               -k       +k
//	blocks  [========][=========][=========][=========][==========]    of one table; what is outside does not count
//
// The sender then decompresses nothing of the bottom. A Filling writes a block as it has come, unless a row or a bound
// falls within it. See journal/rebuilding.md.

const (
	// Blocks are a quarter larger than packed rows, and one may be sent twice. So they are for a flow whose chunks have
	// reached leastBlockChunk, and until those fall below a quarter of that. A slower flow is short of bandwidth, not of CPU.
	leastBlockChunk = 32 << 10
	// maxSentBlock ends the sending of blocks. Rows that are so wide cost little either way.
	maxSentBlock = 32 << 10
	// rowBytesPerStored is about how much more a block's versions take before they are compressed.
	rowBytesPerStored = 2
)

// storedBlocks is some neighbouring blocks of a table of the bottom.
type storedBlocks struct {
	first, last []byte // the stored keys between which, inclusive, the store still has the table's entries
	data        []byte // for each block its length, and then the block with its trailer
}

func (b *storedBlocks) Code(c *codec.Coder) {
	c.Bytes(&b.first)
	c.Bytes(&b.last)
	c.Bytes(&b.data)
}

// blockStream is a fileStream that leaves the bottom in its blocks.
type blockStream struct {
	runs   *fileStream // with their removals
	bottom *input      // only its tables' indexes are read; the innermost is at the next block to send
}

// newBlockStream returns nil if tombstones lie over some of the keys.
func newBlockStream(set *fileSet, keys keyRange) *blockStream {
	in := set.store.newInput(set, set.levels, bottom, keys)
	if len(in.cleared.overlapping(keys.lower, keys.upper)) > 0 {
		return nil
	}
	return &blockStream{runs: newRunStream(set, keys), bottom: in}
}

func (s *blockStream) close() {
	_ = closeAll(append(s.runs.inputs, s.bottom)) // each chunk has looked for errors
}

// gather is chunk.gather. It reports false if the rest of the keys must be read in another way.
func (s *blockStream) gather(k *chunk, w *versionWriter, arenas *iterator, maxBytes int) bool {
	w.reset()
	in := s.bottom
	hasBlock := in.table != nil || in.beginTable() && s.nextBlock()
	if in.err != nil || compare(in.plainTo, in.keys.upper) < 0 {
		return false
	}
	if len(in.tables) > 0 {
		k.to = bytes.Clone(in.tables[0].Smallest.UserKey)
	}
	rows := &streamedKeys{files: s.runs, arenas: arenas}
	hasRow := rows.First()
	rowBytes := 0
	// addRowsBelow reports false if it has ended the chunk sooner.
	addRowsBelow := func(end []byte) bool {
		for ; hasRow && compare(rows.Key(), end) < 0; hasRow = rows.Next() {
			row, _ := rows.ValueAndErr() // which is in memory
			rowBytes += len(rows.Key()) + len(row) + versionOverhead
			if rowBytes > maxBytes && len(w.data) > 0 {
				k.to = bytes.Clone(rows.Key())
				return false
			}
			w.addOrRemove(rows.Key(), row, rows.isRemoval())
		}
		return true
	}
	var end []byte
	for hasBlock {
		if !s.addBlock(w) {
			return false
		}
		k.blocks = storedBlocks{in.firstOfTable, in.lastKey, w.blocks}
		end = appendSuccessor(end[:0], in.table.index().userKey())
		if compare(end, in.lastKey) > 0 || compare(end, k.to) >= 0 {
			break
		}
		if !addRowsBelow(end) {
			return true // the next chunk begins with the same block
		}
		hasBlock = s.nextBlock()
		if hasBlock && rowBytes+rowBytesPerStored*len(w.blocks) > maxBytes {
			k.to = end
			return true
		}
	}
	if addRowsBelow(k.to) {
		in.closeTable()
	}
	return in.err == nil
}

func (s *blockStream) nextBlock() bool {
	found, err := s.bottom.table.nextAt(len(s.bottom.table.levels) - 2)
	s.bottom.fail(err)
	if !found {
		s.bottom.closeTable()
	}
	return found
}

func (s *blockStream) addBlock(w *versionWriter) bool {
	t := s.bottom.table
	handle := t.index().handle()
	if handle.Length > maxSentBlock {
		return false
	}
	data, err := t.readStored(handle)
	s.bottom.fail(err)
	w.blocks = append(binary.AppendUvarint(w.blocks, uint64(len(data))), data...)
	return err == nil
}

// appendSuccessor appends the lowest bound of a chunk that is above a version, or that is not below a prefix.
func appendSuccessor(buf, stored []byte) []byte {
	buf = append(buf, stored...)
	last := len(buf) - 1
	if buf[last] == isBare {
		return buf
	} else if buf[last] < isTrail {
		buf[last]++
		return buf
	}
	buf[last] = isRow
	for i := last - 1; i > last-suffixBytes; i-- {
		buf[i]++
		if buf[i] != 0 {
			return buf
		}
	}
	return append(buf[:last+1-suffixBytes], isBare)
}

// intactBlock is a block whose entries are exactly some neighbouring versions of a chunk.
type intactBlock struct {
	data       []byte // with its trailer
	first, end int    // in the chunk's versions
	continues  bool   // it says that the entry before it is of the same row
}

// mergeBlocks lays the versions that have been parsed over the chunk's blocks.
func (r *chunkReader) mergeBlocks() (ok bool) {
	r.versions, r.overlay = r.overlay[:0], r.versions
	r.entries = r.entries[:0]
	overlay := r.overlay
	takeOverlay := func() {
		if !overlay[0].removed {
			r.versions = append(r.versions, overlay[0])
		}
		overlay = overlay[1:]
	}
	lower := higher(r.from, r.blocks.first)
	isInside := func(key []byte) bool {
		return compare(key, lower) >= 0 && compare(key, r.to) < 0 && compare(key, r.blocks.last) <= 0
	}
	for in := (cutter{rest: r.blocks.data}); len(in.rest) > 0; {
		data := in.take(in.uvarint())
		stored, continues := r.parseBlock(data)
		if len(stored) == 0 {
			return false
		}
		first, last := stored[0].key, stored[len(stored)-1].key
		for len(overlay) > 0 && compare(overlay[0].key, first) < 0 {
			takeOverlay()
		}
		whole := isInside(first) && isInside(last)
		if whole && (len(overlay) == 0 || compare(last, overlay[0].key) < 0) {
			r.intact = append(r.intact, intactBlock{data, len(r.versions), len(r.versions) + len(stored), continues})
			r.versions = append(r.versions, stored...)
			continue
		}
		for _, v := range stored {
			replaced := false
			for len(overlay) > 0 && compare(overlay[0].key, v.key) <= 0 {
				replaced = bytes.Equal(overlay[0].key, v.key)
				takeOverlay()
			}
			if !replaced && (whole || isInside(v.key)) {
				r.versions = append(r.versions, v)
			}
		}
	}
	for len(overlay) > 0 {
		takeOverlay()
	}
	return true
}

// parseBlock returns a block's entries, or none if it is malformed. The list lasts until the next call, and its keys and
// rows until the next chunk.
func (r *chunkReader) parseBlock(data []byte) (_ []storedVersion, continues bool) {
	n := len(data) - block.TrailerLen
	if n < 0 || !passesChecksum(data) {
		return nil, false
	}
	plain := data[:n]
	if data[n] == snappyCompressed {
		size, err := s2.DecodedLen(plain)
		if err != nil || size > maxChunkBytes {
			return nil, false
		}
		start := len(r.entries)
		r.entries = slices.Grow(r.entries, size)[:start+size] // if it moves, earlier rows keep the old one
		if plain, err = s2.Decode(r.entries[start:], plain); err != nil {
			return nil, false
		}
	}
	if len(plain) < 4 {
		return nil, false
	}
	in := cutter{rest: plain}
	offsetBytes := 4 * (uint64(binary.LittleEndian.Uint32(plain[len(plain)-4:])) + 1)
	in.rest = in.take(uint64(len(plain)) - offsetBytes)
	stored, keys := r.inBlock[:0], r.keys
	var key []byte
	for len(in.rest) > 0 {
		shared, other, valueBytes := in.uvarint(), in.uvarint(), in.uvarint()
		own, value := in.take(other), in.take(valueBytes)
		if in.failed || shared > uint64(len(key)) || other < kindBytes || len(value) == 0 {
			return nil, false
		}
		if key == nil {
			continues = value[0]&sameRowFlag != 0
		}
		start := len(keys)
		keys = append(append(keys, key[:shared]...), own[:other-kindBytes]...)
		key = keys[start:]
		stored = append(stored, storedVersion{key: key, row: value[1:]})
	}
	r.inBlock, r.keys = stored, keys
	return stored, continues
}
