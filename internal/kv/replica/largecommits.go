package replica

import (
	"sync"

	"regionfast/internal/base"
)

// A gateway bounds only its own transactions. But every replica holds a commit's rows several times over until it is
// resolved, whichever gateway it came from. So a node counts the large records of all its replicas, and as a
// leaseholder it takes no more than one gateway would. It is a follower for the other leaseholders, and so sees most of
// theirs too.

// largeRecord is the least that is counted, so that payments never touch the counter that all shards share.
const largeRecord = 256 << 10

// A record below modestRecord, such as a group of payments or a batch of a restore, has a reserve that others cannot
// use.
const modestRecord = 8 << 20

// recordWeight is how many times a gateway counts each byte that it writes, against the same limit.
const recordWeight = 3

// largeCommits is the large records of a node's replicas. It is safe for concurrent use.
type largeCommits struct {
	mu    sync.Mutex
	byTxn map[base.TxnID]int64
	total int64
}

// add changes an attempt's count. It refuses to pass a limit, unless that is zero or no other attempt is counted.
func (c *largeCommits) add(txn base.TxnID, bytes, limit int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if limit > 0 && c.total > c.byTxn[txn] && c.total+bytes > limit {
		return false
	}
	if c.byTxn == nil {
		c.byTxn = map[base.TxnID]int64{}
	}
	c.total += bytes
	c.byTxn[txn] += bytes
	if c.byTxn[txn] == 0 {
		delete(c.byTxn, txn)
	}
	return true
}

// recordIn names one range's record of an attempt.
type recordIn struct {
	id  base.RangeID
	txn base.TxnID
}

// countRecord counts a record, if it is large and has not been yet. It reports false if that would pass a limit.
func (s *shard) countRecord(record recordIn, bytes int, limit int64) bool {
	if bytes < largeRecord || s.largeRecords[record] > 0 {
		return true
	} else if !s.store.largeCommits.add(record.txn, int64(bytes), limit) {
		return false
	}
	if s.largeRecords == nil {
		s.largeRecords = map[recordIn]int64{}
	}
	s.largeRecords[record] = int64(bytes)
	return true
}

// uncountRecords looks for the records that have gone, since they have many ways to.
func (s *shard) uncountRecords() {
	for record, bytes := range s.largeRecords {
		if r := s.replicas[record.id]; r == nil || !r.holdsRecord(record.txn) {
			s.store.largeCommits.add(record.txn, -bytes, 0)
			delete(s.largeRecords, record)
		}
	}
}

func (r *replica) holdsRecord(txn base.TxnID) bool {
	if r.lead != nil && r.lead.txns.Holds(txn) {
		return true
	}
	return r.state != nil && r.state.Records.Get(txn) != nil
}

func (o *participantRange) MakeRoom(txn base.TxnID, bytes int) bool {
	limit := o.shard.cfg.Limits.LockBytes / recordWeight
	if bytes < modestRecord {
		limit += limit / 4
	}
	return o.shard.countRecord(recordIn{o.r.state.Descriptor.ID, txn}, bytes, limit)
}
