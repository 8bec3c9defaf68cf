package replica

// No request may hold a shard for long. These tests count the rows that one turn reads.

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

const (
	// These are the most that one turn may do: rows that it looks up, and rows that it scans.
	sliceSeeks, sliceRows = 512, 1500
	sliceEvery            = time.Millisecond
	manyRows              = 20 * sliceSeeks
)

func numberedKey(i int) base.Key { return base.Key(fmt.Sprintf("k%06d", i)) }

func (w *still) putMany(stored []byte) {
	for i := range manyRows {
		w.rows.Led.Put(numberedKey(i), base.Version{Time: 1}, stored)
	}
}

func manyItems(template rpc.Item) (part rpc.Footprint) {
	for i := range manyRows {
		template.Key = numberedKey(i)
		part.Items = append(part.Items, template)
	}
	return part
}

// countingRows counts the lookups of single rows.
type countingRows struct {
	*storage.Rows
	gets int
}

func (c *countingRows) Get(key base.Key, at base.Timestamp) ([]byte, base.Version) {
	c.gets++
	return c.Rows.Get(key, at)
}

// finishSlices runs turns until no request waits for one, and returns the most rows that any has looked up.
func (w *still) finishSlices(counted *countingRows) (most int) {
	for w.server.HasSlices() {
		most = max(most, counted.gets)
		counted.gets = 0
		w.loop.Now += sliceEvery
		w.server.ServeSlices()
	}
	w.settle()
	w.flush()
	return max(most, counted.gets)
}

// scanAll returns a scan of everything, which a follower may answer.
func (w *still) scanAll(filter *row.Pushdown) *participant.Request {
	scan := rpc.Request{Range: 1, Kind: rpc.Scan, Flags: rpc.Stale, Time: 5, Footprint: spanOf(base.Everything)}
	scan.Pushdown = filter
	return &participant.Request{Request: scan, Arrived: w.loop.Now}
}

// firstSliceEnd returns how far a scan of everything gets in its first turn.
func (w *still) firstSliceEnd(filter *row.Pushdown) base.Key {
	q := w.scanAll(filter)
	w.request(q)
	return q.First()
}

func TestAnOverdueScanAnswersWithWhatItHas(t *testing.T) {
	w := newStill(t)
	w.start().closed.known = 5
	w.putMany([]byte{})
	w.request(w.scanAll(nil)) // this one takes the whole of the next turn's allowance
	overdue := w.scanAll(nil)
	w.request(overdue)
	overdue.Arrived -= 2 * time.Second
	w.server.ServeSlices()
	w.flush()
	if len(w.replies) != 1 || len(w.replies[0].Rows) == 0 {
		t.Error("its gateway would ask again, and lengthen the queue")
	}
}

func TestAScanStopsAmongDeletedRows(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.putMany(nil)
	if end := w.firstSliceEnd(nil); end > numberedKey(sliceRows) {
		t.Errorf("one turn gets as far as %q", end)
	}
}

func TestAScanStopsInALargeLockTable(t *testing.T) {
	w := newStill(t)
	w.serving()
	var locked rpc.Footprint
	for i := range 100_000 {
		locked.Items = append(locked.Items, rpc.Item{Key: numberedKey(i), Mode: rpc.Write})
	}
	w.ask(rpc.Request{Kind: rpc.Lock, Owner: firstTxn, Time: 1, Footprint: locked})
	if end := w.firstSliceEnd(nil); end == base.MaxKey {
		t.Error("one turn goes through all the locks")
	}
}

func TestAScanWithALargeFilterReadsFewerRows(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.putMany([]byte{})
	pushdown := &row.Pushdown{Clauses: [][]row.Condition{make([]row.Condition, 10_000)}}
	if end := w.firstSliceEnd(pushdown); end > numberedKey(2) {
		t.Errorf("one turn gets as far as %q", end)
	}
}

func (w *still) countedLeader() (*leader, *countingRows) {
	counted := &countingRows{Rows: &w.rows}
	w.server = participant.NewServer((*participantNode)(w.shard), counted)
	return w.serving(), counted
}

func (w *still) askToInsertMany(id base.TxnID) {
	part := manyItems(rpc.Item{Mode: rpc.Write, Row: []byte{}, Absent: true})
	w.ask(rpc.Request{Kind: rpc.Prepare, Txn: id, Owner: id, Footprint: part})
}

func TestALargePrepareIsReadInSlices(t *testing.T) {
	w := newStill(t)
	l, counted := w.countedLeader()
	w.askToInsertMany(txnAt(stillTime))
	// Meanwhile another transaction inserts a row that has been preloaded, and one that has not.
	for i, key := range []base.Key{numberedKey(0), numberedKey(manyRows - 1)} {
		w.commit(txnAt(stillTime+1+base.Timestamp(i)), key)
	}
	counted.gets = min(counted.gets, sliceSeeks)
	if most := w.finishSlices(counted); most > sliceSeeks || l.r.oldestPreload() != base.MaxTimestamp {
		t.Errorf("one turn looked up %d rows, or they are still kept", most)
	}
	if last := w.replies[len(w.replies)-1]; last.Status != rpc.Unmet {
		t.Errorf("the insert of rows that exist has status %d", last.Status)
	}
}

