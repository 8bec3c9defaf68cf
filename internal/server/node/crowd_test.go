package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// The payments only add to the row and have keys, so nothing but the queue makes them contended.
func TestPaymentsThatAreSentWholeLeaveALongQueue(t *testing.T) {
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	var paying sync.WaitGroup
	send := func(s openSession, statements string) {
		paying.Go(func() {
			if _, err := s.conn.Exec(t.Context(), statements); err != nil {
				t.Error(err)
			}
		})
	}
	const tellers, payments = 4, 8
	for range tellers {
		send(n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2"), "SELECT FROM rows WHERE id = 1 FOR UPDATE; COMMIT")
	}
	n.awaitValue("SELECT count(*) FROM pg_locks WHERE NOT granted", fmt.Sprint(tellers))
	for i := range payments {
		send(n.openSession(), fmt.Sprintf(
			"SET LOCAL regionfast.idempotency_key = 'k%d'; UPDATE rows SET v = v + 1 WHERE id = 1", i))
	}
	eventually(t, func() error {
		if sumOfMetric([]*testNode{n}, "shipped") == 0 {
			return errors.New("no payment has been shipped")
		}
		return nil
	})
	holder.ends("COMMIT", "")
	paying.Wait()
	n.expect("SELECT v FROM rows WHERE id = 1", fmt.Sprint(1+payments))
}

func TestAQueueThatWouldTakeAMinuteRefusesItsLastClients(t *testing.T) {
	n := nodeWithRows(t)
	ctx, stop := context.WithCancel(t.Context())
	var paying sync.WaitGroup
	defer paying.Wait()
	defer stop()
	const clients = 60
	failures := make(chan error, clients)
	for range clients {
		s := n.openSession("BEGIN")
		paying.Go(func() {
			_, err := s.conn.Exec(ctx, "SELECT FROM rows WHERE id = 1 FOR UPDATE")
			if err == nil {
				_, err = s.conn.Exec(ctx, "SELECT pg_sleep(1); COMMIT")
			}
			if err != nil {
				failures <- err
			}
		})
	}
	if refusal, _ := errors.AsType[*pgconn.PgError](<-failures); refusal == nil || refusal.Code != "53000" {
		t.Errorf("the first failure is %v", refusal)
	}
}
