package admission

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
)

// A range runs on one shard, so a busy account can fill that on a node that is nearly idle. No grant shows it. The
// gateway sees it, since that range answers its commits much later than the node's other shards do. What they have in
// common, such as the trips and the disks, drops out of that difference, which is the range's *lag*.
//
// A range that lags gets an account, whose limit each commit steers towards aimedLag. It must not be lifted while
// transactions wait, since the whole backlog would be sent at once: see journal/busy-ranges.md.

const (
	// aimedLag keeps the shard busy, and leaves a commit of its other ranges time for a second trip.
	aimedLag = 120 * time.Millisecond
	// strainingLag is a sign of overload, and fewestLate of those within ceilingLife of each other begin the limit.
	strainingLag = 160 * time.Millisecond
	// steeringGain is the share by which the limit grows in a round of commits that have no lag. A round that lags by far
	// takes deepestCut off it, so that the queue which has grown before the first sign is gone before clients hang up.
	steeringGain, deepestCut = 0.5, 0.8
	// quickestOver is the period in which a shard's quickest commit is looked for.
	quickestOver = 50 * time.Millisecond
	// A shard's latest answer counts for answerLife. With too few of those to compare, a commit is taken to need
	// slowestTrip, so that only a late one is a sign of overload.
	answerLife, slowestTrip = 5 * time.Second, CreditLife - strainingLag
)

// Shards is rpc.Shards: how many shards a node has, among which its ranges are divided by their ids.
const Shards = 8

// Share is a commit's request to one range.
type Share struct {
	Node  base.NodeID
	Range base.RangeID
	Took  time.Duration // until the answer, or so far
}

func (s Share) isLate() bool { return s.Took >= CreditLife }

// shardTime is how long a shard has lately taken over its quickest commit. A full shard delays them all, and a lock
// only some, which is why CoDel too goes by the shortest wait (Nichols and Jacobson, 2012).
type shardTime struct {
	periodStart      time.Duration
	latest, previous time.Duration // the least in each of the last two periods that had any
}

func (t *shardTime) note(took, now time.Duration) {
	if now-t.periodStart >= quickestOver {
		*t = shardTime{periodStart: now, latest: took, previous: cmp.Or(t.latest, took)}
	}
	t.latest = min(t.latest, took)
}

func (t *shardTime) quickest() time.Duration { return min(t.latest, t.previous) }

// shardTimes has those of a node's shards.
type shardTimes [Shards]shardTime

func (times *shardTimes) of(id base.RangeID) *shardTime { return &times[id%Shards] }

// typical returns their median.
func (times *shardTimes) typical(now time.Duration) time.Duration {
	var room [Shards]time.Duration
	known := room[:0]
	for i := range times {
		if t := &times[i]; t.periodStart != 0 && now-t.periodStart < answerLife {
			known = append(known, t.quickest())
		}
	}
	if len(known) < 3 {
		return slowestTrip
	}
	slices.Sort(known)
	return known[(len(known)-1)/2]
}

// steering is the state of a range's limit.
type steering struct {
	size  float64
	signs int // of overload
}

// noteAtRange takes a commit's share, and the account of its node. The caller holds the limiter's mutex.
func (t *Ticket) noteAtRange(s Share, node *account, now time.Duration) {
	g := t.limiter
	if len(g.short) == 0 && s.Took < strainingLag {
		return
	}
	// When all nodes are short, the busiest shard is the slowest without being full. The gateway then has queues too, and
	// leaves out as much as a commit waits in those, so that the account gets its share of what the grants allow.
	lag := node.shards.of(s.Range).quickest() - node.shards.typical(now) - 2*QueuesOfACommit*g.delay
	a := g.short[RangeScope(s.Range)]
	if lag >= strainingLag {
		a = g.open(RangeScope(s.Range), now)
		a.steering.signs++
	}
	if a == nil {
		return
	}
	size := max(a.steering.size, lowestCeiling)
	// The account learns of the calls that are older than itself as they end. So the limit begins at what was under way.
	if t.holdsNeeds && !slices.ContainsFunc(t.needs, func(n need) bool { return n.account == a }) {
		t.needs = append(t.needs, need{account: a})
		a.inUse++
		size++
	}
	step := steeringGain * min(1-lag.Seconds()/aimedLag.Seconds(), 1)
	step = max(step, -deepestCut)
	if step < 0 || float64(a.inUse) >= size/2 {
		size += step
	}
	if a.steering.signs < fewestLate {
		size = max(size, float64(a.inUse))
	} else {
		a.limit = max(int(size), lowestCeiling)
	}
	a.steering.size = size
	g.serve(a, now)
}
