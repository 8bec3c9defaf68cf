package node

import (
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/server/admin"
)

func TestLoneNodeFoundsItselfAndKeepsItsRows(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "").start().awaitReady()
	n.expect("CREATE TABLE t (id int PRIMARY KEY)", "")
	n.expect("INSERT INTO t VALUES (7)", "")
	_, err := n.admin().Init(t.Context(), admin.InitRequest{})
	fails(t, err, "already initialised")
	fails(t, n.admin().Drain(t.Context(), admin.DrainRequest{}), "no live majority")

	status, metrics := get(plainClient, "http://"+n.HTTP+"/metrics")
	if status != http.StatusOK || !strings.Contains(metrics, "regionfast_ready 1") || strings.Contains(metrics, "regionfast_commit_duration_seconds_count 0") {
		t.Fatalf("%d %s", status, metrics)
	}
	for _, witnessDir := range []string{n.SyncStampDir, syncstamp.Off} { // a restart, then a reboot
		n.stop()
		n.SyncStampDir = witnessDir
		n.start().awaitReady().expect("SELECT id FROM t", "7")
	}
}

func TestBadStartIsOneSentence(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	running := newTestNode(t, "east").start().awaitReady()
	stopped := newTestNode(t, "east").start().awaitReady()
	stopped.stop()
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	defer busy.Close()

	for says, spoil := range map[string]func(*Config){
		"--sql \"5432\" must be":         func(c *Config) { c.SQL = "5432" },
		"--http \"\" must be":            func(c *Config) { c.HTTP = "" },
		"--join \"db1\" must be":         func(c *Config) { c.Join = []string{"db1"} },
		"--advertise \"0.0.0.0:1\" must": func(c *Config) { c.Advertise = "0.0.0.0:1" },
		"--region \"us east\" must be":   func(c *Config) { c.Region = "us east" },
		"--memory must be at least":      func(c *Config) { c.Memory = 1 << 20 },
		"--sql :5432 can be reached":     func(c *Config) { c.SQL = ":5432" },
		"--http 0.0.0.0:1 can be":        func(c *Config) { c.HTTP = "0.0.0.0:1" },
		"--listen 192.0.2.1:1 can be":    func(c *Config) { c.Listen = "192.0.2.1:1" },
		"so give --advertise":            func(c *Config) { c.Listen, c.Insecure = "0.0.0.0:1", true },
		"contradict":                     func(c *Config) { c.Certs, c.Insecure = "certs", true },
		"cannot use the certificates":    func(c *Config) { c.Certs = t.TempDir() },
		"another address with --sql":     func(c *Config) { c.SQL = busy.Addr().String() },
		"another address with --listen":  func(c *Config) { c.Listen = busy.Addr().String() },
		"cannot use the data folder":     func(c *Config) { c.Data = os.DevNull },
		"is in use by another process":   func(c *Config) { c.Data = running.Data },
		"cannot change its region":       func(c *Config) { c.Data, c.Region = stopped.Data, "west" },
		"in --join is in cluster":        func(c *Config) { c.Data, c.Join = stopped.Data, []string{c.Listen, running.Listen} },
	} {
		n := newTestNode(t, "east")
		spoil(&n.Config)
		fails(t, n.start().exit(), says)
	}
}

func TestWaitingNodeSaysSo(t *testing.T) {
	t.Parallel()
	n := waitingNodes(t, "east")[0]
	if status, body := get(plainClient, "http://"+n.HTTP+"/health/ready"); status != http.StatusServiceUnavailable || !strings.Contains(body, "regionfast init") {
		t.Errorf("%d %s", status, body)
	}
	_, err := n.query("SELECT 1")
	fails(t, err, "57P03")
	_, err = n.admin().Status(t.Context(), admin.StatusRequest{})
	fails(t, err, "regionfast init")
	n.stop()
}

