package txn

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// holder counts its transactions' memory, and makes room by ending another transaction.
type holder struct {
	held   int64
	victim *Txn
}

func (h *holder) Took(bytes int64) { h.held += bytes }

func (h *holder) Party() base.Party { return base.Party{} }

func (h *holder) GiveWay() {}

func (h *holder) Reclaim(bytes, limit int64, used func() int64) bool {
	h.victim.Rollback()
	return used()+bytes <= limit
}

func TestAHolderMayMakeRoomForItsTransaction(t *testing.T) {
	c := New(t.Context(), Config{Memory: 32 << 20})
	write := func(h *holder, bytes int) *Txn {
		txn := c.Begin(kv.Options{Holder: h, Began: base.LongAgo}).(*Txn)
		txn.Put("key", make([]byte, bytes))
		if err := txn.account(); err != nil {
			t.Fatalf("a write of %d MiB got %v", bytes>>20, err)
		}
		return txn
	}
	var hog, other holder
	other.victim = write(&hog, 10<<20)
	write(&other, 1<<20)
	if hog.held != 0 || other.held != c.memory.Load() {
		t.Errorf("they are said to hold %d and %d bytes, of %d", hog.held, other.held, c.memory.Load())
	}
}
