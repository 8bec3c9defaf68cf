package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/base/version"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/node"
)

func TestABinaryIsKnownByWhatItPrints(t *testing.T) {
	if got, ok := parseVersionText(versionText()); !ok || got != node.ThisBinary() {
		t.Errorf("%q is read as %+v", versionText(), got)
	}
	if got, ok := parseVersionText("git version 2.39\n"); ok {
		t.Errorf("another program is read as %+v", got)
	}
}

func TestTheChangelogAndTheBinaryNameTheSameReleases(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	must(t, err)
	roll, err := os.ReadFile("../../.ci/roll")
	must(t, err)
	heading, _, _ := strings.Cut(node.Version(), "+")
	if strings.HasSuffix(heading, "-dev") {
		heading = "Since " + node.LastRelease
	}
	if !strings.HasPrefix(string(changelog), "# Changelog\n\n## "+heading+"\n") {
		t.Errorf("this build is %s, so the changelog's first section must be %q", node.Version(), heading)
	}
	last := fmt.Sprintf("## %s\n\nThis release is commit %s.", node.LastRelease, node.LastReleaseCommit)
	if !strings.Contains(string(changelog), last) {
		t.Errorf("the changelog lacks %q", last)
	}
	if !strings.Contains(string(roll), "release=${1:-"+node.LastReleaseCommit+"}") {
		t.Errorf(".ci/roll does not begin with %s", node.LastReleaseCommit)
	}
}

// payer pays through each node in turn, and repeats a payment until it is acknowledged.
type payer struct {
	t            *testing.T
	acknowledged atomic.Int64
	stop         func()
}

