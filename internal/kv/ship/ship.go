// Package ship carries one-shot transactions from their gateways to the executor of hot rows (see kv.Groups).
//
//	gateway --request--> executor    sent once, so it runs at most once
//	        ----poll--->             after half a second and then each second, or to cancel
//	        <--running--             with a kv.Holdup, if the executor is short of CPU
//	        <---reply---             sent once; after a last "running" with a kv.Holdup, if it was held up
//
// A transaction must never commit twice, whether or not it has an idempotency key. So nothing is sent again, and only
// the executor's own reply can say that a transaction has not committed. If the request or the reply is lost, or the
// executor is silent, the outcome is unknown. What a request means is package session's business.
package ship

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
)

const (
	// lookEvery is how often a waiting gateway looks at the executor's liveness, and pollEvery how often it asks.
	lookEvery, pollEvery = 100 * time.Millisecond, time.Second
	// firstPoll is when it asks first. A shipment that waits for a lock then gives its credits back, as any call does.
	firstPoll = admission.CreditLife
	// maxSilence is how long either side goes on without word from the other.
	maxSilence = 4 * time.Second
	// grace is how long a cancelled transaction waits to learn what happened: a trip, and two groups' commits.
	grace = time.Second
	// drainGrace is how long a drain lets transactions finish: several groups' commits, as for a node's own clients.
	drainGrace = 2 * time.Second
	// maxRunning bounds the transactions at the executor, apart from the parked ones: a second's worth at its highest
	// rate. More get 53000.
	maxRunning = 4096
	// While at most fewRunning run, a wait for cores has another cause, such as a busy host, and fewer would not help.
	fewRunning = 256
	// longQueueing is the least kv.Holdup.Queued that a gateway is told of. With the trips, its client is about to give up.
	longQueueing = 250 * time.Millisecond
	// A node that is not ready is passed over for unreadyFor. A transaction tries at most maxExecutors nodes.
	unreadyFor, maxExecutors = time.Second, 3
)

// Config is what a Service needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	// Executor returns the best node to ship to, apart from some. Nodes may disagree, which costs only time.
	Executor func(passOver func(base.Process) bool) (base.Process, bool)
	// Running reports whether a process answers.
	Running func(base.Process) bool
	// Working reports whether a process can finish transactions. One that has lost its majority may still answer.
	Working func(base.Process) bool
	// Deposed reports whether a process is sick or on probation, while another can take its job. It then starts nothing,
	// and what is slow there is withdrawn, as it would take the rows from the successor over links that hardly work.
	Deposed func(base.Process) bool
	// Parked returns how many of this executor's transactions have had to wait for a lock or a lost range.
	Parked func() int
	// CoreWait returns how long all the steps of a transaction here have lately waited in this node's queues.
	CoreWait func() time.Duration
	// Hear takes the keys that an executor has announced as hot.
	Hear func([]base.Key)
	// Guarded, if it is set, reports whether this gateway's transactions are to have a witness in another region. Their
	// executor then calls its Guard before it runs each.
	Guarded func() bool
	Guard   func()
}

// Handler runs a shipped transaction. If it returns an error, the transaction has not run.
type Handler func(ctx context.Context, request []byte) (reply []byte, _ kv.Holdup, _ error)

// Service is a node's end of shipping, both as a gateway and as an executor. It is safe for concurrent use.
type Service struct {
	cfg  Config
	life context.Context

	mu      sync.Mutex
	handler Handler // nil until the node can run transactions
	drained bool    // it starts no more
	lastID  uint64
	waiting map[uint64]*shipment          // of this gateway, by id
	running map[origin]*run               // at this executor
	watched []origin                      // the keys of running, in order, and some that have ended
	unready map[base.NodeID]time.Duration // until when each is passed over
	stats   Stats
}

// shipment is a transaction whose gateway waits for the executor.
type shipment struct {
	executor base.Process
	signal   host.Signal
	heardAt  time.Duration // when it was sent, or last said to be running
	answer   *message      // the executor's last word on it
	holdup   holdup        // of the latest word that it is running
	isNews   bool          // its ticket has not been told of that word
	ticket   kv.Ticket     // or nil
}

