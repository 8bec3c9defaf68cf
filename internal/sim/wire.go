package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/detour"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// lookEvery is how often all clocks and leases are checked.
const lookEvery = 50 * ms

// wire is what the run has learned from the gateways' messages. A broken invariant shows here at once,
// where a client would see it only if it looked at the right row at the right moment.
type wire struct {
	attempts     map[base.TxnID][]*history.Txn // of clients: one, or the members of a group
	groupMembers map[base.TxnID][]*history.Txn // by the owner of a group's prepares
	memberRuns   map[kv.FullTxn]*history.Txn
	outcomes     map[base.TxnID]base.Timestamp   // as announced; zero for an abort
	givenUp      map[base.TxnID]base.Timestamp   // see giveUpOutcomes; with any other time that survivors find
	acknowledged map[*history.Txn]base.Timestamp // the lowest Latest of any node, when the client was told
	asked        map[uint64]*rpc.Request         // reads, by id
	preparedIn   map[uint64]base.RangeID         // prepares, by id
	served       []served
	leases       []replica.Lease
	past         base.Timestamp      // the highest Earliest that any node has had
	tap          func(world.Message) // if not nil, is shown every message between two nodes
}

// served is a replica's answer to a read.
type served struct {
	by     base.NodeID
	when   time.Duration
	asked  *rpc.Request
	reply  rpc.Reply
	isLate bool // see outlivesItsJob
}

func isRequest(m world.Message) bool { return m.Port >= host.ShardPort && rpc.IsRequest(m.Data) }

// unwrap returns what a message carries, if it is on a detour.
func unwrap(m world.Message) world.Message {
	var e detour.Envelope
	if m.Port == host.DetourPort && codec.Decode(m.Data, &e) == nil {
		m.From = e.From
		m.To = e.To
		m.Port = e.Port
		m.Data = e.Body
	}
	return m
}

// intercept sees each message, and decides its fate.
func (c *cluster) intercept(m world.Message) (fate world.Fate) {
	if limit := cmp.Or(int(c.limits.Sizes), host.MaxMessage); len(m.Data) > limit {
		c.fail("n%d sent %d bytes to port %d, and the limit is %d", m.From.Node, len(m.Data), m.Port, limit)
	}
	if m.From.Node == c.forking {
		return fate
	}
	inner := unwrap(m)
	repeatable := inner.Port != host.ShipPort
	request := isRequest(inner)
	echoes := false
	firstHop := inner.From == m.From
	if request {
		q := new(rpc.Request)
		if err := codec.Decode(append([]byte(nil), inner.Data[1:]...), q); err != nil {
			c.fail("n%d sent a malformed request: %v", inner.From.Node, err)
		} else if firstHop {
			c.onRequest(m.From, q)
		}
		// The network promises at most one copy, and only a shipment and a first prepare rely on that.
		repeatable = q.Kind != rpc.Prepare || q.Flags&rpc.Resent != 0
		if c.delaysExact && !c.closing && q.Kind == rpc.Prepare && q.Time != 0 && m.To != m.From.Node && c.chance(0.3) {
			fate.Delay = upTo(c.dice, oneOf(c.dice, 200*ms, 1600*ms))
		}
		echoes = c.echoes && !c.closing && repeatable && (q.Kind == rpc.Prepare || q.Kind == rpc.QueryTxn)
	} else if inner.Port == host.ReplyPort && firstHop {
		c.onReplies(inner)
	}
	if m.To == m.From.Node {
		return fate
	}
	if c.tap != nil {
		c.tap(m)
	}
	for _, f := range c.filters {
		if f.drops(m) {
			return world.Fate{Drop: true}
		}
	}
	if (request || inner.Port == host.ReplyPort || inner.Port == host.ShipPort) && c.chance(c.strays) {
		fate.Drop = c.dice.IntN(3) == 0
		if !fate.Drop {
			fate.Delay = upTo(c.dice, oneOf(c.dice, 300*ms, 3*second, 10*second))
		}
	}
	if repeatable && (c.chance(c.repeats) || request && c.chance(c.strays)) {
		fate.Repeat = upTo(c.dice, oneOf(c.dice, ms, 300*ms, 3*second, 10*second))
	} else if echoes { // a copy comes about when the replicas forget the attempt's outcome, each in its own time
		fate.Repeat = 3*second + upTo(c.dice, 2*c.limits.Checkpoints)
	}
	return fate
}

func (c *cluster) chance(p float64) bool { return p > 0 && c.dice.Float64() < p }

