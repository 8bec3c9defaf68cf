package session

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/kv"
)

// waitingMember is one shipped transaction that keeps some rows, and waits for a lock until it is cancelled.
type waitingMember struct {
	*lonelyExecutor
	keeps   int
	count   func(int) error
	waiting *sync.WaitGroup
}

func (m *waitingMember) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	return m.engine.runShipped(ctx, request, m), nil
}

func (m *waitingMember) CountMemory(count func(int) error) { m.count = count }

func (m *waitingMember) Next(ctx context.Context) error {
	if m.count != nil {
		if err := m.count(m.keeps); err != nil {
			return err
		}
	}
	m.waiting.Done()
	<-ctx.Done()
	return ctx.Err()
}

// shipWaiters returns, once so many shipped transactions of the role hog wait, the channel of their answers.
func shipWaiters(t *testing.T, count, keeps int) (executor *Engine, answers chan string) {
	const failing = "SELECT pay_all()"
	admin, db := open(t, append(readingLedger, createPayAll, "UPDATE accounts SET balance = 0 WHERE id = 1",
		"CREATE USER hog; CREATE USER app; GRANT ALL ON ALL TABLES IN SCHEMA public TO hog")...)
	ctx, cancel := context.WithCancel(t.Context())
	var waiting, running sync.WaitGroup
	answers = make(chan string, count)
	for range count {
		c := connectAs(t, newEngine(t, db, db), "hog")
		lonely := c.shipAll(failing)
		lonely.engine, lonely.unconfirmed, lonely.shipments = admin.engine, kv.ErrRunAgain, 1
		c.engine.config.Groups = &waitingMember{lonelyExecutor: lonely, keeps: keeps, waiting: &waiting}
		waiting.Add(1)
		running.Go(func() {
			_ = c.Run(ctx, []Request{{Kind: Query, SQL: failing}}) // it fails once the test has ended
			answers <- c.out.text()
		})
		waiting.Wait()
	}
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return admin.engine, answers
}

func (r *recorder) text() string { return strings.Join(append(r.sent, r.lines...), "; ") }

func TestAShippedTransactionIsStoppedForItsMemory(t *testing.T) {
	expectStopped := func(t *testing.T, stopped bool, answers chan string) {
		if !stopped {
			t.Fatal("nothing was stopped")
		} else if got := <-answers; got != "ERROR 53200" {
			t.Errorf("its client got %s", got)
		}
	}
	t.Run("as the largest", func(t *testing.T) {
		e, answers := shipWaiters(t, 1, 2*leastCulprit)
		expectStopped(t, e.Relieve(1) == 1, answers)
	})
	t.Run("as one of a crowd", func(t *testing.T) {
		e, answers := shipWaiters(t, leastCrowd+1, 0)
		time.Sleep(crowdAge + time.Millisecond)
		expectStopped(t, e.ThinCrowds(1) == 1, answers)
	})
	t.Run("for another role", func(t *testing.T) {
		e, answers := shipWaiters(t, 4, 1<<20)
		e.budget.SetLimit(e.budget.Used() + 1)
		expectStopped(t, connectAs(t, e, "app").memory.reclaim(512<<10), answers)
	})
}
