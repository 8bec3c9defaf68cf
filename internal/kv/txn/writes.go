package txn

import (
	"iter"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// The methods in this file are as in kv.Txn. They make no trip, and concern only the buffer.

func (t *Txn) Put(key base.Key, value []byte) { t.buf.Put(key, value) }
func (t *Txn) SetBarrier(span base.Span)      { t.buf.SetBarrier(span) }
func (t *Txn) Holds(span base.Span) bool      { return t.buf.Holds(span) }
func (t *Txn) Savepoint() kv.Savepoint        { return t.buf.Savepoint() }
func (t *Txn) RollbackTo(to kv.Savepoint)     { t.buf.RollbackTo(to) }
func (t *Txn) KeepReads()                     { t.buf.KeepReads() }

func (t *Txn) NextStep(closing ...base.Key) kv.Step { return t.buf.NextStep(closing...) }

func (t *Txn) Writes() iter.Seq2[kv.Savepoint, base.Key] { return t.buf.Writes() }

func (t *Txn) WrittenSince(since kv.Savepoint, key base.Key) bool {
	return t.buf.WrittenSince(since, key)
}

func (t *Txn) Hide(since kv.Savepoint) (show func() error) {
	return t.buf.Hide(since, t.disagreement())
}
