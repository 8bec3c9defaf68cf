package priority

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base/host"
)

// journal/priorities.md has the measurements behind these. Shares are parts of a node's CPU.
const (
	// leastBulkShare is what bulk work gets however busy the node is.
	leastBulkShare = 0.1
	// backlogLoginShare is what logins get while transactions wait for credits. More connections cannot commit more
	// then, but a pool that grows too slowly times its requests out, and asks again.
	backlogLoginShare = 0.25
	// From a mean wait of lateWait for a core, commits begin to outlast their clients, who then all log in again. So the
	// share of logins falls, down to leastLoginShare, until the wait is shorter. It also falls while a crowd waits for
	// credits. Another connection could then only join that crowd, and cost a refusal each second on top of its login.
	leastLoginShare, lateWait = 0.04, 25 * time.Millisecond
	// On full cores it falls to fullLoginShare from a wait of fullWait. The connections that the node has already keep it
	// busy, so more would commit no more, and their logins would take most of what is left for a backlog. It falls no
	// further, since some pools make a request wait for the very connection that they open for it.
	fullLoginShare, fullWait = 0.12, 5 * time.Millisecond
	// The collection of old versions rests shortBacklogRest times as long in the first shortBacklog of a backlog. One that
	// follows a failure is over by then, and nobody waits for a collection.
	shortBacklog, shortBacklogRest = 15 * time.Second, 8
	// fewestCores is the least that a node is taken to get, however little it has used.
	fewestCores = 0.01
	// Bulk work fills a node only up to fullShare, and leaves the other classes room to grow by a factor of headroom.
	fullShare, headroom = 0.95, 1.15
	// longWait is the mean wait for a core at which bulk work backs off, whatever seems to be spare. Another program
	// may have that.
	longWait = 4 * time.Millisecond
	// In one round, the share of bulk work changes by one of these factors at most.
	backOff, speedUp = 0.7, 1.25
	shareRound       = 100 * time.Millisecond
	// scanMemory is for how long after a scan the other nodes' waits count too. They report those twice a second.
	scanMemory = time.Second
	// scanSpread is on how many nodes a scan is taken to fall, if there are so many: one in each region.
	scanSpread = 5
	// lateness is how much of a rest that has lasted too long is made up for. Go's timers are up to 1 ms late.
	lateness = 2 * time.Millisecond
)

// Line is whose bulk work it is. The lines that have work divide the share evenly, however many tasks each has.
type Line struct {
	Kind LineKind
	ID   uint64 // of the role, for Reads and Writes; or of the kind of Upkeep
}

// LineKind is a kind of bulk work.
type LineKind uint8

// The kinds.
const (
	Reads      LineKind = iota // long statements that only read
	Writes                     // those whose locks others may wait for, which must not queue behind the Reads too
	Collection                 // of old versions
	Upkeep                     // flushes, merges and checksums
	CatchingUp                 // reading what another node's replicas lack
)

// Scheduler gives logins and bulk work their shares of one node's CPU. It is safe for concurrent use. A nil Scheduler
// holds nothing back.
type Scheduler struct {
	host host.Host

	mu    sync.Mutex
	cores float64
	// A slice of work moves these times on, by as long as it takes the share to cover it. Its task rests until then.
	loginsPaid, bulkPaid time.Duration
	linesPaid            map[Line]time.Duration // of the lines that have had work lately

	obtained                float64       // the cores that the node seems able to get
	busy                    float64       // the share of its cores that it has used, in the last few rounds
	loginShare              float64       // of those, while it has a backlog
	bulkCores               float64       // the share of bulk work
	load                    Load          // the latest
	backlogSince, backlogAt time.Duration // of the latest backlog: when it began, and when it was last seen
	scannedAt               time.Duration // when bulk work last had ranges scan for it
	round                   shareTally
	storm                   storm
	stats                   Stats
}

// shareTally is what has been seen since the share of bulk work was last set.
type shareTally struct {
	began, usedBefore time.Duration
	bulk              time.Duration // that has been paid for
	waits, samples    time.Duration
	late              time.Duration // how many samples were above lateWait, or Crowded
	full              time.Duration // how many were above fullWait, on full cores
}

// Stats are a scheduler's numbers.
type Stats struct {
	BulkCores     float64       `help:"The CPU that long statements and other bulk work may use now."`
	BulkCPU       time.Duration `counter:"" help:"CPU time that bulk work has been charged for."`
	StatementCPU  time.Duration `counter:"" help:"The part of that which long statements have been charged for."`
	BulkRest      time.Duration `counter:"" help:"Time for which bulk work has rested, summed over its tasks."`
	LoginsDelayed int64         `counter:"" help:"Logins that have waited because transactions had a backlog."`
}

