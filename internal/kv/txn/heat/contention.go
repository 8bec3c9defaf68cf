package heat

import (
	"sync"
	"time"

	"regionfast/internal/base"
)

// A speculative run on a row that others are using wastes a round, and its records hold up its other rows meanwhile.
// So a gateway remembers the keys on which runs have lately lost, and transactions that come to one of them are
// shipped to the executor, or take locks. Now and then it tries again, less often each time that it loses.
const (
	firstBackOff, lastBackOff = time.Second, 16 * time.Second
	// relapseWithin is how soon after the end of a back-off another loss doubles it.
	relapseWithin = 4 * time.Second
	// maxContendedKeys bounds the memory. When it is full it starts afresh, and the hot keys are back within a round.
	maxContendedKeys = 8192
	// maxContendedKeyBytes is how much of a key is remembered.
	maxContendedKeyBytes = 256
)

// Contention is the keys on which speculation has lately lost. Times are on the host's clock.
type Contention struct {
	mu   sync.RWMutex
	keys map[base.Key]backOff
}

type backOff struct {
	until  time.Duration
	length time.Duration // zero for a key that is only suspected
}

// Shortened returns as much of a key as is remembered.
func Shortened(key base.Key) base.Key { return key[:min(len(key), maxContendedKeyBytes)] }

// Has reports whether a run that comes to a key is to stop speculating.
func (c *Contention) Has(key base.Key, now time.Duration) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return now < c.keys[Shortened(key)].until
}

// Note counts a loss on a key. If the key is only suspected of having caused it, it takes two to back off.
func (c *Contention) Note(key base.Key, certain bool, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys == nil || len(c.keys) >= maxContendedKeys {
		c.keys = map[base.Key]backOff{}
	}
	key = Shortened(key)
	earlier, known := c.keys[key]
	var length time.Duration
	switch {
	case now < earlier.until:
		return // a run that began before the back-off did
	case known && now < earlier.until+relapseWithin:
		length = min(max(2*earlier.length, firstBackOff), lastBackOff)
	case certain:
		length = firstBackOff
	}
	c.keys[base.Key([]byte(key))] = backOff{until: now + length, length: length} // a copy, which pins no long key
}

// extend makes some keys count as contended until a time, at least.
func (c *Contention) extend(keys []base.Key, until time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys == nil || len(c.keys) >= maxContendedKeys {
		c.keys = map[base.Key]backOff{}
	}
	for _, key := range keys {
		entry := c.keys[key]
		entry.until = max(entry.until, until)
		c.keys[key] = entry
	}
}
