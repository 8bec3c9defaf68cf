package rowcache

import (
	"encoding/binary"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
)

// newestRows has the newest versions of the rows that were used lately, in memory that holds no pointers.
//
// It is two generations. A row that is used goes to the young one. When that is full it becomes the old one, and what
// was left in the old one is dropped. A hash is in at most one of the two, so no outdated copy can come to light.
type newestRows struct{ young, old generation }

type generation struct {
	offsets map[uint64]uint32 // in entries, by the hash of the key
	entries []byte
}

// entry is a header, then the key, and then the row. The header has the era, the version, and the two lengths.
type entry []byte

const (
	headerBytes = 8 + 24 + 2 + 2
	// indexBytes is what an entry takes in a map, at its emptiest.
	indexBytes = 40
	// maxEntryBytes keeps a wide row from pushing out a hundred others.
	maxEntryBytes = 4 << 10
)

var le = binary.LittleEndian

func (e entry) era() uint64 { return le.Uint64(e) }

func (e entry) version() base.Version {
	gateway := base.Process{Node: base.NodeID(le.Uint32(e[24:])), Incarnation: le.Uint32(e[28:])}
	txn := base.TxnID{Time: base.Timestamp(le.Uint64(e[16:])), Gateway: gateway}
	return base.Version{Time: base.Timestamp(le.Uint64(e[8:])), Txn: txn}
}

func (e entry) key() []byte { return e[headerBytes:][:le.Uint16(e[32:])] }

func (e entry) row() []byte { return e[headerBytes+len(e.key()):][:le.Uint16(e[34:])] }

func appendEntry(buf []byte, era uint64, key base.Key, v base.Version, row []byte) []byte {
	buf = le.AppendUint64(buf, era)
	buf = le.AppendUint64(buf, uint64(v.Time))
	buf = le.AppendUint64(buf, uint64(v.Txn.Time))
	buf = le.AppendUint32(buf, uint32(v.Txn.Gateway.Node))
	buf = le.AppendUint32(buf, v.Txn.Gateway.Incarnation)
	buf = le.AppendUint16(buf, uint16(len(key)))
	buf = le.AppendUint16(buf, uint16(len(row)))
	return append(append(buf, key...), row...)
}

// find returns the entry that has a hash, or nil. It may be another key's.
func (g *generation) find(hash uint64) entry {
	if offset, found := g.offsets[hash]; found {
		return g.entries[offset:]
	}
	return nil
}

func (g *generation) bytes() int { return len(g.entries) + indexBytes*len(g.offsets) }

// get returns a row that was set in an era. It is valid until the next call.
func (n *newestRows) get(hash, era uint64, key base.Key, limit int) (row []byte, v base.Version, found bool) {
	e := n.young.find(hash)
	isOld := e == nil
	if isOld {
		e = n.old.find(hash)
	}
	if e == nil || e.era() != era || string(e.key()) != string(key) {
		return nil, base.Version{}, false
	}
	if isOld {
		n.set(hash, era, key, e.version(), e.row(), limit)
	}
	return e.row(), e.version(), true
}

// set replaces what is known of a key. A deletion is not kept, as the store may drop it at any time.
func (n *newestRows) set(hash, era uint64, key base.Key, v base.Version, row []byte, limit int) {
	young := &n.young
	e := young.find(hash)
	if e == nil {
		delete(n.old.offsets, hash)
	}
	switch size := headerBytes + len(key) + len(row); {
	case row == nil || size > min(maxEntryBytes, limit/4):
		delete(young.offsets, hash)
	case e != nil && len(key)+len(row) <= len(e.key())+len(e.row()):
		appendEntry(e[:0], era, key, v, row)
	default:
		if young.offsets == nil {
			young.offsets = map[uint64]uint32{}
		}
		young.offsets[hash] = uint32(len(young.entries))
		young.entries = appendEntry(young.entries, era, key, v, row)
		if young.bytes() > limit/2 {
			n.age()
		}
	}
}

// age drops the old generation, and reuses its memory. That keeps its bytes until the next set.
func (n *newestRows) age() {
	probe.Hit("the cache of rows is full")
	n.young, n.old = n.old, n.young
	clear(n.young.offsets)
	n.young.entries = n.young.entries[:0]
}