// NewScheduler returns the scheduler of a node that has so many cores. A container may have part of one.
func NewScheduler(h host.Host, cores float64) *Scheduler {
	return &Scheduler{
		host: h, cores: cores, obtained: cores, loginShare: backlogLoginShare, bulkCores: cores,
		linesPaid: map[Line]time.Duration{},
	}
}

// Cores returns how many the node has, or zero if the scheduler is nil.
func (s *Scheduler) Cores() float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cores
}

// SetCores follows a change of the node's cores. The shares follow in the next rounds.
func (s *Scheduler) SetCores(cores float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores = cores
	s.obtained = min(s.obtained, cores)
}

// Stats returns the scheduler's numbers.
func (s *Scheduler) Stats() Stats {
	if s == nil {
		return Stats{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.BulkCores = s.bulkCores
	return stats
}

// Load is how the higher classes fare.
type Load struct {
	Used     time.Duration // the CPU time that the node has used since it started, for all classes
	CoreWait time.Duration // how long their work now waits for a core
	PeerWait time.Duration // how long it has lately waited on the busiest other nodes
	Peers    int           // how many other nodes there are
	Serving  bool          // the cluster has short transactions
	Backlog  bool          // those of this node wait for credits
	Crowded  bool          // more than a few of them do
	Full     bool          // its cores have lately had hardly any idle time
}

// IsIdle reports whether the cluster is known to have no short transactions. The scheduler may be nil.
func (s *Scheduler) IsIdle() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.load.Serving
}

// Busy returns the share of its cores that the node has lately used, or zero if the cluster has no short transactions to
// mind. The scheduler may be nil.
func (s *Scheduler) Busy() float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.load.Serving {
		return 0
	}
	return s.busy
}

