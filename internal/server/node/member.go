package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/upgrade"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/kv/replica"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/backlog"
	"regionfast/internal/server/backup"
	"regionfast/internal/server/core"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/pgwire"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/spill"
)

// SIGKILL is always safe, so no step of a shutdown is worth waiting long for.
const (
	clientsTimeout = 10 * time.Second
	drainTimeout   = 20 * time.Second
	stopTimeout    = 3 * time.Second
)

// watchEvery is how often a node looks at its disk and its standing. Writing 100 MB/s, it uses 25 MB between looks.
const watchEvery = 250 * time.Millisecond

// member is the part of a node that exists once its folder has an identity.
type member struct {
	self      base.Process
	log       *slog.Logger
	raftLog   *raftlog.Log
	store     *mvcc.Store
	syncStamp *syncstamp.Stamp
	memos     syncstamp.Memos
	peerList  peerList
	seeds     []string // see findSeeds
	network   *transport.Network
	core      *core.Core
	gate      *version.Gate
	upgrades  *upgrade.Service
	db        *meteredDB
	engine    *session.Engine
	backups   *backup.Server
	backlogs  *backlog.Cluster
	clients   *pgwire.Server
	tasks     taskHost

	queues      queueRecord
	background  *background
	firstLimits memoryLimits // with which it was opened

	filesMu sync.Mutex // keeps a scrape off files that are being closed
	closed  bool

	applications chan application
	unformed     atomic.Pointer[error] // why it last waited for a new cluster to form
	serving      atomic.Bool
	clearing     clearing
	draining     atomic.Bool
	proxies      proxies
	drain        func() error // runs until it has succeeded
	diskFull     atomic.Bool
	space        atomic.Pointer[datadir.Space]
	settings     atomic.Pointer[settings.Cluster] // nil until they have been read
}

// taskHost is the real machine, keeping count of its tasks, so that files are closed only after the last.
type taskHost struct {
	host.Machine
	running sync.WaitGroup
}

func (h *taskHost) Go(task func()) { h.running.Go(task) }

// farewellTime is for the clock's last message to leave. If it does not, a small cluster waits for two seconds.
const farewellTime = 20 * time.Millisecond

// serve runs the member until ctx ends. fresh says that this run gave the folder its identity.
func (n *node) serve(ctx context.Context, fresh bool) error {
	guard := n.dir.Guard(n.cfg.Memory)
	space, err := n.makeRoomToOpen(guard)
	if err != nil {
		return err
	}
	m, err := n.open(fresh)
	if err != nil {
		return err
	}
	m.space.Store(&space)
	m.raftLog.SetShortOfRoom(guard.Check(space)) // or its first sync would allocate megabytes

	// The protocol outlives ctx, as draining needs it.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	m.drain = untilSuccess(func() error { return m.handOver(life) })
	m.network.Start(m.core.Membership(), m.core.Receive)
	isUnasked := n.dir.Identity.Unasked
	m.core.Start(life)
	n.member.Store(m)
	n.server.Attach(m.network)
	m.tasks.Go(func() { n.watch(life, m) })
	m.tasks.Go(func() { n.watchRoom(life, m, guard) })
	for _, seed := range m.seeds {
		m.tasks.Go(func() { n.askSeed(life, m, seed) })
	}
	if !fresh {
		m.tasks.Go(func() { n.checkSeeds(life, m) })
	}
	m.tasks.Go(func() { n.watchForFirstCluster(life, m, isUnasked) })
	m.tasks.Go(func() { m.admitInBatches(life) })
	m.tasks.Go(func() { m.keepPeerList(life) })
	m.tasks.Go(func() { m.queues.keep(life, m.log, m.serving.Load) })
	m.tasks.Go(func() { m.background.watch(life, m.log) })
	m.tasks.Go(func() {
		if err := n.becomeReady(life, m); err != nil && life.Err() == nil {
			n.fail(err)
		}
	})

	<-ctx.Done()
	if failure(ctx, nil) == nil {
		if err := m.drain(); err != nil {
			m.log.Warn("stopping without having handed everything over", "why", err)
		}
	} else {
		m.dismissClients(life)
	}
	end()
	m.core.Clock().Leave()
	time.Sleep(farewellTime)
	n.server.Close()
	if err := m.close(cmp.Or(n.cfg.closeTimeout, stopTimeout)); err != nil {
		m.log.Warn("exiting without closing the data folder, which is safe", "why", err)
		if cause := context.Cause(ctx); errors.Is(cause, errReplaced) || errors.Is(cause, errPutBack) ||
			errors.As(cause, new(*oldCopyError)) {
			return fmt.Errorf("%v, and must be started again", cause)
		}
	}
	m.log.Info("stopped")
	return nil
}

