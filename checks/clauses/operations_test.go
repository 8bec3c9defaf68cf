package clauses

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"regionfast/internal/lab/localcluster"
)

// startAnew empties all the nodes, and leaves them waiting for init.
func startAnew(t *testing.T, c *localcluster.Cluster) {
	localcluster.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		must(t, n.Wipe())
		must(t, n.StartAfterReboot()) // which forgets the former folder
		n.Kill()
		must(t, n.Start())
	}
	time.Sleep(3 * time.Second)
}

func initialise(program string, n *localcluster.Node) error {
	_, err := command(program, "init", "--insecure", "--host", n.Listen.String())
	return err
}

func TestD68Init(t *testing.T) {
	needSlow(t)
	program := binary(t)
	c := fiveRegions(t, localcluster.Config{Binary: program})
	for _, lost := range []int{0, 1} {
		startAnew(t, c)
		must(t, initialise(program, c.Nodes[0]))
		c.Nodes[lost].Kill()
		awaitAnswer(t, c.Nodes[2].DSN(), "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY); SELECT 1", "1")
	}

	// Two operators run init at once, on different nodes. There must not be two clusters afterwards.
	for range 3 {
		startAnew(t, c)
		var errs [2]error
		var both sync.WaitGroup
		for i, n := range []*localcluster.Node{c.Nodes[0], c.Nodes[4]} {
			both.Go(func() { errs[i] = initialise(program, n) })
		}
		both.Wait()
		t.Logf("two at once: %v; %v", errs[0], errs[1])
		switch {
		case errs[0] == nil && errs[1] == nil:
			t.Fatal("both of two inits succeeded")
		case errs[0] != nil && errs[1] != nil:
			await(t, func() error { return initialise(program, c.Nodes[0]) })
		}
		awaitAnswer(t, c.Nodes[4].DSN(), "SELECT count(*) FROM regionfast.nodes", "5")
	}

	ask(t, c.Nodes[0].DSN(), "CREATE TABLE kept AS SELECT 7 AS n")
	unchanged := func() {
		t.Helper()
		restart(t, c, c.Nodes...)
		for _, n := range c.Nodes {
			expect(t, n.DSN(), "SELECT n FROM kept", "7")
		}
	}
	for _, n := range c.Nodes {
		if initialise(program, n) == nil {
			t.Errorf("a second init succeeded on %s", n.Name)
		}
	}
	unchanged()

	// The founder comes back empty, while it can reach nobody.
	founder := c.Nodes[0]
	for _, others := range []string{"cut off", "down"} {
		founder.Kill()
		must(t, founder.Wipe())
		if others == "down" {
			localcluster.Kill(c.Nodes...)
		} else {
			c.Isolate(founder)
		}
		must(t, founder.Start())
		time.Sleep(20 * time.Second)
		if _, err := try(founder.DSN(), "SELECT 1"); err == nil {
			t.Fatalf("with the others %s, an emptied node serves", others)
		}
		c.Heal()
		unchanged()
	}

	// A script that sets up machines might run init there again.
	founder.Kill()
	must(t, founder.Wipe())
	c.Isolate(founder)
	must(t, founder.Start())
	time.Sleep(3 * time.Second)
	if initialise(program, founder) == nil {
		t.Error("a second init founded a second cluster, on an emptied node that could reach no other")
	}
}

// protocols returns the oldest and the newest node protocol of a binary, as it prints them.
func protocols(t *testing.T, program string) (oldest, newest int) {
	line := regexp.MustCompile(`protocol: .*`).FindString(mustCommand(t, program, "version"))
	_, err := fmt.Sscanf(line, "protocol: %d to %d", &oldest, &newest)
	must(t, err)
	return oldest, newest
}

// newestFormat returns the newest disk format that a binary reads, as it prints it.
func newestFormat(t *testing.T, program string) int {
	line := regexp.MustCompile(`format: .*`).FindString(mustCommand(t, program, "version"))
	var oldest, newest int
	_, err := fmt.Sscanf(line, "format: %d to %d", &oldest, &newest)
	must(t, err)
	return newest
}

// tooNewFor reports whether a node's folder says that it has a format which a binary does not read.
func tooNewFor(t *testing.T, program string, n *localcluster.Node) bool {
	text, err := os.ReadFile(filepath.Join(n.DataDir(), "identity.json"))
	must(t, err)
	var identity struct{ Format int }
	must(t, json.Unmarshal(text, &identity))
	return identity.Format > newestFormat(t, program)
}

