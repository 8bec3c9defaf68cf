package session

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/feed"
)

// uncertain is a cluster whose time passes only with commits. A reading of it may be ahead of the next commit, as a
// gateway's is after a loss of the network. Here that comes from rounding up to a tick.
type uncertain struct{ *memkv.DB }

func (u uncertain) AwaitPast(ctx context.Context, t base.Timestamp) error {
	for {
		if now, err := kv.Now(ctx, u.DB); err != nil || now > t {
			return err
		}
		err := kv.Update(ctx, u.DB, func(txn kv.Txn) error {
			txn.Put("\x02tick", []byte{})
			return nil
		})
		if err != nil {
			return err
		}
	}
}

func TestAnLSNIsBeforeTheSessionsNextCommit(t *testing.T) {
	db := uncertain{memkv.New()}
	c := connect(t, newEngine(t, db, db))
	c.must("CREATE TABLE t (id int PRIMARY KEY)")
	answer := c.ask("SELECT pg_current_wal_lsn()")
	lsn, err := feed.ParseLSN(answer[:len(answer)-len("; SELECT 1")])
	if err != nil {
		t.Fatal(answer, err)
	}
	c.must("INSERT INTO t VALUES (1)")
	rows := scanAll(db, base.Span{Start: kv.FirstTableKey, End: base.MaxKey})
	if len(rows) != 1 || rows[0].Written <= lsn {
		t.Errorf("the LSN is %d, and the next commit has %+v", lsn, rows)
	}
}

func TestTheMomentOfAsOfIsBeforeLaterCommits(t *testing.T) {
	db := uncertain{memkv.New()}
	engine := newEngine(t, db, db)
	reader, writer := connect(t, engine), connect(t, engine)
	writer.must("CREATE TABLE t (id int PRIMARY KEY)")
	reader.must("SET regionfast.as_of = '0/40'")
	writer.must("INSERT INTO t VALUES (1)")
	if got := reader.ask("SELECT count(*) FROM t"); got != "0; SELECT 1" {
		t.Errorf("it reads %s", got)
	}
}