func TestALargePrepareOutlastsACheckpoint(t *testing.T) {
	w := newStill(t)
	l, counted := w.countedLeader()
	slow := txnAt(stillTime.Add(-2 * keepOutcomes))
	w.askToInsertMany(slow)
	w.commit(txnAt(slow.Time+1), "a")
	w.cfg.Finished = func(base.TxnID, base.Timestamp) bool { return true }
	w.checkpoint()
	w.jobs.Run(w.loop.Now, 0, w.visit)
	w.finishSlices(counted)
	if !l.hasAttempt(slow) {
		t.Error("the floor has passed it")
	}
}

func TestALargePrepareMeetsItsDeadline(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	part := manyItems(rpc.Item{Mode: rpc.Write, Row: []byte{}, Absent: true})
	const window = 3 * time.Second
	w.ask(rpc.Request{Kind: rpc.Prepare, Txn: firstTxn, Footprint: part, Before: stillTime.Add(window)})
	for passed := time.Duration(0); w.server.HasSlices(); passed += window / 10 {
		w.moveClock(passed)
		w.loop.Now += sliceEvery
		w.sendUpdates()
		w.server.ServeSlices()
	}
	if !l.hasAttempt(firstTxn) {
		t.Error("it is late")
	}
}

func TestTheRowsOfADroppedPrepareAreLetGo(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.askToInsertMany(firstTxn)
	w.server = participant.NewServer((*participantNode)(w.shard), &w.rows) // with an empty queue
	for range 2 {
		w.loop.Now += 5 * time.Second
		l.txns.Tick()
	}
	if l.r.oldestPreload() != base.MaxTimestamp {
		t.Error("they stay in memory, and no later outcome is dropped")
	}
}

func TestALargeRecheckIsDoneInSlices(t *testing.T) {
	w := newStill(t)
	_, counted := w.countedLeader()
	w.putMany([]byte{})
	w.rows.Led.Put(numberedKey(manyRows-1), base.Version{Time: 3}, nil)
	w.ask(rpc.Request{Kind: rpc.Recheck, Time: 5, Footprint: manyItems(rpc.Item{ReadAt: 2})})
	if most := w.finishSlices(counted); most > sliceSeeks || w.replies[0].Status != rpc.Changed {
		t.Errorf("one turn looked up %d rows, and the status is %d", most, w.replies[0].Status)
	}
}

// Another range has refused the transaction. Its record here would hold its rows until recovery came, and the
// gateway's next attempt would run into it.
func TestALargePrepareIsDroppedByItsAbort(t *testing.T) {
	w := newStill(t)
	l, counted := w.countedLeader()
	w.askToInsertMany(firstTxn)
	w.ask(rpc.Request{Kind: rpc.Resolve, Txn: firstTxn, Footprint: rpc.Footprint{Items: []rpc.Item{{Key: numberedKey(0)}}}})
	w.finishSlices(counted)
	if l.hasAttempt(firstTxn) {
		t.Error("it was prepared after it had been aborted")
	}
	if l.r.oldestPreload() != base.MaxTimestamp {
		t.Error("its rows are still kept")
	}
}

// Each row stays in memory while a delta on it is pending, and the transaction could never commit them all.
func TestAnUpdateOfTooManyLargeRowsIsRefusedBeforeAllAreRead(t *testing.T) {
	const rows, size, longestMessage = 2000, 8 << 10, 2 << 20
	for _, kind := range []rpc.Kind{rpc.Lock, rpc.Prepare} {
		w := newStill(t)
		w.cfg.Limits.Sizes = longestMessage
		_, counted := w.countedLeader()
		stored := row.Append(nil, row.Field{Column: 1, Kind: row.Opaque, Bytes: make([]byte, size)})
		delta := &row.Delta{Sets: []row.Field{{Column: 2}}}
		var part rpc.Footprint
		for i := range rows {
			w.rows.Led.Put(numberedKey(i), base.Version{Time: 1}, stored)
			part.Items = append(part.Items, rpc.Item{Key: numberedKey(i), Mode: rpc.Delta, Delta: delta})
		}
		request := rpc.Request{Kind: kind, Txn: firstTxn, Owner: firstTxn, Footprint: part}
		if kind == rpc.Lock { // a Prepare with a time is an exact commit
			request.Time = stillTime
		}
		id := w.ask(request)
		for w.server.HasSlices() {
			w.loop.Now += sliceEvery
			w.server.ServeSlices()
		}
		if reply := w.answerTo(id); reply.Status != rpc.TooLarge || counted.gets*size > 2*longestMessage {
			t.Errorf("a request of kind %d has status %d, after %d rows were read", kind, reply.Status, counted.gets)
		}
	}
}
