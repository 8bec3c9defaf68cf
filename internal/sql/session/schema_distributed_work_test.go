package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
)

// helpers runs the remote tasks for every other node on one engine. It loses the answers to some.
type helpers struct {
	Peers
	engine     *Engine
	losesEvery int64
	done       atomic.Int64
}

func (*helpers) Tell(context.Context, CatalogNews) {}

func (*helpers) Muster(context.Context, ordering.Muster) []string { return nil }

func (*helpers) Identify(context.Context, base.NodeID, []monitor.Party) []monitor.Activity {
	return nil
}

func (*helpers) Survey(context.Context, monitor.Topic) ([]monitor.Report, []base.NodeID) {
	return nil, nil
}

func (h *helpers) Send(ctx context.Context, _ base.NodeID, task RemoteTask) (int64, error) {
	var received RemoteTask
	sent, _ := json.Marshal(task)
	if err := json.Unmarshal(sent, &received); err != nil {
		return 0, err
	}
	rows, err := h.engine.RunRemoteTask(ctx, received)
	if err == nil && h.done.Add(1)%h.losesEvery == 0 {
		return 0, errors.New("the node has died")
	}
	return rows, err
}

func TestWorkThatNodesShareIsRightEvenIfSomeIsDoneTwice(t *testing.T) {
	for _, change := range []string{
		"CREATE UNIQUE INDEX ON t (v)", "CREATE UNIQUE INDEX CONCURRENTLY ON t (v)", "CREATE INDEX ON t (a)",
		"ALTER TABLE t ADD PRIMARY KEY (v)", "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p",
	} {
		for _, last := range []string{"0, 0, 0", "0, 0, 1", "1, 1, 1", "0, 9, NULL"} {
			for _, losesEvery := range []int64{1, 3, 1000} {
				faketime.Test(t, func(t *testing.T) { shareWork(t, change, last, losesEvery) })
			}
		}
	}
}

func shareWork(t *testing.T, change, lastRow string, losesEvery int64) {
	setup := fmt.Sprintf(`CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(0, 4);
		CREATE TABLE t (id int, a int, v int); CREATE INDEX ON t (id);
		INSERT INTO t SELECT i, i %% 5, i FROM generate_series(1, 60) i; INSERT INTO t VALUES (%s)`, lastRow)
	plain, _ := open(t, setup)
	other, db := open(t, setup)
	db.Advance(restsAfter + time.Second)
	c, _ := loader(t, db)
	peers := &helpers{engine: other.engine, losesEvery: losesEvery}
	c.engine.config.Peers = peers
	c.engine.loadSizes.shareBytes = 0
	splitEvery(t, db, committed(t, db, "t").Primary.Span(), 7)

	c.expect(change, plain.ask("%s", change))
	const all = "SELECT * FROM t ORDER BY id + 0, v + 0"
	c.expect(all, plain.ask(all))
	checkIndexes(c, db, "t")
	checkNothingIsLeft(c, db)
	if t.Failed() || peers.done.Load() == 0 && lastRow == "0, 0, 0" {
		t.Fatalf("%s with the row (%s), after %d tasks of which 1 in %d was lost", change, lastRow, peers.done.Load(),
			losesEvery)
	}
}

func splitEvery(t *testing.T, db *memkv.DB, span base.Span, rows int) {
	for i, pair := range scanAll(db, span) {
		if i%rows == 0 && db.Split(t.Context(), []base.Key{pair.Key}) != nil {
			t.Fatal("the table cannot be split")
		}
	}
}
