package replica

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

var benchRanges = flag.Int("ranges", 30_000, "how many ranges BenchmarkReplication has")

const (
	benchNodes = 5
	// Each step is one turn of every shard, one sync of every log, and 42 prepares: 7,000 transfers a second.
	benchStep, preparesPerStep = 2 * time.Millisecond, 42
	stepsOneWay                = 16
)

// BenchmarkReplication runs the shards of five nodes on one goroutine and a made-up clock, with no sockets, disks or
// SQL. One operation is a prepare of two rows and its outcome, on all five replicas. A transfer has three.
func BenchmarkReplication(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	useHugePages()
	c := newBenchCluster(b, *benchRanges)
	for range 2 * closeAfter / benchStep {
		c.step(preparesPerStep)
	}
	if c.committed == 0 {
		b.Fatal("nothing commits")
	}
	c.committed = 0
	b.ReportAllocs()
	start := threadTime()
	for prepares := 1; b.Loop(); prepares++ {
		if prepares%preparesPerStep == 0 {
			c.step(preparesPerStep)
		}
	}
	b.ReportMetric(float64(c.committed)/float64(b.N), "commits/op")
	b.ReportMetric(float64(threadTime()-start)/float64(b.N), "cpu-ns/op")
	reportCollection(b)
}

// reportCollection reports the heap's objects, and the least CPU of three collections, for each replica.
func reportCollection(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC()
	least := time.Hour
	for range 3 {
		start := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		runtime.GC()
		least = min(least, cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-start)
	}
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	replicas := float64(benchNodes * *benchRanges)
	b.ReportMetric(float64(least)/replicas, "collect-ns/replica")
	b.ReportMetric(float64(heap.HeapObjects)/replicas, "objects/replica")
}

func threadTime() time.Duration { return cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) }

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	assert.NoError(unix.ClockGettime(clock, &t), "reading the CPU time")
	return time.Duration(t.Nano())
}

// useHugePages maps the heap as a server does. Without that, half of each cache miss is the walk of the page tables.
func useHugePages() {
	_ = unix.Madvise(make([]byte, 6<<30), unix.MADV_HUGEPAGE) // only a hint
	runtime.GC()
}

type benchCluster struct {
	host.Machine
	now       time.Duration
	random    *rand.Rand
	stores    [benchNodes + 1]*Store // by node
	ranges    []*directory.Descriptor
	onTheWay  [stepsOneWay + 1][]benchMessage // by the steps left
	requests  []benchRequest                  // by id, in a ring
	lastID    uint64
	committed int

	putOff                func(outcome *rpc.Request, send func()) // or nil, to send each at once
	firstNode, otherNodes time.Duration                           // the CPU time of their shards
}

type benchMessage struct {
	from, to base.NodeID
	port     host.Port
	data     []byte
}

type benchRequest struct {
	rangeIndex int
	txn        base.TxnID // zero for an outcome, or once it is answered
}

func (c *benchCluster) Now() time.Duration { return c.now }

type benchClock struct {
	stillClock
	cluster *benchCluster
}

func (c benchClock) Now() (base.Interval, bool) {
	now := base.Timestamp(50*365*24*time.Hour + c.cluster.now)
	return base.Interval{Earliest: now, Latest: now + 1}, true
}

type benchLink struct {
	cluster *benchCluster
	from    base.NodeID
}

func (l benchLink) Send(to base.NodeID, _ host.Class, port host.Port, data []byte) {
	l.cluster.send(stepsOneWay, benchMessage{l.from, to, port, bytes.Clone(data)})
}

func (c *benchCluster) send(steps int, m benchMessage) {
	c.onTheWay[steps] = append(c.onTheWay[steps], m)
}

func newBenchCluster(b *testing.B, ranges int) *benchCluster {
	c := &benchCluster{now: time.Second, random: rand.New(rand.NewPCG(1, 1)), requests: make([]benchRequest, 1<<18)}
	view := &liveness.View{Peers: map[base.NodeID]liveness.Peer{}}
	var nodes []placement.Node
	for node := base.NodeID(1); node <= benchNodes; node++ {
		support := liveness.Support{Epoch: 7, Until: base.MaxTimestamp - 1}
		view.Peers[node] = liveness.Peer{Live: true, Given: 7, Received: support}
		nodes = append(nodes, placement.Node{ID: node, Region: fmt.Sprint(node), Live: true, Fit: true})
	}
	cluster := placement.NewCluster(nodes)
	for _, node := range nodes {
		st := c.open(b, node.ID)
		c.stores[node.ID] = st
		for _, s := range st.shards {
			s.loop.Now, s.peers.View, s.peers.Cluster = c.now, view, cluster
		}
	}
	for i := range ranges {
		span := base.Span{Start: base.Key(fmt.Sprintf("%08d", i)), End: base.Key(fmt.Sprintf("%08d", i+1))}
		d := &directory.Descriptor{ID: base.RangeID(c.random.Uint64() >> 2), Generation: 1, Span: span}
		d.Home = fmt.Sprint(leaderOf(i))
		for _, node := range nodes {
			d.Add(node.ID, directory.Voter)
		}
		c.ranges = append(c.ranges, d)
		for _, node := range nodes {
			var own state.State
			var entry directory.Entry
			assert.NoError(codec.Decode(codec.Append(nil, state.New(d)), &own), "copying a state")
			assert.NoError(codec.Decode(codec.Append(nil, &directory.Entry{Descriptor: d}), &entry), "copying an entry")
			st := c.stores[node.ID]
			st.cfg.Directory.Learn(&entry)
			st.storage.Spans.Set(own.Descriptor)
			st.shard(d.ID).openHalf(&own, node.ID == leaderOf(i))
		}
	}
	for range 3 * closeAfter / benchStep {
		c.step(0)
	}
	return c
}

