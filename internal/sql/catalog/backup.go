package catalog

import (
	"context"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// This file is what backups need to know of the catalog.

// Unclaimed locks the catalog, and reports whether the cluster has never changed it.
func Unclaimed(ctx context.Context, txn kv.Txn) (bool, error) {
	ops := []kv.Op{{Kind: kv.Lock, Key: versionKey}}
	err := txn.Do(ctx, ops)
	return ops[0].Row == nil, err
}

// RestoreKey has a row while a restore is unfinished. That keeps schema changes out: a new table would get
// the keys of one that is being restored, and so its rows.
const RestoreKey base.Key = "\x02restore"

// RestoredKey names the backup that the cluster was restored from. It is written with that backup's catalog.
const RestoredKey = RestoreKey + "d"

// AsRestored returns what a restore writes for a row of a backup's catalog. at is the moment that is restored.
func AsRestored(key base.Key, row []byte, at base.Timestamp) ([]byte, error) {
	if key != versionKey {
		return row, nil
	}
	var c counters
	err := decode(row, &c)
	c.Inherited += at
	return encodeOver(row, c), err
}

// InheritedTime returns what must be added to the cluster's time, for it to follow on from that of a restored backup.
func (s *Snapshot) InheritedTime() base.Timestamp { return s.counters.Inherited }

// RestoringPrefix begins the name under which a table is filled from a backup.
const RestoringPrefix = "regionfast_restoring_"

// IsRestoring reports whether a table is being filled from a backup. No change feed has it until it gets its name. The
// command logs in as admin, so no other role can hide a table in this way.
func (t *Table) IsRestoring() bool {
	return strings.HasPrefix(t.Name, RestoringPrefix) && t.OwnerID() == OwnerRole
}

var errRestoring = sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "a restore into this cluster has not finished").
	WithHint("Let 'regionfast restore' finish, or run it again.")

// Dropped returns a table that has since lost its keys, or an index's. Those are discarded with all their
// versions, so a read from before can no longer be trusted. Temporary tables do not count.
// An index that was still pending does: it may have been committed in between, and the archive can lead to that moment.
func Dropped(before, after *Snapshot) *Table {
	for _, was := range All[*Table](before) {
		if was.Kind != Stored || strings.HasPrefix(Get[*Schema](before, was.Parent).Name, TempPrefix) {
			continue
		}
		now := Get[*Table](after, was.ID)
		if now == nil || now.Space != was.Space ||
			slices.ContainsFunc(was.storedIndexes(), func(x *Index) bool { return !now.Stores(x.Number) }) {
			return was
		}
	}
	return nil
}
