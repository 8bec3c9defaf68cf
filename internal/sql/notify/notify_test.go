package notify

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// skewed is a store whose time a test can move forward.
type skewed struct {
	*memkv.DB
	ahead atomic.Int64
}

type skewedTxn struct {
	kv.FullTxn
	ahead time.Duration
}

func (db *skewed) Begin(o kv.Options) kv.FullTxn {
	return skewedTxn{db.DB.Begin(o), time.Duration(db.ahead.Load())}
}

func (t skewedTxn) Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	at, err := t.FullTxn.Snapshot(ctx, atLeast)
	return at.Add(t.ahead), err
}

var channel = Channel{Database: 1, Name: "c"}

func start(t *testing.T) (*Hub, *skewed) {
	db := &skewed{DB: memkv.New()}
	return NewHub(t.Context, db, db.DB, 1), db
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, h *Hub, payload string) (*Outbox, kv.Txn) {
	outbox := new(Outbox)
	txn := h.db.Begin(kv.Options{})
	must(t, outbox.Add(Notification{Channel: channel, Payload: payload}))
	must(t, outbox.Write(t.Context(), h, txn))
	return outbox, txn
}

func stored(t *testing.T, db *skewed) []kv.Pair {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	rows, _, err := txn.Scan(t.Context(), base.Prefix(kv.FirstTransientKey), 0, false)
	must(t, err)
	return rows
}

func TestALateCommitMovesItsRowsToALaterDeadline(t *testing.T) {
	h, db := start(t)
	outbox, txn := write(t, h, "x")
	var first, second kv.Window
	must(t, outbox.Narrow(t.Context(), &first))
	db.ahead.Store(int64(firstAllowance))
	must(t, outbox.Narrow(t.Context(), &second))
	must(t, txn.Commit(t.Context()))
	if first.Rewritten || first.Before == 0 || !second.Rewritten || second.Before <= first.Before {
		t.Fatalf("the windows are %+v and %+v", first, second)
	}
	rows := stored(t, db)
	if len(rows) != 1 || !strings.HasPrefix(string(rows[0].Key), string(keyAt(h.shard, second.Before))) {
		t.Errorf("the rows are %v", rows)
	}
}

func TestRowsAreSweptOnlyAfterListenersThatLackThemWouldBeDropped(t *testing.T) {
	h, db := start(t)
	l := h.NewListener()
	lost := make(chan struct{})
	l.OnLoss(func() { close(lost) })
	must(t, l.Subscribe(t.Context(), []Channel{channel}))
	_, txn := write(t, h, "x")
	must(t, txn.Commit(t.Context()))
	<-l.Ready()

	for _, step := range []struct {
		ahead time.Duration
		rows  int
	}{{retention, 1}, {2 * retention, 0}} {
		db.ahead.Store(int64(step.ahead))
		_, err := h.sweep(t.Context(), 0)
		must(t, err)
		if rows := stored(t, db); len(rows) != step.rows {
			t.Errorf("after %v there are %d rows", step.ahead, len(rows))
		}
		<-lost
	}
}

func TestAListenerThatDoesNotReadIsDropped(t *testing.T) {
	h, _ := start(t)
	l := h.NewListener()
	l.since[channel] = 0
	n := &Notification{Channel: channel, Payload: strings.Repeat("x", maxPayloadBytes)}
	for range maxQueueBytes/n.bytes() + 1 {
		must(t, l.Lost())
		l.enqueue(n, 1)
	}
	if l.Lost() == nil {
		t.Error("its queue has no bound")
	}
}

func TestAFloodEndsOnlyTheConnectionsThatListenToIt(t *testing.T) {
	h, _ := start(t)
	quiet := Channel{Database: 2, Name: "quiet"}
	listen := func(to Channel) *Listener { // without Subscribe, so that only this test polls
		l := h.NewListener()
		l.since[to] = 0
		h.listeners[to] = map[*Listener]bool{l: true}
		return l
	}
	flooded := listen(channel)
	bystander := listen(quiet)
	cursor, err := h.poll(0)
	must(t, err)

	send := func(to Channel, count int) {
		outbox := new(Outbox)
		for i := range count {
			must(t, outbox.Add(Notification{Channel: to, Payload: fmt.Sprintf("%7000d", i)}))
		}
		txn := h.db.Begin(kv.Options{})
		must(t, outbox.Write(t.Context(), h, txn))
		must(t, txn.Commit(t.Context()))
	}
	const perTransaction = 2000
	send(quiet, 1)
	for range maxPollBytes/(7000*perTransaction) + 1 {
		send(channel, perTransaction)
	}
	send(quiet, 1)
	_, err = h.poll(cursor)
	must(t, err)
	if flooded.Lost() == nil {
		t.Error("a poll has no bound")
	}
	if got := len(bystander.Take()); got != 2 || bystander.Lost() != nil {
		t.Errorf("a listener to another channel got %d of 2 notifications: %v", got, bystander.Lost())
	}
}
