package exec

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"regionfast/internal/sql/types"
)

// keySet numbers the distinct tuples that it is shown. It is a hash table with open addressing, and with no pointer in
// it for the collector to follow.
type keySet struct {
	keyList           // by number
	cells   []keyCell // a power of two of them, at most half in use
	key     []byte    // the present one
	bytes   int
}

type keyCell struct {
	word   keyWord // zero if the cell is free
	number int
}

// keyList holds keys end to end.
type keyList struct {
	data []byte
	ends []int
}

func (l *keyList) len() int { return len(l.ends) }

func (l *keyList) at(i int) []byte {
	if i == 0 {
		return l.data[:l.ends[0]]
	}
	return l.data[l.ends[i-1]:l.ends[i]]
}

func (l *keyList) push(key []byte) {
	l.data = append(l.data, key...)
	l.ends = append(l.ends, len(l.data))
}

// keyWord stands for a key. Most keys are a small integer or two, and their words hold them whole, behind a byte of 1.
// That of a longer key is its hash, with isHashed set.
type keyWord uint64

const isHashed keyWord = 1 << 63

// The seeds are random, so that no user can choose keys that collide.
var (
	keySeed  = maphash.MakeSeed()
	wordSeed = rand.Uint64()
)

func wordOf(key []byte) keyWord {
	if len(key) >= 8 {
		return keyWord(maphash.Bytes(keySeed, key)) | isHashed
	}
	word := keyWord(1)
	for _, b := range key {
		word = word<<8 | keyWord(b)
	}
	return word
}

// hash mixes as wyhash does.
func (w keyWord) hash() uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(w)^wordSeed, odd)
	high, low = bits.Mul64(high^low, odd)
	return high ^ low
}

// part says which of so many sets is to have the key. It goes by other bits of the hash than the cell does.
func (w keyWord) part(parts int) int { return int(w.hash() >> 48 * uint64(parts) >> 16) }

// encode makes the values of exprs the present key, and reports whether one is NULL.
func (s *keySet) encode(c *Context, exprs []*Expr) (hasNull bool, err error) {
	s.key = s.key[:0]
	for _, e := range exprs {
		v, err := e.Eval(c)
		if err != nil {
			return false, err
		}
		if err := s.extend(c, v); err != nil {
			return false, err
		}
		hasNull = hasNull || v.IsNull()
	}
	return hasNull, nil
}

func (s *keySet) encodeSlots(c *Context, slots []Slot) error {
	s.key = s.key[:0]
	for _, slot := range slots {
		if err := s.extend(c, c.slots[slot]); err != nil {
			return err
		}
	}
	return nil
}

// extend adds a value to the present key.
func (s *keySet) extend(c *Context, v types.Value) error {
	before := cap(s.key)
	s.key = types.AppendHashKey(s.key, v)
	if grown := cap(s.key) - before; grown > 0 {
		s.bytes += grown
		if err := c.Grow(grown); err != nil {
			return err
		}
	}
	if v.IsFlat() || v.Kind() == types.KindString {
		return c.step(v.ShallowSize())
	}
	return c.tick()
}

// cellOf returns the cell that has a key, or else the free one that is to get it.
func (s *keySet) cellOf(word keyWord, key []byte) *keyCell {
	mask := uint64(len(s.cells) - 1)
	for i := word.hash(); ; i++ {
		cell := &s.cells[i&mask]
		if cell.word == 0 || cell.word == word && (word < isHashed || string(s.at(cell.number)) == string(key)) {
			return cell
		}
	}
}

func (s *keySet) find() (n int, found bool) { return s.numberOf(wordOf(s.key), s.key) }

// numberOf is find for any key. Many goroutines may call it at once.
func (s *keySet) numberOf(word keyWord, key []byte) (n int, found bool) {
	if s.cells == nil {
		return 0, false
	}
	cell := s.cellOf(word, key)
	return cell.number, cell.word != 0
}

// add returns the number of the present key, and whether it is new.
func (s *keySet) add(c *Context) (n int, added bool, err error) {
	return s.addKey(c, wordOf(s.key), s.key)
}

// keyBytes is about what a key takes, apart from its own bytes.
const keyBytes = 56

func (s *keySet) addKey(c *Context, word keyWord, key []byte) (n int, added bool, err error) {
	if 2*s.len() >= len(s.cells) {
		s.makeRoomFor(max(2*s.len(), 4))
	}
	cell := s.cellOf(word, key)
	if cell.word != 0 {
		return cell.number, false, nil
	}
	*cell = keyCell{word, s.len()}
	s.push(key)
	s.bytes += len(key) + keyBytes
	return cell.number, true, c.Grow(len(key) + keyBytes)
}

func (s *keySet) makeRoomFor(keys int) {
	old := s.cells
	s.cells = make([]keyCell, 1<<bits.Len(uint(2*keys-1)))
	mask := uint64(len(s.cells) - 1)
	for _, cell := range old {
		if cell.word == 0 {
			continue
		}
		i := cell.word.hash()
		for s.cells[i&mask].word != 0 {
			i++
		}
		s.cells[i&mask] = cell
	}
}

// forWorker returns a set in which another goroutine can find this one's tuples. Neither may add any.
func (s *keySet) forWorker() keySet {
	const cacheLines = 128
	return keySet{keyList: s.keyList, cells: s.cells, key: make([]byte, 0, cacheLines)}
}

func (s *keySet) free(c *Context) { c.used -= int64(s.bytes) }