// open opens the folder's data and wires the member together. It starts nothing.
func (n *node) open(fresh bool) (_ *member, err error) {
	id := n.dir.Identity
	m := &member{
		self:         base.Process{Node: id.Node, Incarnation: max(1, rand.Uint32())},
		log:          n.log.With("node", id.Node),
		applications: make(chan application, maxApplicants),
	}
	defer func() {
		if err != nil {
			m.closeFiles()
			err = fmt.Errorf("cannot start from the data folder %s: %w", n.cfg.Data, err)
		}
	}()
	if err := n.dir.Prepare(); err != nil {
		return nil, err
	}
	m.raftLog, err = raftlog.Open(raftlog.Options{FS: n.files, Dir: n.dir.LogDir(), Log: m.log, Broken: n.cfg.abortForDisk})
	if errors.Is(err, raftlog.ErrCorrupt) {
		return nil, fmt.Errorf("%w; %s", err, n.cfg.remedyForDamage())
	} else if err != nil {
		return nil, err
	}
	rows := mvcc.Options{FS: n.files, Dir: n.dir.RowsDir(), Memory: n.cfg.Memory, Log: m.log, Corrupt: n.cfg.abortForDisk}
	if err := n.checkRows(m.raftLog, rows); err != nil {
		return nil, err
	}
	rows.Room = &n.room
	rows.MaxOpenFiles = ownFileLimits().store
	m.background = newBackground()
	m.background.govern(&rows)
	if m.store, err = mvcc.Open(rows); err != nil {
		return nil, err
	}
	if err := n.dir.RaiseFormat(); err != nil {
		return nil, err
	}
	if m.gate, err = n.openGate(m, fresh && id.Node == membership.FounderID); err != nil {
		return nil, err
	}
	cluster, err := strconv.ParseUint(id.Cluster, 16, 64)
	if err != nil {
		return nil, err
	}
	m.syncStamp, err = syncstamp.Open(syncstamp.Options{
		Dir: n.cfg.SyncStampDir, Cluster: cluster, Node: id.Node, DataDir: n.dir.NodeDir(), Notes: m.raftLog,
		Warn: func(err error) {
			m.log.Warn("every restart will count as a reboot; remove that folder, or set REGIONFAST_WITNESS_DIR", "error", err)
		},
	})
	if err != nil {
		return nil, err
	}
	founder := id.Node == membership.FounderID && !id.Served && len(id.Members) == 1 // and not starting over
	run, syncs := m.raftLog.Stamp()
	inDoubt := !m.syncStamp.Vouches(run, syncs) && !fresh && !(founder && syncs == 0) || id.Behind
	if inDoubt && syncs == 0 {
		m.syncStamp.Beats.Forget() // the node has started over, and may have heard them in another history
	}
	m.raftLog.SetRun(m.syncStamp.Incarnation())
	if inDoubt {
		m.log.Warn("nothing proves that the data folder is current, as after a reboot; its replicas will not vote until their peers have shown it")
	}

	m.seeds = n.findSeeds(m)
	members := slices.Clone(id.Members)
	for i := range members {
		if self := &members[i]; self.ID == id.Node {
			self.Address = n.self.Address
			self.SQLAddress = n.self.SQLAddress
			self.HTTPAddress = n.self.HTTPAddress
		}
	}
	m.network = transport.NewNetwork(transport.Config{Cluster: id.Cluster, Self: m.self, Dialer: n.dialer, Log: m.log,
		Reentrant: core.Reentrant, Introduce: m.introduce, Gate: m.gate,
		Meet: func(peer membership.Member, told transport.Introduction) error { return n.meet(m, peer, told) },
		Outdated: func(why error) {
			n.fail(fmt.Errorf("%w, so %s may lack what that has promised; run only one of the two", why, n.cfg.Data))
		},
		Removed: func(replaced bool) { n.removed(m, replaced) }})
	// An hour's log at full load is some 10 GB. If the disk fills all the same, the log goes first.
	room := n.cfg.memoryLimits()
	m.firstLimits = room
	limits := replica.DefaultLimits
	limits.Cores = priority.Cores()
	limits.LockBytes = room.transactions
	limits.CacheBytes = min(n.cfg.Memory/32, maxRowCacheBytes)
	if space, err := n.space(); err == nil {
		limits.LogBytes = space.Total / 10
	}
	supply := &cpuSupply{cores: m.background.scheduler.Cores}
	m.core, err = core.New(core.Config{
		Self: m.self, Founder: founder, Members: members, Recovering: inDoubt, Behind: id.Behind, Seeds: m.seeds,
		Timelines: id.Timelines, Past: id.Past, Beats: m.syncStamp.Beats, Gate: m.gate,
		TellTimelines: func(ctx context.Context, to membership.Member) error { return n.tellTimelines(ctx, m, to) },
		Host:          &m.tasks, Network: m.network, Monotonic: clock.Monotonic, CPU: processCPU{supply},
		Machine: clock.ThisMachine(), ClocksNeverStop: n.cfg.ClocksNeverStop, WitnessAbroad: n.cfg.WitnessAbroad,
		Log: m.raftLog, Store: m.store, Synced: func() { m.syncStamp.Note(m.raftLog.Stamp()) },
		TxnMemory: room.transactions, CatchUpRate: n.cfg.CatchUpRate, Limits: limits, Logger: m.log,
		CPUTime: cpuTimePerCore, CPUSupply: supply.read, Scheduler: m.background.scheduler,
		Tempo: &tempo{Network: m.network}, Room: &n.room, Delays: m.queues.note,
	})
	if err != nil {
		m.network.Close()
		return nil, err
	}
	m.core.KeepHistoryFrom(0) // until the holds have been read
	m.upgrades = m.newUpgrades()
	m.db = &meteredDB{DB: m.core.DB()}
	m.backlogs = backlog.New(backlog.Config{DB: m.core.DB(), Cluster: m.core.Cluster(), Folder: n.dir.NodeDir(),
		Room: n.roomForBacklogs, Go: m.tasks.Go, Log: m.log})
	m.engine = session.NewEngine(session.Config{DB: m.db, Cluster: m.backlogs, Groups: m.core.Groups(),
		Peers: peers{n, m}, Queueing: m.core.Queueing, AutoAnalyze: true, StatementMemory: room.statements,
		WallClock: clock.Wall, Node: id.Node, ClusterID: id.Cluster, Memory: n.cfg.Memory, Log: m.log,
		Scheduler: m.background.scheduler, TransactionMemory: room.transactions, Processes: m.core.Processes,
		RangeRates: m.core.RangeRates, Way: n.cfg.way, Memos: m.memos, SequencePeers: m.core.SequencePeers(),
		Finalized:     func() bool { return m.gate.Allows(version.Newest) },
		NamesKeyUsers: func() bool { return m.gate.Allows(version.KeyUsers) },
		Spilling:      exec.Spilling{Folder: &spill.Folder{Path: n.dir.NodeDir(), Room: n.roomForBacklogs}}})
	m.core.SequencePeers().Serve(m.engine.ReceiveAboutSequences)
	maxSessions := min(room.sessions, ownFileLimits().sessions)
	m.clients = pgwire.NewServer(m.engine, pgwire.Config{
		TLS: n.security(false), Log: m.log, MaxSessions: maxSessions, Scheduler: m.background.scheduler,
	})
	return m, nil
}

