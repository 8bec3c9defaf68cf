package clauses

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

func about(n *localcluster.Node, column string) string {
	return fmt.Sprintf("SELECT %s FROM regionfast.nodes WHERE advertise_address = '%v'", column, n.Advertise)
}

// checkSick makes a node sick, and then well again.
func checkSick(t *testing.T, c *localcluster.Cluster, n *localcluster.Node, condition string, strike, cure func()) {
	t.Helper()
	dsn := c.Nodes[0].DSN()
	must(t, c.Settle(bounded(t)))
	expect(t, dsn, about(n, "leases > 0"), "t")
	strike()
	// The view may lag by 2 s.
	atMost(t, condition+": the leases are gone", awaitAnswer(t, dsn, about(n, "leases"), "0"), 12*time.Second)
	await(t, func() error {
		response, err := http.Get("http://" + n.HTTP.String() + "/health/ready")
		if err != nil {
			return err
		}
		response.Body.Close()
		if list := operate(t, c, "node", "list"); response.StatusCode != 503 || !strings.Contains(list, condition) {
			return fmt.Errorf("it answers %s, and is shown so:\n%s", response.Status, list)
		}
		return nil
	})
	cure()
	t.Logf("%s: the leases are back after %v", condition, awaitAnswer(t, dsn, about(n, "leases > 0"), "t"))
}

func TestD64ANodeThatIsShortOfCPU(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	createLedger(t, c.Nodes[0].DSN())
	l := startLoad(t, c.Nodes, payment)
	n := c.Nodes[2]
	var starved atomic.Bool
	defer starved.Store(false)
	checkSick(t, c, n, "short of CPU", func() {
		starved.Store(true)
		go func() {
			for starved.Load() {
				n.Pause()
				time.Sleep(95 * time.Millisecond)
				n.Resume()
				time.Sleep(5 * time.Millisecond)
			}
		}()
	}, func() { starved.Store(false) })
	l.checkNothingLost(t, c.Nodes[0].DSN())
}

// Three nodes get small file systems of their own, which another program fills. It needs root.
func TestD64D65DisksFill(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	createLedger(t, dsn)
	ask(t, dsn, "CREATE TABLE old AS SELECT generate_series(1, 100) n", "ALTER TABLE old ADD PRIMARY KEY (n)")
	small := c.Nodes[2:]
	for _, n := range small {
		must(t, n.Term(bounded(t)))
		must(t, n.SaveDisk())
		if err := exec.Command("mount", "-t", "tmpfs", "-o", "size=1g", "none", n.DataDir()).Run(); err != nil {
			t.Skipf("cannot mount a file system: %v", err)
		}
		t.Cleanup(func() {
			n.Kill()
			mustCommand(t, "umount", "-l", n.DataDir())
		})
		mustCommand(t, "cp", "-a", strings.TrimSuffix(n.DataDir(), ".data")+".saved/.", n.DataDir())
		restart(t, c, n)
	}
	fill := func(n *localcluster.Node) {
		const leave20MB = `fallocate -l $(($(df -B1 --output=avail $0 | tail -1) - 20000000)) $0/filler`
		mustCommand(t, "sh", "-c", leave20MB, n.DataDir())
	}
	free := func(n *localcluster.Node) { must(t, os.Remove(n.DataDir()+"/filler")) }
	l := startLoad(t, c.Nodes[:2], payment)
	checkSick(t, c, small[0], "disk full", func() { fill(small[0]) }, func() { free(small[0]) })
	fill(small[0])
	fill(small[1])
	time.Sleep(15 * time.Second)
	l.awaitCommits(t)
	if _, failures := l.during(time.Time{}, time.Now()); len(failures) > 0 {
		t.Errorf("with at most two full disks, %d payments failed; the first: %v", len(failures), failures[0])
	}
	fill(small[2])
	await(t, func() error {
		if _, err := try(dsn, "INSERT INTO old SELECT max(n) + 1 FROM old"); client.Code(err) != "53100" {
			return fmt.Errorf("with three full disks an INSERT gives %v", err)
		}
		return nil
	})
	ask(t, dsn, "DELETE FROM old WHERE n < 50", "DROP TABLE old")
	for _, n := range small {
		free(n)
	}
	l.awaitCommits(t)
	must(t, c.Settle(bounded(t)))
	l.checkNothingLost(t, dsn)
}

