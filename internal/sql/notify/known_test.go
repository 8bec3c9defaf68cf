package notify

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// tied is a store whose rows all seem committed at one timestamp, as those of additions to one account can be.
type tied struct {
	*memkv.DB
	at base.Timestamp
}

type tiedTxn struct {
	kv.Txn
	at base.Timestamp
}

func (db *tied) Begin(o kv.Options) kv.Txn { return tiedTxn{db.DB.Begin(o), db.at} }

func (t tiedTxn) Read(ctx context.Context, query kv.Query) (kv.Page, error) {
	page, err := t.Txn.Read(ctx, query)
	for i := range page.Rows {
		page.Rows[i].Written = t.at
	}
	return page, err
}

type namedTxn struct {
	kv.Txn
	id base.TxnID
}

func (t namedTxn) ID() base.TxnID { return t.id }

// Rows and the feed order such commits by their ids: see base.Version.
func TestNotificationsOfOneTimestampComeInTheOrderOfTheirCommits(t *testing.T) {
	db := &tied{DB: memkv.New()}
	h := NewHub(t.Context, db, db.DB, 1)
	l := h.NewListener()
	h.listeners[channel] = map[*Listener]bool{l: true}
	l.since[channel] = 0
	cursor, err := h.now(t.Context())
	must(t, err)
	send := func(process uint64, id base.TxnID, payload string) {
		sender := NewHub(t.Context, db.DB, db.DB, base.NodeID(process))
		sender.process = process
		outbox, txn := new(Outbox), namedTxn{db.DB.Begin(kv.Options{}), id}
		must(t, outbox.Add(Notification{Channel: channel, Payload: payload}))
		must(t, outbox.Write(t.Context(), sender, txn))
		must(t, txn.Commit(t.Context()))
	}
	send(3, base.TxnID{Time: 1}, "1")
	send(2, base.TxnID{Time: 2}, "2")
	db.at, err = h.now(t.Context())
	must(t, err)
	_, err = h.poll(cursor)
	must(t, err)
	heard := l.Take()
	if len(heard) != 2 {
		t.Fatalf("the listener heard %v", heard)
	}
	switch order := heard[0].Payload + heard[1].Payload; order {
	case "12":
		knownbug.Expect(t, "F4", nil)
	case "21":
		knownbug.Expect(t, "F4", errors.New("the later commit was heard first"))
	default:
		t.Errorf("the listener heard %q", order)
	}
}
