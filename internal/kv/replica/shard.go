package replica

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/rpc"
)

// maxInbox bounds a shard's queue: about a second of work. Beyond it messages are dropped, as a network
// would drop them.
const maxInbox = 100_000

// shard is one job and the replicas that it owns. It works in turns: everything that has arrived, then
// what is due, then Raft's output, and last one message to each peer. The busier it is, the more each
// turn holds and the less each item costs.
type shard struct {
	store *Store
	cfg   *Config
	port  host.Port
	job   *workerpool.Job
	count counters

	mu         sync.Mutex
	inbox      []event
	inboxBytes int

	busySince   atomic.Int64 // on the host's clock; zero between turns
	queuedSince atomic.Int64 // of the oldest in the inbox, or zero
	awaitSync   atomic.Bool

	inboxWait, replicationWait meanWait // for admission: see credits.go

	// The rest is the job's own.
	spare   []event // the next inbox
	now     time.Duration
	arrived time.Duration // when the message at hand was put in the inbox
	view    *liveness.View
	// slowest is the longest recent turn. Where turns are long answers are late, and giving up on them makes more work.
	slowest, lastTurn time.Duration
	cluster           *placement.Cluster

	work Work // of this turn

	unconfirmed bool // see Store.awaitConfirmation

	messages, commands codec.Coder // readers, kept to spare their allocation
	encoder            codec.Coder // a writer, likewise
	batch              []arrival
	situation          lease.Situation // see replica.situation

	replicas         map[base.RangeID]*replica
	rows             rows
	timers           timers
	due              []timer
	raft             consensus.Scheduler
	unsaved          []*replica   // applied since the last checkpoint
	gatewayAcks      []gatewayAck // waiting for the disk
	backgroundJobs   []*backgroundJob
	backgroundJobsAt time.Duration
	server           *participant.Server // what answers the gateways

	peers     map[base.NodeID]*peer
	peerList  []*peer
	unsent    []*peer
	later     laterReplies
	regrouped bool // a replica has come or gone since the active peers were counted

	closing      closing
	snapshots    snapshots
	early        early
	auditor      auditor
	claims       map[base.RangeID]*recoveryBid
	waiverNewsAt time.Duration // see noteWaiver
	inventory    inventory
	salvaged     []base.RangeID // that it has started from leftovers
	sweepAt      time.Duration  // see sweepLeftovers

	transferredLocks map[base.RangeID]transferredLocks
	moving           int           // leaders that are moving replicas or handing over
	warnAt           time.Duration // see warnsAtOnce
	leaveAt          time.Duration // the last turn that a drain has given out

	moveQueue, transferQueue throttleQueue

	largeRecords map[recordIn]int64 // the bytes of each, as they are counted in Store.largeCommits

	catchingUp     catchingUp
	somePeerIsFull bool // by the view: see room.go
}

// event is a message, or else something to do.
type event struct {
	from    base.Process
	message []byte
	do      func()
	at      time.Duration
}

// peer is what a shard has for another node, or for this one's gateway.
type peer struct {
	node                base.NodeID
	live, bulk, replies codec.Coder
	votes               codec.Coder
	later               codec.Coder // replies that can wait: see later.go
	unsent, active      bool
	grantedAt           time.Duration // when its gateway was last told its credits
	queue               *shardQueue
	closingPeer
}

func newShard(st *Store, index int) *shard {
	s := &shard{
		store: st, cfg: &st.cfg, port: host.ShardPort + host.Port(index),
		view: &liveness.View{}, replicas: map[base.RangeID]*replica{}, peers: map[base.NodeID]*peer{},
		rows: newRows(st.cfg.Rows),
	}
	s.raft = consensus.NewScheduler(st.cfg.Log)
	s.raft.Observer = st.cfg.Observer
	s.raft.AppendBytes = st.cfg.Limits.AppendBytes
	s.server = participant.NewServer((*participantNode)(s), &s.rows)
	s.server.Observer = st.cfg.Observer
	s.moveQueue = throttleQueue{throttle: &st.moves, cost: (*leader).moveCost}
	s.transferQueue = throttleQueue{throttle: &st.transfers, cost: func(*leader) float64 { return 1 }}
	s.job = st.workers.Add(s.run)
	return s
}

