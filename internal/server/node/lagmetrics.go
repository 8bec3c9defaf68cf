package node

import (
	"context"
	"strings"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/server/backup"
)

// lagsTimeout bounds the read of the lags. In an outage a scrape goes without them.
const lagsTimeout = time.Second

// lags reports how far the slots, the archives and the backups are behind. A scrape needs no login, so it names none.
func (s scrape) lags(db kv.DB) {
	ctx, cancel := context.WithTimeout(context.Background(), lagsTimeout)
	defer cancel()
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	holds, err := retention.List(ctx, txn, "")
	if err != nil {
		return
	}
	now, _ := txn.Observed()
	for kind, prefix := range map[string]string{"slot": retention.SlotPrefix, "archive": retention.ArchivePrefix} {
		var longest time.Duration
		lost := 0
		for _, hold := range holds {
			switch {
			case !strings.HasPrefix(hold.Name, prefix):
			case hold.Lapsed(now):
				lost++
			default:
				longest = max(longest, now.Sub(hold.At))
			}
		}
		s.add(kind+"_lag_seconds", "How far the slowest "+kind+" is behind.", longest.Seconds())
		s.add(kind+"s_lapsed", "How many have fallen behind by more than regionfast.change_retention.", float64(lost))
	}
	if taken, err := backup.LastTaken(ctx, txn); err == nil {
		s.add("last_backup_timestamp_seconds", "The moment of the backup that finished last, or 0.",
			float64(taken.Unix()))
	}
}
