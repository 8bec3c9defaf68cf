package pgwire

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/check/faketime"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/types"
)

// What the messages mean is tested against PostgreSQL in package sqltest. These tests are about the
// life of a connection.

// blocked is told whenever a statement reaches test_block(), which returns only when it is cancelled.
var blocked = make(chan context.Context)

func init() {
	builtin.Register(
		builtin.Func{Name: "test_panic", Result: types.Int4, Volatility: builtin.Volatile,
			Eval: func(*types.Env, []types.Value) (types.Value, error) { panic("planted") }},
		builtin.Func{Name: "test_block", Result: types.Int4, Volatility: builtin.Volatile,
			Eval: func(env *types.Env, _ []types.Value) (types.Value, error) {
				blocked <- env.Context
				<-env.Context.Done()
				return types.Null, env.Interrupted()
			}})
}

type fixture struct {
	testing.TB
	server *Server
	store  *memkv.DB
	dial   func() (net.Conn, error)
}

func serveOn(t testing.TB, listener net.Listener, config Config) *fixture {
	store := memkv.New()
	engine := session.NewEngine(session.Config{DB: store, Cluster: store, WallClock: time.Now, Node: 1, Memory: 64 << 20})
	if err := engine.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	f := &fixture{TB: t, server: NewServer(engine, config), store: store}
	f.dial = func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }
	go f.server.Serve(listener)
	t.Cleanup(func() { f.server.Shutdown(context.Background()) })
	return f
}

func loopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func serve(t testing.TB) *fixture { return serveOn(t, loopback(t), Config{}) }

func (f *fixture) config() *pgx.ConnConfig {
	config, err := pgx.ParseConfig("postgres://admin@127.0.0.1/regionfast?sslmode=disable")
	f.must(err)
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return f.dial() }
	return config
}

func (f *fixture) connect() *pgx.Conn {
	conn, err := pgx.ConnectConfig(f.Context(), f.config())
	f.must(err)
	f.Cleanup(func() { conn.PgConn().Conn().Close() })
	return conn
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) exec(conn *pgx.Conn, sql string) {
	f.Helper()
	_, err := conn.Exec(f.Context(), sql)
	f.must(err)
}

func (f *fixture) expectRows(conn *pgx.Conn, want int) {
	f.Helper()
	var got int
	if f.must(conn.QueryRow(f.Context(), "SELECT count(*) FROM t").Scan(&got)); got != want {
		f.Fatalf("%d rows, want %d", got, want)
	}
}

func (f *fixture) expectError(err error, want string) {
	f.Helper()
	var got *pgconn.PgError
	if !errors.As(err, &got) || got.Severity+" "+got.Code != want {
		f.Fatalf("got %v, want %s", err, want)
	}
}

// expectFatal waits for a connection's last words.
func (f *fixture) expectFatal(conn *pgx.Conn, code string) {
	f.Helper()
	for {
		if _, err := conn.PgConn().ReceiveMessage(f.Context()); err != nil {
			f.expectError(err, "FATAL "+code)
			return
		}
	}
}

func (f *fixture) send(conn *pgx.Conn, messages ...pgproto3.FrontendMessage) {
	for _, m := range messages {
		conn.PgConn().Frontend().Send(m)
	}
	f.must(conn.PgConn().Frontend().Flush())
}

// counting counts the reads that return data, and the writes, of the connections that it accepts.
type counting struct {
	net.Listener
	reads, writes atomic.Int64
}

type countingConn struct {
	net.Conn
	*counting
}

func (l *counting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l}, err
}

func (c countingConn) Close() error                { return c.Conn.Close() }
func (c countingConn) Read(p []byte) (int, error)  { defer c.reads.Add(1); return c.Conn.Read(p) }
func (c countingConn) Write(p []byte) (int, error) { c.writes.Add(1); return c.Conn.Write(p) }

