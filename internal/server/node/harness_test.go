package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/server/admin"
)

// patience is how long a test waits for something that must happen.
const patience = 90 * time.Second

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fails(t *testing.T, err error, saying string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Fatalf("got %v, want an error that says %q", err, saying)
	}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

type logBuffer struct {
	mu sync.Mutex
	bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Buffer.Write(p)
}

func (b *logBuffer) text() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.String()
}

// testNode is a command line, which runs in this process.
type testNode struct {
	Config
	t      *testing.T
	ip     string
	logged *logBuffer
	cancel func()
	exit   func() error // waits
}

var (
	firstAddress   = rand.Int64N(1 << 30)
	addressesTaken atomic.Int64
)

// freshAddress returns a loopback address that no other node of this process has had. Until the test ends, it holds a
// port there, which keeps the tests of other processes away.
func freshAddress(t *testing.T) string {
	for {
		n := firstAddress + addressesTaken.Add(1)
		ip := fmt.Sprintf("127.%d.%d.%d", 200+n/250/256%50, n/250%256, 1+n%250)
		claim, err := net.ListenPacket("udp", ip+":17399")
		if !errors.Is(err, syscall.EADDRINUSE) {
			ok(t, err)
			t.Cleanup(func() { claim.Close() })
			return ip
		}
	}
}

func newTestNode(t *testing.T, region string) *testNode {
	slowtest.Skip(t)
	dir, ip := t.TempDir(), freshAddress(t)
	n := &testNode{t: t, ip: ip, logged: &logBuffer{}}
	n.Config = Config{
		Data: filepath.Join(dir, "data"), SyncStampDir: filepath.Join(dir, "witness"), Region: region, Memory: 128 << 20,
		Listen: ip + ":17400", SQL: ip + ":15432", HTTP: ip + ":17480", Log: slog.New(slog.NewTextHandler(n.logged, nil)),
		PeersDir: syncstamp.Off, closeTimeout: patience / 3,
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the log of %s:\n%s", ip, n.logged.text())
		}
	})
	return n
}

// waitingNodes starts nodes that have each other in --join.
func waitingNodes(t *testing.T, regions ...string) (nodes []*testNode) {
	var join []string
	for _, region := range regions {
		n := newTestNode(t, region)
		nodes, join = append(nodes, n), append(join, n.Listen)
	}
	for _, n := range nodes {
		n.Join = join
		n.start().awaitHTTP("/health/live")
	}
	t.Cleanup(func() { // together, so that none waits to hand over to another
		for _, n := range nodes {
			n.cancel()
		}
	})
	return nodes
}

func (n *testNode) start() *testNode {
	ctx, cancel := context.WithCancel(context.Background())
	cfg, exited := n.Config, make(chan error, 1)
	go func() { exited <- Run(ctx, cfg) }()
	exit := sync.OnceValue(func() error {
		select {
		case err := <-exited:
			return err
		case <-time.After(patience):
			return fmt.Errorf("%s is still running", n.ip)
		}
	})
	n.cancel, n.exit = cancel, exit
	n.t.Cleanup(func() {
		cancel()
		exit()
	})
	return n
}

func (n *testNode) stop() {
	n.t.Helper()
	n.cancel()
	ok(n.t, n.exit())
}

func (n *testNode) admin() admin.Client { return admin.Client{Address: n.Listen} }

func get(client *http.Client, url string) (status int, body string) {
	response, err := client.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

var plainClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (n *testNode) awaitHTTP(path string) *testNode {
	n.t.Helper()
	eventually(n.t, func() error {
		if status, body := get(plainClient, "http://"+n.HTTP+path); status != http.StatusOK {
			return fmt.Errorf("%s%s: %d %s", n.HTTP, path, status, body)
		}
		return nil
	})
	return n
}

func (n *testNode) awaitReady() *testNode { return n.awaitHTTP("/health/ready") }

func (n *testNode) id() base.NodeID {
	n.t.Helper()
	report, err := n.admin().Status(n.t.Context(), admin.StatusRequest{})
	ok(n.t, err)
	return report.From
}

// awaitSettled waits until the node sees that many live nodes and no others, and every range on as many as it can be.
func (n *testNode) awaitSettled(nodes int) {
	n.t.Helper()
	eventually(n.t, func() error {
		r, err := n.admin().Status(n.t.Context(), admin.StatusRequest{})
		live, replicas := 0, 0
		for _, region := range r.Regions {
			live, replicas = live+region.Live, replicas+region.Replicas
		}
		if err == nil && (live != nodes || len(r.Nodes) != nodes || r.Ranges.Healthy != r.Ranges.Total || replicas < 3*r.Ranges.Total || !r.Survives) {
			err = fmt.Errorf("not settled: %+v", r)
		}
		return err
	})
}

// query runs one statement on a new connection, and returns the first value of its answer, if there is one.
func (n *testNode) query(statement string, options ...string) (value string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgx.Connect(ctx, "postgres://admin@"+n.SQL+"/regionfast?"+strings.Join(options, "&"))
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.PgConn().Exec(ctx, statement).ReadAll()
	if err == nil && len(results[0].Rows) > 0 {
		value = string(results[0].Rows[0][0])
	}
	return value, err
}

func (n *testNode) expect(statement, want string) {
	n.t.Helper()
	if got, err := n.query(statement); err != nil || got != want {
		n.t.Fatalf("%s: got %q, %v; want %q", statement, got, err, want)
	}
}