// roomForBacklogs offers half of the disk's free space beyond a tenth. A backlog also takes about an 800th of its size
// in memory, which bounds it too. The files that statements spill to have a bound of the same size.
func (n *node) roomForBacklogs() int64 {
	space, err := n.space()
	if err != nil {
		return 0
	}
	return min((space.Free-space.Total/10)/2, 16*n.cfg.Memory)
}

// becomeReady opens the SQL port, once the protocol can serve and the catalog is loaded.
func (n *node) becomeReady(ctx context.Context, m *member) error {
	for complaint := (complaint{last: time.Now(), count: 2}); !m.core.Ready(); {
		if !sleep(ctx, 10*time.Millisecond) {
			return nil
		}
		if complaint.due() {
			m.log.Warn("not ready yet", "why", n.whyNotReady())
		}
	}
	if err := m.engine.Start(ctx); err != nil {
		return fmt.Errorf("cannot load the catalog: %w", err)
	}
	go n.guardMemory(ctx, m)
	if id := n.dir.Identity; id.Encrypted && id.Served {
		// An older version made no record, and an unsafe recovery may lose one. A restart does not wait for the commit.
		m.tasks.Go(func() { m.noteEncrypted(ctx) })
	} else if id.Encrypted && !m.noteEncrypted(ctx) {
		return nil
	}
	if id := *n.dir.Identity; !id.Served {
		if err := m.beginForming(ctx, id.Regions); err != nil {
			return err
		}
		id.Served = true
		if err := n.dir.Save(id); err != nil {
			return fmt.Errorf("cannot write to the data folder: %w", err)
		}
	}
	if id := *n.dir.Identity; id.Behind {
		id.Behind = false
		if err := m.core.Sync(ctx); err != nil {
			return err
		} else if err := n.dir.Save(id); err != nil {
			return fmt.Errorf("cannot write to the data folder: %w", err)
		}
	}
	close(n.admitting)
	awaitReport := m.followVersion(ctx)
	if err := m.awaitFormed(ctx); err != nil {
		return err
	}
	awaitReport()
	m.tasks.Go(func() { n.followSettings(ctx, m) })
	m.tasks.Go(func() { m.keepHouse(ctx) })
	m.backlogs.Start(ctx)
	m.tasks.Go(func() { m.expireKeys(ctx) })
	m.tasks.Go(func() { m.sample(ctx) })
	m.tasks.Go(func() { m.db.keepHistory(ctx) })
	n.sqlListener.open()
	m.backups = &backup.Server{DB: m.core.DB(), Cluster: m.backlogs, Queueing: m.core.Queueing, Scheduler: m.background.scheduler,
		WallClock: clock.Wall, Dialer: n.memberDialer(), ClusterID: *n.cluster.Load(), Memory: n.cfg.Memory,
		Encrypted: n.cfg.EncryptionKey != "", Log: m.log, Finalized: m.upgrades.IsFinalized}
	m.serving.Store(true)
	m.log.Info("ready", "took", time.Since(n.began).Round(time.Millisecond), "sql", n.sqlURL(), "console", n.consoleURL())
	m.core.Health().SetClients(m.clients)
	if err := m.clients.Serve(n.sqlListener); err != nil && !m.draining.Load() {
		return fmt.Errorf("cannot accept SQL connections: %w", err)
	}
	return nil
}