func (s *shard) post(do func()) { s.deliver(event{do: do}) }

func (s *shard) deliver(e event) {
	e.at = s.cfg.Host.Now()
	s.mu.Lock()
	if len(s.inbox) == 0 {
		s.queuedSince.Store(int64(e.at))
	}
	blocked := s.inboxBytes > maxStalledBytes && s.store.age(&s.busySince) > stalledAfter
	if len(s.inbox) < maxInbox && !blocked || e.do != nil {
		s.inboxBytes += len(e.message)
		s.inbox = append(s.inbox, e)
	}
	s.mu.Unlock()
	s.job.Wake()
}

// run takes one turn, and returns when the next is due.
func (s *shard) run() time.Duration {
	s.mu.Lock()
	events := s.inbox
	s.inbox = s.spare
	s.inboxBytes = 0
	s.queuedSince.Store(0)
	s.mu.Unlock()
	s.now = s.cfg.Host.Now()
	s.busySince.Store(int64(s.now))
	s.turn(events)
	s.spare = emptied(events)
	took := s.cfg.Host.Now() - s.now
	s.slowest = min(max(took, s.slowest-(s.now-s.lastTurn)/8), time.Second)
	s.lastTurn = s.now
	s.busySince.Store(0)

	next := min(s.closing.due(), s.catchingUp.turnAt)
	if len(s.timers) > 0 {
		next = min(next, s.timers[0].at)
	}
	if len(s.backgroundJobs) > 0 {
		next = min(next, s.backgroundJobsAt)
	}
	if s.awaitsTurns() {
		next = min(next, s.now+turnsEvery)
	}
	if len(s.later.peers) > 0 {
		next = min(next, s.later.due)
	}
	if s.server.HasSlices() {
		next = 0
	}
	return max(next, s.now+time.Millisecond)
}

func (s *shard) close() {
	s.snapshots.close()
	s.rows.reader.Close()
}

func (s *shard) turn(events []event) {
	view := s.cfg.Liveness.View()
	cluster := s.cfg.Cluster()
	s.takeNews(view, cluster)
	s.takeSynced()
	for i := range events {
		if e := &events[i]; e.do != nil {
			s.takeArrived()
			e.do()
		} else {
			s.receive(e)
		}
	}
	s.takeArrived()
	s.settle()
	s.takeAnnouncements()
	s.tickDue()
	s.settle()
	s.giveTurns()
	s.catchUp()
	if s.now >= s.closing.due() {
		s.sendUpdates()
		s.expireSnapshots()
		s.sweepLeftovers()
		s.early.expire(s.now)
	}
	s.runBackgroundJobs()
	s.settle()
	if s.cfg.Spend != nil {
		s.cfg.Spend(s.work)
	}
	s.work = Work{}
	s.uncountRecords()
	s.flush()
	if s.server.HasSlices() { // last, so that no other answer waits for it
		s.server.ServeSlices()
		s.settle()
		s.flush()
	}
}

func (s *shard) tickDue() {
	for len(s.due) < visitsPerTurn && len(s.timers) > 0 && s.timers[0].at <= s.now {
		s.due = append(s.due, s.timers.takeFirst())
	}
	s.work.Visits += len(s.due)
	eachWarm(s.due, func(t *timer) *replica { return t.replica }, func(t *timer) {
		if r := t.replica; r.due == t.at && !r.gone {
			r.due = 0
			r.tick()
		}
	})
	s.due = emptied(s.due)
}

// backgroundJob is work on many replicas that is in no hurry. Done all at once, a checkpoint of 7,500 would hold
// up the shard's transactions for longer than they take.
type backgroundJob struct {
	replicas []*replica
	each     func(*replica)
	done     func()
}

// When a node comes or goes, every replica is due a tick. In one turn that would hold up the answers to the first.
const visitsPerTurn = 256

// A shard does 7,500 background jobs in a little over a second, with a twentieth of a core.
const backgroundJobsPerTurn, backgroundJobInterval = 24, 4 * time.Millisecond