func TestD67D69NodesComeAndGoUnderLoad(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{NodesPerRegion: 2, Spares: 1, Memory: "512MiB"})
	dsn := c.Nodes[0].DSN()
	createLedger(t, dsn)
	ask(t, dsn, "ALTER SYSTEM SET regionfast.dead_node_delay = '15s'")
	l := startLoad(t, c.Nodes[:1], payment)
	central, west, europe := c.In(wan.USCentral), c.In(wan.USWest), c.In(wan.EUWest)
	refused := func(args ...string) {
		t.Helper()
		if out, err := c.Operate(bounded(t), args...); err == nil {
			t.Fatalf("%v was not refused: %s", args, out)
		}
	}
	watch(t, l, "SIGTERM", 1500*time.Millisecond, func() { must(t, west[0].Term(bounded(t))) })
	europe[0].Kill()
	refused("node", "drain", ask(t, dsn, about(central[0], "node_id")))
	restart(t, c, west[0], europe[0])

	watch(t, l, "adding a node", 1500*time.Millisecond, func() { restart(t, c, central[1], west[1]) })
	watch(t, l, "a decommission", 1500*time.Millisecond, func() { must(t, c.Decommission(bounded(t), central[0])) })
	dead := ask(t, dsn, about(west[0], "node_id"))
	west[0].Kill()
	t.Logf("a dead node's replicas were rebuilt after %v", awaitAnswer(t, dsn,
		"SELECT bool_and(healthy AND "+dead+" <> ALL (replica_nodes)) FROM regionfast.ranges", "t"))
	must(t, west[0].Wipe())
	restart(t, c, west[0])

	refused("region", "remove", "eu-west")
	refused("node", "decommission", ask(t, dsn, about(europe[0], "node_id")))
	europe[0].MayExit(true)
	watch(t, l, "removing a region", 1500*time.Millisecond, func() {
		operate(t, c, "region", "remove", "eu-west", "--accept-reduced-safety")
	})
	europe[1].SetFlags("--region", "elsewhere")
	must(t, europe[1].Start())
	must(t, c.WaitReady(bounded(t), europe[1]))
	operate(t, c, "region", "accept", "elsewhere")
	awaitAnswer(t, dsn, "SELECT bool_and('elsewhere' = ANY (replica_regions)) FROM regionfast.ranges", "t")
	l.checkNothingLost(t, dsn)
}

// Nothing was being written when the three regions died, so the survivors have it all.
func TestD70Recover(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	createLedger(t, dsn)
	ask(t, dsn, "CREATE INDEX ON payments (payer)")
	l := startLoad(t, c.Nodes, payment)
	l.awaitCommits(t)
	l.stop()
	time.Sleep(3 * time.Second)
	localcluster.Kill(c.Nodes[2:]...)
	time.Sleep(15 * time.Second)
	if _, err := c.Operate(bounded(t), "recover"); err == nil {
		t.Fatal("recover ran without --accept-data-loss")
	}
	operate(t, c, "recover", "--accept-data-loss")
	awaitAnswer(t, dsn, "SELECT sum(balance) FROM accounts", "1000000")
	l.checkNothingLost(t, dsn)
	startLoad(t, c.Nodes[:2], payment).awaitCommits(t)
}

func TestD73RangesNeedNoCare(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[3].DSN()
	ask(t, dsn, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 255)",
		"ALTER SYSTEM SET regionfast.merge_delay = '5s'")
	const ranges = " FROM regionfast.ranges WHERE table_name = 't'"
	read := func(name string) string {
		return fmt.Sprintf("SELECT * FROM t WHERE id = x'%s'::int", name[len(name)-2:])
	}
	l := startLoad(t, []*localcluster.Node{c.Nodes[3], c.Nodes[3]}, read)
	t.Logf("the lease followed its traffic after %v",
		awaitAnswer(t, dsn, "SELECT DISTINCT leaseholder_region"+ranges, "eu-west"))
	l.stop()
	// A read waits some 80 ms for the clock's witnesses, so 80 clients make twice the 500 a second at which a range splits.
	l = startLoad(t, slices.Repeat(c.Nodes[3:4], 40), read)
	t.Logf("the busy range split after %v", awaitAnswer(t, dsn, "SELECT count(*) > 1"+ranges, "t"))
	l.stop()
	t.Logf("the cold ranges merged after %v", awaitAnswer(t, dsn, "SELECT count(*)"+ranges, "1"))
}