// noteEncrypted tries to record that the folder is encrypted until ctx ends, and reports whether it has.
func (m *member) noteEncrypted(ctx context.Context) bool {
	for {
		err := backup.NoteEncrypted(ctx, m.core.DB(), m.self.Node)
		if err == nil || !sleep(ctx, time.Second) {
			return err == nil
		}
		m.log.Warn("cannot yet record in the cluster that this node is encrypted", "why", err)
	}
}

func (n *node) sqlURL() string {
	if n.keyring != nil {
		return "postgres://admin@" + n.self.SQLAddress + "/regionfast?sslmode=verify-full"
	}
	return "postgres://admin@" + n.self.SQLAddress + "/regionfast"
}

// watch acts on the node's own standing.
func (n *node) watch(ctx context.Context, m *member) {
	retire := sync.OnceFunc(func() {
		m.log.Info("this node is being decommissioned")
		m.tasks.Go(func() {
			for m.core.Clock().GiveUpSeats(ctx) != nil && sleep(ctx, time.Second) {
			}
		})
	})
	if self, _ := m.core.Membership().View().Member(m.self.Node); self.Unaccepted {
		m.log.Warn("this node stores no data yet", "why", admin.UnacceptedWarning(self.Region))
	}
	var stats core.Stats
	for ok := true; ok; ok = sleep(ctx, watchEvery) {
		before := stats
		stats = m.core.Stats()
		noteWork(before, stats)
		if m.serving.Load() {
			m.clearing.observe(time.Now(), stats.ReplicasInDoubt)
		}
		m.core.Health().Set(health.CertificateExpired, n.certificateProblem())
		n.steerClients(m)
		view := m.core.Membership().View()
		if len(view.Members) > 1 {
			m.syncStamp.NotePeers()
		}
		switch self, _ := view.Member(m.self.Node); self.Status {
		case membership.Leaving:
			retire()
		case membership.Removed:
			n.removed(m, view.Replaced(self))
		}
	}
}