func (s *shard) runBackgroundJobs() {
	if len(s.backgroundJobs) == 0 || s.now < s.backgroundJobsAt {
		return
	}
	s.backgroundJobsAt = s.now + backgroundJobInterval
	c := s.backgroundJobs[0]
	n := min(backgroundJobsPerTurn, len(c.replicas))
	s.work.Visits += n
	warm(c.replicas[:n])
	for _, r := range c.replicas[:n] {
		if !r.gone {
			c.each(r)
		}
	}
	c.replicas = c.replicas[n:]
	if len(c.replicas) == 0 {
		s.backgroundJobs = slices.Delete(s.backgroundJobs, 0, 1)
		if c.done != nil {
			c.done()
		}
	}
}

// settle runs Raft and the waiting requests until neither has more to do.
func (s *shard) settle() {
	for s.raft.HasWork() || s.server.HasWoken() {
		s.raft.Process()
		s.server.ResumeWoken()
	}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func (s *shard) flush() {
	beat := s.releaseLater()
	for _, p := range s.unsent {
		if beat || len(p.replies.Written()) > 0 {
			s.sendBuffer(p.node, host.Unhurried, host.ReplyPort, &p.later)
		}
		s.sendBuffer(p.node, host.Control, s.port, &p.votes)
		s.addGrant(p)
		s.sendBuffer(p.node, host.Live, host.ReplyPort, &p.replies)
		s.sendBuffer(p.node, host.Live, s.port, &p.live)
		p.unsent = false
	}
	s.unsent = emptied(s.unsent)
	if s.raft.AwaitsSync() || len(s.gatewayAcks)+len(s.catchingUp.probes) > 0 {
		s.awaitSync.Store(true)
		s.store.disk.unsynced.Notify()
	}
	s.rows.endTurn()
}

func (s *shard) sendBuffer(to base.NodeID, class host.Class, port host.Port, buffer *codec.Coder) {
	if message := buffer.Written(); len(message) > 0 {
		s.cfg.Network.Send(to, class, port, message)
		buffer.Reset()
	}
}

func (s *shard) peer(node base.NodeID) *peer {
	p := s.peers[node]
	if p == nil {
		p = &peer{node: node}
		s.peers[node] = p
		s.peerList = append(s.peerList, p)
	}
	return p
}

// outbox returns a peer whose buffers are sent at the end of the turn.
func (s *shard) outbox(node base.NodeID) *peer {
	p := s.peer(node)
	if !p.unsent {
		p.unsent, s.unsent = true, append(s.unsent, p)
	}
	return p
}

func (s *shard) send(to base.NodeID, m *message) {
	class := host.Live
	buffer := &s.outbox(to).live
	if m.ofElection() {
		class = host.Control
		buffer = &s.outbox(to).votes
	}
	earlier := len(buffer.Written())
	m.Code(buffer)
	s.sendIfFull(to, class, s.port, buffer, earlier)
}

func (s *shard) reply(to base.NodeID, reply *rpc.Reply) {
	buffer := &s.outbox(to).replies
	earlier := len(buffer.Written())
	reply.Code(buffer)
	s.sendIfFull(to, host.Live, host.ReplyPort, buffer, earlier)
}

// sendIfFull empties a buffer whose last message has made it too long to send as one. The earlier messages take
// so many bytes.
func (s *shard) sendIfFull(to base.NodeID, class host.Class, port host.Port, buffer *codec.Coder, earlier int) {
	full := s.cfg.Limits.Sizes.Batch()
	if port == host.ReplyPort { // any reader can make these large, and each message is in memory several times over
		full = s.cfg.Limits.Sizes.Page()
	}
	if messages := buffer.Written(); earlier > 0 && len(messages) > full {
		s.cfg.Network.Send(to, class, port, messages[:earlier])
		s.cfg.Network.Send(to, class, port, messages[earlier:])
		buffer.Reset()
	}
}

// live reports whether a node answers. This one always does.
func (s *shard) live(node base.NodeID) bool {
	return node == s.cfg.Self.Node || s.view.Peers[node].Live
}

func (s *shard) jitter(upTo time.Duration) time.Duration {
	return time.Duration(s.cfg.Host.Random() % uint64(upTo))
}

// sorted returns all replicas, in an order that the simulator can repeat.
func (s *shard) sorted() []*replica {
	list := make([]*replica, 0, len(s.replicas))
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		list = append(list, s.replicas[id])
	}
	return list
}