func TestAtMostOneOfManyInitsSucceeds(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	var (
		wg       sync.WaitGroup
		founders = make(chan *testNode, len(nodes))
	)
	for _, n := range nodes {
		wg.Go(func() {
			if _, err := n.admin().Init(t.Context(), admin.InitRequest{}); err == nil {
				founders <- n
			} else if !strings.Contains(err.Error(), "already") {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); len(founders) > 1 {
		t.Fatalf("%d clusters were founded", len(founders))
	} else if len(founders) == 0 { // they were in each other's way, which must not last
		eventually(t, func() error { _, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{}); return err })
	}
	for _, n := range nodes {
		n.awaitReady()
	}
}

func TestInitAtANodeThatIsNobodysSeed(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	seed, other := waitingNodes(t, "a")[0], newTestNode(t, "b")
	other.Join = seed.Join
	_, err := other.start().awaitHTTP("/health/live").admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	if id := seed.awaitReady().id(); id != 2 {
		t.Fatalf("the seed is node %d", id)
	}
	seed.cancel()
}

// The life of a small cluster: a node is wiped, comes back as a copy of its former self, and is decommissioned.
func TestSameCommandLineStartsAnyFolder(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c", "c")
	first, n := nodes[0], nodes[3]
	_, err := first.admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	first.awaitReady().awaitSettled(4)
	first.expect("CREATE TABLE t (id int PRIMARY KEY)", "")
	first.expect("INSERT INTO t VALUES (7)", "")
	_, err = n.awaitReady().admin().Init(t.Context(), admin.InitRequest{})
	fails(t, err, "already initialised")

	n.stop()
	ok(t, os.Rename(n.Data, n.Data+".copy"))
	if id := n.start().awaitReady().id(); id != 5 {
		t.Fatalf("the wiped node is node %d", id)
	}
	n.expect("SELECT id FROM t", "7")
	first.awaitSettled(4)

	n.stop()
	ok(t, os.RemoveAll(n.Data))
	ok(t, os.Rename(n.Data+".copy", n.Data))
	if id := n.start().awaitReady().id(); id != 6 {
		t.Fatalf("the copy of a replaced node is node %d", id)
	}
	n.expect("SELECT id FROM t", "7")
	first.awaitSettled(4)

	eventually(t, func() error {
		progress, err := first.admin().Decommission(t.Context(), admin.DecommissionRequest{Nodes: []base.NodeID{6}, AcceptReducedSafety: true})
		if err == nil && !progress.Done {
			err = os.ErrDeadlineExceeded
		}
		return err
	})
	fails(t, n.exit(), "node 6 has been removed")
	fails(t, n.start().exit(), "node 6 has been removed")
	first.awaitSettled(3)

	eventually(t, func() error { return first.admin().Drain(t.Context(), admin.DrainRequest{Node: nodes[1].id()}) })
	_, err = nodes[1].query("SELECT 1")
	fails(t, err, "draining")
	first.expect("SELECT id FROM t", "7")
}

func TestWrongAdvertiseReplacesNobody(t *testing.T) {
	t.Parallel()
	member, applicant := newTestNode(t, "a").start().awaitReady(), newTestNode(t, "a")
	applicant.Join, applicant.Advertise = []string{member.Listen}, member.Listen
	applicant.start()
	eventually(t, func() error {
		if !strings.Contains(applicant.logged.text(), "check --advertise") {
			return os.ErrNotExist
		}
		return nil
	})
	if id := member.awaitReady().id(); id != 1 {
		t.Fatalf("the member is now node %d", id)
	}
}

func TestHeapLimitLeavesRoomAboveWhatIsLive(t *testing.T) {
	if got := heapLimit(512<<20, 50<<20); got != 320<<20 {
		t.Errorf("with little live: %d MiB", got>>20)
	}
	if got := heapLimit(512<<20, 400<<20); got < 600<<20 {
		t.Errorf("with much live: %d MiB", got>>20)
	}
}

func TestTheHeapMakesWayForWhatIsOutsideIt(t *testing.T) {
	const memory, outside, live = 800 << 20, 450 << 20, 100 << 20
	if got := heapLimit(memory-overdraftOf(memory, outside, live/4), live); got != memory-outside {
		t.Errorf("in a load the heap may have %d MiB", got>>20)
	}
	if got := overdraftOf(memory, outside, 2*live); got != 0 {
		t.Errorf("a heap that is costly to collect gives up %d MiB", got>>20)
	}
}