const ledger = `
	CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
	CREATE TABLE entries (account bigint REFERENCES accounts, transfer bigint, amount bigint, PRIMARY KEY (account, transfer));
	INSERT INTO accounts VALUES (1, 1000000000), (2, 0)`

func (f *fixture) transfer(conn *pgx.Conn, id int) {
	var b pgx.Batch
	b.Queue("BEGIN")
	b.Queue("UPDATE accounts SET balance = balance - $1 WHERE id = $2", 5, 1)
	b.Queue("UPDATE accounts SET balance = balance + $1 WHERE id = $2", 5, 2)
	b.Queue("INSERT INTO entries VALUES ($1, $2, $3), ($4, $2, $5)", 1, id, -5, 2, 5)
	b.Queue("COMMIT")
	f.must(conn.SendBatch(context.Background(), &b).Close())
}

func TestAPipelinedTransferIsOneReadOneTripAndOneWrite(t *testing.T) {
	listener := &counting{Listener: loopback(t)}
	f := serveOn(t, listener, Config{})
	conn := f.connect()
	f.exec(conn, ledger)
	f.transfer(conn, 0) // prepares the statements
	reads, writes, trips := listener.reads.Load(), listener.writes.Load(), f.store.Stats().Trips
	f.transfer(conn, 1)
	reads, writes, trips = listener.reads.Load()-reads, listener.writes.Load()-writes, f.store.Stats().Trips-trips
	if reads != 1 || writes != 1 || trips != 1 {
		t.Errorf("%d reads, %d writes and %d trips", reads, writes, trips)
	}
}

func TestBatchesBeyondTheBoundAreStillOneTransaction(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	f.exec(conn, "CREATE TABLE t (id int PRIMARY KEY, v text)")
	var b pgx.Batch
	for i := range maxBatchRequests {
		b.Queue("INSERT INTO t VALUES ($1)", i)
	}
	b.Queue("INSERT INTO t VALUES (0, $1)", strings.Repeat("x", 2*maxBatchBytes))
	f.expectError(conn.SendBatch(t.Context(), &b).Close(), "ERROR 23505")
	f.expectRows(conn, 0)
}

func TestCopyTakesAllOfItsDataOrNone(t *testing.T) {
	f := serve(t)
	conn, dying := f.connect(), f.connect()
	f.exec(conn, "CREATE TABLE t (id int PRIMARY KEY)")
	f.send(dying, &pgproto3.Query{String: "COPY t FROM STDIN"}, &pgproto3.CopyData{Data: []byte("-1\n")})
	f.must(dying.PgConn().Conn().(*net.TCPConn).CloseWrite())
	io.Copy(io.Discard, dying.PgConn().Conn())
	_, err := conn.CopyFrom(t.Context(), pgx.Identifier{"t"}, []string{"id"}, pgx.CopyFromSlice(20000, func(i int) ([]any, error) { return []any{i}, nil }))
	f.must(err)
	f.expectRows(conn, 20000)
}

func TestACancelRequestNeedsTheSecret(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	cancel := func(secret []byte) {
		socket, err := f.dial()
		f.must(err)
		defer socket.Close()
		request, _ := (&pgproto3.CancelRequest{ProcessID: conn.PgConn().PID(), SecretKey: secret}).Encode(nil)
		socket.Write(request)
		io.Copy(io.Discard, socket) // the server hangs up when it has acted
	}
	result := make(chan error, 1)
	go func() { _, err := conn.Exec(t.Context(), "SELECT test_block()"); result <- err }()
	running := <-blocked
	secret := conn.PgConn().SecretKey()
	if cancel([]byte{^secret[0], secret[1], secret[2], secret[3]}); running.Err() != nil {
		t.Fatal("cancelled with the wrong secret")
	}
	cancel(secret)
	f.expectError(<-result, "ERROR 57014")
	f.exec(conn, "SELECT 1")
}

