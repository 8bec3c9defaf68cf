package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/config"
)

// The new half of a split may go to another shard, which may read it in the very turn that opens it.
func TestAShardReadsWhatAnotherHasCommittedDuringItsTurn(t *testing.T) {
	rows, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "rows"})
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	store := &Store{cfg: &config.Config{Rows: rows}}
	parent, half := store.NewRows(), store.NewRows()
	defer parent.Reader.Close()
	defer half.Reader.Close()

	half.Get("another range's", 2)
	if err := rows.Flush(); err != nil {
		t.Fatal(err)
	}
	parent.Batch.Put("key", base.Version{Time: 1}, []byte("row"))
	parent.Commit()
	half.Commit()
	if row, _ := half.Get("key", 2); string(row) != "row" {
		t.Errorf("it reads %q", row)
	}
}
