package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/loadgroup"
	"regionfast/internal/lab/wan"
)

// Config describes one load machine's share of a run.
type Config struct {
	Workload
	Endpoints   []client.Endpoint
	Connections int             // at most; default: DefaultConnections, or what PostgreSQL can bear
	FixedPools  bool            // all of Connections are opened before the load begins, and kept open
	AsAdmin     bool            // transfers and reads are sent as the superuser, and not as client.AppRole
	From        []wan.Region    // whose clients this machine plays; default: all, or in a team of 5, 10, ... the home of its share
	Patience    time.Duration   // for an answer, before a client tries again; default: client.Silence, or longer for ORM
	RealNetwork bool            // add no round trips, as the network has them
	Team        *loadgroup.Team // the load machines; default: this one alone
	Run         uint8           // from 0: how many runs have used the ledger before this one

	// Watch, if set, is told of every answered transfer, by many goroutines at once.
	Watch func(from wan.Region, wait time.Duration)
}

// DefaultConnections fits a limit of 20,000 open files, and 40,000 transfers a second.
const DefaultConnections = 17_500

const postgresConnections = 2_500 // each is a process

// Bank is a ledger in a database, with the record of all that was asked of it.
type Bank struct {
	Config
	Clients *client.Fleet

	epoch   time.Time
	flowing time.Duration // when the latest load began
	log     log
	streams uint64 // of random numbers, used so far
	faults  faults

	withoutGroups bool // the database is of a build that has no table groups
}

// Open returns a bank. It does not touch the database.
func Open(config Config) (*Bank, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.System == "" {
		config.System = Regionfast
	}
	if config.Team == nil {
		config.Team = new(loadgroup.Team)
	}
	if config.Schema != Standard && (config.Team.Size() > 1 || config.Run > 0) {
		return nil, errors.New("--schema goes with neither --team nor --run")
	}
	if config.Schema != Standard {
		config.Layout = ""
	}
	if config.Schema == ORM {
		config.Patience = cmp.Or(config.Patience, ormPatience)
	}
	if parts := config.Team.Size(); len(config.From) == 0 && parts%wan.Regions == 0 {
		config.From = []wan.Region{wan.Region(config.Team.Part * wan.Regions / parts)}
	} else if len(config.From) == 0 {
		config.From = wan.AllRegions[:]
	}
	if config.Connections == 0 {
		config.Connections = DefaultConnections
		if config.System != Regionfast {
			config.Connections = postgresConnections
		}
	}
	b := &Bank{Config: config, epoch: time.Now()}
	return b, b.MoveTo(config.Endpoints)
}

// MoveTo points the bank at another database, such as a restored one. No flow may be running.
func (b *Bank) MoveTo(endpoints []client.Endpoint) error {
	clients, err := client.New(client.Config{Endpoints: endpoints, Statements: b.statements(),
		Connections: b.Connections, FixedPools: b.FixedPools, RealNetwork: b.RealNetwork,
		AsApp: b.System == Regionfast && !b.AsAdmin, Patience: b.Patience, Probe: b.askLiveness})
	if err != nil {
		return err
	} else if b.Clients != nil {
		b.Close()
	}
	b.Clients = clients
	b.Endpoints = endpoints
	return nil
}

// Close closes the bank's connections.
func (b *Bank) Close() { b.Clients.Close() }

// Now is the bank's clock, by which all its times are given.
func (b *Bank) Now() time.Duration { return time.Since(b.epoch) }

func (b *Bank) id(t *transfer) id { return newID(t.random, b.Run, t.part, t.serial) }

func (b *Bank) newTransfer() *transfer {
	t := b.log.add()
	t.part = uint8(b.Team.Part)
	return t
}

func (b *Bank) newDrawer() *drawer {
	b.streams++
	return newDrawer(b.Workload, uint64(b.Run)<<40|uint64(b.Team.Part)<<32|b.streams)
}

// faults collects wrong answers.
type faults struct {
	mu       sync.Mutex
	count    int
	examples []string
}

func (f *faults) add(format string, args ...any) {
	const kept = 20
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count++
	if f.count <= kept {
		f.examples = append(f.examples, fmt.Sprintf(format, args...))
	}
}