func TestAHangUpCancelsTheStatementAndFreesItsLocks(t *testing.T) {
	f := serve(t)
	conn, leaving := f.connect(), f.connect()
	f.exec(conn, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	f.exec(leaving, "BEGIN; DELETE FROM t")
	f.send(leaving, &pgproto3.Query{String: "SELECT test_block()"})
	<-blocked
	leaving.Close(t.Context()) // leaves a Terminate unread, in front of the end of the stream
	f.exec(conn, "SELECT * FROM t FOR UPDATE")
	f.expectRows(conn, 1)
}

func TestOneSessionCanWatchAndStopAnother(t *testing.T) {
	f := serve(t)
	conn, other := f.connect(), f.connect()
	expect := func(want, query string) {
		t.Helper()
		var got string
		if f.must(conn.QueryRow(t.Context(), query+" FROM pg_stat_activity WHERE pid <> pg_backend_pid()").Scan(&got)); got != want {
			t.Errorf("%s: got %q, want %q", query, got, want)
		}
	}
	f.exec(other, "BEGIN; CREATE USER u PASSWORD 'secret'; SELECT 1")
	expect("idle in transaction false", "SELECT state || ' ' || (query LIKE '%secret%')")
	result := make(chan error, 1)
	go func() { _, err := other.Exec(t.Context(), "SELECT test_block()"); result <- err }()
	<-blocked
	expect("active SELECT test_block()", "SELECT state || ' ' || query")
	expect("true", "SELECT pg_cancel_backend(pid)::text")
	f.expectError(<-result, "ERROR 57014")
	expect("true", "SELECT pg_terminate_backend(pid)::text")
	f.expectFatal(other, "57P01")
}

func TestBadInputEndsOnlyItsOwnConnection(t *testing.T) {
	f := serve(t)
	bystander := f.connect()
	f.exec(bystander, "CREATE TABLE t (id int PRIMARY KEY)")
	for input, code := range map[string]string{
		"Q\x00\x00\x00\x18SELECT test_panic()\x00": "XX000",
		"Q\x7f\xff\xff\xff":                        "08P01",
		"Q\xff\xff\xff\xff":                        "08P01",
		"Q\x00\x00\x00\x05x":                       "08P01",
		"?\x00\x00\x00\x04":                        "08P01",
		"D\x00\x00\x00\x06X\x00":                   "08P01",
		"B\x00\x00\x00\x0e\x00\x00\x00\x00\x00\x01\xff\xff\xff\xfe": "08P01",
	} {
		conn := f.connect()
		f.exec(conn, "BEGIN; INSERT INTO t VALUES (1)")
		conn.PgConn().Conn().Write([]byte(input))
		f.expectFatal(conn, code)
		f.expectRows(bystander, 0)
	}
}

// pipes is a listener inside a synctest bubble, where time passes only when nothing else can happen.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) Close() error {
	select {
	case p <- nil:
	default:
	}
	return nil
}

func (p pipes) Accept() (net.Conn, error) {
	if conn := <-p; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func serveInFakeTime(t *testing.T) *fixture { return serveOnPipes(t, Config{}) }

func serveOnPipes(t *testing.T, config Config) *fixture {
	listener := make(pipes, 1)
	f := serveOn(t, listener, config)
	f.dial = func() (net.Conn, error) {
		ours, theirs := net.Pipe()
		listener <- theirs
		return ours, nil
	}
	return f
}

func TestSilentStrangersAreDroppedAndMakeRoom(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f, began := serveInFakeTime(t), time.Now()
		var last net.Conn
		for range 4000 {
			last, _ = f.dial()
		}
		if f.connect(); time.Since(began) != 0 {
			t.Errorf("admitted after %v", time.Since(began))
		}
		synctest.Wait()
		if open := len(f.server.connections()); open > maxStrangers+1 {
			t.Errorf("%d connections are open", open)
		}
		if last.Read(make([]byte, 1)); time.Since(began) != handshakeTimeout {
			t.Errorf("the last stranger was dropped after %v", time.Since(began))
		}
	})
}

