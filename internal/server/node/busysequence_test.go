package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

func (s openSession) integer(query string, args ...any) (n int64) {
	s.t.Helper()
	ok(s.t, s.conn.QueryRow(s.t.Context(), query, args...).Scan(&n))
	return n
}

// keepRunning has eight sessions on each node repeat a statement, which must succeed, until stop is called.
func keepRunning(t *testing.T, nodes []*testNode, statement string) (stop func()) {
	var clients sync.WaitGroup
	var stopped atomic.Bool
	for i := range 8 * len(nodes) {
		s := nodes[i%len(nodes)].openSession()
		clients.Go(func() {
			for !stopped.Load() {
				if _, err := s.conn.Exec(t.Context(), statement); err != nil {
					t.Errorf("%s: %v", statement, err)
					return
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		clients.Wait()
	}
}

func awaitExactCommits(t *testing.T, nodes []*testNode) {
	before := sumOfMetric(nodes, "exact_commits_total")
	eventually(t, func() error {
		if sumOfMetric(nodes, "exact_commits_total") < before+100 {
			return errors.New("the additions do not commute")
		}
		return nil
	})
}

const nextEvent, lastEvent = "SELECT nextval('events_id_seq')", "SELECT last_value FROM events_id_seq"

// rising returns a function that fails the test unless each query's result is above the last one's.
func rising(t *testing.T) func(s openSession, query string) {
	var last int64
	return func(s openSession, query string) {
		t.Helper()
		next := s.integer(query)
		if next < last || next == last && query != lastEvent {
			t.Errorf("%s gave %d after %d", query, next, last)
		}
		last = next
	}
}

func TestASequenceThatIsBusyOnSeveralNodesKeepsItsOrder(t *testing.T) {
	nodes := threeRegions(t)
	a := nodes[0].openSession(createEvents, "CREATE TABLE rows (id int PRIMARY KEY, v int)")
	b := nodes[1].openSession("INSERT INTO rows VALUES (1, 0)")
	stop := keepRunning(t, nodes, "UPDATE rows SET v = v + 1 WHERE id = 1; INSERT INTO events (note) VALUES ('posted')")
	defer stop()
	awaitExactCommits(t, nodes)

	var last, seen int64
	poll := func() {
		const query = "SELECT coalesce(max(id), $1), count(*) + $2 FROM events WHERE id > $1 AND note = 'posted'"
		ok(t, b.conn.QueryRow(t.Context(), query, last, seen).Scan(&last, &seen))
	}
	mustRise := rising(t)
	for _, change := range []string{
		"SELECT",
		"SELECT setval('events_id_seq', 1e12::bigint)",
		"ALTER SEQUENCE events_id_seq INCREMENT 10",
		"ALTER SEQUENCE events_id_seq RESTART 2000000000000",
	} {
		a.ends(change, "")
		awaitExactCommits(t, nodes)
		for range 10 {
			poll()
			mustRise(a, nextEvent)
			mustRise(b, nextEvent)
			mustRise(a, lastEvent)
		}
		// A bulk statement leaves the schedule for blocks that lie ahead of it, and is then rolled back.
		b.ends("BEGIN", "")
		const bulk = `SELECT CASE WHEN bool_and(rose) THEN max(id) ELSE 0 END FROM (
			SELECT id, id > lag(id) OVER (ORDER BY g) AS rose
			FROM (SELECT g, nextval('events_id_seq') AS id FROM generate_series(1, 20000) g) drawn) compared`
		mustRise(b, bulk)
		b.ends("ROLLBACK", "")
		mustRise(b, nextEvent)
		mustRise(a, bulk)
		mustRise(b, nextEvent)
	}
	if id := b.integer(nextEvent); id < 2e12 || id%10 != 0 {
		t.Errorf("after all the changes the sequence gave %d", id)
	}
	stop()
	poll()
	nodes[2].expect("SELECT v FROM rows", fmt.Sprint(seen))

	a.ends("SELECT setval('events_id_seq', 7)", "")
	if id := b.integer(nextEvent); id > 1e9 || id%10 != 7 {
		t.Errorf("after it was set back to 7 the sequence gave %d", id)
	}
}

func TestLastValueCoversTheBlocksThatFollowASchedule(t *testing.T) {
	nodes := threeRegions(t)
	a := nodes[0].openSession(createEvents)
	defer keepRunning(t, nodes, "INSERT INTO events DEFAULT VALUES")()
	eventually(t, func() error {
		if a.integer("SELECT coalesce(max(id), 0) - 2 * count(*) FROM events") < 10000 {
			return errors.New("the sequence does not follow the time")
		}
		return nil
	})
	a.ends("ALTER SEQUENCE events_id_seq CACHE 100", "")
	mustRise := rising(t)
	mustRise(a, nextEvent)
	mustRise(a, lastEvent)
}

func TestASequenceThatIsBusyOnOneNodeLeavesNoGaps(t *testing.T) {
	nodes := threeRegions(t)
	a := nodes[0].openSession(createEvents)
	b := nodes[1].openSession()
	const insert = "INSERT INTO events DEFAULT VALUES"
	awaitRight(nodes, a)
	first := a.integer(nextEvent)
	stop := keepRunning(t, nodes[:1], insert)
	for b.integer("SELECT count(*) FROM events") < 3000 {
	}
	stop()
	nodes[2].expect("SELECT max(id) - count(*) FROM events", fmt.Sprint(first))

	mustRise := rising(t)
	for _, query := range []string{lastEvent, nextEvent} {
		awaitRight(nodes, a)
		mustRise(b, query)
		mustRise(a, nextEvent)
		mustRise(b, nextEvent)
	}
}

func TestABusySequenceSkipsLittleIfAnIntegerRefersToItsValues(t *testing.T) {
	nodes := threeRegions(t)
	a := nodes[0].openSession(createEvents, "CREATE TABLE notes (event int REFERENCES events)")
	stop := keepRunning(t, nodes, "INSERT INTO events DEFAULT VALUES")
	for a.integer("SELECT count(*) FROM events") < 5000 {
	}
	stop()
	nodes[0].expect("SELECT (max(id) < 2 * count(*))::text FROM events", "true")
	a.ends("ALTER TABLE notes ALTER event TYPE bigint", "")
	defer keepRunning(t, nodes, "INSERT INTO events DEFAULT VALUES")()
	eventually(t, func() error {
		if a.integer("SELECT max(id) / count(*) FROM events") < 2 {
			return errors.New("the sequence does not follow the time")
		}
		return nil
	})
}

// awaitRight returns once a session's values take no trips.
func awaitRight(nodes []*testNode, s openSession) {
	eventually(s.t, func() error {
		before := sumOfMetric(nodes, "commits_total")
		for range 200 {
			s.integer(nextEvent)
		}
		if commits := sumOfMetric(nodes, "commits_total") - before; commits > 100 {
			return fmt.Errorf("200 values took %v commits", commits)
		}
		return nil
	})
}

func TestANodeThatStopsLeavesNoGapInABusySequence(t *testing.T) {
	n := newTestNode(t, "east").start().awaitReady()
	s := n.openSession(createEvents)
	stop := keepRunning(t, []*testNode{n}, nextEvent)
	awaitRight([]*testNode{n}, s)
	stop()
	last := s.integer(nextEvent)
	n.stop()
	n.start().awaitReady().expect(nextEvent, fmt.Sprint(last+1))
}
