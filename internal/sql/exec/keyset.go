package exec

import (
	"encoding/binary"
	"math/bits"

	"regionfast/internal/sql/types"
)

// keySet numbers the distinct tuples that it is shown.
type keySet struct {
	// Most keys are a small integer or two. Those are kept as words, which takes no allocation and one miss of the cache.
	short map[uint64]int
	long  map[string]int
	key   []byte
	bytes int
}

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
	s.bytes += cap(s.key) - before
	if err := c.Grow(cap(s.key) - before); err != nil {
		return err
	}
	return c.tick()
}

func (s *keySet) len() int { return len(s.short) + len(s.long) }

// word returns the present key behind a byte of 1, if that fits.
func (s *keySet) word() (word uint64, ok bool) {
	if len(s.key) >= 8 {
		return 0, false
	}
	word = 1
	for _, b := range s.key {
		word = word<<8 | uint64(b)
	}
	return word, true
}

func (s *keySet) find() (n int, found bool) {
	if word, ok := s.word(); ok {
		n, found = s.short[word]
	} else {
		n, found = s.long[string(s.key)]
	}
	return n, found
}

// all yields each key with its number, in no particular order.
func (s *keySet) all(yield func([]byte, int) bool) {
	for word, n := range s.short {
		if !yield(binary.BigEndian.AppendUint64(nil, word)[bits.LeadingZeros64(word)/8+1:], n) {
			return
		}
	}
	for key, n := range s.long {
		if !yield([]byte(key), n) {
			return
		}
	}
}

// add returns the number of the present key, and whether it is new.
func (s *keySet) add(c *Context) (n int, added bool, err error) {
	if n, ok := s.find(); ok {
		return n, false, nil
	}
	n = s.len()
	if word, ok := s.word(); ok {
		setNumber(&s.short, word, n)
	} else {
		setNumber(&s.long, string(s.key), n)
	}
	s.bytes += len(s.key) + 48
	return n, true, c.Grow(len(s.key) + 48)
}

func setNumber[K comparable](numbers *map[K]int, key K, n int) {
	if *numbers == nil {
		*numbers = map[K]int{}
	}
	(*numbers)[key] = n
}

// forWorker returns a set in which another goroutine can find this one's tuples. Neither may add any.
func (s *keySet) forWorker() keySet {
	const cacheLines = 128
	return keySet{short: s.short, long: s.long, key: make([]byte, 0, cacheLines)}
}

func (s *keySet) free(c *Context) { c.used -= int64(s.bytes) }