func (c *cluster) onRequest(from base.Process, q *rpc.Request) {
	switch q.Kind {
	case rpc.Get, rpc.Scan:
		if q.Txn.Time == 0 && q.Flags&rpc.Peek == 0 { // otherwise its client's history answers for it
			if q.First() >= kv.FirstSQLKey { // the cluster's own keys are in no history
				c.asked[q.ID] = q
			}
		}
	case rpc.Prepare:
		c.preparedIn[q.ID] = q.Range
		// A sharer's task also commits place keys apart. Its own attempt shows in the prepare of some other key.
		onlyPlaces := q.Within(base.Prefix(kv.PlacePrefix)) || q.First() >= rpc.FirstAttestationKey
		if t, ok := c.Label().(*history.Txn); ok && !onlyPlaces {
			c.attempts[q.Txn] = []*history.Txn{t}
		} else if members, ok := c.groupMembers[q.Owner]; ok {
			c.attempts[q.Txn] = members
		}
	case rpc.Resolve:
		if q.Time == 0 && q.Flags&rpc.Recovered != 0 {
			return // it may have committed and been forgotten; see replica's resolve
		}
		if again, givenUp := c.givenUp[q.Txn]; givenUp && q.Flags&rpc.Recovered != 0 {
			// A survivor's log may hold a prepare that the lost nodes had replaced with a later one.
			if again != 0 && again != q.Time {
				c.fail("the survivors have recovered %v at %d, and now at %d", q.Txn, again, q.Time)
			}
			c.givenUp[q.Txn] = q.Time
			return
		}
		if at, known := c.outcomes[q.Txn]; known && at != q.Time {
			c.fail("%v has two outcomes, %d and now n%d's %d: %v", q.Txn, at, from.Node, q.Time, c.attempts[q.Txn])
		} else if !known {
			c.outcomes[q.Txn] = q.Time
			c.onOutcome(q.Txn, q.Time)
		}
	}
}

func (c *cluster) onOutcome(id base.TxnID, at base.Timestamp) {
	if at >= c.lowestLatest() {
		c.fail("the commit of %v was announced before %d was past", id, at)
	}
	if at == 0 {
		return
	}
	c.checkCommitIsDurable(id)
	c.checkCommitIsAboveReads(id, at)
	for _, t := range c.attempts[id] {
		if t.Version.Time != 0 {
			c.fail("%v is a second attempt to commit of %v", id, t)
		}
		t.Version = base.Version{Time: at, Txn: id}
	}
}

func (c *cluster) onReplies(m world.Message) {
	for coded := range codec.EachSized(slices.Clone(m.Data)) {
		var reply rpc.Reply
		if err := codec.Decode(coded, &reply); err != nil {
			c.fail("n%d sent a malformed reply: %v", m.From.Node, err)
		} else if reply.Status == rpc.OK && c.asked[reply.ID] != nil {
			q := c.asked[reply.ID]
			c.served = append(c.served, served{m.From.Node, c.Now(), q, reply, c.outlivesItsJob(q)})
		} else if reply.Status == rpc.Stored {
			c.checkStored(m.From.Node, &reply)
		}
	}
}

// outlivesItsJob reports whether a read is a late copy, of a reserved job that has since committed at its timestamp.
// Nobody waits for its answer, which may have the job's own writes.
func (c *cluster) outlivesItsJob(q *rpc.Request) bool {
	isJob := func(t *history.Txn) bool { return t.Version.Time == q.Time && t.Version.Txn.Gateway == q.Owner.Gateway }
	return q.Flags&rpc.Holding != 0 && q.Kind != rpc.Lock && slices.ContainsFunc(c.txns, isJob)
}

// lowestLatest reads every node's time, and checks that none is below what another has seen as past.
func (c *cluster) lowestLatest() base.Timestamp {
	lowest := base.MaxTimestamp
	var laggard *node
	skew := c.skew()
	for _, n := range c.nodes {
		c.past = max(c.past, n.Clock().Past())
		if !n.up() { // it may have had time only between two looks
			continue
		}
		if now, ok := n.Clock().Now(); ok {
			if attested, ok := n.Clock().Attest(false); ok {
				now.Latest = attested // which is lower at a hub
			}
			if latest := now.Latest.Add(c.lostTime(n) + skew); latest < lowest {
				lowest = latest
				laggard = n
			}
			c.past = max(c.past, now.Earliest)
		} else {
			n.timelessAt = c.Now()
		}
	}
	if lowest < c.past {
		c.fail("%v's Latest is %v below a timestamp that is past", laggard, c.past.Sub(lowest))
	}
	return lowest
}