func startPayer(t *testing.T, nodes []*machine) *payer {
	var client sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	p := &payer{t: t, stop: func() { stop(); client.Wait() }}
	client.Go(func() {
		for try := 0; ctx.Err() == nil; try++ {
			_, err := nodes[try%len(nodes)].query(fmt.Sprintf("INSERT INTO payments VALUES (%d)", p.acknowledged.Load()+1))
			if refusal, ok := errors.AsType[*pgconn.PgError](err); err == nil || ok && refusal.Code == "23505" {
				p.acknowledged.Add(1)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return p
}

func (p *payer) awaitPayments() {
	goal := p.acknowledged.Load() + 10
	await(p.t, func() error {
		if p.acknowledged.Load() < goal {
			return errors.New("the cluster takes no payments")
		}
		return nil
	})
}

// says runs a command against the node until it ends as expected, with some words in its output.
func (m *machine) says(binary string, succeeds bool, words string, command ...string) {
	m.t.Helper()
	await(m.t, func() error {
		output, err := exec.Command(binary, append(command, "--host", m.address())...).CombinedOutput()
		if (err == nil) != succeeds || !strings.Contains(string(output), words) {
			return fmt.Errorf("%v ends with %v, and not as %q:\n%s", command, err, words, output)
		}
		return nil
	})
}

// archives runs an archiver until it has written a segment.
func (m *machine) archives(binary, place string, p *payer) {
	m.t.Helper()
	segments := func() int {
		found, _ := filepath.Glob(place + "/changes/*/*-*")
		return len(found)
	}
	before := segments()
	archiver := exec.Command(binary, "archive", place, "--host", m.address())
	must(m.t, archiver.Start())
	defer archiver.Wait()
	defer archiver.Process.Signal(syscall.SIGTERM)
	await(m.t, func() error {
		if p.awaitPayments(); segments() < before+2 {
			return errors.New("the archiver writes no segment")
		}
		return nil
	})
}

func (m *machine) usesIndex(index, query string) {
	m.t.Helper()
	if plan, err := m.query("EXPLAIN (FORMAT JSON) " + query); !strings.Contains(plan, `"`+index+`"`) {
		m.t.Errorf("%s does not use %s: %s, %v", query, index, plan, err)
	}
}

func (m *machine) kill() {
	must(m.t, m.process.Process.Kill())
	m.process.Wait()
}

// hasRead checks which of the next release's features the node's last run has met.
func (m *machine) hasRead(newForms bool) {
	m.t.Helper()
	output := m.output.String()
	if strings.Contains(output, newCommand) != newForms || strings.Contains(output, newMessage) && !newForms ||
		strings.Contains(output, "this build cannot read") {
		m.t.Fatalf("having read the new forms should be %t of this node:\n%s", newForms, output)
	}
}

func testUpgrade(t *testing.T, present, next, afterNext string) {
	a, b, c := newMachine(t, "a"), newMachine(t, "b"), newMachine(t, "c")
	nodes := []*machine{a, b, c}
	for _, m := range nodes {
		m.join = a.address() + "," + b.address() + "," + c.address()
		m.start(present)
	}
	await(t, func() error {
		_, err := admin.Client{Address: a.address()}.Init(t.Context(), admin.InitRequest{})
		return err
	})
	const settled = "SELECT bool_and(healthy AND cardinality(replica_nodes) >= 3) FROM regionfast.ranges"
	const hour, reversed = "extract(hour FROM to_timestamp(id) AT TIME ZONE 'Asia/Tokyo')", "reverse(id::text)"
	a.awaitAnswer(`CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY);
		CREATE INDEX IF NOT EXISTS by_hour ON payments ((`+hour+`));
		CREATE UNIQUE INDEX IF NOT EXISTS by_reverse ON payments (`+reversed+`);
		CREATE INDEX IF NOT EXISTS spared ON payments ((id + 1))`, "")
	// The first 3,600 payments are in one hour.
	evaluatesBy := func(m *machine, wantHour, suffix string) {
		m.awaitAnswer("SELECT id FROM payments WHERE "+reversed+" = '01"+suffix+"'", "10")
		m.awaitAnswer("SELECT count(*) FILTER (WHERE id < 3600) = (SELECT count(*) FROM payments WHERE id < 3600) "+
			"FROM payments WHERE "+hour+" = "+wantHour, "t")
	}
	payer := startPayer(t, nodes)
	defer payer.stop()
	takeDown := func(m *machine, how func(*machine)) {
		for _, other := range nodes {
			other.awaitAnswer(settled, "t")
		}
		how(m)
		m.hasRead(false)
		payer.awaitPayments()
	}
	exchange := func(m *machine, binary string) {
		takeDown(m, (*machine).stop)
		m.start(binary).awaitAnswer(settled, "t")
		payer.awaitPayments()
		evaluatesBy(m, "9", "")
	}
	refusesFolder := func(m *machine, binary, saying string) {
		before := m.fingerprint()
		if m.start(binary).refuses(saying); m.fingerprint() != before {
			t.Errorf("a binary changed the folder, and then said %q", saying)
		}
	}
	newTableSays := func(table, comment string) {
		a.awaitAnswer("CREATE TABLE IF NOT EXISTS "+table+" ()", "")
		a.awaitAnswer("SELECT obj_description('"+table+"'::regclass)", comment)
	}

	a.says(present, true, `while writes go on:
  index "by_hour" of table "payments" in database "regionfast"
  index "by_reverse" of table "payments" in database "regionfast"
You can go back`, "upgrade", "check", next)
	a.says(present, false, "one release at a time", "upgrade", "check", afterNext)
	stranger := newMachine(t, "b")
	stranger.join = b.address()
	stranger.start(afterNext).refuses("protocol versions")

	// Forward, with a node killed midway.
	takeDown(a, (*machine).stop)
	refusesFolder(a, afterNext, "upgrade one release at a time")
	a.start(next).says(next, false, "have not reported", "upgrade", "finalize")
	takeDown(b, (*machine).kill)
	b.start(next)
	exchange(c, next)
	a.says(next, true, "Every node has reported", "upgrade", "status")
	newTableSays("early", "")
	place := t.TempDir()
	a.says(next, true, "Finished", "backup", place)
	a.archives(next, place, payer)
	if output, err := exec.Command(present, "backup", "verify", place, "--at", "latest").CombinedOutput(); err != nil {
		t.Fatalf("the present release cannot read what the next has written: %s", output)
	}

	// Back, and forward again.
	for _, m := range nodes {
		exchange(m, present)
		m.says(next, true, "version", "upgrade", "status")
	}
	a.says(present, true, "no node reads a newer one", "upgrade", "finalize")
	for _, m := range nodes {
		exchange(m, next)
	}

	// A node that has reported is away when the upgrade is finalized.
	a.says(next, true, "Every node has reported", "upgrade", "status")
	takeDown(c, (*machine).kill)
	a.says(next, true, "The cluster now has version", "upgrade", "finalize")
	if got, want := b.storedVersion(), a.storedVersion(); got != want {
		t.Errorf("finalize has returned, and a live node has version %d, not %d", got, want)
	}
	b.says(next, true, "already", "upgrade", "finalize")
	payer.awaitPayments()
	newTableSays("late", newField)
	c.start(present).refuses("use a newer one")
	stranger.start(present).refuses("use a newer one")
	c.start(next).awaitAnswer(settled, "t")
	a.says(next, false, "cannot be undone", "upgrade", "check", present)
	for _, m := range nodes {
		evaluatesBy(m, "14", "!")
	}
	a.awaitAnswer("SELECT count(*) FROM pg_index WHERE indrelid = 'payments'::regclass", "4")
	a.usesIndex("by_hour", "SELECT id FROM payments WHERE "+hour+" = 14")
	a.usesIndex("by_reverse", "SELECT id FROM payments WHERE "+reversed+" = '01!'")

	// Now the backups and the archive have new formats.
	a.archives(next, place, payer)
	restored := newMachine(t, "a").start(next) // through the switch, from a backup and segments of both formats
	restored.says(next, true, "Restored", "restore", place, "--at", "latest")
	evaluatesBy(restored, "14", "!")
	restored.kill()
	refusesPlace := func(saying string, flags ...string) {
		output, _ := exec.Command(present, append([]string{"backup", "verify", place}, flags...)...).CombinedOutput()
		if !strings.Contains(string(output), saying) {
			t.Errorf("the present release says %q, and not %q", output, saying)
		}
	}
	refusesPlace("reads only 1 to", "--at", "latest")
	a.says(next, true, "Finished", "backup", place)
	refusesPlace("manifest.json has format")
	must(t, exec.Command(next, "backup", "verify", place, "--at", "latest").Run())

	payer.awaitPayments()
	payer.stop()
	n := payer.acknowledged.Load()
	c.awaitAnswer(fmt.Sprint("SELECT count(*) FROM payments WHERE id <= ", n), fmt.Sprint(n))
	outputs := ""
	for _, m := range nodes {
		m.kill()
		m.hasRead(true)
		outputs += m.output.String()
		refusesFolder(m, present, "use a newer one")
	}
	if !strings.Contains(outputs, newMessage) {
		t.Error("no node has read a message of the new kind")
	}

	young := newMachine(t, "a")
	young.start(next).awaitAnswer("SELECT 1", "1")
	young.says(next, true, "Restored", "restore", place, "--backup", "1") // of the former rules
	evaluatesBy(young, "14", "!")
	young.usesIndex("by_hour", "SELECT id FROM payments WHERE "+hour+" = 14")
	young.stop()
	refusesFolder(young, present, "use a newer one")
}

// storedVersion returns the cluster's version as the machine's data folder has it.
func (m *machine) storedVersion() version.Version {
	data, err := os.ReadFile(filepath.Join(m.dir, "data", "identity.json"))
	must(m.t, err)
	var id datadir.Identity
	must(m.t, json.Unmarshal(data, &id))
	return id.ClusterVersion
}
