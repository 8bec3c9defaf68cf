package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"regionfast/internal/base/assert"
)

// The store writes its own tables, in Pebble's format of rows, which is LevelDB's with a byte before each value. They are
// plain: each key is there once, and is set. A writer that need allow for nothing else takes half the time.
//
//	entry   bytes shared with the key before | other bytes | value's bytes | those other bytes | kind (8 bytes) | value
//	block   entries | the offsets of those with a whole key | how many those are | compression | checksum
const (
	// A store of more than largeStoreCaches block caches writes blocks of twice blockBytes, which halves its indexes. With
	// narrow rows they then take about 4 KiB on the disk.
	blockBytes, largeStoreCaches = 4 << 10, 16
	// indexBlockBytes is small, since a look-up in a large store decompresses one.
	indexBlockBytes = 2 << 10
	wholeKeyEvery   = 16
	filterPolicy    = bloom.FilterPolicy(10)

	kindBytes = 8
	// sameRowFlag is in the byte before a value if the key before has the same prefix. sameRowOffset is in an offset if all
	// keys since the last such offset have.
	sameRowFlag, sameRowOffset = 0x20, 1 << 31

	notCompressed, snappyCompressed = 0, 1

	// plainProperty marks a table that tableReader can read.
	plainProperty  = "regionfast.plain.1"
	propertiesName = "rocksdb.properties"
	filterName     = "fullfilter.rocksdb.BuiltinBloomFilter"
	// freesProperty is how many bytes a table's removals will free.
	freesProperty = "regionfast.frees.1"

	writeBufferBytes = 64 << 10
)

// blockBuilder gathers the entries of a block.
type blockBuilder struct {
	data    []byte
	offsets []uint32
}

// addWhole adds an entry of a block that is not of rows.
func (b *blockBuilder) addWhole(key, value []byte) {
	b.offsets = append(b.offsets, uint32(len(b.data)))
	b.data = append(append(appendLengths(b.data, 0, len(key), len(value)), key...), value...)
}

func appendLengths(data []byte, shared, other, value int) []byte {
	if shared|other|value < 0x80 {
		return append(data, byte(shared), byte(other), byte(value))
	}
	for _, length := range [...]int{shared, other, value} {
		data = binary.AppendUvarint(data, uint64(length))
	}
	return data
}

// finish returns the block, which lasts until the next is begun.
func (b *blockBuilder) finish() []byte {
	data := b.data
	for _, offset := range b.offsets {
		data = binary.LittleEndian.AppendUint32(data, offset)
	}
	data = binary.LittleEndian.AppendUint32(data, uint32(len(b.offsets)))
	b.data, b.offsets = data[:0], b.offsets[:0]
	return data
}

// blockTimes is the properties of some blocks, in the order of blockTimesNames.
type blockTimes [2]sstable.BlockInterval

var blockTimesNames = [...]string{garbageProperty, timeProperty}

func (t *blockTimes) add(other blockTimes) {
	for i := range t {
		t[i].UnionWith(other[i])
	}
}

func appendInterval(buf []byte, times sstable.BlockInterval) []byte {
	if times.IsEmpty() {
		return buf
	}
	return binary.AppendUvarint(binary.AppendUvarint(buf, times.Lower), times.Upper-times.Lower)
}

// coarsened returns an interval that has all of some times, and that compresses well among those of other blocks. A time
// that is below a threshold moves away from the others, by up to a quarter of its distance from that.
func coarsened(times sstable.BlockInterval, threshold uint64) sstable.BlockInterval {
	if times.IsEmpty() || times.Lower >= threshold {
		return times
	}
	times.Lower = 0 // nobody looks for the blocks that are older than a time below the threshold
	if times.Upper < threshold {
		age := threshold - times.Upper
		dropped := max(bits.Len64(age)-3, 0)
		times.Upper = threshold - age>>dropped<<dropped
	}
	return times
}

