package memkv

import (
	"slices"

	"regionfast/internal/base"
)

// UnsafeRecoveries implements kv.Cluster.
func (db *DB) UnsafeRecoveries() uint64 { return db.recoveries.Load() }

// Waiver implements kv.Cluster.
func (db *DB) Waiver() uint64 { return db.waiver.Load() }

// ForgetCommits is LoseCommits for a range that keeps its majority.
func (db *DB) ForgetCommits(span base.Span, after base.Timestamp) {
	db.takeBack(span, after)
	db.waiver.Add(1)
}

// LoseCommits is an unsafe recovery, in which a span carries on from a replica that had nothing after a timestamp.
func (db *DB) LoseCommits(span base.Span, after base.Timestamp) {
	db.takeBack(span, after)
	db.recoveries.Add(1)
}

func (db *DB) takeBack(span base.Span, after base.Timestamp) {
	db.mu.Lock()
	defer db.mu.Unlock()
	keys, histories := db.rows.KeyValues()
	for i, key := range keys {
		if !span.Contains(key) {
			continue
		}
		if kept := slices.DeleteFunc(histories[i], func(v version) bool { return v.at > after }); len(kept) > 0 {
			db.rows.Set(key, kept)
		} else {
			db.rows.Delete(key)
		}
	}
}
