package clauses

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
)

// consumer follows a slot through one node, and notes when each message and each payment arrives.
type consumer struct {
	cancel context.CancelFunc
	done   chan struct{}

	mu       sync.Mutex
	messages []time.Time
	arrived  map[string]time.Time
	err      error // why it ended
}

func consume(t *testing.T, n *localcluster.Node, slot string, confirms bool) *consumer {
	ctx, cancel := context.WithCancel(context.Background())
	c := &consumer{cancel: cancel, done: make(chan struct{}), arrived: map[string]time.Time{}}
	t.Cleanup(c.stop)
	feed := client.Feed{DSN: n.DSN(), Slot: slot, Publication: "paid", Patience: patience, Unconfirmed: !confirms}
	go func() {
		defer close(c.done)
		c.err = feed.Follow(ctx, func(txn client.FeedTxn) error {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.messages = append(c.messages, time.Now())
			for _, change := range txn.Changes {
				c.arrived[change.Values[0]] = time.Now()
			}
			return nil
		})
	}()
	return c
}

func (c *consumer) stop() {
	c.cancel()
	<-c.done
}

func (c *consumer) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// streams waits for the first message, and reports false if the consumer was refused instead.
func (c *consumer) streams() bool {
	for !c.ended() {
		c.mu.Lock()
		began := len(c.messages) > 0
		c.mu.Unlock()
		if began {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return len(c.messages) > 0
}

func (c *consumer) longestSilence() (longest time.Duration) {
	for i := 1; i < len(c.messages); i++ {
		longest = max(longest, c.messages[i].Sub(c.messages[i-1]))
	}
	return longest
}

// missed returns how many payments that were acknowledged in a period reached none of the stopped consumers.
func missed(l *load, from, to time.Time, consumers ...*consumer) (count int) {
	for _, a := range l.record() {
		arrived := false
		for _, c := range consumers {
			arrived = arrived || !c.arrived[a.name].IsZero()
		}
		if a.err == nil && a.began.After(from) && a.ended.Before(to) && !arrived {
			count++
		}
	}
	return count
}

func createSlot(t *testing.T, dsn, name string) {
	t.Helper()
	ask(t, dsn, fmt.Sprintf("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", name))
}

func publishedLedger(t *testing.T) (*localcluster.Cluster, string) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	createLedger(t, dsn)
	ask(t, dsn, "CREATE PUBLICATION paid FOR TABLE payments")
	must(t, c.Settle(bounded(t)))
	return c, dsn
}

// "A little over two seconds" is taken as 3 s at the median and 4 s at most, "every second" as no silence of 1.5 s,
// and "about 10 s" as at most 15 s.
func TestD41TheFeedIsPrompt(t *testing.T) {
	c, dsn := publishedLedger(t)
	var consumers []*consumer
	for i, n := range c.Nodes {
		createSlot(t, dsn, fmt.Sprint("s", i))
		consumers = append(consumers, consume(t, n, fmt.Sprint("s", i), true))
	}
	time.Sleep(5 * time.Second) // with nothing to send
	l := startLoad(t, c.Nodes, payment)
	began := time.Now()
	time.Sleep(15 * time.Second)
	calmUntil := time.Now()
	time.Sleep(5 * time.Second)

	c.Isolate(c.Nodes[4])
	cutAt := time.Now()
	<-consumers[4].done
	atMost(t, fmt.Sprintf("the stream of a node that is cut off ends (%v)", consumers[4].err),
		time.Since(cutAt), 15*time.Second)
	time.Sleep(5 * time.Second)
	for i, each := range consumers {
		if i < 4 && each.ended() {
			t.Errorf("the stream of %s ended: %v", c.Nodes[i].Name, each.err)
		}
		each.stop()
		var delays []time.Duration
		for _, a := range l.record() {
			if a.err == nil && a.ended.Before(calmUntil) {
				delays = append(delays, each.arrived[a.name].Sub(a.ended))
			}
		}
		if count := missed(l, began, calmUntil, each); count > 0 {
			t.Errorf("%s missed %d payments", c.Nodes[i].Name, count)
		}
		atMost(t, c.Nodes[i].Name+", the median delay", quantile(delays, 0.5), 3*time.Second)
		atMost(t, c.Nodes[i].Name+", the longest delay", quantile(delays, 1), 4*time.Second)
		atMost(t, c.Nodes[i].Name+", the longest silence, also in the cut", each.longestSilence(), 1500*time.Millisecond)
	}
}

func TestD43ASlotThatFallsBehindIsLost(t *testing.T) {
	c, dsn := publishedLedger(t)
	ask(t, dsn, "ALTER SYSTEM SET regionfast.change_retention = '10s'")
	const edges = 12
	slots := []string{"idle", "unconfirmed", "current"}
	for i := range edges {
		slots = append(slots, fmt.Sprint("edge", i))
	}
	var creators sync.WaitGroup // one after the other, they would take longer than the retention
	for _, slot := range slots {
		creators.Go(func() { createSlot(t, dsn, slot) })
	}
	creators.Wait()
	past := ask(t, dsn, "SELECT pg_current_wal_lsn()")
	began := time.Now()
	l := startLoad(t, c.Nodes[:4], payment)
	unconfirmed := consume(t, c.Nodes[1], "unconfirmed", false)
	current := consume(t, c.Nodes[2], "current", true)

	// Consumers begin before, at and after the moment at which their slots are lost. Each gets everything, or 55000.
	var late []*consumer
	for i := range edges {
		time.Sleep(time.Until(began.Add(time.Duration(i) * 1500 * time.Millisecond)))
		late = append(late, consume(t, c.Nodes[i%4], fmt.Sprint("edge", i), true))
	}
	const status = "SELECT wal_status FROM pg_replication_slots WHERE slot_name = "
	for _, n := range c.Nodes {
		awaitAnswer(t, n.DSN(), status+"'idle'", "lost")
	}
	expect(t, dsn, status+"'current'", "reserved")
	time.Sleep(time.Until(began.Add(versionRetention)))
	t.Logf("old versions were given up %v after version_retention", await(t, func() error {
		_, err := try(dsn, "SET regionfast.as_of = '"+past+"'; SELECT sum(balance) FROM accounts")
		if client.Code(err) != "72000" {
			return fmt.Errorf("a read at the lost slot's position gives %v", err)
		}
		return nil
	}))
	until := time.Now()
	time.Sleep(6 * time.Second)
	for i, each := range append(late, unconfirmed, current) {
		ended := each.ended()
		each.stop()
		t.Logf("consumer %d got %d payments, and ended with %q", i, len(each.arrived), client.Code(each.err))
		if ended {
			expectCode(t, fmt.Sprint("consumer ", i), each.err, "55000")
		} else if count := missed(l, began, until, each); count > 0 {
			t.Errorf("consumer %d silently missed %d payments", i, count)
		}
	}
	if len(late[0].arrived) == 0 || len(late[edges-1].arrived) > 0 {
		t.Error("the consumers did not begin on both sides of the moment at which their slots were lost")
	}

	// Neither a longer retention nor a restart brings the slot back.
	ask(t, dsn, "ALTER SYSTEM SET regionfast.change_retention = '12h'")
	l.stop()
	time.Sleep(3 * time.Second)
	for _, restarts := range []bool{false, true} {
		if restarts {
			localcluster.Kill(c.Nodes...)
			restart(t, c, c.Nodes...)
		}
		for _, n := range c.Nodes {
			expect(t, n.DSN(), status+"'idle'", "lost")
			again := consume(t, n, "idle", true)
			if again.streams() {
				t.Errorf("%s streams from a lost slot", n.Name)
			}
			again.stop()
			expectCode(t, "a lost slot, through "+n.Name, again.err, "55000")
		}
	}
	_, err := try(dsn, "SELECT pg_replication_slot_advance('idle', pg_current_wal_lsn())")
	expectCode(t, "advancing a lost slot", err, "55000")
	ask(t, dsn, "SELECT pg_drop_replication_slot('idle')")
}

// The next session's five seconds are taken as 8, since the slot's own range may have to fail over too.
func TestD44OneSessionStreamsFromASlot(t *testing.T) {
	c, dsn := publishedLedger(t)
	createSlot(t, dsn, "s")
	began := time.Now()
	l := startLoad(t, c.Nodes, payment)
	var all []*consumer
	// race starts two consumers on each node at once, until some stream. Just one may.
	race := func(nodes []*localcluster.Node) (winner *consumer, at *localcluster.Node) {
		await(t, func() error {
			var rivals []*consumer
			for i := range 2 * len(nodes) {
				rivals = append(rivals, consume(t, nodes[i/2], "s", true))
			}
			all = append(all, rivals...)
			for i, rival := range rivals {
				switch {
				case !rival.streams():
					if !client.Transient(rival.err) {
						expectCode(t, "a second session", rival.err, "55006")
					}
				case winner != nil:
					t.Fatalf("%s and %s both stream", at.Name, nodes[i/2].Name)
				default:
					winner, at = rival, nodes[i/2]
				}
			}
			if winner == nil {
				return errors.New("no consumer streams")
			}
			return nil
		})
		return winner, at
	}
	holder, node := race(c.Nodes)
	_, err := try(dsn, "SELECT pg_drop_replication_slot('s')")
	expectCode(t, "dropping a slot in use", err, "55006")
	for _, fault := range []string{"kill", "pause", "cut", "kill"} {
		time.Sleep(3 * time.Second)
		struck := time.Now()
		switch fault {
		case "kill":
			node.Kill()
		case "pause":
			node.Pause()
		case "cut":
			c.Isolate(node)
		}
		next, nextNode := race(c.Except(node))
		next.mu.Lock()
		tookOver := next.messages[0]
		next.mu.Unlock()
		atMost(t, fmt.Sprintf("after a %s of %s, the next streams", fault, node.Name), tookOver.Sub(struck), 8*time.Second)
		time.Sleep(3 * time.Second)
		node.Resume()
		c.Heal()
		restart(t, c, node)
		if !holder.ended() || next.ended() {
			t.Errorf("after a %s, the old stream has ended: %v; the new one: %v", fault, holder.ended(), next.ended())
		}
		holder.stop()
		for _, a := range l.record() {
			if a.began.After(tookOver) && !holder.arrived[a.name].IsZero() {
				t.Errorf("after a %s, the old stream sent a payment that began after the new stream had", fault)
				break
			}
		}
		holder, node = next, nextNode
	}
	until := time.Now()
	time.Sleep(6 * time.Second)
	holder.stop()
	if count := missed(l, began, until, all...); count > 0 {
		t.Errorf("the consumers missed %d payments", count)
	}
}
