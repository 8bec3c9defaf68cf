// Package load is the clients of a fault test. They use only SQL, and record all that they send and get.
//
// Every node has clients of its own, which keep asking it however sick it is: a node that is cut off
// or just awake is the likeliest to give a wrong answer. Requests arrive at a steady rate, and are
// dropped while too many are waiting.
//
// Each table is divided into five lanes, one homed in each region, so most transactions span ranges
// and regions. The workloads use even keys, and ranges are split at odd ones. That leaves the first
// key of every range free for Sweep, which asks whether the range takes writes.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/lab/verify/record"
	"regionfast/internal/lab/wan"
)

// Node is a gateway as its clients know it.
type Node struct {
	Name   string
	Region wan.Region
	DSN    string
}

// Config describes the load.
type Config struct {
	Nodes      []Node
	Rate       float64 // requests a second, through all nodes together
	IdleRanges int     // ranges that only Sweep writes
	Seed       uint64
	Extras     []string // the names of further workloads, or AllExtras
}

// Load is all the clients. It is safe for concurrent use.
type Load struct {
	config   Config
	record   *record.Recorder
	gateways []*gateway
	readers  []*gateway // the same nodes, for readerRole
	lastID   atomic.Int64
	feed     consumer // only one goroutine at a time uses it

	changing atomic.Pointer[[]int] // the places in subjects of the latest migration

	appends  [lanes]atomic.Int64 // begun in each lane, which decides the lists in use
	book     atomic.Int64        // the newest that is open
	payments atomic.Int64        // begun in all books

	counters     sync.Map // the names of those that have their rows
	loadedTables sync.Map // the names of those that have been made

	mu      sync.Mutex
	targets []target           // the first key of every range
	recent  []*record.Transfer // payments whose keys may be used again
}

// New returns clients that have not connected yet.
func New(config Config, record *record.Recorder) *Load {
	l := &Load{config: config, record: record}
	for _, n := range config.Nodes {
		l.gateways = append(l.gateways, newGateway(n))
	}
	return l
}

// Close closes the idle connections.
func (l *Load) Close() {
	for _, g := range slices.Concat(l.gateways, l.readers) {
		g.closeIdle()
	}
}

// Run sends requests until ctx ends, and returns once all have been answered or given up.
func (l *Load) Run(ctx context.Context) {
	kinds := []struct {
		share   float64
		waiting int // at most, in a region
		request func(context.Context, *gateway, *rand.Rand)
	}{
		{0.30, 8, l.useLists},
		{0.25, 6, l.pay},
		{0.25, 8, l.watch},
		{0.15, 4, l.readBalance},
		{0.05, 3, l.auditRecent},
	}
	var all sync.WaitGroup
	all.Go(func() { l.openBooks(ctx) })
	all.Go(func() { l.runSchemaClients(ctx) })
	all.Go(func() { l.runPosters(ctx) })
	all.Go(func() { l.followFeed(ctx) })
	all.Go(func() { l.runExtras(ctx) })
	for i, g := range l.gateways {
		for j, kind := range kinds {
			all.Go(func() {
				arrivals := rand.New(rand.NewPCG(l.config.Seed, uint64(1+i*len(kinds)+j)))
				gap := float64(time.Second) * float64(len(l.gateways)) / (l.config.Rate * kind.share)
				places := make(chan struct{}, max(2, kind.waiting*wan.Regions/len(l.gateways)))
				for sleep(ctx, time.Duration(arrivals.ExpFloat64()*gap)) {
					rng := rand.New(rand.NewPCG(arrivals.Uint64(), 0))
					select {
					case places <- struct{}{}:
						all.Go(func() {
							kind.request(ctx, g, rng)
							<-places
						})
					default:
					}
				}
			})
		}
	}
	all.Wait()
}

// AwaitCommit returns as a client is sending the COMMIT of a write to the node, or when ctx ends.
func (l *Load) AwaitCommit(ctx context.Context, node string) {
	select {
	case <-l.gateway(node).committing:
	case <-ctx.Done():
	}
}

func (l *Load) gateway(name string) *gateway {
	for _, g := range l.gateways {
		if g.Name == name {
			return g
		}
	}
	panic(fmt.Sprintf("there is no node %q", name))
}

func (l *Load) newTxn(g *gateway) *record.Txn {
	return &record.Txn{ID: record.ID(l.lastID.Add(1)), Node: g.Name}
}

// insist repeats statements that may be repeated, through one node after another, until they commit.
func (l *Load) insist(ctx context.Context, statements ...statement) error {
	return l.retry(ctx, rand.IntN(len(l.gateways)), func(g *gateway) error {
		return l.send(l.newTxn(g), g, plan{statements: statements, style: script, patience: patience})
	})
}

func (l *Load) retry(ctx context.Context, first int, try func(*gateway) error) error {
	for i := first; ; i++ {
		if err := try(l.gateways[i%len(l.gateways)]); err == nil || !passing(err) || !sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// someStaleness is zero for two reads of three.
func someStaleness(rng *rand.Rand) time.Duration {
	return pick(rng, 0, 0, 0, 0, 0, 0, 300*time.Millisecond, 2*time.Second, 5*time.Second)
}
