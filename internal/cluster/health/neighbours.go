package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// Pings between the nodes of a region are seconds apart, so after a surge each would think that it alone is busy. A node
// whose work waits therefore asks its neighbours, each round, how they fare and which clients they have.
const (
	// maxAsked bounds those messages in a large region.
	maxAsked = 12
	// maxOffered bounds an answer at about 5 kB. A client that is left out is never sent away.
	maxOffered = 1024
	// An answer counts for offerLasts, so that one late answer brings no client back.
	offerLasts = 4 * round
)

// offer is a question to a neighbour, or its answer.
type offer struct {
	Answer                bool
	Takes                 bool // it is well, and has sent no client away
	Queueing, CPU, Supply time.Duration
	Clients               []ClientID

	heardAt time.Duration
}

func (o *offer) Code(c *codec.Coder) {
	c.Bool(&o.Answer)
	c.Bool(&o.Takes)
	codec.Uint(c, &o.Queueing)
	codec.Uint(c, &o.CPU)
	codec.Uint(c, &o.Supply)
	codec.Uints(c, &o.Clients)
}

// SetClients lets the node send clients away, and take those of its neighbours. Nil ends that.
func (m *Monitor) SetClients(clients Clients) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.clients = clients
}

// KeepClients has the node send no client away, as at first, and take back those that are. With false it may send some.
func (m *Monitor) KeepClients(keep bool) { m.shedsClients.Store(!keep) }

// ReceiveOffer takes a message for host.NeighbourPort.
func (m *Monitor) ReceiveOffer(from base.Process, message []byte) {
	var o offer
	if codec.Decode(message, &o) != nil {
		return
	}
	if o.Answer {
		o.heardAt = m.cfg.Host.Now()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.offers[from.Node] = o
		return
	}
	report := m.Report()
	sessions := m.sessions()
	clients := slices.SortedFunc(maps.Keys(sessions), func(a, b ClientID) int {
		return cmp.Or(cmp.Compare(sessions[b], sessions[a]), cmp.Compare(a, b))
	})
	m.cfg.Network.Send(from.Node, host.Control, host.NeighbourPort, codec.Append(nil, &offer{
		Answer: true, Takes: !report.Sick && report.ClientsAway == 0, Clients: clients[:min(len(clients), maxOffered)],
		Queueing: report.Measures.Queueing, CPU: report.Measures.CPU, Supply: report.Measures.Supply,
	}))
}

func (m *Monitor) sessions() map[ClientID]int {
	m.mu.Lock()
	clients := m.clients
	m.mu.Unlock()
	if clients == nil {
		return nil
	}
	return clients.Sessions()
}

// neighbours returns the next live nodes of the region, by id.
func (m *Monitor) neighbours() []base.NodeID {
	all := m.cfg.Region()
	self, _ := slices.BinarySearch(all, m.cfg.Self.Node)
	others := slices.DeleteFunc(slices.Concat(all[self:], all[:self]), func(id base.NodeID) bool {
		return id == m.cfg.Self.Node
	})
	return others[:min(len(others), maxAsked)]
}

// canvassRegion returns the neighbours' latest answers, and asks them again if the next round may need that.
func (m *Monitor) canvassRegion(askAgain bool) (r region) {
	m.mu.Lock()
	maps.DeleteFunc(m.offers, func(_ base.NodeID, o offer) bool { return m.cfg.Host.Now()-o.heardAt > offerLasts })
	offers := maps.Clone(m.offers)
	m.mu.Unlock()
	if !m.shedsClients.Load() || !askAgain && len(offers) == 0 {
		return r
	}
	for _, node := range m.neighbours() {
		r.asked++
		if o := offers[node]; o.Takes {
			r.takers = append(r.takers, o)
		}
		if askAgain {
			m.cfg.Network.Send(node, host.Control, host.NeighbourPort, codec.Append(nil, &offer{}))
		}
	}
	return r
}

// steerClients takes a round, after the judge has.
func (m *Monitor) steerClients(own Measures, sessions map[ClientID]int, r region) {
	before := m.shedder.away()
	m.shedder.decide(m.cfg.Host.Now(), own, m.judge.wantsCPU(), sessions, r)
	away := m.shedder.away()
	if slices.Equal(away, before) {
		return
	}
	m.mu.Lock()
	m.clientsAway = len(away)
	clients := m.clients
	m.mu.Unlock()
	if clients != nil {
		clients.SendAway(away)
	}
	if len(away) < len(before) {
		m.cfg.Log.Info("this node takes SQL clients back", "still_away", len(away))
		return
	}
	queue, spare, _ := r.typical()
	m.cfg.Log.Warn("this node has less CPU to spare than the others of its region, and sends SQL clients to them",
		"away", len(away), "waits", rounded(own.Queueing), "they_wait", rounded(queue),
		"spare_millicores", (own.Supply - own.CPU).Milliseconds(), "their_spare_millicores", spare.Milliseconds())
}
