package pgwire

import (
	"hash/fnv"
	"maps"
	"net"
	"slices"

	"regionfast/internal/cluster/health"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/sqlerr"
)

// A node sends a client to other nodes by ending its connections between transactions, and refusing its logins. Pools and
// drivers then go on to their next address, as they do when a node is drained.

var (
	errDismissed = sqlerr.New(sqlerr.AdminShutdown,
		"terminating connection because this node is slower than the others of its region; connect to another")
	errSentAway = sqlerr.New(sqlerr.CannotConnectNow,
		"this node has less CPU to spare than the others of its region; connect to another")
)

// SetDismissing starts or stops ending all connections with FATAL 57P01, each as soon as it is between transactions.
// Unlike Shutdown it interrupts nothing, and leaves the listeners open.
func (s *Server) SetDismissing(dismissing bool) {
	s.dismissing.Store(dismissing)
	if !dismissing {
		return
	}
	for _, c := range s.connections() {
		c.wakeIfAtRest()
	}
}

// Sessions implements health.Clients. It leaves out those of superusers, who are never sent away.
func (s *Server) Sessions() map[health.ClientID]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.sessionsOf)
}

// SendAway implements health.Clients. It is SetDismissing for some clients, whose logins are refused too. A session that
// has something which a new one would lack, such as a temporary table, stays for as long as it has that.
func (s *Server) SendAway(clients []health.ClientID) {
	s.mu.Lock()
	s.away = clients
	var leaving []*conn
	for _, c := range s.sessions {
		away := slices.Contains(clients, c.client)
		c.sentAway.Store(away)
		if away && !c.settled.Load() {
			leaving = append(leaving, c)
		}
	}
	s.mu.Unlock()
	for _, c := range leaving {
		c.wakeIfAtRest()
	}
}

// clientOf returns the client that a new session belongs to, which is zero for a superuser's. All nodes agree on it.
func (c *conn) clientOf(params map[string]string) health.ClientID {
	if c.session.BeganAsSuperuser() {
		return 0
	}
	address, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	hash := fnv.New32a()
	for _, part := range []string{address, params["user"], params["database"], params["application_name"]} {
		hash.Write(append([]byte(part), 0))
	}
	return health.ClientID(max(hash.Sum32(), 1))
}

// comeToRest follows a batch that has left no transaction open, and reports whether the connection is to end.
func (c *conn) comeToRest() (dismissed bool) {
	settled := session.HoldsResources(c.session)
	if settled != c.settled.Load() {
		c.settled.Store(settled)
	}
	c.atRest.Store(true)
	return c.server.dismissing.Load() || c.sentAway.Load() && !settled
}