func leaderOf(rangeIndex int) base.NodeID { return base.NodeID(rangeIndex%benchNodes + 1) }

func (c *benchCluster) open(b *testing.B, node base.NodeID) *Store {
	log, err := raftlog.Open(raftlog.Options{Dir: "log", SegmentBytes: 4 << 20, FS: vfs.NewMem()})
	assert.NoError(err, "opening the log")
	rows, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Memory: 512 << 20})
	assert.NoError(err, "opening the rows")
	self, link := base.Process{Node: node}, benchLink{c, node}
	st, err := Open(Config{
		Self: self, Limits: DefaultLimits, Host: c, Network: link, Detours: link,
		Clock: benchClock{cluster: c}, Log: log, Rows: rows,
		Logger:    slog.New(slog.DiscardHandler),
		Liveness:  liveness.New(liveness.Config{Self: self, Host: c}),
		Directory: directory.New(directory.Config{Self: self, Host: c}),
		Running:   func(base.Process) bool { return true },
		Abandoned: func(*state.PreparedTxn, bool) {},
	})
	assert.NoError(err, "opening the store")
	b.Cleanup(func() {
		for _, s := range st.shards {
			s.close()
		}
		rows.Close()
	})
	return st
}

func (c *benchCluster) step(prepares int) {
	c.now += benchStep
	arrived := c.onTheWay[0]
	copy(c.onTheWay[:], c.onTheWay[1:])
	c.onTheWay[stepsOneWay] = nil
	for _, m := range arrived {
		if m.port == host.ReplyPort {
			c.takeReplies(m.data)
		} else {
			c.stores[m.to].Receive(base.Process{Node: m.from}, m.port, m.data)
		}
	}
	for range prepares {
		c.prepare()
	}
	c.turnsOfFirstNode()
	for _, st := range c.stores[2:] {
		c.timeTurns(st, &c.otherNodes)
	}
	for _, st := range c.stores[1:] {
		synced, err := st.cfg.Log.Sync()
		assert.NoError(err, "syncing")
		st.syncer.End(synced)
	}
}

// turnsOfFirstNode is a function that a profile can focus on.
func (c *benchCluster) turnsOfFirstNode() { c.timeTurns(c.stores[1], &c.firstNode) }

func (c *benchCluster) timeTurns(st *Store, sum *time.Duration) {
	start := threadTime()
	for _, s := range st.shards {
		events := s.loop.Begin()
		s.take(events)
		s.loop.End(events)
	}
	*sum += threadTime() - start
}

func (c *benchCluster) prepare() {
	i := c.random.IntN(len(c.ranges))
	now, _ := benchClock{cluster: c}.Now()
	txn := base.TxnID{Time: now.Latest + base.Timestamp(c.lastID%1000), Gateway: base.Process{Node: leaderOf(i)}}
	q := rpc.Request{Kind: rpc.Prepare, Owner: txn, Txn: txn}
	key := c.ranges[i].Span.Start + base.Key(fmt.Sprint(c.lastID))
	row := make([]byte, 32)
	q.Items = []rpc.Item{{Key: key + "a", Mode: rpc.Write, Row: row}, {Key: key + "b", Mode: rpc.Write, Row: row}}
	c.request(&q, benchRequest{i, txn})
}

func (c *benchCluster) request(q *rpc.Request, note benchRequest) {
	c.lastID++
	q.ID = c.lastID
	q.Range = c.ranges[note.rangeIndex].ID
	c.requests[q.ID%uint64(len(c.requests))] = note
	node := leaderOf(note.rangeIndex)
	c.send(0, benchMessage{cmp.Or(q.Txn.Gateway.Node, node), node, rpc.Port(q.Range), codec.Append([]byte{rpc.RequestTag}, q)})
}

func (c *benchCluster) sendOutcome(outcome rpc.Request, rangeIndex int) {
	if c.putOff == nil {
		c.request(&outcome, benchRequest{rangeIndex: rangeIndex})
		return
	}
	later := outcome
	c.putOff(&later, func() { c.request(&later, benchRequest{rangeIndex: rangeIndex}) })
}

func (c *benchCluster) takeReplies(data []byte) {
	var reader codec.Coder
	for coded := range codec.EachSized(data) {
		var reply rpc.Reply
		reader.Borrow(coded)
		reply.Code(&reader)
		asked := &c.requests[reply.ID%uint64(len(c.requests))]
		if reply.Status == rpc.OK && asked.txn.Time != 0 {
			outcome := rpc.Request{Kind: rpc.Resolve, Time: reply.Time, Owner: asked.txn, Txn: asked.txn}
			outcome.Items = []rpc.Item{{Key: c.ranges[asked.rangeIndex].Span.Start}}
			asked.txn = base.TxnID{}
			c.sendOutcome(outcome, asked.rangeIndex)
		} else if reply.Status == rpc.OK {
			c.committed++
		}
	}
}
