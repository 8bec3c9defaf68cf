package session

import (
	"context"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sequence"
)

// exactDB lets every transaction choose the time of its commit, and notes the ticks of its draws.
type exactDB struct {
	*memkv.DB
	ticks *[]kv.Tick
}

type exactTxn struct {
	kv.FullTxn
	ticks *[]kv.Tick
}

func (db exactDB) Begin(o kv.Options) kv.FullTxn { return exactTxn{db.DB.Begin(o), db.ticks} }

func (exactTxn) ExactFrom(context.Context) (base.Timestamp, error) {
	return base.Timestamp(0).Add(50 * time.Millisecond), nil // some ticks ahead of the store's clock
}

func (t exactTxn) DrewInTick(_ base.Key, tick kv.Tick) { *t.ticks = append(*t.ticks, tick) }

// A commit would wait for that time. Until it is past, another node may draw a lower value.
func TestAnExactIDIsPastWhenItsFailedBatchIsAnswered(t *testing.T) {
	db := exactDB{memkv.New(), new([]kv.Tick)}
	cluster := waitedFor{db.DB, new(base.Timestamp)}
	e := NewEngine(Config{
		DB: db, Cluster: cluster, Node: 1, Memory: 64 << 20,
		Processes: func() []base.Process { return []base.Process{{Node: 1}} },
	})
	if err := e.lease.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := connect(t, e)
	c.ask("CREATE TABLE e (id bigserial PRIMARY KEY)")
	c.ask("INSERT INTO e DEFAULT VALUES")
	startSchedules(t, e)
	answer := c.ask("BEGIN; INSERT INTO e DEFAULT VALUES RETURNING id; SELECT 1/0; COMMIT")
	if len(*db.ticks) == 0 {
		t.Fatalf("%q followed no schedule", answer)
	}
	last := (*db.ticks)[len(*db.ticks)-1]
	if last.Exact == 0 || !strings.Contains(answer, "22012") || *cluster.until < last.Behind {
		t.Errorf("%q was answered after a wait until %d, with an id of %+v", answer, *cluster.until, last)
	}
}

// rollbackWatcher notes how far the cluster had been waited for when a transaction that has drawn ended.
type rollbackWatcher struct {
	*memkv.DB
	waited, drawn, waitedAtEnd *base.Timestamp
}

type rollbackWatched struct {
	kv.FullTxn
	db       rollbackWatcher
	hasDrawn bool
}

func (db rollbackWatcher) Begin(o kv.Options) kv.FullTxn {
	return &rollbackWatched{FullTxn: db.DB.Begin(o), db: db}
}

func (t *rollbackWatched) Drew(_ base.Key, behind base.Timestamp) {
	*t.db.drawn, t.hasDrawn = behind, true
}

func (t *rollbackWatched) DrewInTick(key base.Key, tick kv.Tick) { t.Drew(key, tick.Behind) }

func (t *rollbackWatched) Rollback() {
	if t.hasDrawn {
		*t.db.waitedAtEnd, t.hasDrawn = *t.db.waited, false
	}
	t.FullTxn.Rollback()
}

// UA4. Until then the lock's next holder may draw below the mark.
func TestAPollerRollsBackOnlyOnceItsMarkIsPast(t *testing.T) {
	var waited, drawn, waitedAtEnd base.Timestamp
	db := rollbackWatcher{memkv.New(), &waited, &drawn, &waitedAtEnd}
	e := NewEngine(Config{
		DB: db, Cluster: waitedFor{db.DB, &waited}, Node: 1, Memory: 64 << 20,
		Processes: func() []base.Process { return []base.Process{{Node: 1}} },
	})
	if err := e.lease.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := connect(t, e)
	c.must("CREATE TABLE e (id bigserial PRIMARY KEY)")
	c.must("BEGIN; SELECT pg_advisory_xact_lock(1); SELECT nextval('e_id_seq'); ROLLBACK")
	if drawn == 0 || waitedAtEnd < drawn {
		t.Errorf("it let go of its lock after a wait until %d, with a mark of %d", waitedAtEnd, drawn)
	}
}

// startSchedules has every sequence follow the time, as it does when it is busy on several nodes.
func startSchedules(t *testing.T, e *Engine) {
	var pin catalog.Pin
	pin.Reset(e.catalog)
	txn := e.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	for _, table := range catalog.All[*catalog.Table](pin.Committed()) {
		if table.Kind != catalog.Sequence {
			continue
		}
		call := sequence.Call{Pin: &pin, Table: table, Drawing: new(sequence.Drawing), Returned: true}
		_, _, _ = e.sequences.NextExactly(t.Context(), call, txn, new(sequence.Stamp)) // it need not get a value itself
	}
}
