package backup

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// A writer takes turns through a server that does nothing but keep receipts.
type writer struct {
	*Server
	last turn
	file Receipt
}

func (w *writer) ask(ctx context.Context, q message) (reply message, err error) {
	if q.op == opReceipt {
		err = w.issueReceipt(ctx, &q, &reply)
		return reply, err
	}
	return reply, w.mustHave(ctx, q.receipts)
}

func (w *writer) write(ctx context.Context, a *Archive) error {
	reply, err := w.ask(ctx, message{op: opReceipt, receipts: []Receipt{w.file}})
	if err != nil {
		return err
	}
	w.file = reply.receipts[0]
	w.last, err = a.takeTurn(ctx, w.ask, "cluster", w.file, w.last)
	return err
}

// clone returns the writer as a snapshot of its machine's memory and disk would have it.
func (w *writer) clone(t *testing.T) *writer {
	key := receiptPrefix + base.Key(w.file.Issuer)
	counts, err := kv.View(w.DB, func(txn kv.Txn) ([]count, error) { return checkReceipts(t.Context(), txn, []Receipt{w.file}) })
	ok(t, err)
	twin := &Server{DB: memkv.New()}
	twin.issuerOnce.Do(func() { twin.issuer = w.issuer })
	ok(t, kv.Update(t.Context(), twin.DB, func(txn kv.Txn) error {
		txn.Put(key, counts[0].row())
		return nil
	}))
	return &writer{twin, w.last, w.file}
}

func TestAPlaceTakesNothingFromACloneOfAMachinesMemory(t *testing.T) {
	ctx, f := t.Context(), newFragile(t)
	for _, since := range []int{1, 2, 3 * keptSerials} {
		a, original := f.place(), &writer{Server: &Server{DB: memkv.New()}}
		ok(t, original.write(ctx, a))
		resumed, moved := original.clone(t), &writer{Server: original.clone(t).Server}
		for range since {
			ok(t, original.write(ctx, a))
		}
		if err := resumed.write(ctx, a); !errors.Is(err, errPutBack) {
			t.Errorf("an archiver that is resumed %d turns late gets %v", since, err)
		}

		elsewhere := f.place()
		for range since + 2*keptSerials {
			ok(t, moved.write(ctx, elsewhere))
		}
		moved.last = turn{}
		if err := moved.write(ctx, a); !errors.Is(err, errPutBack) {
			t.Errorf("a clone that has written more to another place, and is %d turns late, gets %v", since, err)
		}
		ok(t, original.write(ctx, a))
	}
}
