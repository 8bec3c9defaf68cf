// Package client plays an application's servers in five regions, cheaply enough to stand for all of
// them on a few cores.
//
// A client uses a node of its own region. If that is silent for a second, or lost, or cut off, the
// client tries another: in the same region if one is live, else in the nearest, with the round
// trip to it added. Like a real connection pool, the clients remember a node that answers nobody,
// and shun it until a probe gets through.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"regionfast/internal/lab/wan"
)

const (
	// Silence is how long a client waits for an answer before it tries another node.
	Silence = time.Second

	probeInterval = 250 * time.Millisecond
	maxPause      = 200 * time.Millisecond // between tries

	// dialsPerCore bounds the connections being opened to one node. After a long outage, more would cost this
	// process so much that all of them timed out, for ever.
	dialsPerCore = 100
)

// Endpoint is a node as a client knows it.
type Endpoint struct {
	Name   string     `json:"name"`
	Region wan.Region `json:"region"`
	DSN    string     `json:"dsn"`     // of a superuser
	AppDSN string     `json:"app_dsn"` // of AppRole; not needed if DSN shows neither a password nor a certificate
}

// AppRole is the ordinary role as which clients log in with Config.AsApp.
const AppRole = "ledger_app"

// ShowsCertificate reports whether DSN names a client certificate.
func (e Endpoint) ShowsCertificate() bool { return strings.Contains(e.DSN, "sslcert=") }

// login returns how the timed connections to the node are opened.
func (e Endpoint) login(asApp bool) (*pgconn.Config, error) {
	if asApp && e.AppDSN != "" {
		return pgconn.ParseConfig(e.AppDSN)
	}
	config, err := pgconn.ParseConfig(e.DSN)
	if err != nil {
		return nil, err
	}
	if asApp && config.Password == "" && !e.ShowsCertificate() {
		config.User = AppRole
	}
	return config, nil
}

// Config describes a Fleet.
type Config struct {
	Endpoints   []Endpoint
	Statements  []Statement
	Connections int  // at most, in all; each node gets an equal share
	FixedPools  bool // Warm opens all of Connections, to every node, and those that break are replaced ahead of need
	AsApp       bool // Do logs in as AppRole where an Endpoint says how; Admin never does
	RealNetwork bool // the way to other regions has its own delay, so add none
	// Patience is how long an attempt waits for a connection, and for each answer. The default is Silence.
	Patience time.Duration
	// Probe asks a node of the given region something that only a working node can answer.
	Probe func(*Conn, wan.Region) error
}

// Fleet is all the clients. It is safe for concurrent use.
type Fleet struct {
	config   Config
	role     string
	nodes    []*node
	inRegion [wan.Regions][]*node
	nearest  [wan.Regions][wan.Regions]wan.Region
	started  time.Time
	closed   atomic.Bool
	counts   poolCounts

	mu     sync.Mutex
	errors map[string]Trouble
}

// New returns a fleet that has not connected yet.
func New(config Config) (*Fleet, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("there is no node to connect to")
	}
	config.Patience = cmp.Or(config.Patience, Silence)
	f := &Fleet{config: config, started: time.Now(), errors: map[string]Trouble{}}
	for i, e := range config.Endpoints {
		parsed, err := e.login(config.AsApp)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", e.Name, err)
		}
		f.role = parsed.User
		n := &node{Endpoint: e, index: i, fleet: f, pool: &pool{
			dial:     func(ctx context.Context) (*Conn, error) { return dial(ctx, parsed, config.Statements) },
			limit:    max(1, config.Connections/len(config.Endpoints)),
			maxDials: dialsPerCore * runtime.GOMAXPROCS(0),
			patience: config.Patience,
			fixed:    config.FixedPools,
			counts:   &f.counts,
		}}
		f.nodes = append(f.nodes, n)
		f.inRegion[e.Region] = append(f.inRegion[e.Region], n)
	}
	for _, r := range wan.AllRegions {
		f.nearest[r] = r.Nearest()
	}
	return f, nil
}

// Role returns the name of the role as which Do logs in.
func (f *Fleet) Role() string { return f.role }

