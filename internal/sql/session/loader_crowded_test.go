package session

import (
	"context"
	"strings"
	"testing"

	"regionfast/internal/kv"
)

// crowdedDB has no memory for a client's rows, unless they come in blocks.
type crowdedDB struct {
	kv.DB
	refusals int
}

func (db *crowdedDB) Begin(options kv.Options) kv.FullTxn {
	txn := db.DB.Begin(options)
	if options.Guard == nil {
		return txn
	}
	return crowdedTxn{txn, db}
}

type crowdedTxn struct {
	kv.FullTxn
	db *crowdedDB
}

func (t crowdedTxn) Do(ctx context.Context, ops []kv.Op) error {
	if len(ops) > 10 {
		t.db.refusals++
		return kv.ErrOutOfMemory
	}
	return t.FullTxn.Do(ctx, ops)
}

func TestScatteredRowsGoInBlocksIfTheNodeHasNoMemoryForInserts(t *testing.T) {
	other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int)", "INSERT INTO t VALUES (-1, 0, 0)")
	other.must("SELECT regionfast.split_at('t', 100 * i) FROM generate_series(1, 1300) i")
	crowded := &crowdedDB{DB: db}
	e := newEngine(t, crowded, db)
	e.loadSizes = tinyLoads
	e.loadSizes.oneCommit, e.loadSizes.oneStatement = 1<<30, 1<<30
	var scattered strings.Builder
	for i := range 600 {
		scattered.WriteString(lines(200*i+50, 200*i+50))
	}
	if got := connect(t, e).copyIn("COPY t FROM STDIN", scattered.String()); got != "COPY 600" || crowded.refusals != 1 {
		t.Errorf("the COPY gave %q, after %d refusals", got, crowded.refusals)
	}
	other.expect("SELECT count(*) FROM t", "601; SELECT 1")
}