func appendHandle(buf []byte, h block.Handle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buf, h.Offset), h.Length)
}

// indexPart is a block of the index.
type indexPart struct {
	blockBuilder
	lastKey []byte // with its kind
	entries int
	times   blockTimes
}

// add lists a block under a key, which has its kind.
func (p *indexPart) add(key []byte, h block.Handle, times blockTimes) {
	value := appendHandle(make([]byte, 0, 64), h)
	for id, interval := range times {
		if coded := appendInterval(make([]byte, 0, 20), interval); len(coded) > 0 {
			value = append(append(value, byte(id), byte(len(coded))), coded...)
		}
	}
	if p.entries%wholeKeyEvery == 0 {
		p.addWhole(key, value)
	} else {
		shared := sharedBytes(prefixOf(key[:len(key)-kindBytes]), prefixOf(p.lastKey[:len(p.lastKey)-kindBytes]))
		p.data = append(append(appendLengths(p.data, shared, len(key)-shared, len(value)), key[shared:]...), value...)
	}
	p.entries++
	p.lastKey = append(p.lastKey[:0], key...)
	p.times.add(times)
}

// tableWriter writes stored keys, in order, to a table of one keyspace. It keeps its first error for finish.
type tableWriter struct {
	file     vfs.File
	space    keyspace
	err      error
	buffered []byte
	size     int // with what is buffered

	blockBytes int
	threshold  uint64 // the store's

	rows       blockBuilder
	copied     block.Handle // in place of those, a block that addBlock has written and the index lacks
	untilWhole int          // how many more entries may share bytes
	sameRow    bool         // all keys since the last whole one have its prefix
	garbage    blockGarbage
	times      sstable.BlockInterval
	last       []byte // the last stored key

	index  []*indexPart
	filter pebble.FilterWriter
	key    []byte // scratch, which begins with the keyspace

	entries, blocks, keyBytes, valueBytes, frees uint64
}

func (s *Store) newTableWriter(file vfs.File, space keyspace) *tableWriter {
	w := &tableWriter{
		file: file, space: space, key: []byte(space), filter: filterPolicy.NewWriter(pebble.TableFilter),
		blockBytes: blockBytes, threshold: uint64(max(s.durableThreshold.Load(), 0)),
	}
	if s.flushedBytes.Load() > largeStoreCaches*s.cacheBytes {
		w.blockBytes *= 2
	}
	return w
}

