package sequence

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file decides whether a sequence has a schedule. That is one decision for the cluster, since each node by itself may
// see few of the calls.
//
// The holder of the right starts one when its callers come from several regions in turn. From then on the row lists the
// regions that draw. Every node that draws keeps its own region's entry fresh, and the schedule is extended while two are.
// Whole transactions on hot rows count as one more region, since only a schedule lets those commit without groups.
//
// A node follows the schedule in the background, so that even its rare calls find a turn.

const (
	// Callers are mixed once they have changed so often within mixedWithin. One stray call makes two changes.
	mixedChanges, mixedWithin = 6, 10 * time.Second
	// The right moves to a node, or to a region, that has been the only caller for so long and for busyCalls calls.
	nodeAloneFor, regionAloneFor = 3 * time.Second, time.Second
	// A region's entry counts for sharedFor. A node stands for its region for activeFor after a call.
	sharedFor, activeFor = 30 * time.Second, 10 * time.Second
	// A node looks at a schedule every followEvery, for followFor after its last call.
	followEvery, followFor = 100 * time.Millisecond, time.Minute
	// In a cluster of up to maxTold nodes, all are told of a new schedule. Each follower reads the row once a second.
	maxTold = 64
)

// hotRows stands for whole transactions on hot rows, among the names of regions.
const hotRows = ""

// alternation watches where a series of calls comes from.
type alternation[T comparable] struct {
	latest   T
	runSince time.Time // of the calls from there, with no other between
	runCalls int

	changes      int
	changesSince time.Time
	mixedAt      time.Time
}

func (a *alternation[T]) note(from T, now time.Time) {
	if from == a.latest && a.runCalls > 0 {
		a.runCalls++
		return
	}
	if now.Sub(a.changesSince) > mixedWithin {
		a.changes, a.changesSince = 0, now
	}
	if a.runCalls > 0 {
		a.changes++
	}
	if a.changes >= mixedChanges {
		a.mixedAt = now
	}
	a.latest, a.runSince, a.runCalls = from, now, 1
}

func (a *alternation[T]) isMixed() bool { return time.Since(a.mixedAt) < mixedWithin }

// isOnlyFromOther reports whether all calls have come from one place for so long, and that is not the given one.
func (a *alternation[T]) isOnlyFromOther(here T, length time.Duration) bool {
	return a.latest != here && a.runCalls >= busyCalls && time.Since(a.runSince) >= length
}

// callers is those whom a holder has served.
type callers struct {
	nodes   alternation[base.NodeID]
	regions alternation[string]
	before  string // the region before the latest
}

// areElsewhere reports whether the right would be of more use on another node.
func (c *callers) areElsewhere(self base.NodeID, region string) bool {
	return !c.regions.isMixed() && (c.nodes.isOnlyFromOther(self, nodeAloneFor) || c.regions.isOnlyFromOther(region, regionAloneFor))
}

func (q *Allocators) regionOf(node base.NodeID) string {
	if q.cfg.Peers == nil {
		return "the only region"
	}
	return q.cfg.Peers.RegionOf(node)
}

func (q *Allocators) region() string { return q.regionOf(q.self.Node) }

// noteCaller counts a call that the node's right serves. The caller holds the mutex.
func (q *Allocators) noteCaller(o *ordered, node base.NodeID) {
	c := &o.callers
	now := time.Now()
	region := q.regionOf(node)
	if region != c.regions.latest {
		c.before = c.regions.latest
	}
	c.nodes.note(node, now)
	c.regions.note(region, now)
	if o.wantsSchedule() && !o.following.running && o.schedule.fits(q.cfg.Catalog(), o.right.table) {
		q.follow(o, o.right.table.ID)
	}
}

// hotUse is the signs that whole transactions draw from a sequence on hot rows.
type hotUse struct {
	gateways alternation[int64] // of the calls, which differ only if transactions have been shipped to this node

	inexact      int // calls since then that have cost an exact commit, as this sequence had no schedule and another had
	inexactSince time.Time
	provenAt     time.Time
}

func (h *hotUse) noteInexact() {
	if time.Since(h.inexactSince) > busyWindow {
		h.inexact, h.inexactSince = 0, time.Now()
	}
	h.inexact++
	if h.inexact >= busyCalls {
		h.provenAt = time.Now()
	}
}

// noteExact follows a value for an exact commit. The schedule that hot rows have asked for keeps them from groups, and so
// from asking again.
func (h *hotUse) noteExact(known users) {
	if known.has(hotRows) {
		h.provenAt = time.Now()
	}
}

func (h *hotUse) isRecent() bool { return h.gateways.isMixed() || time.Since(h.provenAt) < mixedWithin }

// user is an entry in a row's list of those that draw.
type user struct {
	region string
	at     base.Timestamp
}

// users is such a list.
type users []user