func TestAMessageThatDoesNotFitInMemoryEndsItsConnection(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t) // with 32 MiB for statements
		conn := f.connect()
		message, _ := (&pgproto3.Query{String: strings.Repeat(" ", 40<<20)}).Encode(nil)
		go conn.PgConn().Conn().Write(message[:len(message)-1])
		f.expectFatal(conn, "53200")
		f.exec(f.connect(), strings.Repeat(" ", 1<<20))
	})
}

func TestIdlingInATransactionTimesOut(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		conn := f.connect()
		f.exec(conn, "SET idle_in_transaction_session_timeout = '1s'")
		time.Sleep(time.Minute)
		f.exec(conn, "BEGIN")
		f.expectFatal(conn, "25P03")
	})
}

func TestShutdownLetsTransactionsFinishForAMoment(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		idle, finishing, stuck := f.connect(), f.connect(), f.connect()
		f.exec(finishing, "BEGIN; CREATE TABLE t ()")
		f.send(stuck, &pgproto3.Query{String: "SELECT pg_sleep(3600)"})
		synctest.Wait()
		done := make(chan struct{})
		go func() { f.server.Shutdown(t.Context()); close(done) }()
		f.expectFatal(idle, "57P01")
		time.Sleep(shutdownGrace / 2)
		f.exec(finishing, "COMMIT")
		f.expectFatal(finishing, "57P01")
		f.expectFatal(stuck, "57P01")
		<-done // it may still be asleep, which the end of the bubble would take for a deadlock
	})
}

func TestDismissalWaitsForTransactionsAndCanEnd(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		f := serveInFakeTime(t)
		idle, busy, patient := f.connect(), f.connect(), f.connect()
		f.exec(busy, "BEGIN")
		f.exec(patient, "BEGIN")
		synctest.Wait()
		f.server.SetDismissing(true)
		f.expectFatal(idle, "57P01")
		time.Sleep(time.Minute)
		f.exec(busy, "COMMIT")
		f.expectFatal(busy, "57P01")
		f.server.SetDismissing(false)
		f.exec(patient, "COMMIT")
		f.exec(patient, "SELECT 1")
	})
}

// Whatever bytes follow the startup message, the server neither panics nor hangs.
func FuzzMessages(f *testing.F) {
	for _, messages := range [][]pgproto3.FrontendMessage{
		{&pgproto3.Query{String: "CREATE TABLE t (a int, b text[]); COPY t FROM STDIN"}, &pgproto3.CopyData{Data: []byte("1\t{a}\n")}, &pgproto3.CopyDone{}},
		{&pgproto3.Parse{Name: "s", Query: "SELECT $1, generate_series(1, 3)", ParameterOIDs: []uint32{1700}}, &pgproto3.Describe{ObjectType: 'S', Name: "s"},
			&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{make([]byte, 8)}, ResultFormatCodes: []int16{1, 0}},
			&pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{}, &pgproto3.Close{ObjectType: 'S', Name: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}},
	} {
		var stream []byte
		for _, m := range messages {
			stream, _ = m.Encode(stream)
		}
		f.Add(stream)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		server := serveOn(t, make(pipes, 1), Config{}).server
		hello, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30,
			Parameters: map[string]string{"user": "admin", "database": "regionfast", "statement_timeout": "200"}}).Encode(nil)
		for _, input := range []string{string(hello) + string(stream), string(stream)} {
			socket, _ := net.Pipe()
			c := newConn(server, socket)
			c.in.from, c.to = strings.NewReader(input), io.Discard
			if c.converse(); c.session != nil { // not under guard, which would hide a panic
				c.session.Close()
			}
		}
	})
}

func BenchmarkTransfer(b *testing.B) {
	f := serve(b)
	conn := f.connect()
	f.exec(conn, ledger)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		f.transfer(conn, i)
	}
}