// sharedBytes returns the length of what two keys both begin with.
func sharedBytes(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

var errOutOfOrder = errors.New("a table's keys are out of order")

// follow checks that a key may come next. It returns how much of its prefix the last key has, and whether that is all of both.
func (w *tableWriter) follow(stored []byte) (shared int, sameRow bool) {
	prefix, lastPrefix := prefixOf(stored), prefixOf(w.last)
	shared = sharedBytes(prefix, lastPrefix) // Pebble's readers count on no more being shared
	sameRow = shared == len(prefix) && shared == len(lastPrefix)
	if sameRow && bytes.Compare(stored[shared:], w.last[shared:]) <= 0 ||
		shared < len(lastPrefix) && (shared == len(prefix) || prefix[shared] < lastPrefix[shared]) {
		w.err = cmp.Or(w.err, errOutOfOrder)
	}
	return shared, sameRow
}

// addBlock takes a block of another table of the bottom, with its entries.
func (w *tableWriter) addBlock(b intactBlock, versions []storedVersion) {
	assert.That(w.space == bottom, "a block of the bottom is written to a run")
	if _, sameRow := w.follow(versions[0].key); sameRow != b.continues {
		for _, v := range versions {
			w.add(v.key, isSet, v.row)
		}
		return
	}
	if w.entries > 0 {
		w.finishBlock(versions[0].key)
	}
	w.copied = block.Handle{Offset: uint64(w.size), Length: uint64(len(b.data) - block.TrailerLen)}
	w.buffered = append(w.buffered, b.data...)
	w.wrote(w.copied)
	for _, v := range versions {
		_, sameRow := w.follow(v.key)
		w.note(v.key, isSet, v.row, sameRow)
	}
}

// add takes isSet, or in a run also isRemoval.
func (w *tableWriter) add(stored []byte, kind byte, value []byte) {
	shared, sameRow := w.follow(stored)
	filled := len(w.rows.data)
	if w.copied.Length > 0 || filled >= w.blockBytes*9/10 && filled+len(stored)+len(value) > w.blockBytes-64 {
		w.finishBlock(stored)
	}

	valueBytes := 1 + min(len(w.space), 1) + len(value)
	data := w.rows.data
	w.sameRow = w.sameRow && sameRow
	if w.untilWhole == 0 {
		offset := uint32(len(data))
		if w.sameRow {
			offset |= sameRowOffset
		}
		w.rows.offsets = append(w.rows.offsets, offset)
		w.untilWhole, w.sameRow, shared = wholeKeyEvery, true, 0
		data = append(appendLengths(data, 0, len(w.space)+len(stored)+kindBytes, valueBytes), w.space...)
	} else {
		data = appendLengths(data, len(w.space)+shared, len(stored)-shared+kindBytes, valueBytes)
	}
	w.untilWhole--
	var flags byte
	if sameRow {
		flags = sameRowFlag
	}
	data = append(appendSetKind(append(data, stored[shared:]...)), flags)
	if w.space != bottom {
		data = append(data, kind)
	}
	w.rows.data = append(data, value...)

	w.note(stored, kind, value, sameRow)
}

func appendSetKind(key []byte) []byte {
	return binary.LittleEndian.AppendUint64(key, uint64(pebble.InternalKeyKindSet))
}

// note counts an entry in the filter, and in the properties of its block and of the table. It becomes the last.
func (w *tableWriter) note(stored []byte, kind byte, value []byte, sameRow bool) {
	if !sameRow {
		w.key = append(w.key[:len(w.space)], prefixOf(stored)...)
		w.filter.AddKey(w.key)
	}
	w.entries++
	w.keyBytes += uint64(len(w.space) + len(stored) + kindBytes)
	w.valueBytes += uint64(len(value))
	if kind == isRemoval {
		frees, _ := binary.Uvarint(value)
		w.frees += frees
	}
	if isVersion(stored) {
		w.times.UnionWith(instant(timeOf(stored)))
		if kind == isSet {
			w.garbage.note(stored, w.last, sameRow)
		}
	}
	w.last = append(w.last[:0], stored...)
}

// finishBlock writes the rows so far. next is the stored key that follows them, or nil.
func (w *tableWriter) finishBlock(next []byte) {
	if n := len(w.index); n == 0 || len(w.index[n-1].data) >= indexBlockBytes && w.index[n-1].entries >= wholeKeyEvery {
		w.index = append(w.index, new(indexPart))
	}
	part := w.index[len(w.index)-1]
	key := w.key[:len(w.space)]
	if next == nil {
		key = append(key, w.last...)
	} else {
		key = comparer.Separator(key, w.last, next)
	}
	w.key = appendSetKind(key)
	times := blockTimes{w.garbage.dueIfWorthAVisit(), coarsened(w.times, w.threshold)}
	handle := w.copied
	if handle.Length == 0 {
		handle = w.writeBlock(w.rows.finish(), snappyCompressed)
	}
	part.add(w.key, handle, times)
	w.copied = block.Handle{}
	w.blocks++
	w.untilWhole, w.sameRow, w.garbage, w.times = 0, false, blockGarbage{}, sstable.BlockInterval{}
}

// writeBlock compresses a block only if that saves an eighth.
func (w *tableWriter) writeBlock(data []byte, compression byte) block.Handle {
	start := len(w.buffered)
	out := slices.Grow(w.buffered, s2.MaxEncodedLen(len(data))+block.TrailerLen)
	if compression == snappyCompressed {
		out = out[:start+len(s2.EncodeSnappy(out[start:cap(out)], data))]
	}
	if compression == notCompressed || len(out)-start > len(data)-len(data)/8 {
		out = append(out[:start], data...)
		compression = notCompressed
	}
	handle := block.Handle{Offset: uint64(w.size), Length: uint64(len(out) - start)}
	out = append(out, compression)
	w.buffered = binary.LittleEndian.AppendUint32(out, blockChecksum(out[start:]))
	w.wrote(handle)
	return handle
}

// wrote follows each block that has been buffered.
func (w *tableWriter) wrote(h block.Handle) {
	w.size = int(endOf(h))
	if len(w.buffered) >= writeBufferBytes {
		w.writeBuffered()
	}
}

func (w *tableWriter) writeBuffered() {
	if w.err == nil {
		_, w.err = w.file.Write(w.buffered)
	}
	w.buffered = w.buffered[:0]
}

// finish writes the rest of the table, which must have a key, and syncs and closes its file.
func (w *tableWriter) finish() error {
	w.finishBlock(nil)
	filter := w.writeBlock(w.filter.Finish(nil), notCompressed)
	whole := w.index[0]
	if len(w.index) > 1 {
		whole = new(indexPart)
		for _, part := range w.index {
			whole.add(part.lastKey, w.writeBlock(part.finish(), snappyCompressed), part.times)
		}
	}
	index := w.writeBlock(whole.finish(), snappyCompressed)
	properties := w.writeBlock(w.properties(filter, index, whole.times), notCompressed)
	var meta blockBuilder
	meta.addWhole([]byte(filterName), appendHandle(nil, filter))
	meta.addWhole([]byte(propertiesName), appendHandle(nil, properties))
	handles := appendHandle(appendHandle(make([]byte, 0, handlesBytes), w.writeBlock(meta.finish(), notCompressed)), index)

	w.buffered = append(append(w.buffered, byte(block.ChecksumTypeCRC32c)), handles[:handlesBytes]...)
	w.buffered = append(binary.LittleEndian.AppendUint32(w.buffered, rowsFormat), tableMagic...)
	w.writeBuffered()
	if w.err == nil {
		w.err = w.file.Sync()
	}
	return errors.Join(w.err, w.file.Close())
}

func (w *tableWriter) properties(filter, index block.Handle, times blockTimes) []byte {
	number := func(n uint64) []byte { return binary.AppendUvarint(nil, n) }
	const twoLevels = 2
	var indexType uint32
	all := map[string][]byte{
		plainProperty:             nil,
		freesProperty:             number(w.frees),
		"rocksdb.comparator":      []byte(comparer.Name),
		"rocksdb.compression":     []byte("Snappy"),
		"rocksdb.data.size":       number(filter.Offset),
		"rocksdb.filter.policy":   []byte(filterPolicy.Name()),
		"rocksdb.filter.size":     number(filter.Length),
		"rocksdb.index.size":      number(endOf(index) - endOf(filter)),
		"rocksdb.num.data.blocks": number(w.blocks),
		"rocksdb.num.entries":     number(w.entries),
		"rocksdb.raw.key.size":    number(w.keyBytes),
		"rocksdb.raw.value.size":  number(w.valueBytes),
	}
	if len(w.index) > 1 {
		indexType = twoLevels
		all["rocksdb.index.partitions"] = number(uint64(len(w.index)))
	}
	all["rocksdb.block.based.table.index.type"] = binary.LittleEndian.AppendUint32(nil, indexType)
	for id, name := range blockTimesNames {
		all[name] = appendInterval([]byte{byte(id)}, times[id])
	}
	var b blockBuilder
	for _, name := range slices.Sorted(maps.Keys(all)) {
		b.addWhole([]byte(name), all[name])
	}
	return b.finish()
}