// steerClients sends clients to the region's other nodes while this one is too sick for them. Few drivers look at
// /health/ready, but all of them try another host when a connection is refused.
func (n *node) steerClients(m *member) {
	reception, _ := m.core.Reception()
	leave := reception == core.Leave
	if n.sqlListener.barred.Swap(leave) == leave {
		return
	}
	m.clients.SetDismissing(leave)
	if leave {
		m.log.Warn("this node is sick, and sends its SQL clients to the others of its region")
	} else {
		m.log.Info("this node takes SQL clients again")
	}
}

func (n *node) removed(m *member, replaced bool) {
	if replaced {
		n.fail(errReplaced)
		return
	}
	n.fail(fmt.Errorf("node %d has been removed from the cluster; to use this machine again, empty %s and it will join as a new node", m.self.Node, n.cfg.Data))
}

// untilSuccess is sync.OnceValue, except that a call after a failure tries again. Calls that overlap share one try.
func untilSuccess(try func() error) func() error {
	var mu sync.Mutex
	var once func() error
	return func() error {
		mu.Lock()
		if once == nil {
			once = sync.OnceValue(func() error {
				err := try()
				if err != nil {
					mu.Lock()
					defer mu.Unlock()
					once = nil
				}
				return err
			})
		}
		current := once
		mu.Unlock()
		return current()
	}
}

// handOver takes the node out of service. Clients go first, as their transactions need the rest.
func (m *member) handOver(ctx context.Context) error {
	m.log.Info("draining")
	m.proxies.warn(ctx)
	m.dismissClients(ctx)
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := m.core.Drain(ctx); err != nil {
		return err
	}
	m.log.Info("drained")
	return nil
}

func (m *member) dismissClients(ctx context.Context) {
	m.draining.Store(true)
	ctx, cancel := context.WithTimeout(ctx, clientsTimeout)
	defer cancel()
	m.clients.Shutdown(ctx)
	m.engine.ReleaseSequences(ctx)
	m.engine.FlushAuditLog(ctx)
}

// close waits for the tasks, whose context has ended, and closes the files. If a task is stuck, say on a
// full disk, it leaves the files to the exit of the process.
func (m *member) close(timeout time.Duration) error {
	closed := make(chan error, 1)
	go func() {
		m.network.Close()
		m.tasks.running.Wait()
		closed <- m.closeFiles()
	}()
	select {
	case err := <-closed:
		return err
	case <-time.After(timeout):
		return errors.New("some work did not stop in time")
	}
}

func (m *member) closeFiles() (err error) {
	m.filesMu.Lock()
	defer m.filesMu.Unlock()
	m.closed = true
	if m.syncStamp != nil {
		err = m.syncStamp.Close()
	}
	if m.store != nil {
		err = errors.Join(err, m.store.Close())
	}
	if m.raftLog != nil {
		err = errors.Join(err, m.raftLog.Close())
	}
	return err
}
