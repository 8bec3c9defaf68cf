package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// If a cluster's folders are put back to earlier copies, it keeps its id, and its time runs again over timestamps that
// backups and segments already have. Changes on top of those would give a state that it never had.
//
//	the place    backup 1 (A 1) --- segments (A 2, A 3) --- backup 2 (A 4)
//	the cluster  ----------------------- copy (A: 2) ------- lost
//	                                        `---- put back (A: 2, B: 1), which lacks A 4
//
// So a node commits a receipt after it has read a backup or a segment, and that is stored with it. A cluster that has
// the receipt has all that was read. A place takes nothing from one that lacks the receipt of its last backup or its
// last segment; by induction that covers the earlier ones.
//
// Each process of a node counts in a row of its own. No folder is put back under a running process, so no count can
// fall and rise again; and no node waits for another's lock. That leaves some 60 bytes for each start of a node that
// serves backups. The rows are among the cluster's own keys, so backups do not have them.
const receiptPrefix base.Key = "\x02receipt"

// Receipt is the cluster's record of a read. It is zero in the backups and segments of older versions.
type Receipt struct {
	Issuer string // random, for one process of a node
	Serial int64
}

func (r *Receipt) code(c *codec.Coder) {
	codec.String(c, &r.Issuer)
	codec.Uint(c, &r.Serial)
}

var errPutBack = fmt.Errorf("this cluster lacks commits that have been copied to that place, as when its data folders "+
	"have been put back to earlier copies, or a clone of it has written there; it then counts as a new one, so keep "+
	"that place, end its archive with --stop, and %w", errTaken)

// lastSerials returns how far some issuers have counted.
func lastSerials(ctx context.Context, txn kv.Txn, receipts []Receipt) ([]int64, error) {
	ops := make([]kv.Op, len(receipts))
	for i, r := range receipts {
		ops[i] = kv.Op{Kind: kv.Get, Key: receiptPrefix + base.Key(r.Issuer)}
	}
	if err := txn.Do(ctx, ops); err != nil {
		return nil, err
	}
	serials := make([]int64, len(ops))
	for i, op := range ops {
		for f := range row.Fields(op.Row) {
			serials[i] = f.Int
		}
	}
	return serials, nil
}

// checkReceipts fails with errPutBack unless the cluster has some receipts. It returns this process's last one.
func (s *Server) checkReceipts(ctx context.Context, txn kv.Txn, receipts []Receipt) (Receipt, error) {
	s.issuerOnce.Do(func() { s.issuer = rand.Text() })
	serials, err := lastSerials(ctx, txn, append(slices.Clip(receipts), Receipt{Issuer: s.issuer}))
	if err != nil {
		return Receipt{}, err
	}
	for i, r := range receipts {
		if serials[i] < r.Serial {
			return Receipt{}, errPutBack
		}
	}
	return Receipt{s.issuer, serials[len(receipts)]}, nil
}

// issueReceipt commits a receipt for what has just been read, provided that the cluster has those of the request.
func (s *Server) issueReceipt(ctx context.Context, q, reply *message) error {
	return kv.Update(ctx, s.DB, func(txn kv.Txn) error {
		next, err := s.checkReceipts(ctx, txn, q.receipts)
		if err != nil {
			return err
		}
		next.Serial++
		txn.Put(receiptPrefix+base.Key(next.Issuer), row.Append(nil, row.Field{Kind: row.Integer, Int: next.Serial}))
		reply.receipts = []Receipt{next}
		return nil
	})
}

// mustHave is checkReceipts in a transaction apart, which no later receipt can conflict with.
func (s *Server) mustHave(ctx context.Context, receipts []Receipt) error {
	_, err := kv.View(s.DB, func(txn kv.Txn) (Receipt, error) { return s.checkReceipts(ctx, txn, receipts) })
	return err
}

// checkHistory fails with errPutBack unless the cluster has a request's receipts, and has reached its timestamp.
func (s *Server) checkHistory(ctx context.Context, q *message) error {
	if err := s.mustHave(ctx, q.receipts); err != nil {
		return err
	}
	now, err := kv.ConfirmedNow(ctx, s.DB)
	if err == nil && now < q.at {
		return errPutBack
	}
	return err
}

// asker sends a request to a cluster.
type asker func(context.Context, message) (message, error)

// checkContinues fails unless a cluster has all that the place has. Of files without receipts it can tell only that
// they are not from the cluster's future.
func (a *Archive) checkContinues(ctx context.Context, ask asker) error {
	m, err := a.lastManifest(ctx)
	if err != nil {
		return err
	}
	s, err := a.lastSegment(ctx)
	if err != nil {
		return err
	}
	q := message{op: opCheckHistory}
	if m != nil {
		q.receipts = append(q.receipts, m.Receipt)
		q.at = m.At
	}
	if s != nil {
		q.receipts = append(q.receipts, s.receipt)
		q.at = max(q.at, s.through)
	}
	_, err = ask(ctx, q)
	return err
}

// lastManifest returns that of the last backup which is finished, whole and not in cold storage; or nil.
func (a *Archive) lastManifest(ctx context.Context) (*Manifest, error) {
	numbers, err := a.Numbers(ctx)
	for _, number := range slices.Backward(numbers) {
		if m, err := a.Manifest(ctx, number); !unusable(err) && !errors.Is(err, errCold) {
			return m, err
		}
	}
	return nil, err
}