// origin names a shipped transaction.
type origin struct {
	gateway base.Process
	id      uint64
}

// run is a transaction at the executor.
type run struct {
	cancel  context.CancelFunc
	heardAt time.Duration // from its gateway
}

// Stats are counts since the node started.
type Stats struct {
	Shipped       int64 `counter:"" help:"Contended transactions that this node sent to the executor of hot rows."`
	LostShipments int64 `counter:"" help:"Those of them whose outcome the executor did not report."`
}

// New returns a service. The transactions that it runs are cancelled when life ends.
func New(life context.Context, cfg Config) *Service {
	return &Service{
		cfg: cfg, life: life, waiting: map[uint64]*shipment{}, running: map[origin]*run{},
		unready: map[base.NodeID]time.Duration{},
	}
}

// Stats returns the counts.
func (s *Service) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stats
}

// Serve lets this node run transactions.
func (s *Service) Serve(handler Handler) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handler = handler
}

// Drain makes this node start no more transactions, and returns once it has answered those that it runs. Any that take
// too long are cancelled, so that their gateways send them to the next executor.
func (s *Service) Drain(ctx context.Context) error {
	began := s.cfg.Host.Now()
	for {
		waited := s.cfg.Host.Now() - began
		if left := s.windDown(waited > drainGrace); left == 0 {
			return nil
		} else if waited > drainGrace+maxSilence {
			return fmt.Errorf("%d transactions on hot rows have yet to end", left)
		} else if err := host.Sleep(ctx, s.cfg.Host, lookEvery); err != nil {
			return err
		}
	}
}

// windDown is one step of Drain, and returns how many transactions are running.
func (s *Service) windDown(overdue bool) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drained = true
	for _, from := range s.watched {
		if r := s.running[from]; r != nil && overdue {
			r.cancel()
		}
	}
	return len(s.running)
}

var errLost = fmt.Errorf("%w: the node that ran it, beside others on a hot row, did not answer", kv.ErrAmbiguous)

// Ship is as in kv.Groups.
func (s *Service) Ship(ctx context.Context, body []byte, ticket kv.Ticket) ([]byte, error) {
	if ticket != nil {
		if err := ticket.BeginShipment(ctx); err != nil {
			return nil, err
		}
	}
	reply, held, err := s.shipToBest(ctx, body, ticket)
	if ticket != nil {
		ticket.EndShipment(ctx, held)
	}
	return reply, err
}

// shipToBest tries one executor after another. A node that has restarted may be the best before it can run
// transactions. If they all took locks meanwhile, a hot row's queue would outlast that by far.
func (s *Service) shipToBest(ctx context.Context, body []byte, ticket kv.Ticket) ([]byte, kv.Holdup, error) {
	for range maxExecutors {
		executor, ok := s.cfg.Executor(s.isUnready)
		if !ok {
			break
		}
		if reply, held, err := s.shipTo(ctx, &shipment{executor: executor, ticket: ticket}, body); !errors.Is(err, kv.ErrNoExecutor) {
			return reply, held, err
		}
	}
	return nil, kv.Holdup{}, kv.ErrNoExecutor
}

func (s *Service) isUnready(p base.Process) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cfg.Host.Now() < s.unready[p.Node]
}

func (s *Service) shipTo(ctx context.Context, sent *shipment, body []byte) ([]byte, kv.Holdup, error) {
	if err := ctx.Err(); err != nil {
		return nil, kv.Holdup{}, err
	}
	executor := sent.executor
	sent.signal = s.cfg.Host.NewSignal()
	sent.heardAt = s.cfg.Host.Now()
	s.mu.Lock()
	s.lastID++
	id := s.lastID
	s.waiting[id] = sent
	s.stats.Shipped++
	s.mu.Unlock()

	asking := &message{Kind: request, ID: id, Body: body}
	if s.cfg.Guarded != nil && s.cfg.Guarded() {
		asking.Kind = guardedRequest
	}
	s.send(executor, asking)
	answer := s.await(ctx, id, sent)

	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting, id)
	switch answer.Kind {
	case reply:
		return answer.Body, kv.Holdup(sent.holdup), nil
	case unready:
		if err := ctx.Err(); err != nil { // that may be why, and others must not be sent to a second executor for it
			return nil, kv.Holdup{}, err
		}
		s.unready[executor.Node] = s.cfg.Host.Now() + unreadyFor
		return nil, kv.Holdup{}, kv.ErrNoExecutor
	case overloaded:
		return nil, kv.Holdup{Refused: true}, kv.ErrCrowded
	}
	s.stats.LostShipments++
	return nil, kv.Holdup{}, errLost
}

