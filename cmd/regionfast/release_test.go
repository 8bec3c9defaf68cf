package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/disk/datadir"
	"regionfast/internal/lab/testbinary"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
)

// These tests run real binaries, as processes.

const patience = 2 * time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); try() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(try())
		}
	}
}

// release builds a binary whose protocols and disk formats run from oldest to newest, counted from this one's newest.
func release(t *testing.T, oldest, newest int) string {
	dir, replace := t.TempDir(), map[string]string{}
	for file, present := range map[string]int{"network/transport/handshake.go": transport.NewestProtocol, "disk/datadir/datadir.go": datadir.NewestFormat} {
		path, _ := filepath.Abs("../../internal/" + file)
		source, err := os.ReadFile(path)
		must(t, err)
		for name, step := range map[string]int{"Oldest": oldest, "Newest": newest} {
			source = regexp.MustCompile(`(`+name+`(Protocol|Format) = )\d+`).ReplaceAll(source, fmt.Append(nil, "${1}", present+step))
		}
		replace[path] = filepath.Join(dir, filepath.Base(file))
		must(t, os.WriteFile(replace[path], source, 0o600))
	}
	if newest > 0 {
		changeFrames(t, dir, replace)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	must(t, os.WriteFile(dir+"/overlay.json", overlay, 0o600))
	return testbinary.Build(t, "-buildvcs=false", "-ldflags=-s", "-overlay", dir+"/overlay.json")
}

// changeFrames gives the next protocol a layout of its own: two fields of every frame's header change places. A node
// that used it with an older peer, or did not with a newer, would have each of its frames refused.
func changeFrames(t *testing.T, dir string, replace map[string]string) {
	swap := func(header string) string {
		return fmt.Sprintf("if h := %s; c.version > %d && len(h) >= headerSize { for i := 4; i < 8; i++ "+
			"{ h[i], h[i+4] = h[i+4], h[i] } }\n", header, transport.NewestProtocol)
	}
	const peek = "func() []byte { h, _ := r.Peek(headerSize); return h }()"
	for file, before := range map[string]map[string]string{
		"link.go":       {"size += len(f)": swap("f")},
		"connection.go": {"if _, err := c.conn.Write(receipt)": swap("receipt"), "f, err = readFrame(r)": swap(peek)},
	} {
		path, _ := filepath.Abs("../../internal/network/transport/" + file)
		source, err := os.ReadFile(path)
		must(t, err)
		for line, addition := range before {
			if bytes.Count(source, []byte(line)) != 1 {
				t.Fatalf("%s no longer has %q just once", file, line)
			}
			source = bytes.Replace(source, []byte(line), []byte(addition+line), 1)
		}
		replace[path] = filepath.Join(dir, file)
		must(t, os.WriteFile(replace[path], source, 0o600))
	}
}

// machine is a node's command line.
type machine struct {
	t                     *testing.T
	ip, dir, region, join string
	process               *exec.Cmd
	output                bytes.Buffer
}

func newMachine(t *testing.T, region string) *machine {
	return &machine{t: t, region: region, dir: t.TempDir(), ip: fmt.Sprintf("127.%d.%d.%d", 200+rand.IntN(50), rand.IntN(256), 1+rand.IntN(250))}
}

func (m *machine) address() string { return m.ip + ":17400" }

func (m *machine) start(binary string) *machine {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	process := exec.CommandContext(ctx, binary, "start", "--data", m.dir+"/data", "--region", m.region, "--memory", "128MiB", "--join", m.join,
		"--listen", m.address(), "--sql", m.ip+":15432", "--http", m.ip+":17480")
	m.output.Reset()
	m.process, process.Stderr, process.Env = process, &m.output, []string{"REGIONFAST_WITNESS_DIR=" + m.dir + "/witness"}
	must(m.t, process.Start())
	m.t.Cleanup(func() {
		cancel()
		process.Wait()
	})
	return m
}

func (m *machine) stop() {
	must(m.t, m.process.Process.Signal(syscall.SIGTERM))
	must(m.t, m.process.Wait())
}

// refuses waits for the process to end with one sentence.
func (m *machine) refuses(saying string) {
	m.t.Helper()
	m.process.Wait()
	lines := strings.Split(strings.TrimSpace(m.output.String()), "\n")
	if m.process.ProcessState.ExitCode() != 1 || !strings.Contains(lines[len(lines)-1], saying) || strings.Contains(m.output.String(), "goroutine ") {
		m.t.Fatalf("%v, and not for %q:\n%s", m.process.ProcessState, saying, &m.output)
	}
}

func (m *machine) query(sql string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgconn.Connect(ctx, "postgres://admin@"+m.ip+":15432/regionfast")
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil || len(results[0].Rows) == 0 {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

func (m *machine) awaitAnswer(sql, want string) {
	m.t.Helper()
	await(m.t, func() error {
		if got, err := m.query(sql); err != nil || got != want {
			return fmt.Errorf("%s: got %q, %v; want %q", sql, got, err, want)
		}
		return nil
	})
}

// fingerprint covers the names and contents of all the node's files.
func (m *machine) fingerprint() string {
	sum := sha256.New()
	must(m.t, filepath.WalkDir(m.dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		sum.Write(append([]byte(path), data...))
		return err
	}))
	return string(sum.Sum(nil))
}

func TestReleases(t *testing.T) {
	present, next, afterNext := release(t, 0, 0), release(t, 0, 1), release(t, 1, 2)
	t.Run("a rolling upgrade loses nothing, and a release cannot be skipped", func(t *testing.T) { testUpgrade(t, present, next, afterNext) })
	t.Run("damaged rows end the node with a sentence", func(t *testing.T) {
		testDamage(t, present, "CREATE TABLE t AS SELECT md5(i::text) FROM generate_series(1, 200000) i", 0)
	})
	t.Run("so does a damaged block of megabytes", func(t *testing.T) {
		testDamage(t, present, "CREATE TABLE t AS SELECT string_agg(md5(i::text), '') FROM generate_series(1, 400000) i GROUP BY i % 2", 4<<20)
	})
	t.Run("the founder can be lost as soon as anything is promised", func(t *testing.T) { testLostFounder(t, present) })
}

func testUpgrade(t *testing.T, present, next, afterNext string) {
	nodes := []*machine{newMachine(t, "a"), newMachine(t, "b"), newMachine(t, "c")}
	join := nodes[0].address() + "," + nodes[1].address() + "," + nodes[2].address()
	for _, m := range nodes {
		m.join = join
		m.start(present)
	}
	await(t, func() error {
		_, err := admin.Client{Address: nodes[0].address()}.Init(t.Context(), admin.InitRequest{})
		return err
	})
	const settled = "SELECT bool_and(healthy AND cardinality(replica_nodes) >= 3) FROM regionfast.ranges"
	nodes[0].awaitAnswer("CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY)", "")

	var acknowledged atomic.Int64
	var client sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer client.Wait()
	defer stop()
	client.Go(func() {
		for try := 0; ctx.Err() == nil; try++ {
			_, err := nodes[try%len(nodes)].query(fmt.Sprintf("INSERT INTO payments VALUES (%d)", acknowledged.Load()+1))
			if refusal, ok := errors.AsType[*pgconn.PgError](err); err == nil || ok && refusal.Code == "23505" {
				acknowledged.Add(1)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	serves := func() {
		goal := acknowledged.Load() + 10
		await(t, func() error {
			if acknowledged.Load() < goal {
				return errors.New("the cluster takes no payments")
			}
			return nil
		})
	}
	for _, m := range nodes {
		for _, other := range nodes {
			other.awaitAnswer(settled, "t")
		}
		m.stop()
		serves()
		before := m.fingerprint()
		if m.start(afterNext).refuses("upgrade one release at a time"); m.fingerprint() != before {
			t.Error("a binary that is too new changed the folder")
		}
		m.start(next).awaitAnswer(settled, "t")
		serves()
		if m == nodes[0] { // the others still speak only the present protocol
			stranger := newMachine(t, "b")
			stranger.join = nodes[1].address()
			stranger.start(afterNext).refuses("protocol versions")
		}
	}
	stop()
	client.Wait()
	n := acknowledged.Load()
	nodes[0].awaitAnswer(fmt.Sprint("SELECT count(*) FROM payments WHERE id <= ", n), fmt.Sprint(n))

	nodes[1].stop() // and back again
	nodes[1].start(present).awaitAnswer(settled, "t")

	young := newMachine(t, "a")
	young.start(next).awaitAnswer("SELECT 1", "1")
	young.stop()
	before := young.fingerprint()
	if young.start(present).refuses("use a newer one"); young.fingerprint() != before {
		t.Error("a binary that is too old changed the folder")
	}
}

// testDamage flips a bit in each file of rows that has at least so many bytes.
func testDamage(t *testing.T, binary, fill string, least int) {
	m := newMachine(t, "a").start(binary)
	m.awaitAnswer(fill, "")
	var files []string
	await(t, func() error {
		if files, _ = filepath.Glob(m.dir + "/data/n*/rows/*.sst"); len(files) < 2 {
			return errors.New("no rows have been flushed")
		}
		return nil
	})
	m.stop()
	files, _ = filepath.Glob(m.dir + "/data/n*/rows/*.sst")
	for _, file := range files {
		data, err := os.ReadFile(file)
		must(t, err)
		if len(data) >= least {
			data[len(data)/2] ^= 1
		}
		must(t, os.WriteFile(file, data, 0o600))
	}
	m.start(binary)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			m.query("SELECT count(*) FROM t")
		}
	}()
	m.refuses(".sst is damaged")
}
