package catalog

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// KeysOfRows returns a kv.Catalog for a transaction that only asks whether some rows have changed. It accepts any schema
// change that leaves the rows of the transaction's tables under their keys.
func (p *Pin) KeysOfRows() kv.Catalog { return &keysOfRows{p, p.ReadAt()} }

type keysOfRows struct {
	pin    *Pin
	readAt base.Timestamp
}

func (k *keysOfRows) ReadAt() base.Timestamp { return k.readAt }

func (k *keysOfRows) Refresh(ctx context.Context, fence base.Timestamp) error {
	next, err := k.pin.store.CatchUp(ctx, fence)
	if err != nil {
		return err
	}
	for _, was := range k.pin.used {
		if was.Primary == nil {
			continue
		}
		is := Get[*Table](next.Snapshot, was.ID)
		if is == nil || is.Primary == nil || is.Primary.Span() != was.Primary.Span() || is.Primary.member != was.Primary.member {
			return ErrOutdated
		}
	}
	k.readAt = next.ReadAt
	return nil
}