// await returns the executor's last word on a shipment, or unknown if there is none in time.
func (s *Service) await(ctx context.Context, id uint64, sent *shipment) *message {
	sentAt := s.cfg.Host.Now()
	pollAt := sentAt + firstPoll
	var cancelledAt time.Duration
	for {
		sent.signal.Wait(ctx, lookEvery)
		s.mu.Lock()
		answer := sent.answer
		heardAt := sent.heardAt
		held, isNews := sent.holdup, sent.isNews
		sent.isNews = false
		s.mu.Unlock()
		if isNews && answer == nil && sent.ticket != nil {
			sent.ticket.NoteRunning(kv.Holdup(held))
		}

		now := s.cfg.Host.Now()
		gaveUp := cancelledAt != 0 && now-cancelledAt > grace || s.life.Err() != nil
		isStranded := answer == nil && now-sentAt > pollEvery && s.cfg.Deposed(sent.executor)
		switch {
		case answer != nil:
			return answer
		case gaveUp || now-heardAt > maxSilence || !s.cfg.Running(sent.executor):
			s.send(sent.executor, &message{Kind: cancel, ID: id})
			return &message{Kind: unknown}
		case cancelledAt == 0 && (ctx.Err() != nil || isStranded || !s.cfg.Working(sent.executor)):
			cancelledAt = now
			ctx = s.life
			s.send(sent.executor, &message{Kind: cancel, ID: id})
		case now >= pollAt:
			pollAt = now + pollEvery
			s.send(sent.executor, &message{Kind: poll, ID: id})
		}
	}
}

// Announce tells some nodes which keys are hot.
func (s *Service) Announce(nodes []base.NodeID, keys []base.Key) {
	encoded := codec.Append(nil, &message{Kind: news, Keys: keys})
	for _, node := range nodes {
		s.cfg.Network.Send(node, host.Live, host.ShipPort, encoded)
	}
}

func (s *Service) send(to base.Process, m *message) {
	m.Incarnation = to.Incarnation
	s.cfg.Network.Send(to.Node, host.Live, host.ShipPort, codec.Append(nil, m))
}

// Receive takes a message for host.ShipPort.
func (s *Service) Receive(from base.Process, encoded []byte) {
	m := new(message)
	if codec.Decode(encoded, m) != nil {
		return
	} else if m.Kind == news {
		s.cfg.Hear(m.Keys)
		return
	} else if m.Incarnation != s.cfg.Self.Incarnation {
		return // ids begin afresh in each run
	} else if m.Kind == guardedRequest {
		s.cfg.Guard()
	}
	isDeposed := (m.Kind == request || m.Kind == guardedRequest) && s.cfg.Deposed(s.cfg.Self)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch m.Kind {
	case request, guardedRequest:
		s.start(origin{from, m.ID}, m.Body, isDeposed)
	case poll, cancel:
		s.answerPoll(origin{from, m.ID}, m.Kind == cancel)
	default:
		s.takeAnswer(from, m)
	}
}

// start begins to run a transaction. The caller holds s.mu, as for the next two methods.
func (s *Service) start(from origin, body []byte, isDeposed bool) {
	handler := s.handler
	if handler == nil || s.drained || isDeposed {
		s.send(from.gateway, &message{Kind: unready, ID: from.id})
		return
	} else if len(s.running)-s.cfg.Parked() >= maxRunning {
		s.send(from.gateway, &message{Kind: overloaded, ID: from.id})
		return
	}
	ctx, stop := context.WithCancel(s.life)
	s.running[from] = &run{cancel: stop, heardAt: s.cfg.Host.Now()}
	s.watch(from)
	s.cfg.Host.Go(func() {
		defer stop()
		answer := &message{Kind: reply, ID: from.id}
		var held kv.Holdup
		var err error
		answer.Body, held, err = handler(ctx, body)
		s.mu.Lock()
		report := s.report(held)
		s.mu.Unlock()
		if report != nil {
			s.send(from.gateway, &message{Kind: running, ID: from.id, Body: report})
		}
		if errors.Is(err, kv.ErrOverloaded) {
			answer.Kind = overloaded
		} else if err != nil {
			answer.Kind = unready
		}
		s.send(from.gateway, answer) // first, so that no poll is answered with unknown ahead of it
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.running, from)
	})
}

