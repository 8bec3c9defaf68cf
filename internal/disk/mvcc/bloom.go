package mvcc

import "encoding/binary"

// A look-up asks a Bloom filter in each run, and would wait for memory at one after another. All of a key's bits are in
// one line, but Pebble does not say which. So the store works that out, and has the lines fetched together. Only speed
// rests on this. A filter is in RocksDB's old format:
//
//	lines of 64 bytes | how many bits a key sets | how many lines there are (4 bytes)

// lineOf returns the line that a filter has for a key, or nil if the filter is.
func lineOf(filter, key []byte) *[lineBytes]byte {
	lines := uint32(len(filter) / lineBytes)
	if lines == 0 {
		return nil
	}
	return (*[lineBytes]byte)(filter[int(filterHash(key)%lines)*lineBytes:])
}

// filterHash is LevelDB's hash, with the signed last bytes that the format has kept.
func filterHash(key []byte) uint32 {
	const seed, factor = 0xbc9f1d34, 0xc6a4a793
	hash := seed ^ uint32(len(key))*factor
	for ; len(key) >= 4; key = key[4:] {
		hash = (hash + binary.LittleEndian.Uint32(key)) * factor
		hash ^= hash >> 16
	}
	if len(key) == 0 {
		return hash
	}
	for i, b := range key {
		hash += uint32(int8(b)) << (8 * i)
	}
	hash *= factor
	return hash ^ hash>>24
}
