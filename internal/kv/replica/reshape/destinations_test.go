package reshape

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionfast/internal/cluster/placement"
)

// A mover stands for a node's shards. It starts one move to each allowed bucket at each look.
type mover struct {
	destinations
	now     time.Duration
	ends    map[int][]time.Duration // of the moves under way, by bucket
	started []int
}

func (m *mover) look(own, activePeers int, takes func(bucket int) time.Duration) {
	m.now += 20 * time.Millisecond
	for bucket, ends := range m.ends {
		m.ends[bucket] = slices.DeleteFunc(ends, func(at time.Duration) bool {
			if at <= m.now {
				m.end(bucket, m.now)
			}
			return at <= m.now
		})
	}
	for _, bucket := range m.allowed(nil, own, activePeers, m.now) {
		m.begin(bucket, m.now)
		m.leave(bucket, 1)
		m.ends[bucket] = append(m.ends[bucket], m.now+takes(bucket))
		m.started = append(m.started, bucket)
	}
}

func (m *mover) busyBuckets() (count int) {
	for _, ends := range m.ends {
		count += min(len(ends), 1)
	}
	return count
}

func newMover(waiting ...int) *mover {
	m := &mover{ends: map[int][]time.Duration{}}
	for bucket, count := range waiting {
		for range count {
			m.wait(bucket, placement.Copies)
		}
	}
	return m
}

func TestBucketsAreTakenInTurnAfterTheNodesOwn(t *testing.T) {
	m := newMover(1, 0, 0, 1, 0, 1)
	for range 200 {
		m.look(2, 4, func(int) time.Duration { return 700 * time.Millisecond })
		if m.busyBuckets() > 1 {
			t.Fatal("quick moves go to several buckets at once")
		}
	}
	if !slices.Equal(m.started, []int{3, 5, 0}) {
		t.Errorf("the order is %v", m.started)
	}
}

func TestNeitherAStalledBucketNorAnEndlessOneHoldsTheOthersUp(t *testing.T) {
	for name, first := range map[string]time.Duration{"stalled": time.Hour, "endless": time.Second} {
		m := newMover(0, 10_000, 1)
		for m.now < stalledAfter+time.Second {
			m.look(0, 100, func(int) time.Duration { return first })
		}
		if !slices.Contains(m.started, 2) {
			t.Errorf("a move still waits behind a bucket that is %s", name)
		}
	}
}

func TestEveryMoveBeginsAndFewBucketsAreBusyAtOnce(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		m, asked, most := newMover(), 0, 0
		peers := []int{4, 100}[seed%2]
		for m.now < 20*time.Second || len(m.started) < asked {
			if m.now < 20*time.Second && dice.IntN(10) == 0 {
				m.wait(dice.IntN(30), placement.Copies)
				asked++
			}
			m.look(int(seed%40), peers, func(int) time.Duration { return time.Duration(dice.Int64N(int64(4 * time.Second))) })
			most = max(most, m.busyBuckets())
			if m.now > 5*time.Minute {
				t.Fatalf("seed %d: %d of %d moves have begun", seed, len(m.started), asked)
			}
		}
		if want := []int{maxDestinations, 1}[seed%2]; most != want {
			t.Fatalf("seed %d: with %d active peers, %d buckets were busy at once", seed, peers, most)
		}
	}
}

func TestMovesOfOneReplicaGoToFiveBucketsAtOnce(t *testing.T) {
	m := newMover()
	for bucket := range 20 {
		m.wait(bucket, 1)
	}
	m.look(0, 100, func(int) time.Duration { return time.Second })
	if m.busyBuckets() != placement.Copies {
		t.Errorf("moves go to %d buckets", m.busyBuckets())
	}
}
