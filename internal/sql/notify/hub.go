package notify

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

const (
	// pollInterval is the longest pause between polls. A commit or a LISTEN on this node ends the pause early.
	pollInterval = 100 * time.Millisecond
	// retention is how long a row is kept after its deadline, and so how long a node may fail to poll.
	retention     = time.Minute
	sweepInterval = 5 * time.Second
	// tryTimeout bounds one poll or one sweep.
	tryTimeout = 10 * time.Second
)

const unreadTooLong = "This node has been unable to read them for too long."

// Hub is one node's part in notifications. It does nothing until it is used, and is safe for concurrent use.
type Hub struct {
	life    func() context.Context // ends when the node stops
	db      kv.DB
	cluster kv.Cluster
	shard   int           // that this node writes to
	process uint64        // random, to keep keys apart
	count   atomic.Uint64 // of the outboxes written

	startSweeping sync.Once
	hurry         chan struct{} // ends the pause before the next poll

	mu          sync.Mutex
	listeners   map[Channel]map[*Listener]bool
	queued      map[*Notification]int // the number of queues that each is in
	queuedBytes int                   // of those, and of the queues
	next        *poll                 // the next poll to begin; nil while the node does not poll
}

// poll is one read of the new rows.
type poll struct {
	done    chan struct{}
	err     error
	waiters map[*func(snapshot base.Timestamp)]bool // see awaitPoll; Hub.mu guards it
}

func newPoll() *poll {
	return &poll{done: make(chan struct{}), waiters: map[*func(base.Timestamp)]bool{}}
}

// NewHub returns a node's hub.
func NewHub(life func() context.Context, db kv.DB, cluster kv.Cluster, node base.NodeID) *Hub {
	return &Hub{
		life: life, db: db, cluster: cluster, shard: int(node % shards), process: rand.Uint64(),
		hurry: make(chan struct{}, 1), listeners: map[Channel]map[*Listener]bool{}, queued: map[*Notification]int{},
	}
}

// now returns the cluster's time. It makes no trip, since a deadline that is too early only costs another attempt.
func (h *Hub) now(ctx context.Context) (base.Timestamp, error) { return kv.Now(ctx, h.db) }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (h *Hub) pollSoon() { signal(h.hurry) }

// awaitPoll waits for a poll that begins after the call. Whatever had committed before the call is at or below that
// poll's snapshot, and whatever begins afterwards commits above it. If the poll succeeds while the caller still waits,
// then is called before any later poll begins, with h.mu held.
func (h *Hub) awaitPoll(ctx context.Context, then func(snapshot base.Timestamp)) error {
	h.mu.Lock()
	if h.next == nil {
		h.next = newPoll()
		go h.pollWhileNeeded()
	}
	p := h.next
	p.waiters[&then] = true
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(p.waiters, &then)
	}()

	h.pollSoon()
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *Hub) pollWhileNeeded() {
	var cursor base.Timestamp // all that was committed up to here has been handed to the listeners
	readAt := time.Now()      // when the poll began that has set it
	for p := h.beginPoll(); p != nil; p = h.beginPoll() {
		began := time.Now()
		var snapshot base.Timestamp
		snapshot, p.err = h.poll(cursor)
		if p.err == nil {
			cursor = snapshot
			readAt = began
			h.tellWaiters(p, snapshot)
		} else if time.Since(readAt) >= retention { // a node that stays cut off never learns the cluster's time
			h.dropListeners(unreadTooLong)
			cursor = 0
		}
		close(p.done)
		// However many commits hurry it, the node rests for a part of the time that a poll takes.
		time.Sleep(min(time.Since(began)/2, pollInterval/2))
		select {
		case <-h.hurry:
		case <-time.After(pollInterval / 2):
		}
	}
}

func (h *Hub) tellWaiters(p *poll, snapshot base.Timestamp) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for then := range p.waiters {
		(*then)(snapshot)
	}
}

// beginPoll returns nil if polling is to stop.
func (h *Hub) beginPoll() *poll {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.next
	if stopped := h.life().Err(); stopped != nil || len(h.listeners) == 0 && len(p.waiters) == 0 {
		p.err = cmp.Or(stopped, context.Canceled)
		close(p.done)
		h.next = nil
		return nil
	}
	h.next = newPoll()
	return p
}

// committed is a row that a poll has found.
type committed struct {
	version base.Version // which has its Txn only if another row has its Time: see order.go
	key     base.Key
	batch   batch
}

// poll hands out what was committed after the cursor, which is zero at first, and returns the new cursor.
func (h *Hub) poll(cursor base.Timestamp) (base.Timestamp, error) {
	ctx, cancel := context.WithTimeout(h.life(), tryTimeout)
	defer cancel()
	txn := h.db.Begin(kv.Options{})
	defer txn.Rollback()
	snapshot, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return 0, err
	}
	if cursor != 0 && snapshot.Sub(cursor) >= retention {
		h.dropListeners(unreadTooLong)
		cursor = 0
	}
	// Even the first poll reads, since that makes later commits take timestamps above its snapshot.
	cursor = cmp.Or(cursor, snapshot)
	var query kv.Query
	for shard := range shards {
		query.Spans = append(query.Spans, base.Span{Start: keyAt(shard, cursor), End: keyAt(shard+1, 0)})
	}
	var found []committed
	for bytes := 0; len(query.Spans) > 0; {
		page, err := txn.Read(ctx, query)
		if err != nil {
			return 0, err
		}
		query.Spans = page.Rest
		for _, r := range page.Rows {
			if r.Written <= cursor {
				continue
			}
			b, err := batchOf(r.Row)
			if err != nil {
				return 0, err
			}
			b = h.wanted(b)
			if len(b) > 0 {
				found = append(found, committed{base.Version{Time: r.Written}, r.Key, b})
				bytes += b.bytes()
			}
		}
		for bytes > maxPollBytes {
			h.dropBusiestListeners(found)
			found, bytes = h.stillWanted(found)
		}
	}
	if err := h.sortByCommit(ctx, found); err != nil {
		return 0, err
	}
	h.deliver(found)
	return snapshot, nil
}

