package notify

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// isolated is a store that a test can cut off from its cluster.
type isolated struct {
	*memkv.DB
	cutOff atomic.Bool
}

type timelessTxn struct{ kv.FullTxn }

func (db *isolated) Begin(o kv.Options) kv.FullTxn {
	if db.cutOff.Load() {
		return timelessTxn{db.DB.Begin(o)}
	}
	return db.DB.Begin(o)
}

func (timelessTxn) Snapshot(context.Context, base.Timestamp) (base.Timestamp, error) {
	return 0, kv.ErrUnavailable
}

func TestAListenerIsDroppedWhileItsNodeIsStillCutOff(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		db := &isolated{DB: memkv.New()}
		l := NewHub(t.Context, db, db.DB, 1).NewListener()
		must(t, l.Subscribe(t.Context(), []Channel{channel}))
		l.Keep([]Channel{channel})
		for range 2 {
			time.Sleep(time.Second)
			db.cutOff.Store(true)
			time.Sleep(retention - 2*time.Second)
			must(t, l.Lost())
			db.cutOff.Store(false)
		}
		db.cutOff.Store(true)
		time.Sleep(4 * time.Second)
		if l.Lost() == nil {
			t.Error("it still waits")
		}
		l.Keep(nil)
		time.Sleep(time.Second) // for the polling to stop
	})
}
