package heat

import (
	"time"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
)

// A key is hot from when a member reads another's uncommitted write of it, or a group is refused for it. The executor
// announces its hot keys, and gateways ship the transactions that come to one. A key that nobody has contended for in
// hotFor is forgotten. So one client that sends one transfer after another makes no row hot.

const (
	hotFor = 3 * time.Second
	// viewedFor is how long after they last met that members count as viewing a row. It is a few rounds of groups.
	viewedFor = 500 * time.Millisecond
	// maxHotKeys bounds an announcement. Gateways find any further hot keys by losing on them.
	maxHotKeys = 2048
)

// HotKeys is the keys for which an executor's members have lately contended. Its owner guards it.
type HotKeys struct{ keys btree.Map[base.Key, hotKey] }

// hotKey is when a key was last contended.
type hotKey struct {
	contendedAt time.Duration
	// The key is announced only while its members read it. Mere additions do better without groups, once no queue is
	// left.
	announceUntil time.Duration
}

// Len returns how many keys are hot.
func (h *HotKeys) Len() int { return h.keys.Len() }

// Has reports whether a key is hot. A long key is found only once it is Shortened.
func (h *HotKeys) Has(key base.Key) bool {
	_, hot := h.keys.Get(key)
	return hot
}

// IsViewed reports whether members that must see a key's row are contending for it.
func (h *HotKeys) IsViewed(key base.Key, now time.Duration) bool {
	k, _ := h.keys.Get(Shortened(key))
	return now < k.announceUntil-hotFor+viewedFor
}

// Note notes that a key is contended, and whether by one that has asked to see its row. It reports false if there is no
// room for the key.
func (h *HotKeys) Note(key base.Key, viewed bool, now time.Duration) bool {
	key = Shortened(key)
	k, known := h.keys.Get(key)
	if !known && h.keys.Len() >= maxHotKeys {
		return false
	}
	k.contendedAt = now
	if viewed {
		k.announceUntil = now + hotFor
	}
	h.keys.Set(key, k)
	return true
}

// Review forgets the keys that have cooled, and returns those to announce. A key stays hot while it is being recalled.
func (h *HotKeys) Review(now time.Duration, isRecalled func(base.Key) bool) (announced []base.Key) {
	for _, key := range h.keys.Keys() {
		recalled := isRecalled(key)
		if k, _ := h.keys.Get(key); now-k.contendedAt > hotFor && !recalled {
			h.keys.Delete(key)
		} else if now <= k.announceUntil || recalled && k.announceUntil >= k.contendedAt {
			announced = append(announced, key)
		}
	}
	return announced
}
