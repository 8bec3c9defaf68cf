package audit

import (
	"fmt"
	"net"
	"sync"
	"time"
)

// A role that has logged in can make entries as fast as it can send statements. So on each node it has a share for each
// kind, which is a leaky bucket, and what does not fit is counted under its name. No role can use up another's share,
// nor hide its logins behind its refusals.
const (
	shareBytes = 16 << 20 // 100,000 logins, so that all of a node's clients can connect several times over
	// bytesPerSecond is some 30 logins, and 340 MiB a day.
	bytesPerSecond = 4 << 10
	// quietBytes is how much of its share a role may have used and still have the last quarter of the queue.
	quietBytes = 32 << 10
	// maxAddresses is how many of a role's addresses are counted apart, for one kind and one round.
	maxAddresses = 8
)

// shares is safe for concurrent use.
type shares struct {
	mu  sync.Mutex
	all map[shareKey]*share
}

type shareKey struct {
	role string
	kind Kind
}

type share struct {
	used    float64 // bytes
	at      time.Time
	counted map[string]int // by address; the empty one stands for the others
}

func (s *share) leak(now time.Time) {
	if now.After(s.at) {
		s.used = max(s.used-now.Sub(s.at).Seconds()*bytesPerSecond, 0)
		s.at = now
	} else if s.at.Sub(now) > time.Minute { // the clock has been set back
		s.at = now
	}
}

// of returns an entry's share. The caller holds mu.
func (ss *shares) of(e *Entry) *share {
	key := shareKey{e.Role, e.Kind}
	if ss.all == nil {
		ss.all = map[shareKey]*share{}
	}
	if ss.all[key] == nil {
		ss.all[key] = &share{at: e.At, counted: map[string]int{}}
	}
	return ss.all[key]
}

// take reports whether an entry of so many bytes fits its share, and whether its role has made few of late.
func (ss *shares) take(e *Entry, bytes int) (fits, quiet bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.of(e)
	s.leak(e.At)
	if s.used+float64(bytes) > shareBytes {
		return false, false
	}
	s.used += float64(bytes)
	return true, s.used <= quietBytes
}

// count notes an entry that is left out of the table.
func (ss *shares) count(e *Entry) {
	address, _, _ := net.SplitHostPort(e.Client)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.of(e)
	if s.counted[address] == 0 && len(s.counted) >= maxAddresses {
		address = ""
	}
	s.counted[address]++
}

// takeCounts returns entries that stand for those which have been counted since the last call.
func (ss *shares) takeCounts(now time.Time) (counts []Entry) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for key, s := range ss.all {
		for address, n := range s.counted {
			counts = append(counts, Entry{Kind: Lost, Role: key.role, Client: address, Command: string(key.kind),
				Detail: fmt.Sprintf("%d entries are not in this table", n)})
		}
		clear(s.counted)
		s.leak(now)
		if s.used == 0 {
			delete(ss.all, key)
		}
	}
	return counts
}