// checkLeases demands that no leader could still read where a later one, of any of its keys, could write, and
// that each promise which a leader counts on is being kept.
func (c *cluster) checkLeases() {
	past := c.past.Add(2 * lookEvery) // a node may have seen more since the last look, and then lost its time
	c.leases = c.leases[:0]
	for _, n := range c.nodes {
		if n.up() {
			c.leases = n.Inspector().Leases(c.leases)
		}
	}
	for _, old := range c.leases {
		for _, r := range old.Replicas {
			n := c.node(r.ID.Node())
			if n == nil || !n.up() || n.ID == old.Node {
				continue
			}
			if old.End > past && n.Inspector().Released(old) {
				c.fail("%v takes n%d's lease of r%d in term %d to be over, but it is in use", n, old.Node, old.ID, old.Term)
			}
			if old.Support(r.ID) > past && n.Inspector().Free(r.ID, old) {
				c.fail("n%d counts on %v for its lease of r%d in term %d, but that is free to vote", old.Node, n, old.ID, old.Term)
			}
		}
	}
	// In order of their starts, a lease overlaps just those after it that start before its end.
	slices.SortFunc(c.leases, func(a, b replica.Lease) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	for i, a := range c.leases {
		for _, b := range c.leases[i+1:] {
			if b.Span.Start >= a.Span.End {
				break
			}
			c.checkSuccession(a, b)
			c.checkSuccession(b, a)
		}
	}
}

// checkSuccession demands that if one of two overlapping leases is the older, it ends below the other's writes.
func (c *cluster) checkSuccession(old, later replica.Lease) {
	older := old.ID == later.ID && old.Term < later.Term || old.ID != later.ID && old.Generation < later.Generation
	if older && old.End > later.MaxServed+1 {
		c.fail("n%d's lease of r%d in term %d reaches %v past the mark of n%d's, of r%d in term %d",
			old.Node, old.ID, old.Term, old.End.Sub(later.MaxServed), later.Node, later.ID, later.Term)
	}
}

// checkWire demands that no client heard of a commit before it was past, and that every read which any replica
// answered, heard or not, saw exactly the commits at or below its timestamp. That is what leases, marks and
// closed timestamps are for.
func (c *cluster) checkWire(order *history.Order) error {
	for _, t := range c.txns {
		if latest, told := c.acknowledged[t]; told && t.Version.Time >= latest {
			return fmt.Errorf("some node's Latest was still %d at the end of %v", latest, t)
		}
	}
	for _, s := range c.served {
		q, place := s.asked, order.Place(s.asked.Time)
		if q.Flags&rpc.Holding != 0 && q.Kind != rpc.Lock {
			place = order.PlaceOfReserved(q.Time, q.Owner.Gateway)
		}
		if err := s.check(order, place); err != nil && (!s.isLate || s.check(order, order.Place(q.Time)) != nil) {
			return err
		}
	}
	return nil
}

// check demands that a read saw exactly the commits before a place.
func (s served) check(order *history.Order, place int) error {
	q := s.asked
	wrong := func(what any, got, want string) string {
		return fmt.Sprintf("at %v, n%d read %q of r%d at %d (place %d, flags %b) as %s, and not %s", s.when, s.by, what, q.Range, q.Time, place, q.Flags, got, want)
	}
	for i, it := range q.Items[:min(len(q.Items), len(s.reply.Rows))] { // the gateway asks again for the rest
		if got, want := s.reply.Rows[i].Row, order.Row(it.Key, place); !history.Same(got, want) {
			return fmt.Errorf("%s%s", wrong(it.Key, history.Show(got), history.Show(want)), order.Near(it.Key, place))
		}
	}
	if q.Kind != rpc.Scan {
		return nil
	}
	var got, want []kv.Pair
	for _, r := range s.reply.Rows {
		got = append(got, kv.Pair{Key: r.Key, Row: r.Row})
	}
	if q.Flags&rpc.Reverse != 0 {
		slices.Reverse(got)
	}
	var groups row.Groups
	for _, stretch := range q.SpanItems {
		for _, p := range order.Rows(stretch.Span, place) {
			if !s.reply.Rest.Contains(p.Key) && q.Pushdown.Sift(string(p.Key), p.Row, &groups) {
				want = append(want, p)
			}
		}
	}
	if !history.SameRows(got, want) {
		return errors.New(wrong(q.Bounds(), history.ShowAll(got), history.ShowAll(want)))
	} else if !slices.EqualFunc(s.reply.Groups, groups.List, func(a, b row.Group) bool {
		return slices.EqualFunc(a.Totals, b.Totals, func(a, b row.Total) bool { return a.Count == b.Count && a.Small == b.Small })
	}) {
		return errors.New(wrong(q.Bounds(), fmt.Sprint(s.reply.Groups), fmt.Sprint(groups.List)))
	}
	return nil
}
