package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/peers"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/reshape"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/transfer"
)

// shard is one job and the replicas that it owns. It works in turns: everything that has arrived, then what is due,
// then Raft's output, and last one message to each peer.
//
// Other tasks may use only count, awaitSync, waits and the loop's inbox. The rest is the job's own.
type shard struct {
	store *Store
	cfg   *Config

	count     counters
	awaitSync atomic.Bool
	waits     requestWaits

	loop     loop.Loop
	timers   loop.Timers[replica]
	jobs     loop.Jobs[replica]
	peers    peers.Peers
	replicas map[base.RangeID]*replica
	finder   finder // the same replicas
	early    early
	memory   memory
	scratch

	// The data path, in the order in which a write passes it.
	server           *participant.Server // what answers the gateways
	transferredLocks map[base.RangeID]transferredLocks
	largeRecords     map[recordIn]int64 // the bytes of each, as they are counted in Store.largeCommits
	raft             consensus.Scheduler
	acks             int          // see sampleDecider
	gatewayAcks      []gatewayAck // waiting for the disk
	rows             storage.Rows
	unsaved          []*replica // applied since the last checkpoint
	closing          closing
	warnAt           time.Duration // see warnsAtOnce

	// The work beside it, each part of which keeps its own state.
	elections elections
	flows     *transfer.Flows
	sender    *transfer.Sender
	receiver  *transfer.Receiver
	reshape   *reshape.Shard
	repair    *repair.Shard

	skippedCheckpoints int // in a row
}

// scratch means nothing between two turns. It is kept to spare allocations.
type scratch struct {
	work    Work
	batch   arrivals
	arrived time.Duration // when the message at hand was put in the inbox
	due     []timer

	messages, commands codec.Coder           // readers
	encoder            codec.Coder           // a writer
	outcome            state.Command         // the Resolve that is being applied
	voters             []directory.ReplicaID // for a gatewayAck
	situation          lease.Situation       // see replica.situation
}

func newShard(st *Store, index int) *shard {
	s := &shard{
		store: st, cfg: &st.cfg, replicas: map[base.RangeID]*replica{}, rows: st.storage.NewRows(),
	}
	s.batch.entries = make([]raftpb.Entry, 0, batchEntries)
	s.raft = consensus.NewScheduler(st.cfg.Log)
	s.raft.Observer = st.cfg.Observer
	s.raft.Notary = st.cfg.Notary
	s.raft.AppendBytes = st.cfg.Limits.AppendBytes
	s.server = participant.NewServer((*participantNode)(s), &s.rows)
	s.server.Observer = st.cfg.Observer
	s.server.ReadLeaseAfter = cmp.Or(st.cfg.Limits.ReadLeaseAfter, config.ReadLeaseAfter)
	s.server.Cache.Config = cacheConfig(s.cfg)
	s.loop.Init(s.cfg, host.ShardPort+host.Port(index), st.workers.Add(s.run))
	s.peers.Init(s.cfg, &s.loop)
	s.elections.Queue = lease.NewQueue[*replica](cmp.Or(st.cfg.Limits.Elections, DefaultLimits.Elections))
	shared := env.Shard{
		Config: s.cfg, Loop: &s.loop, Peers: &s.peers, Rows: &s.rows, Storage: &st.storage, Syncer: &st.syncer,
	}
	s.flows = transfer.NewFlows(shared, &st.links)
	s.sender = transfer.NewSender(s.flows)
	s.receiver = transfer.NewReceiver(s.flows, (*snapshotOwner)(s))
	s.reshape = reshape.NewShard(shared, &st.reshape, s.server, &s.count.leases)
	s.repair = st.repair.AddShard(shared, (*repairOwner)(s), s.receiver)
	return s
}

// run takes one turn, and returns when the next is due.
func (s *shard) run() time.Duration {
	events := s.loop.Begin()
	s.turn(events)
	s.loop.End(events)

	next := min(s.closing.due(), s.flows.Due())
	if len(s.timers) > 0 {
		next = min(next, s.timers[0].At)
	}
	next = s.jobs.Due(next)
	if s.reshape.AwaitsTurns() {
		next = min(next, s.loop.Now+loop.TurnsEvery)
	}
	next = s.loop.Due(next)
	if s.server.HasSlices() {
		next = 0
	}
	if next > s.loop.Now { // a backlog does not wait for the beat
		next = s.store.workers.OnBeat(next)
	}
	return max(next, s.loop.Now+time.Millisecond)
}

func (s *shard) close() {
	s.sender.Close()
	s.rows.Reader.Close()
}

func (s *shard) turn(events []loop.Event) {
	view := s.cfg.Liveness.View()
	cluster := s.cfg.Cluster()
	s.takeNews(view, cluster)
	s.take(events)
}

// take is the rest of a turn, once the shard knows of the other nodes.
func (s *shard) take(events []loop.Event) {
	s.takeSynced()
	for i := range events {
		if i+1 < len(events) {
			prefetch.Slice(events[i+1].Message) // another core may have written it
		}
		if e := &events[i]; e.Do != nil {
			s.takeArrived()
			e.Do()
		} else {
			s.receive(e)
		}
	}
	s.takeArrived()
	s.settle()
	s.takeAnnouncements()
	s.tickDue()
	s.startElections()
	s.settle()
	s.reshape.GiveTurns()
	s.flows.Run()
	if s.loop.Now >= s.closing.due() {
		s.sendUpdates()
		s.sender.Expire()
		s.receiver.Expire()
		s.repair.SweepLeftovers()
		s.early.expire(s.loop.Now)
		if s.peers.ReleaseIsDue() {
			s.releasePeers()
		}
	}
	s.jobs.Run(s.loop.Now, s.loop.MeantWait(), s.visit)
	s.settle()
	if s.cfg.Spend != nil {
		s.cfg.Spend(s.work)
	}
	s.work = Work{}
	s.uncountRecords()
	s.memory.endTurn()
	s.flush()
	if s.server.HasSlices() { // last, so that no other answer waits for it
		s.server.ServeSlices()
		s.settle()
		s.flush()
	}
}

type timer = loop.Timer[replica]

func (s *shard) tickDue() {
	for len(s.due) < loop.VisitsPerTurn && len(s.timers) > 0 && s.timers[0].At <= s.loop.Now {
		s.due = append(s.due, s.timers.TakeFirst())
	}
	s.work.Visits += len(s.due)
	eachWarm(s.due, func(t *timer) want { return wantOf(t.For, tickParts) }, func(t *timer, r *replica) {
		if r.due == t.At && !r.gone {
			r.due = 0
			r.tick()
		}
	})
	s.due = loop.Emptied(s.due)
}

// visit does a background job's work on some replicas.
func (s *shard) visit(replicas []*replica, each func(*replica)) {
	s.work.Visits += len(replicas)
	for _, r := range replicas {
		if !r.gone {
			each(r)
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

// flush sends the turn's results, and asks for the sync that others wait for.
func (s *shard) flush() {
	s.loop.Flush()
	if s.raft.AwaitsSync() || len(s.gatewayAcks) > 0 || s.flows.AwaitsSync() {
		s.awaitSync.Store(true)
		s.store.beat.Sync()
	}
	s.rows.EndTurn()
}

// sorted returns all replicas, in an order that the simulator can repeat.
func (s *shard) sorted() []*replica {
	list := make([]*replica, 0, len(s.replicas))
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		list = append(list, s.replicas[id])
	}
	return list
}
