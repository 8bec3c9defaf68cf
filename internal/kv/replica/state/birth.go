package state

import (
	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
)

// JoinTime is a timestamp that was past before anyone had heard of a replica. No disk from before then can have had
// that replica, and so none can have forgotten it.
type JoinTime struct {
	Replica directory.ReplicaID
	Past    base.Timestamp
}

// JoinedAt returns that timestamp for a member.
func (s *State) JoinedAt(id directory.ReplicaID) base.Timestamp {
	for _, b := range s.Joined {
		if b.Replica == id {
			return b.Past
		}
	}
	return s.Born
}

// NoteBirths notes the members that a Describe adds, before it replaces the descriptor.
func (s *State) NoteBirths(m *Command) {
	var joined []JoinTime
	for _, member := range m.Descriptors[0].Replicas {
		b := JoinTime{member.ID, m.Past}
		if s.Descriptor.Has(member.ID) {
			b.Past = s.JoinedAt(member.ID)
		}
		if b.Past != s.Born {
			joined = append(joined, b)
		}
	}
	s.Joined = joined
}

// NewRangeID draws an id, which needs no range to hand it out. Among a million, two are alike once in ten million
// clusters.
func NewRangeID(h host.Host) base.RangeID { return base.RangeID(h.Random()>>2 | 1<<8) }
