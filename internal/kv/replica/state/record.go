package state

import (
	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/rpc"
)

// Record is a PreparedTxn in its binary form, usually within the entry that brought it. A state keeps its records so,
// because nearly all are only read once, for their keys and rows, and a leader's lock table has its own copy.
type Record []byte

// RecordIn returns the record in the binary form of a Prepare.
func RecordIn(command []byte) Record {
	var c codec.Coder
	c.Borrow(command[1:])
	readTold(&c)
	return c.Rest()
}

// Time returns the record's PreparedTxn.Time.
func (r Record) Time() base.Timestamp {
	var c codec.Coder
	c.Borrow(r)
	var at base.Timestamp
	codec.Uint(&c, &at)
	return at
}

// Decode returns the record's fields, whose keys and rows point into it.
func (r Record) Decode() *PreparedTxn {
	var c codec.Coder
	c.Borrow(r)
	prepared := new(PreparedTxn)
	prepared.Code(&c)
	assert.That(c.Err() == nil && !c.More(), "a prepared record is malformed")
	return prepared
}

// AddRecord applies a Prepare, and returns its attempt. The record must never change.
func (s *State) AddRecord(r Record) base.TxnID {
	var c codec.Coder
	c.Borrow(r)
	var head PreparedTxn
	head.codeHead(&c)
	s.Records.Set(head.Txn, r)
	return head.Txn
}

// Prepare is AddRecord for a record that is not in its binary form.
func (s *State) Prepare(r *PreparedTxn) { s.AddRecord(codec.Append(nil, r)) }

// commit writes the rows of a record whose attempt has committed, straight from its bytes.
func (s *State) commit(r Record, outcome *Command, rows Rows) {
	var c codec.Coder
	c.Borrow(r)
	var head PreparedTxn
	head.codeHead(&c)
	version := base.Version{Time: outcome.Time, Txn: outcome.Txn}
	folded := outcome.Folded
	for range c.Count() {
		var it rpc.Item
		writes := it.ReadWithoutDelta(&c)
		assert.That(c.Err() == nil, "a prepared record is malformed")
		if !writes {
			continue
		}
		if it.Mode == rpc.Delta {
			it.Row = folded[0]
			folded = folded[1:]
		}
		s.write(&it, version, rows)
	}
	for range c.Count() {
		var it rpc.SpanItem
		it.CodeStored(&c)
		if it.Barrier {
			s.SchemaBarrier = max(s.SchemaBarrier, outcome.Time)
		}
		if it.Rows.Len() > 0 {
			s.ingest(&it, version, rows)
		}
	}
	assert.That(c.Err() == nil, "a prepared record is malformed")
}

func (s *State) write(it *rpc.Item, version base.Version, rows Rows) {
	rows.Put(it.Key, version, it.Row)
	if it.Trail != "" {
		rows.PutTrail(it.Key, version, it.Trail)
		s.Written += int64(len(it.Key) + len(it.Trail))
		s.Overwritten++
	}
	s.noteWrite(version.Time, it.Row)
	s.Written += int64(len(it.Key) + len(it.Row))
	if !it.Absent {
		s.Overwritten++
	}
}