func (s *Service) answerPoll(from origin, cancelled bool) {
	r := s.running[from]
	if r == nil {
		s.send(from.gateway, &message{Kind: unknown, ID: from.id})
		return
	}
	r.heardAt = s.cfg.Host.Now()
	if cancelled {
		r.cancel()
	}
	s.send(from.gateway, &message{Kind: running, ID: from.id, Body: s.report(kv.Holdup{})})
}

// report adds the wait for cores to what has held a transaction up. It returns nil unless that is an overload.
// The caller holds s.mu.
func (s *Service) report(held kv.Holdup) []byte {
	if len(s.running)-s.cfg.Parked() > fewRunning {
		held.Queued += s.cfg.CoreWait()
	}
	if !held.Refused && held.Queued < longQueueing {
		return nil
	}
	return codec.Append(nil, new(holdup(held)))
}

func (s *Service) takeAnswer(from base.Process, m *message) {
	sent := s.waiting[m.ID]
	if sent == nil || sent.executor != from || sent.answer != nil {
		return
	}
	sent.heardAt = s.cfg.Host.Now()
	if m.Kind != running {
		sent.answer = m
		sent.signal.Notify()
		return
	}
	sent.isNews = true
	if len(m.Body) == 0 || codec.Decode(m.Body, &sent.holdup) != nil {
		sent.holdup = holdup{}
	}
}

// watch has a transaction cancelled if its gateway stops asking for it, or this node is deposed. The caller holds s.mu.
func (s *Service) watch(from origin) {
	s.watched = append(s.watched, from)
	if len(s.watched) > 1 {
		return
	}
	s.cfg.Host.Go(func() {
		for host.Sleep(s.life, s.cfg.Host, pollEvery) == nil && s.cancelOrphans() {
		}
	})
}

// cancelOrphans reports whether any transaction is left to watch.
func (s *Service) cancelOrphans() bool {
	isDeposed := s.cfg.Deposed(s.cfg.Self)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watched = slices.DeleteFunc(s.watched, func(from origin) bool { return s.running[from] == nil })
	for _, from := range s.watched {
		if r := s.running[from]; isDeposed || s.cfg.Host.Now()-r.heardAt > maxSilence {
			r.cancel()
		}
	}
	return len(s.watched) > 0
}

type kind uint8

const (
	// From a gateway.
	request kind = 0
	poll    kind = 1
	cancel  kind = 2
	// guardedRequest is a request, under version.LoansAbroad: see Config.Guarded.
	guardedRequest kind = 9
	// From an executor.
	running    kind = 3 // its body is empty or a holdup, which older builds pass over
	reply      kind = 4
	unready    kind = 5 // it has not run, as this node runs no transactions
	overloaded kind = 6 // it has not run, as too many others do
	unknown    kind = 7 // it has not arrived, or has ended
	news       kind = 8
)

type message struct {
	Kind        kind
	Incarnation uint32 // of the process that it is for
	ID          uint64 // of the transaction, among those of its gateway's run
	Body        []byte // of a request or a reply
	Keys        []base.Key
}

func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	codec.Uint(c, &m.Incarnation)
	codec.Uint(c, &m.ID)
	c.Bytes(&m.Body)
	codec.Slice(c, &m.Keys, func(key *base.Key, c *codec.Coder) { codec.String(c, key) })
}

// holdup gives a kv.Holdup its binary form.
type holdup kv.Holdup

func (h *holdup) Code(c *codec.Coder) {
	codec.String(c, &h.Row)
	codec.Uint(c, &h.Queued)
	c.Bool(&h.Refused)
}
