package catalog

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// stranded is the rows that a dropped or rewritten table has left among those of its group. No scan returns them, but
// they cannot be discarded as a span, and must be deleted one by one. The schema change stores this note of them, and
// it stays until the last is gone.
type stranded struct {
	Area  Area
	Shape row.Shape
	Tag   []byte
	From  []byte // the rows below this key have been deleted
}

func (s *stranded) member() row.TableFilter {
	return row.TableFilter{Prefix: uint8(len(s.Area.prefix())), Shape: s.Shape, Tag: string(s.Tag)}
}

// StrandedSpan holds the notes.
var StrandedSpan = base.Prefix(strandedPrefix)

// Strand puts a note of a table's rows in the transaction that drops or replaces them, and returns its key.
func Strand(txn kv.Txn, t *Table) base.Key {
	key := strandedKey(t)
	txn.Put(key, strandedNote(t))
	return key
}

func strandedNote(t *Table) []byte {
	member := t.Primary.member
	assert.That(member != row.TableFilter{}, "the rows of %q cannot be told from its group's", t.Name)
	return encode(stranded{Area: t.Area(), Shape: member.Shape, Tag: []byte(member.Tag)})
}

func strandedKey(t *Table) base.Key {
	return strandedPrefix + t.Area().prefix() + base.Key(t.Primary.member.Tag)
}

// strandedAtOnce is how many rows one transaction deletes.
const strandedAtOnce = 4096

// DeleteStranded deletes the next few rows of the note at a key, and reports whether none is left. Of two nodes that
// do so at once, one fails with kv.ErrConflict.
func DeleteStranded(ctx context.Context, db kv.DB, key base.Key) (done bool, _ error) {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	ops := []kv.Op{{Kind: kv.Get, Key: key}}
	if err := txn.Do(ctx, ops); err != nil || ops[0].Row == nil {
		return err == nil, err
	}
	var note stranded
	if err := decode(ops[0].Row, &note); err != nil {
		return false, err
	}

	// Nobody writes these rows any more, so the deletions need not rely on the scan that finds them.
	scan := db.Begin(kv.Options{})
	defer scan.Rollback()
	span := note.Area.Span().Intersect(base.Span{Start: base.Key(note.From), End: base.MaxKey})
	rows, rest, err := kv.ScanTable(ctx, scan, span, note.member(), strandedAtOnce)
	if err != nil {
		return false, err
	}
	for _, r := range rows {
		txn.Put(r.Key, nil)
	}
	if rest.Empty() {
		txn.Put(key, nil)
	} else {
		note.From = []byte(rest.Start)
		txn.Put(key, encode(note))
	}
	err = txn.Commit(ctx)
	return err == nil && rest.Empty(), err
}
