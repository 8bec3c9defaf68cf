package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"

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
// Each process of a node counts in rows of its own, so no node waits for another's lock. A machine that is resumed with
// its memory is the same process in another history. So a count goes on only for a request that brings a receipt of it,
// which keeps it to one place, and it rises by random steps. That leaves up to 200 bytes for each backup, and for each
// node that an archiver turns to. The rows are among the cluster's own keys, so backups do not have them.
const receiptPrefix base.Key = "\x02receipt"

// Receipt is the cluster's record of a read. It is zero in the backups and segments of older versions.
type Receipt struct {
	Issuer string // random, for one count of one process
	Serial int64
}

func (r *Receipt) code(c *codec.Coder) {
	codec.String(c, &r.Issuer)
	codec.Uint(c, &r.Serial)
}

var errPutBack = fmt.Errorf("this cluster lacks commits that have been copied to that place, as when its data folders "+
	"have been put back to earlier copies, or a clone of it has written there; it then counts as a new one, so keep "+
	"that place, end its archive with --stop, and %w", errTaken)

// A count is an issuer's latest serials, in order.
type count []int64

const (
	// keptSerials is how far a copy can count past the fork, and still tell the other history's receipts from its own. It
	// counts on only while it passes a place's checks, so those are receipts whose files were never stored.
	keptSerials = 16
	// maxSerialStep leaves room for eight billion receipts.
	maxSerialStep = 1 << 30
)

func countOf(stored []byte) (c count) {
	for f := range row.Fields(stored) {
		c = append(c, f.Int)
	}
	return c
}

// row has the latest serial last, which is the one that 0.1.0 reads.
func (c count) row() (stored []byte) {
	for i, serial := range c {
		stored = row.Append(stored, row.Field{Column: row.Column(i), Kind: row.Integer, Int: serial})
	}
	return stored
}

// has reports whether a serial was issued in this history. A receipt of an older version is zero.
func (c count) has(serial int64) bool {
	return serial == 0 || len(c) > 0 && serial < c[0] || slices.Contains(c, serial)
}

func (c count) next() count {
	serial := 1 + mathrand.Int64N(maxSerialStep)
	if len(c) > 0 {
		serial += c[len(c)-1]
	}
	return append(c[max(len(c)-keptSerials+1, 0):], serial)
}

// checkReceipts fails with errPutBack unless the cluster has some receipts. It returns the counts of their issuers.
func checkReceipts(ctx context.Context, txn kv.Txn, receipts []Receipt) ([]count, error) {
	ops := make([]kv.Op, len(receipts))
	for i, r := range receipts {
		ops[i] = kv.Op{Kind: kv.Get, Key: receiptPrefix + base.Key(r.Issuer)}
	}
	if err := txn.Do(ctx, ops); err != nil {
		return nil, err
	}
	counts := make([]count, len(ops))
	for i, op := range ops {
		counts[i] = countOf(op.Row)
		if !counts[i].has(receipts[i].Serial) {
			return nil, errPutBack
		}
	}
	return counts, nil
}

// issueReceipt commits a receipt for what has just been read, provided that the cluster has those of the request. It
// goes on from the last of them that this process has issued, or else begins a new count.
func (s *Server) issueReceipt(ctx context.Context, q, reply *message) error {
	s.issuerOnce.Do(func() { s.issuer = rand.Text() })
	return kv.Update(ctx, s.DB, func(txn kv.Txn) error {
		counts, err := checkReceipts(ctx, txn, q.receipts)
		if err != nil {
			return err
		}
		issuer, serials := s.issuer+rand.Text(), count(nil)
		for i, r := range q.receipts {
			if strings.HasPrefix(r.Issuer, s.issuer) {
				issuer, serials = r.Issuer, counts[i]
			}
		}
		serials = serials.next()
		txn.Put(receiptPrefix+base.Key(issuer), serials.row())
		reply.receipts = []Receipt{{issuer, serials[len(serials)-1]}}
		return nil
	})
}

// mustHave is checkReceipts in a transaction apart, which no later receipt can conflict with.
func (s *Server) mustHave(ctx context.Context, receipts []Receipt) error {
	_, err := kv.View(s.DB, func(txn kv.Txn) ([]count, error) { return checkReceipts(ctx, txn, receipts) })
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