// Pressure returns the wait by which work that loads every node should pace itself, given that on this one. While the
// cluster has no short transactions, the queues are the work's own, and may be much longer. The scheduler may be nil.
func (s *Scheduler) Pressure(wait time.Duration) time.Duration {
	const ownQueues = 32
	if s == nil {
		return wait
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	wait = max(wait, s.load.PeerWait)
	if !s.load.Serving {
		return wait / ownQueues
	}
	return wait
}

// Observe takes a sample of the load. A node calls it at least a few times a second.
func (s *Scheduler) Observe(l Load) {
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.load = l
	if l.Backlog {
		if s.backlogAt == 0 || now-s.backlogAt > shortBacklog {
			s.backlogSince = now
		}
		s.backlogAt = now
	}
	if l.CoreWait > lateWait || l.Crowded {
		s.round.late++
	}
	if l.Full && l.CoreWait > fullWait {
		s.round.full++
	}
	if s.scannedAt != 0 && now-s.scannedAt < scanMemory {
		l.CoreWait = max(l.CoreWait, l.PeerWait)
	}
	r := &s.round
	r.waits += min(l.CoreWait, 3*longWait) // one hiccup is no queue
	r.samples++
	if now-r.began < shareRound {
		return
	}
	if r.began != 0 {
		length := (now - r.began).Seconds()
		used := (l.Used - r.usedBefore).Seconds() / length
		s.busy += (used/s.cores - s.busy) / 4
		s.setBulkCores(l.Serving, used, r.bulk.Seconds()/length, r.waits/r.samples)
		s.setObtained(used, r.waits/r.samples)
		s.setLoginShare(r.loginShare(l.Serving))
	}
	s.round = shareTally{began: now, usedBefore: l.Used}
	for line, paid := range s.linesPaid {
		if paid < now-lateness {
			delete(s.linesPaid, line)
		}
	}
}

// setBulkCores takes the cores that the node has used in a round, and those that bulk work has paid for.
//
// Slices are timed by the clock, so one that includes a wait pays for more than it has used. The others then seem to use
// less, or even less than nothing, and the share rises by as much.
func (s *Scheduler) setBulkCores(serving bool, used, bulk float64, coreWait time.Duration) {
	others := used - bulk
	spare := fullShare*s.cores - max(others, headroom*others)
	least := s.cores
	if serving {
		least = leastBulkShare * s.cores
	}
	wanted := s.bulkCores * speedUp
	if coreWait > longWait {
		wanted = min(s.bulkCores, bulk) * backOff
	}
	s.bulkCores = max(min(wanted, spare), least)
}

// setObtained takes the cores that the node has used in a round. If its work has had to wait, those are all that it can
// get, which is far fewer than it has if it shares them.
func (s *Scheduler) setObtained(used float64, coreWait time.Duration) {
	if coreWait > longWait {
		s.obtained = min(max(used, fewestCores), s.cores)
	} else {
		s.obtained = min(max(used, s.obtained)*speedUp, s.cores)
	}
}

// loginShare returns the share of logins that a round calls for.
func (r *shareTally) loginShare(serving bool) float64 {
	switch {
	case serving && 2*r.late > r.samples:
		return leastLoginShare
	case serving && 2*r.full > r.samples:
		return fullLoginShare
	}
	return backlogLoginShare
}

func (s *Scheduler) setLoginShare(wanted float64) {
	s.loginShare = min(max(wanted, s.loginShare*backOff), s.loginShare*speedUp)
}

func (s *Scheduler) limitsLogins() bool { return s.load.Backlog || s.loginShare < backlogLoginShare }

// LoginsAtOnce returns how many logins should be under way, where so many may be on a node that gets all its cores.
func (s *Scheduler) LoginsAtOnce(most int) int {
	if s == nil {
		return most
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.limitsLogins() {
		return most
	}
	return max(int(float64(most)*s.obtained/s.cores), 1)
}

// Pay follows a slice of bulk work, and rests for as long as that takes, or until ctx is done. The caller must hold no
// mutex. Others wait for as long as a slice lasts, so it should be of a millisecond or a few.
func (s *Scheduler) Pay(ctx context.Context, line Line, slice time.Duration) {
	if s != nil {
		s.rest(ctx, s.chargeBulk(line, slice))
	}
}

// chargeBulk returns how long to rest. A line goes on once its even part of the share covers its work. It goes on
// sooner if the whole share covers all work, so that what one line leaves is not lost.
func (s *Scheduler) chargeBulk(line Line, slice time.Duration) time.Duration {
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	began := now - slice - lateness
	s.linesPaid[line] = max(s.linesPaid[line], began)
	cost := time.Duration(float64(slice) / s.bulkCores)
	s.bulkPaid = max(s.bulkPaid, began) + cost
	paid := min(s.linesPaid[line]+cost*time.Duration(len(s.linesPaid)), s.bulkPaid)
	s.linesPaid[line] = paid

	rest := max(paid-now, 0)
	if line.Kind == Collection && s.load.Backlog && now-s.backlogSince < shortBacklog {
		rest *= shortBacklogRest
	}
	s.round.bulk += slice
	s.stats.BulkCPU += slice
	if line.Kind == Reads || line.Kind == Writes {
		s.stats.StatementCPU += slice
	}
	s.stats.BulkRest += rest
	return rest
}

// noteScan takes the CPU that ranges have spent on a scan, and returns about how much of that fell on any one node. In
// an idle cluster it delays nobody, and is free.
func (s *Scheduler) noteScan(cost time.Duration) time.Duration {
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scannedAt = now
	if !s.load.Serving {
		return 0
	}
	return cost / time.Duration(min(s.load.Peers+1, scanSpread))
}

// Login waits until a login that will take so much CPU may begin, or until ctx is done. The caller bounds how many wait.
func (s *Scheduler) Login(ctx context.Context, cost time.Duration) {
	if s != nil {
		s.rest(ctx, s.chargeLogin(cost))
	}
}

func (s *Scheduler) chargeLogin(cost time.Duration) time.Duration {
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := s.chargeLoginTo(&s.loginsPaid, cost, now)
	if rest > 0 {
		s.stats.LoginsDelayed++
		s.storm.noteQueued(now)
	}
	return rest
}

// chargeLoginTo moves on a time up to which the share of logins is used, and returns how long to rest.
func (s *Scheduler) chargeLoginTo(paid *time.Duration, cost, now time.Duration) time.Duration {
	if !s.limitsLogins() {
		return 0
	}
	// A node with a backlog wakes its tasks late, so the share is kept over a whole round.
	turn := max(*paid, now-shareRound)
	*paid = turn + time.Duration(float64(cost)/(s.loginShare*s.obtained))
	return turn - now
}

func (s *Scheduler) rest(ctx context.Context, d time.Duration) {
	if d > 0 {
		_ = host.Sleep(ctx, s.host, d) // the caller looks at ctx itself
	}
}
