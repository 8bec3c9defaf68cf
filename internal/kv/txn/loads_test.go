package txn

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

func TestOnlyLoadsWaitForAStoreThatIsBehind(t *testing.T) {
	asked, behindFor := 0, 0
	c := New(t.Context(), Config{Host: host.Machine{}, Memory: 32 << 20, StoresBehind: func() bool {
		asked++
		return asked <= behindFor
	}})
	writing := func(bytes int) *Txn {
		txn := c.Begin(kv.Options{Began: base.LongAgo}).(*Txn)
		txn.Put("key", make([]byte, bytes))
		asked, behindFor = 0, 4
		return txn
	}
	if err := writing(100).awaitStores(t.Context()); err != nil || asked != 0 {
		t.Errorf("a payment asked %d times, and got %v", asked, err)
	}
	if err := writing(leastLoadBytes).awaitStores(t.Context()); err != nil || asked != behindFor+1 {
		t.Errorf("a load asked %d times, and got %v", asked, err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := writing(leastLoadBytes).Commit(cancelled); !errors.Is(err, context.Canceled) || c.heldLoads.Load() != 2 {
		t.Errorf("the commit of a cancelled load got %v, and %d loads have waited", err, c.heldLoads.Load())
	}
}
