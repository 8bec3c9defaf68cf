package notify

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// tied is a store whose rows all seem committed at one timestamp, as those of additions to one account can be.
type tied struct {
	*memkv.DB
	at        base.Timestamp
	mostSpans int // of any query for changes
}

type tiedTxn struct {
	kv.FullTxn
	at base.Timestamp
}

func (db *tied) Begin(o kv.Options) kv.FullTxn { return tiedTxn{db.DB.Begin(o), db.at} }

func (t tiedTxn) Read(ctx context.Context, query kv.Query) (kv.Page, error) {
	page, err := t.FullTxn.Read(ctx, query)
	for i := range page.Rows {
		page.Rows[i].Written = t.at
	}
	return page, err
}

// Changes gives the transactions ids in the order in which they have really committed.
func (db *tied) Changes(ctx context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	query.After = 0
	db.mostSpans = max(db.mostSpans, len(query.Spans))
	page, err := db.DB.Changes(ctx, query)
	for i, c := range page.Changes {
		page.Changes[i].Version = base.Version{Time: db.at, Txn: base.TxnID{Time: c.Version.Time}}
	}
	return page, err
}

// Rows and the feed order such commits by their ids: see base.Version.
func TestNotificationsOfOneTimestampComeInTheOrderOfTheirCommits(t *testing.T) {
	db := &tied{DB: memkv.New()}
	h := NewHub(t.Context, db, db, 1)
	l := h.NewListener()
	h.listeners[channel] = map[*Listener]bool{l: true}
	l.since[channel] = 0
	cursor, err := h.now(t.Context())
	must(t, err)
	send := func(process uint64, payload string) {
		sender := NewHub(t.Context, db.DB, db.DB, base.NodeID(process))
		sender.process = process
		outbox, txn := new(Outbox), db.DB.Begin(kv.Options{})
		must(t, outbox.Add(Notification{Channel: channel, Payload: payload}))
		must(t, outbox.Write(t.Context(), sender, txn))
		must(t, txn.Commit(t.Context()))
	}
	send(3, "1")
	send(2, "2")
	const more = 500
	for range more {
		send(2, "later")
	}
	db.at, err = h.now(t.Context())
	must(t, err)
	_, err = h.poll(cursor)
	must(t, err)
	heard := l.Take()
	if len(heard) != 2+more || heard[0].Payload != "1" || heard[1].Payload != "2" {
		t.Fatalf("the listener heard %v", heard)
	}
	if db.mostSpans > 2 {
		t.Errorf("the rows of two nodes were looked up by %d spans", db.mostSpans)
	}
}
