package audit

import (
	"net"
	"strings"
	"sync"
	"time"
)

// Anybody who can reach a node can have a login refused, and nothing in the table expires. So a node stores only so
// many refusals a minute, each of at most about 500 bytes, which is some 200 MiB a day. The rest are only counted,
// in its own log too. The bound for one address keeps it from crowding out the others.
const (
	maxRefusals, maxRefusalsOfAddress = 300, 60
	maxNameBytes                      = 63 // as for any name
	maxReasonBytes                    = 256
)

// Refusals counts the refused logins of the current minute. It is safe for concurrent use.
type Refusals struct {
	mu        sync.Mutex
	since     time.Time
	total     int
	byAddress map[string]int
}

// Admit reports whether there is room to record that a client, given by its address and port, has been refused.
func (r *Refusals) Admit(client string, at time.Time) bool {
	address, _, _ := net.SplitHostPort(client)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byAddress == nil || at.Sub(r.since).Abs() >= time.Minute {
		r.since = at
		r.total = 0
		r.byAddress = map[string]int{}
	}
	if r.total == maxRefusals || r.byAddress[address] == maxRefusalsOfAddress {
		return false
	}
	r.total++
	r.byAddress[address]++
	return true
}

// firstBytes cuts a valid text to at most so many bytes, between two characters.
func firstBytes(s string, n int) string { return strings.ToValidUTF8(s[:min(len(s), n)], "") }
