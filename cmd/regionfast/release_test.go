package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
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
	t.Run("an upgrade rolls forward and back, is finalized, and loses nothing", func(t *testing.T) { testUpgrade(t, present, next, afterNext) })
	t.Run("a later backup is not restored into this release", func(t *testing.T) { testLaterBackupIsRefused(t, present, next) })
	t.Run("damaged rows end the node with a sentence", func(t *testing.T) {
		testDamage(t, present, "CREATE TABLE t AS SELECT md5(i::text) FROM generate_series(1, 200000) i", 0)
	})
	t.Run("so does a damaged block of megabytes", func(t *testing.T) {
		testDamage(t, present, "CREATE TABLE t AS SELECT string_agg(md5(i::text), '') FROM generate_series(1, 400000) i GROUP BY i % 2", 4<<20)
	})
	t.Run("the founder can be lost as soon as anything is promised", func(t *testing.T) { testLostFounder(t, present) })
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
