package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"regionfast/internal/server/admin"
)

// twoInOneRegion returns three nodes, of which the last is in a region of its own.
func twoInOneRegion(t *testing.T) []*testNode {
	nodes := waitingNodes(t, "a", "a", "b")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	for _, n := range nodes {
		n.awaitReady()
	}
	return nodes
}

// The model is PostgreSQL's counter, but for gaps: each answer, on any node, is beyond the one before.
func TestBorrowedValuesFollowOneCounter(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := twoInOneRegion(t)
	sessions := []openSession{nodes[0].openSession("CREATE SEQUENCE s AS integer"), nodes[1].openSession(), nodes[2].openSession()}
	last, step := int64(0), int64(1)
	for i := range 1500 {
		s := sessions[random.IntN(len(sessions))]
		switch kind := random.IntN(200); {
		case kind == 0:
			last = random.Int64N(1000) + 1
			s.ends(fmt.Sprintf("SELECT setval('s', %d)", last), "")
			if next := sessions[random.IntN(len(sessions))].integer("SELECT nextval('s')"); next != last+step {
				t.Fatalf("step %d: %d has followed a setval to %d", i, next, last)
			}
			last += step
		case kind == 1:
			step = 1 + random.Int64N(3)
			s.ends(fmt.Sprint("ALTER SEQUENCE s INCREMENT ", step), "")
		case kind < 20 && last > 0:
			shown := s.integer("SELECT last_value FROM s")
			if shown < last {
				t.Fatalf("step %d: last_value is %d after %d", i, shown, last)
			}
			last = shown
		default:
			count := []int64{1, 1, 1, 2, 300}[random.IntN(5)]
			var lowest, highest, distinct int64
			const draw = "SELECT min(n), max(n), count(DISTINCT n) FROM (SELECT nextval('s') n FROM generate_series(1, $1::int)) drawn"
			s.ends("BEGIN", "")
			ok(t, s.conn.QueryRow(t.Context(), draw, count).Scan(&lowest, &highest, &distinct))
			if lowest < last+step || distinct != count {
				t.Fatalf("step %d: %d values from %d to %d have followed %d", i, distinct, lowest, highest, last)
			}
			last = highest
			s.ends("ROLLBACK", "")
		}
	}
}

func TestARegionsNodesDrawWithNoCommitAndNoGap(t *testing.T) {
	nodes := twoInOneRegion(t)
	sessions := []openSession{nodes[0].openSession(createEvents), nodes[1].openSession()}
	eventually(t, func() error {
		before := sumOfMetric(nodes, "commits_total")
		first := sessions[1].integer(nextEvent)
		for i := range int64(200) {
			if next := sessions[i%2].integer(nextEvent); next != first+i+1 {
				return fmt.Errorf("value %d after %d is %d", i+1, first, next)
			}
		}
		if commits := sumOfMetric(nodes, "commits_total") - before; commits > 50 {
			return fmt.Errorf("200 values took %v commits", commits)
		}
		return nil
	})
	if id := sessions[0].integer(nextEvent); id > 100_000 {
		t.Errorf("one region has had the sequence follow the time, up to %d", id)
	}

	// No node sees more than a few of these calls.
	sessions = append(sessions, nodes[2].openSession())
	mustRise := rising(t)
	eventually(t, func() error {
		first := sessions[0].integer(nextEvent)
		mustRise(sessions[2], nextEvent)
		mustRise(sessions[1], nextEvent)
		if sessions[0].integer(nextEvent) < first+100 {
			return errors.New("two regions draw, and the sequence does not follow the time")
		}
		return nil
	})
}

func TestValuesRiseWhileTheirLendersStop(t *testing.T) {
	nodes := threeRegions(t)
	nodes[0].awaitSettled(3)
	nodes[0].openSession("CREATE TABLE events (id serial PRIMARY KEY)")
	mustRise := rising(t)
	for i, holder := range nodes {
		own, other := holder.openSession(), nodes[(i+1)%3].openSession()
		for range 20 {
			mustRise(own, nextEvent)
		}
		mustRise(other, nextEvent)
		holder.stop()
		mustRise(other, nextEvent)
		mustRise(holder.start().awaitReady().openSession(), nextEvent)
	}
}