// wanted drops the notifications that nobody on this node will be given.
func (h *Hub) wanted(b batch) batch {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(b, func(n Notification) bool {
		for l := range h.listeners[n.Channel] {
			if l.receives(n.Channel) {
				return false
			}
		}
		return true
	})
}

// stillWanted applies wanted again, after listeners have been dropped. It also returns the size of what is left.
func (h *Hub) stillWanted(found []committed) (left []committed, bytes int) {
	for _, c := range found {
		c.batch = h.wanted(c.batch)
		if len(c.batch) > 0 {
			left = append(left, c)
			bytes += c.batch.bytes()
		}
	}
	return left, bytes
}

// dropBusiestListeners is for a poll that has found too much. It drops the listener that would be given the most, and
// all that would be given over half as much. So a flood on one channel costs the listeners to others nothing.
func (h *Hub) dropBusiestListeners(found []committed) {
	byChannel := map[Channel]int{}
	for _, c := range found {
		for _, n := range c.batch {
			byChannel[n.Channel] += n.bytes()
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	byListener := map[*Listener]int{}
	most := 0
	for channel, bytes := range byChannel {
		for l := range h.listeners[channel] {
			if l.receives(channel) {
				byListener[l] += bytes
				most = max(most, byListener[l])
			}
		}
	}
	for l, bytes := range byListener {
		if bytes > most/2 {
			l.drop("They were sent faster than this node could read them.")
		}
	}
}

func (h *Hub) deliver(found []committed) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range found {
		for _, n := range c.batch {
			n.Payload = strings.Clone(n.Payload) // so that a queue keeps nothing else of the batch in memory
			for l := range h.listeners[n.Channel] {
				l.enqueue(&n, c.version.Time)
			}
			for h.queuedBytes > maxQueuedBytes {
				h.longestQueue().drop("Too many were waiting for this node's listeners, and this one had the most.")
			}
		}
	}
}

// longestQueue is called with mu held, while something is waiting.
func (h *Hub) longestQueue() (longest *Listener) {
	for _, listeners := range h.listeners {
		for l := range listeners {
			if longest == nil || l.bytes > longest.bytes {
				longest = l
			}
		}
	}
	return longest
}

// countQueued notes that a notification has joined a queue, or with a change of -1 left one. The caller holds mu.
func (h *Hub) countQueued(n *Notification, change int) {
	const pointerBytes = 16 // in a slice that grows
	before := h.queued[n]
	h.queued[n] += change
	h.queuedBytes += change * pointerBytes
	if before == 0 {
		h.queuedBytes += n.bytes()
	} else if before+change == 0 {
		h.queuedBytes -= n.bytes()
		delete(h.queued, n)
	}
}

func (h *Hub) dropListeners(why string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for channel, listeners := range h.listeners {
		for l := range listeners {
			if l.since[channel] != notYet {
				l.drop(why)
			}
		}
	}
}

// noteWrite has this node look after its shard from now on.
func (h *Hub) noteWrite() { h.startSweeping.Do(func() { go h.sweepForEver() }) }

// sweepForEver gives this node's shard a range of its own, and deletes the old rows. Its first sweep takes in the
// other shards too, where nodes that have since stopped may have left some.
func (h *Hub) sweepForEver() {
	var swept base.Timestamp
	for split := false; h.life().Err() == nil; {
		ctx, cancel := context.WithTimeout(h.life(), tryTimeout)
		if !split {
			split = h.cluster.Split(ctx, []base.Key{keyAt(h.shard, 0), keyAt(h.shard+1, 0)}) == nil
		} else if until, err := h.sweep(ctx, swept); err == nil {
			swept = until
		}
		cancel()
		select {
		case <-h.life().Done():
		case <-time.After(sweepInterval):
		}
	}
}

// sweep deletes the rows with deadlines from a time up to one that it returns.
func (h *Hub) sweep(ctx context.Context, from base.Timestamp) (until base.Timestamp, _ error) {
	const rowsAtOnce = 4096
	reader := h.db.Begin(kv.Options{})
	defer reader.Rollback()
	now, err := reader.Snapshot(ctx, 0)
	if err != nil || now.Sub(from) <= retention {
		return from, err
	}
	until = now.Add(-retention)
	query := kv.Query{Limit: rowsAtOnce}
	for shard := range shards {
		if shard == h.shard || from == 0 {
			query.Spans = append(query.Spans, base.Span{Start: keyAt(shard, from), End: keyAt(shard, until)})
		}
	}
	for len(query.Spans) > 0 {
		page, err := reader.Read(ctx, query)
		if err != nil {
			return from, err
		}
		// Nobody writes these keys any more, so the deletions need not rely on the read.
		writer := h.db.Begin(kv.Options{})
		for _, r := range page.Rows {
			writer.Put(r.Key, nil)
		}
		if err := writer.Commit(ctx); err != nil {
			return from, err
		}
		query.Spans = page.Rest
	}
	return until, nil
}
