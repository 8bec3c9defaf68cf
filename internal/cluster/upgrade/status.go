package upgrade

import (
	"fmt"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/base/version"
)

// Status says how far an upgrade has come.
type Status struct {
	Version version.Version
	Members []NodeBinary // in order of id
}

// NodeBinary is a node, with the binary that it last reported. That is zero if it is not known.
type NodeBinary struct {
	Node base.NodeID
	Binary
}

// Target returns the version that the cluster is being upgraded to, which is its own if no member reads a newer one.
func (s Status) Target() version.Version {
	target := s.Version
	for _, m := range s.Members {
		target = max(target, m.Newest)
	}
	return target
}

// CheckReady returns why the version cannot yet rise to the target, or nil.
func (s Status) CheckReady() error {
	target := s.Target()
	var behind []string
	for _, m := range s.Members {
		if target > s.Version && m.Newest < target {
			behind = append(behind, fmt.Sprint(m.Node))
		}
	}
	if len(behind) == 0 {
		return nil
	}
	return fmt.Errorf("these nodes have not reported a binary that reads version %d: %s; "+
		"start each with the new binary, or decommission it", target, strings.Join(behind, ", "))
}

// CheckRolling returns why the members cannot be given a binary one at a time, or nil.
func (s Status) CheckRolling(b Binary) error {
	switch {
	case b.Newest < s.Version:
		return fmt.Errorf("it reads only up to version %d, and the cluster has version %d, which cannot be undone",
			b.Newest, s.Version)
	case b.Oldest > s.Target():
		return fmt.Errorf("it reads only from version %d, and the cluster has version %d; upgrade one release at a time",
			b.Oldest, s.Version)
	case b.Oldest > s.Version:
		return fmt.Errorf("it reads only from version %d; first finalize the upgrade that is under way", b.Oldest)
	}
	for _, m := range s.Members {
		common := min(m.Newest, b.Newest)
		if m.Build != "" && m.expressionsAt(common) != b.expressionsAt(common) {
			return fmt.Errorf("it evaluates expressions by %s, and node %d by %s. All nodes must stop for that. They then "+
				"rebuild indexes on expressions, and recheck what else rests on one: see 'What an upgrade rebuilds' in the manual",
				b.expressionsAt(common), m.Node, m.expressionsAt(common))
		}
	}
	return nil
}
