package clauses

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
)

var (
	slow  = flag.Bool("slow", false, "also run the tests that take minutes, or that judge times")
	given = flag.String("bin", "", "the binary to test; default: build this checkout")
	older = flag.String("older", "", "binaries of earlier builds, oldest first, separated by commas")
)

// patience bounds every wait that no promise bounds. It is long, so that only a hang reaches it.
const patience = 3 * time.Minute

// versionRetention is the least that the setting allows.
const versionRetention = 5 * time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// built is a folder that outlasts each test, so that the checkout is built only once.
var built string

func TestMain(m *testing.M) {
	var err error
	built, err = os.MkdirTemp("", "regionfast-clauses-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(built)
	m.Run()
}

func binary(t *testing.T) string {
	if *given == "" {
		must(t, os.Rename(testbinary.Build(t), filepath.Join(built, "regionfast")))
		*given = filepath.Join(built, "regionfast")
	}
	return *given
}

func needSlow(t *testing.T) {
	if !*slow {
		t.Skip("this test runs only with -slow")
	}
}

// fiveRegions starts a cluster for a slow test. The test fails if a node exits unasked, and then keeps the logs.
func fiveRegions(t *testing.T, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	needSlow(t)
	if config.Binary == "" {
		config.Binary = binary(t)
	}
	if config.Memory == "" {
		config.Memory = "1GiB"
	}
	dir, err := os.MkdirTemp("", "regionfast-clauses-")
	must(t, err)
	config.Dir = dir
	c, err := localcluster.Start(bounded(t), config)
	must(t, err)
	t.Cleanup(func() {
		c.Close()
		if err := c.Crashed(); err != nil {
			t.Error(err)
		}
		for _, n := range c.Nodes {
			_ = n.Wipe() // what is left is only litter
		}
		if t.Failed() {
			t.Logf("the nodes' logs are in %s", dir)
			return
		}
		_ = os.RemoveAll(dir)
	})
	return c
}

// launcher returns a program that runs some lines of sh, which must end in an exec. For `start`, $data is the folder.
func launcher(t *testing.T, lines string) string {
	path := filepath.Join(t.TempDir(), "regionfast")
	must(t, os.WriteFile(path, []byte("#!/bin/sh\n[ \"$1\" = start ] && data=$4\n"+lines+"\n"), 0o700))
	return path
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	return ctx
}

// command runs a program to its end, and returns what it printed.
func command(program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

func mustCommand(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := command(program, args...)
	must(t, err)
	return out
}

func connect(t *testing.T, dsn string) *pgconn.PgConn {
	t.Helper()
	conn, err := pgconn.Connect(bounded(t), dsn)
	must(t, err)
	t.Cleanup(func() { conn.Conn().Close() })
	return conn
}

// send runs a query string, and returns the rows of its last statement, as psql -At prints them.
func send(conn *pgconn.PgConn, sql string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", fmt.Errorf("%.150s: %w", sql, err)
	}
	var lines []string
	for _, row := range results[len(results)-1].Rows {
		var values []string
		for _, value := range row {
			values = append(values, string(value))
		}
		lines = append(lines, strings.Join(values, "|"))
	}
	return strings.Join(lines, "\n"), nil
}

// try is send on a new connection.
func try(dsn, sql string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	return send(conn, sql)
}

// ask runs query strings that must succeed, and returns the answer to the last.
func ask(t *testing.T, dsn string, queries ...string) (answer string) {
	t.Helper()
	for _, sql := range queries {
		var err error
		answer, err = try(dsn, sql)
		must(t, err)
	}
	return answer
}

func expect(t *testing.T, dsn, sql, want string) {
	t.Helper()
	if got := ask(t, dsn, sql); got != want {
		t.Errorf("%s: got %q, want %q", sql, got, want)
	}
}

func expectCode(t *testing.T, what string, err error, want string) {
	t.Helper()
	if client.Code(err) != want {
		t.Errorf("%s: got %v, want SQLSTATE %s", what, err, want)
	}
}

// await repeats an attempt until it succeeds, and returns how long that took.
func await(t *testing.T, attempt func() error) time.Duration {
	t.Helper()
	began := time.Now()
	for err := attempt(); err != nil; err = attempt() {
		if time.Since(began) > patience {
			t.Fatalf("still, after %v: %v", patience, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return time.Since(began)
}

func awaitAnswer(t *testing.T, dsn, sql, want string) time.Duration {
	t.Helper()
	return await(t, func() error {
		got, err := try(dsn, sql)
		if err == nil && got != want {
			err = fmt.Errorf("%s: got %q, want %q", sql, got, want)
		}
		return err
	})
}

// atMost prints a time, and fails the test if it is over its limit.
func atMost(t *testing.T, what string, took, limit time.Duration) {
	t.Helper()
	if took > limit {
		t.Errorf("%s: %v, which is OVER the limit of %v", what, took.Round(time.Millisecond), limit)
		return
	}
	t.Logf("%s: %v (limit %v)", what, took.Round(time.Millisecond), limit)
}

// quantile is 0 for no samples.
func quantile(samples []time.Duration, q float64) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[int(q*float64(len(samples)-1))]
}

func restart(t *testing.T, c *localcluster.Cluster, nodes ...*localcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		must(t, n.Start())
	}
	must(t, c.WaitReady(bounded(t), nodes...))
	must(t, c.Settle(bounded(t)))
}