// mustRefuseFormat gives a stopped node's folder to a binary, which must exit, blame the format and change nothing.
func mustRefuseFormat(t *testing.T, program string, n *localcluster.Node) {
	s := newSingle(t)
	must(t, os.Rename(n.DataDir(), s.data()))
	log := s.refuses(program)
	if !strings.Contains(log, "has format") {
		t.Errorf("%s does not blame the folder's format:\n%s", program, log)
	}
	t.Logf("%s refuses the folder of %s: %s", filepath.Base(program), n.Name, log)
	must(t, os.Rename(s.data(), n.DataDir()))
}

// A cluster that the oldest binary founded goes through each newer one under load, and back. Two builds that share a
// protocol are exchanged a node at a time. Two that share none must refuse each other, and are exchanged all at once.
// The way back ends where a newer build has raised the folders' format, and the older ones must then refuse them.
func TestD74Upgrades(t *testing.T) {
	needSlow(t)
	if *older == "" {
		t.Skip("this test needs -older")
	}
	builds := append(strings.Split(*older, ","), binary(t))
	program := launcher(t, fmt.Sprintf(`[ -e "$data.binary" ] && exec "$data.binary" "$@"; exec %s "$@"`, builds[0]))
	c := fiveRegions(t, localcluster.Config{Binary: program})
	install := func(n *localcluster.Node, build string) {
		must(t, os.RemoveAll(n.DataDir()+".binary"))
		must(t, os.Symlink(build, n.DataDir()+".binary"))
	}
	createLedger(t, c.Nodes[0].DSN())
	l := startLoad(t, c.Nodes, payment)
	change := func(from, to string) {
		l.awaitCommits(t)
		oldestFrom, newestFrom := protocols(t, from)
		oldestTo, newestTo := protocols(t, to)
		if oldestTo <= newestFrom && oldestFrom <= newestTo {
			for _, n := range c.Nodes {
				mustCommand(t, from, "node", "drain", "--insecure", "--host", n.Listen.String())
				must(t, n.Term(bounded(t)))
				install(n, to)
				restart(t, c, n)
			}
			t.Logf("%s to %s: one node at a time", filepath.Base(from), filepath.Base(to))
			return
		}
		n := c.Nodes[1]
		must(t, n.Term(bounded(t)))
		install(n, to)
		n.MayExit(true)
		must(t, n.Start())
		time.Sleep(10 * time.Second)
		if _, err := try(n.DSN(), "SELECT count(*) FROM payments"); err == nil {
			t.Errorf("a node of %s serves among those of %s", to, from)
		}
		l.awaitCommits(t)
		n.Kill()
		n.MayExit(false)
		if tooNewFor(t, from, n) {
			mustRefuseFormat(t, from, n)
		} else {
			install(n, from)
			restart(t, c, n)
		}
		localcluster.Kill(c.Nodes...)
		for _, n := range c.Nodes {
			install(n, to)
		}
		restart(t, c, c.Nodes...)
		t.Logf("%s to %s: refused one at a time, and went all at once", filepath.Base(from), filepath.Base(to))
	}
	for i := 1; i < len(builds); i++ {
		change(builds[i-1], builds[i])
	}
	running := len(builds) - 1
	for ; running > 0 && !tooNewFor(t, builds[running-1], c.Nodes[0]); running-- {
		change(builds[running], builds[running-1])
	}
	for _, build := range builds[:running] {
		n := c.Nodes[0]
		must(t, n.Term(bounded(t)))
		mustRefuseFormat(t, build, n)
		restart(t, c, n)
	}
	l.awaitCommits(t)
	l.checkNothingLost(t, c.Nodes[0].DSN())

	// An older binary either reads a folder that the newest has made, or leaves it untouched.
	newest := builds[len(builds)-1]
	for _, build := range builds[:len(builds)-1] {
		s := newSingle(t)
		s.serve(newest)
		ask(t, s.dsn("admin"), "CREATE TABLE kept AS SELECT 7 AS n")
		s.stop(syscall.SIGKILL)
		if newestFormat(t, build) != newestFormat(t, newest) {
			t.Log(s.refuses(build))
			build = newest
		}
		s.serve(build)
		expect(t, s.dsn("admin"), "SELECT n FROM kept", "7")
	}
}
