package pgwire

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"
)

// These tests wait for the kernel's timers, in real time.

const (
	twoSecondsOfSilence  = "SET tcp_keepalives_idle = 1; SET tcp_keepalives_interval = '1s'; SET tcp_keepalives_count = 1"
	moreThanFitsOnTheWay = "SELECT repeat('x', 1000) FROM generate_series(1, 20000)"
)

// goDeaf has a client's end of a connection ignore every packet.
func (f *fixture) goDeaf(conn *pgx.Conn) {
	ignore := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	f.must(control(conn.PgConn().Conn(), func(fd int) {
		f.must(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0))
		f.must(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &ignore))
	}))
}

func TestAVanishedClientLosesItsLocks(t *testing.T) {
	t.Parallel()
	cases := []struct {
		name, settings, last string
		pause                time.Duration // before it vanishes
	}{
		{"idle", twoSecondsOfSilence, "SELECT 1", time.Second},
		{"as a small answer comes", twoSecondsOfSilence, "SELECT pg_sleep(0.5)", 100 * time.Millisecond},
		{"as a large answer comes", twoSecondsOfSilence, "SELECT pg_sleep(0.5); " + moreThanFitsOnTheWay, 100 * time.Millisecond},
		{"after it has stopped reading", twoSecondsOfSilence, moreThanFitsOnTheWay, time.Second},
		{"in a long statement", twoSecondsOfSilence, "SELECT pg_sleep(1000)", 100 * time.Millisecond},
		{"in a COPY", twoSecondsOfSilence, "COPY t FROM STDIN", time.Second},
		{"under a user timeout", "SET tcp_keepalives_idle = '1h'; SET tcp_user_timeout = '1s'", "SELECT pg_sleep(0.5)", 100 * time.Millisecond},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := serve(t)
			gone, other := f.connect(), f.connect()
			f.exec(gone, "CREATE TABLE t (id int PRIMARY KEY)")
			f.exec(gone, c.settings)
			f.exec(gone, "SELECT pg_advisory_lock(1)")
			f.send(gone, &pgproto3.Query{String: c.last})
			time.Sleep(c.pause)
			f.goDeaf(gone)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := other.Exec(ctx, "SELECT pg_advisory_lock(1)")
			f.must(err)
		})
	}
}

// In the end the kernel would give up too, but at the default settings only after minutes.
func TestItIsTheServerThatGivesUpAClientWithAnAnswerOnItsWay(t *testing.T) {
	t.Parallel()
	logged, log := io.Pipe()
	defer logged.Close()
	f := serveOn(t, loopback(t), Config{Log: slog.New(slog.NewTextHandler(log, nil))})
	conn := f.connect()
	f.exec(conn, "SET tcp_keepalives_idle = 3; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 1")
	f.send(conn, &pgproto3.Query{String: moreThanFitsOnTheWay})
	_, err := conn.PgConn().ReceiveMessage(t.Context())
	f.must(err)
	time.Sleep(time.Second) // for its window to fill
	f.goDeaf(conn)
	defer time.AfterFunc(time.Minute, func() { logged.Close() }).Stop()
	if line, _ := bufio.NewReader(logged).ReadString('\n'); !strings.Contains(line, "has vanished") {
		t.Errorf("the server has logged %q", line)
	}
}

func TestAClientThatOnlyPausesIsKept(t *testing.T) {
	t.Parallel()
	f := serve(t)
	conn := f.connect()
	f.exec(conn, twoSecondsOfSilence)
	answer := conn.PgConn().Exec(t.Context(), moreThanFitsOnTheWay)
	time.Sleep(5 * time.Second)
	results, err := answer.ReadAll()
	f.must(err)
	if len(results[0].Rows) != 20000 {
		t.Errorf("it got %d rows", len(results[0].Rows))
	}
}

func TestTheSocketFollowsTheSessionsSettings(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	options := map[string]int{
		"tcp_keepalives_idle": unix.TCP_KEEPIDLE, "tcp_keepalives_interval": unix.TCP_KEEPINTVL,
		"tcp_keepalives_count": unix.TCP_KEEPCNT, "tcp_user_timeout": unix.TCP_USER_TIMEOUT,
	}
	for _, step := range []struct {
		sql, name string
		want      int
	}{
		{"SELECT 1", "tcp_keepalives_idle", 10},
		{"SELECT 1", "tcp_keepalives_interval", 2},
		{"SELECT 1", "tcp_keepalives_count", 6},
		{"SELECT 1", "tcp_user_timeout", 0},
		{"SET tcp_keepalives_idle = '2min'", "tcp_keepalives_idle", 120},
		{"SET tcp_keepalives_idle = 0", "tcp_keepalives_idle", 10},
		{"SET tcp_keepalives_interval = 100000", "tcp_keepalives_interval", 32767},
		{"SET tcp_keepalives_count = 3", "tcp_keepalives_count", 3},
		{"RESET ALL", "tcp_keepalives_count", 6},
		{"BEGIN; SET LOCAL tcp_user_timeout = '90s'", "tcp_user_timeout", 90000},
		{"ROLLBACK", "tcp_user_timeout", 0},
	} {
		f.exec(conn, step.sql)
		var shown, set int
		f.must(conn.QueryRow(t.Context(), "SELECT current_setting($1)::int", step.name).Scan(&shown))
		f.must(control(f.server.connections()[0].socket, func(fd int) {
			set, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, options[step.name])
		}))
		if shown != step.want || set != step.want {
			t.Errorf("after %s, %s shows as %d and is %d, not %d", step.sql, step.name, shown, set, step.want)
		}
	}
	for name := range options {
		for _, bad := range []string{"-1", "'soon'", "3000000000"} {
			_, err := conn.Exec(t.Context(), "SET "+name+" = "+bad)
			f.expectError(err, "ERROR 22023")
		}
	}
}