// Warm opens connections ahead of need, until the nodes that serve a region's clients have so
// many on average, and room for chance. With Config.FixedPools it fills the pools of all nodes.
func (f *Fleet) Warm(ctx context.Context, from wan.Region, connections int) error {
	const atOnce, patience = 16, 10 * time.Second
	nodes := f.inRegion[f.choose(from, none).Region]
	mean := float64(connections) / float64(len(nodes))
	size := int(mean+5*math.Sqrt(mean)) + 8
	if f.config.FixedPools {
		nodes = f.nodes
		size = f.config.Connections
	}
	var group errgroup.Group
	for _, n := range nodes {
		for range atOnce {
			group.Go(func() error {
				for !n.shunned.Load() {
					ctx, cancel := context.WithTimeout(ctx, patience)
					grown, err := n.pool.grow(ctx, size)
					cancel()
					if err != nil && !Transient(err) { // a node that is down is the business of Do
						return fmt.Errorf("node %s: %w", n.Name, err)
					}
					if !grown {
						break
					}
				}
				return nil
			})
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// Journey is how a request went.
type Journey struct {
	Tries int
	First int // the index of the endpoint that was asked first
}

// Do runs attempt for a client in a region, again and again until it returns nil or an error that
// is not Transient, or ctx ends. An attempt that has begun is not interrupted.
func (f *Fleet) Do(ctx context.Context, from wan.Region, attempt func(*Conn) error) (Journey, error) {
	n := f.choose(from, none)
	journey := Journey{First: n.index}
	for ctx.Err() == nil {
		journey.Tries++
		var distance time.Duration
		if !f.config.RealNetwork {
			distance = from.RoundTrip(n.Region)
		}
		err := n.try(distance, attempt)
		if err == nil {
			n.answered.Store(int64(time.Since(f.started)))
			return journey, nil
		}
		f.note(err)
		if !Transient(err) {
			return journey, err
		}
		if nodesFault(err) {
			n.blame(err)
			// The nodes of a region that has just been cut off all look alive, so two failures are enough to leave it.
			failed := n
			leave := journey.Tries%2 == 0
			n = f.choose(from, func(m *node) bool { return m == failed || leave && m.Region == failed.Region })
		}
		if overloaded(err) {
			time.Sleep(maxPause/2 + rand.N(maxPause))
		} else if journey.Tries > 1 && !silent(err) {
			time.Sleep(rand.N(min(maxPause, time.Duration(journey.Tries)*10*time.Millisecond)))
		}
	}
	return journey, ctx.Err()
}

// choose picks a node of the nearest region that has one which is neither shunned nor to be avoided, or any node if
// no region has. Each such node of that region is equally likely, so that they divide a shunned node's share.
func (f *Fleet) choose(from wan.Region, avoid func(*node) bool) *node {
	for _, r := range f.nearest[from] {
		var chosen *node
		candidates := 0
		for _, n := range f.inRegion[r] {
			if avoid(n) || n.shunned.Load() {
				continue
			}
			candidates++
			if rand.IntN(candidates) == 0 {
				chosen = n
			}
		}
		if chosen != nil {
			return chosen
		}
	}
	return f.nodes[rand.IntN(len(f.nodes))]
}

func none(*node) bool { return false }

// Trouble counts the attempts that ended with one kind of error.
type Trouble struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

func (f *Fleet) note(err error) {
	name := kind(err)
	f.mu.Lock()
	defer f.mu.Unlock()
	t, seen := f.errors[name]
	if !seen {
		t.Example = err.Error()
	}
	t.Count++
	f.errors[name] = t
}

// Stats is what the clients met.
type Stats struct {
	Errors    map[string]Trouble `json:"errors"`     // by SQLSTATE, or "silence" and the like
	ColdDials int64              `json:"cold_dials"` // connections that were opened after Warm
	PoolWaits int64              `json:"pool_waits"` // requests that found all of a node's connections busy
}

// Stats returns what has been counted since TakeStats.
func (f *Fleet) Stats() Stats {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Stats{maps.Clone(f.errors), f.counts.dials.Load(), f.counts.waits.Load()}
}

// TakeStats returns what was counted since the last call.
func (f *Fleet) TakeStats() Stats {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := Stats{maps.Clone(f.errors), f.counts.dials.Swap(0), f.counts.waits.Swap(0)}
	clear(f.errors)
	return s
}

// Merge adds another fleet's counts.
func (s *Stats) Merge(other Stats) {
	if s.Errors == nil {
		s.Errors = map[string]Trouble{}
	}
	for name, t := range other.Errors {
		s.Errors[name] = Trouble{s.Errors[name].Count + t.Count, t.Example}
	}
	s.ColdDials += other.ColdDials
	s.PoolWaits += other.PoolWaits
}

// Rest closes the connections that are not in use.
func (f *Fleet) Rest() {
	for _, n := range f.nodes {
		n.pool.dropIdle()
	}
}

// Close closes every connection, those in use as soon as they come back.
func (f *Fleet) Close() {
	f.closed.Store(true)
	for _, n := range f.nodes {
		n.pool.close()
	}
}