func (u users) since(at base.Timestamp) users {
	return slices.DeleteFunc(slices.Clone(u), func(one user) bool { return one.at < at })
}

func (u users) has(region string) bool {
	return slices.ContainsFunc(u, func(one user) bool { return one.region == region })
}

// areSeveral reports whether the sequence should have a schedule.
func (u users) areSeveral(now base.Timestamp) bool {
	fresh := u.since(now.Add(-sharedFor))
	return len(fresh) > 1 || fresh.has(hotRows)
}

// with returns the list with fresh entries for some regions, and without those that no longer count.
func (u users) with(regions []string, now base.Timestamp) users {
	u = slices.DeleteFunc(u.since(now.Add(-sharedFor)), func(one user) bool { return slices.Contains(regions, one.region) })
	for _, region := range regions {
		u = append(u, user{region, now})
	}
	return u
}

// restampAfter returns the age of the entries at which this node writes its own, if the schedule would otherwise end. It
// differs from node to node, or all would go for the row's lock at once.
func (q *Allocators) restampAfter() time.Duration {
	const steps = 16
	return activeFor + activeFor*time.Duration(q.self.Node%steps)/steps
}

// regionsInUse returns those from which the node knows the sequence to have been used just now. The caller holds the mutex.
func (q *Allocators) regionsInUse(o *ordered) (regions []string) {
	if time.Since(o.following.calledAt) < activeFor {
		regions = append(regions, q.region())
	}
	if c := &o.callers; c.regions.isMixed() {
		regions = append(regions, c.regions.latest, c.before)
	}
	if o.hot.isRecent() {
		regions = append(regions, hotRows)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// wantsSchedule reports whether the node knows of a reason to start one. The caller holds the mutex.
func (o *ordered) wantsSchedule() bool { return o.callers.regions.isMixed() || o.hot.isRecent() }

// following is a node's watch over a schedule. The mutex of its ordered guards it.
type following struct {
	calledAt time.Time // the node's latest call
	until    time.Time
	running  bool
}

// follow has the node keep up with a sequence's schedule for a while, or start one. The caller holds the mutex.
func (q *Allocators) follow(o *ordered, id catalog.ID) {
	o.following.until = time.Now().Add(followFor)
	if !o.following.running && q.cfg.Catalog != nil {
		o.following.running = true
		go q.keepFollowing(o, id)
	}
}

// keepFollowing stands in for the calls that would keep a schedule going.
func (q *Allocators) keepFollowing(o *ordered, id catalog.ID) {
	for {
		snapshot, table, now, err := q.presentDefinition(id)
		o.mu.Lock()
		s := &o.schedule
		goesOn := time.Now().Before(o.following.until) && q.life().Err() == nil
		if goesOn && err == nil {
			goesOn = table != nil && s.fits(snapshot, table) && (o.wantsSchedule() || s.known.users.areSeveral(now))
		}
		if goesOn && err == nil {
			q.keepSchedule(o, table, now, s.known.turnFrom(tickOf(now), table, q.self).span != nil)
		}
		o.following.running = goesOn
		o.mu.Unlock()
		if !goesOn {
			return
		}
		_ = sleep.For(q.life(), followEvery) // the next turn sees that the node has stopped
	}
}

// presentDefinition returns a sequence as it is now, or nil unless it hands out its values in order.
func (q *Allocators) presentDefinition(id catalog.ID) (*catalog.Snapshot, *catalog.Table, base.Timestamp, error) {
	now, err := q.lease.Now(q.life())
	if err == nil {
		_, err = q.lease.Confirm(q.life(), now, &kv.Footprint{All: true}) // any table may have come to refer to its values
	}
	snapshot := q.cfg.Catalog()
	table := catalog.Get[*catalog.Table](snapshot, id)
	if table == nil || table.Sequence == nil || table.Sequence.Cache > 1 || table.Sequence.Doubted || table.Closed() {
		table = nil
	}
	return snapshot, table, now, err
}

// announce tells the other nodes that a sequence has got a schedule.
func (q *Allocators) announce(id catalog.ID) {
	all := q.cfg.Processes()
	if q.cfg.Peers == nil || len(all) > maxTold {
		return
	}
	for _, p := range all {
		if p != q.self {
			q.send(&message{kind: followKind, to: p, sequence: id})
		}
	}
}

// catchUp reads the schedule that another node has announced, and follows it.
func (q *Allocators) catchUp(id catalog.ID) {
	_, table, _, err := q.presentDefinition(id)
	if table == nil || err != nil {
		return
	}
	o := &q.allocatorOf(table).ordered
	epoch := o.era()
	read, err := q.readRow(q.life(), table)
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil && epoch == o.epoch {
		o.schedule.adopt(table, q.grantsIn(read.Row, read.Written))
		q.follow(o, id)
	}
}
