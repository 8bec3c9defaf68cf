package participant

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// A scan may have a million rows to add up, and must neither hold up its shard's transactions nor cross
// the WAN for every few thousand. So it is done in slices. Between them the request waits in a queue with
// what it has gathered, cut down to what is left, and then goes through all of Serve's checks again.

const (
	// In each sliceEvery a shard reads sliceRows for the scans in its queue, which takes under a millisecond,
	// and as many again for new ones. Each of those gets firstRows, so that a short one waits for no long one.
	sliceEvery           = time.Millisecond
	sliceRows, firstRows = 1500, 128
	// A shard that has admitted a prepare within busyFor reads only busyRows for its queue in each sliceEvery. That
	// leaves most of a core to transactions.
	busyRows, busyFor = 160, time.Second
	// seekRows is how many rows could be read in the time that it takes to begin on a span.
	seekRows = 24
	// emptyPerRow is how many deleted rows count as one.
	emptyPerRow = 8
	// skipRows is how many rows could be read in the time that storage takes to seek past another table's keys.
	skipRows = 6
	// stepsBeforeSkip is how many keys of other tables a scan steps over in a row, before it seeks past the rest.
	stepsBeforeSkip = 8
	// stepsPerRow is how many conditions of a filter can be tested in the time that it takes to read a row.
	stepsPerRow = 16
	// A reply holds this much. One with totals holds less, since thousands of ranges are asked at once.
	pageRows, pageBytes, totalsPageBytes = 8000, 1 << 20, 16 << 10
	// scanFor is when a scan answers with what it has, well before its gateway would ask again. A scan that
	// aggregates gets countFor, since each range that stops early leaves its gateway a span to ask for.
	scanFor, countFor = 700 * time.Millisecond, 3 * time.Second
)

// sliceQueue is a shard's unfinished scans, and the other requests that it serves in slices.
type sliceQueue struct {
	queue     []*Request    // the requests that wait for their next slice, in turn
	next      time.Duration // the time at which the two allowances are renewed
	queued    int           // the number of rows that the requests in the queue may still read
	new       int           // the number of rows that new requests may still read
	busyUntil time.Duration // the time until which the shard counts as busy with transactions
}

// gathered is what a scan has read so far.
type gathered struct {
	reply  rpc.Reply  // the rows that passed the filter
	groups row.Groups // the partial aggregates
	bytes  int        // the size of the reply's rows
}

// finish returns the reply of a scan that has yet to read some rest.
func (g *gathered) finish(rest base.Span) *rpc.Reply {
	g.reply.Groups = g.groups.List
	g.reply.Rest = rest
	return &g.reply
}

func (c *sliceQueue) renew(now time.Duration) {
	if now >= c.next {
		c.queued = sliceRows
		if now < c.busyUntil { // turns come later than they are asked for
			c.queued = int(busyRows * min(now-c.next+sliceEvery, 5*sliceEvery/2) / sliceEvery)
		}
		c.next = now + sliceEvery
		c.new = sliceRows
	}
}

func (q *Request) overdue(now time.Duration) bool {
	return q.Kind == rpc.Scan && (now-q.Arrived > countFor || now-q.Arrived > scanFor && !q.Pushdown.Counts())
}

// skipsDeletions reports whether the request is a scan that leaves out the rows which are being deleted.
func (q *Request) skipsDeletions() bool { return q.Kind == rpc.Scan && q.Flags&rpc.NoWait != 0 }

// HasSlices reports whether a request waits for ServeSlices.
func (s *Server) HasSlices() bool { return len(s.slices.queue) > 0 }

// ServeSlices gives the requests in the queue their slices, in turn.
func (s *Server) ServeSlices() {
	c := &s.slices
	now := s.node.Now()
	c.renew(now)
	// A scan that is overdue goes on whatever the allowance, or its gateway would ask again and lengthen the queue.
	for len(c.queue) > 0 && (c.queued > 0 || c.queue[0].overdue(now)) {
		q := c.queue[0]
		c.queue[0] = nil
		c.queue = c.queue[1:]
		s.node.Route(q)
	}
}

// scan reads a slice, and returns the reply if that completes it. If not, the request has been dealt with.
func (s *Server) scan(q *Request, table *locks.Table) *rpc.Reply {
	c := &s.slices
	c.renew(s.node.Now())
	allowance := &c.queued
	most := sliceRows
	if q.gathered == nil {
		allowance = &c.new
		most = firstRows
		q.gathered = new(gathered)
	}
	allowed := max(min(*allowance, most), 0)
	overdue := q.overdue(s.node.Now())
	if overdue {
		allowed = max(allowed, firstRows)
	}
	left, full := q.readSlice(table, allowed)
	q.gathered.reply.Examined += allowed - left
	*allowance -= allowed - left
	if q.Empty() {
		return q.gathered.finish(base.Span{})
	}
	if full || overdue {
		return q.gathered.finish(q.Bounds())
	}
	if q.Voucher == nil || !q.suitsTask() || !s.node.ScanAside(q) {
		s.continueLater(q)
	}
	return nil
}

// isFull reports whether a scan has gathered all that its reply is to hold.
func (q *Request) isFull() bool {
	g := q.gathered
	if len(g.reply.Rows) >= pageRows || q.Limit > 0 && len(g.reply.Rows) >= q.Limit {
		return true
	}
	bytes := g.bytes + g.groups.Bytes
	return bytes >= pageBytes || bytes >= totalsPageBytes && q.Pushdown.Counts() && q.Limit == 0
}

// readSlice reads about so many rows, and takes them off the request's spans.
func (q *Request) readSlice(table *locks.Table, rows int) (left int, full bool) {
	g := q.gathered
	reverse := q.Flags&rpc.Reverse != 0
	var progress locks.Progress
	if q.readableIn == table {
		progress = q.decided
	}
	passed := 0 // keys with no row
	rowCost := 1 + q.Pushdown.Steps()/stepsPerRow
	for ; rows > 0 && !full && !q.Empty(); rows -= seekRows {
		stretch := &q.SpanItems[0]
		others := q.SpanItems[1:]
		if reverse {
			stretch = &q.SpanItems[len(others)]
			others = q.SpanItems[:len(others)]
		}
		var rest base.Span
		foreign := 0 // keys of other tables, since the last of this one
		visit := func(key base.Key, row []byte, written base.Timestamp) bool {
			if !stretch.Only.Holds(key) {
				foreign++
				rows -= 1 + len(row)/512
				if row == nil {
					rows -= skipRows
				}
				if foreign < stepsBeforeSkip && rows > 0 {
					return true
				}
				rest = stretch.Only.Skip(stretch.Span, key, reverse)
				return false
			}
			foreign = 0
			if row == nil || q.skipsDeletions() && table.IsUndecided(key, q.Time) {
				passed++
				if passed%emptyPerRow != 0 {
					return true
				}
			} else if q.Pushdown.Sift(string(key), row, &g.groups) {
				g.reply.Rows = append(g.reply.Rows, rpc.Row{Key: key, Row: row, Written: written})
				g.bytes += len(key) + len(row)
			}
			full = q.isFull()
			rows -= rowCost + len(row)/512
			if rows > 0 && !full {
				return true
			}
			rest = stretch.Span
			if reverse {
				rest.End = key
			} else {
				rest.Start = key.Next()
			}
			return false
		}
		table.ScanAfter(&progress, stretch.Span, stretch.Only, q.Time, reverse, visit)
		stretch.Span = rest
		if rest.Empty() {
			q.SpanItems = others
		}
	}
	return rows, full
}
