package sqltest

import (
	"errors"
	"strconv"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/kv/memkv"
)

// Writers on two nodes count up one row, and send each value. So the order of commits is the order of the payloads.
func TestAnIdleListenerGetsEveryNodesNotificationsInOrder(t *testing.T) {
	const writers, each = 4, 25
	store := memkv.New()
	nodes := []*Server{serve(t, store), serve(t, store), serve(t, store)}
	open := func(node *Server, statements ...string) *pgx.Conn {
		conn, err := pgx.Connect(t.Context(), node.URL("admin"))
		for i := 0; err == nil && i < len(statements); i++ {
			_, err = conn.Exec(t.Context(), statements[i])
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	open(nodes[0], "CREATE TABLE c (id int PRIMARY KEY, n int)", "INSERT INTO c VALUES (1, 0)", "NOTIFY c, 'too early'")
	listener := open(nodes[2], "LISTEN c")

	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range writers {
		conn := open(nodes[i%2])
		wg.Go(func() {
			const countUp = "WITH u AS (UPDATE c SET n = n + 1 WHERE id = 1 RETURNING n) SELECT pg_notify('c', n::text) FROM u"
			for range each {
				if _, err := conn.Exec(t.Context(), countUp); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for want := 1; want <= writers*each; want++ {
		n, err := listener.WaitForNotification(t.Context())
		if err != nil || n.Payload != strconv.Itoa(want) {
			t.Fatalf("got %+v, %v; want %d", n, err, want)
		}
	}
}

func TestAListenerGetsNoNotificationThatItsEncodingWouldGarble(t *testing.T) {
	node := serve(t, memkv.New())
	run := func(statements string) *pgx.Conn {
		conn, err := pgx.Connect(t.Context(), node.URL("admin"))
		if err == nil {
			_, err = conn.PgConn().Exec(t.Context(), statements).ReadAll()
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	listener := run("SET client_encoding = LATIN1; LISTEN c")
	run("NOTIFY c, 'é'; NOTIFY c, '5 €'; NOTIFY c, 'later'")
	if n, err := listener.WaitForNotification(t.Context()); err != nil || n.Payload != "\xe9" {
		t.Fatalf("the first gave %+v, %v", n, err)
	}
	n, err := listener.WaitForNotification(t.Context())
	if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != "22P05" {
		t.Errorf("the second gave %+v, %v", n, err)
	}
}
