package transport

import (
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/base/version"
)

var errSuperseded = errors.New("its binary does not read the cluster's version")

// activeVersion returns the cluster's, or zero if the network has no gate.
func (n *Network) activeVersion() version.Version {
	if n.cfg.Gate == nil {
		return 0
	}
	return n.cfg.Gate.Active()
}

// isSuperseded reports whether a caller's binary does not read the cluster's version.
func (s *Server) isSuperseded(h hello) bool {
	network := s.network.Load()
	return network != nil && h.Newest < network.activeVersion()
}

// Speaks returns the newest version that a peer has in common with this node, or zero if it has no connection.
func (n *Network) Speaks(id base.NodeID) (speaks version.Version) {
	for c := range n.peer(id).eachConnection {
		speaks = max(speaks, c.version)
	}
	return speaks
}

// dropBelow ends the connections from before the cluster rose above what the peer reads. The next handshake tells it so.
func (p *peer) dropBelow(active version.Version) {
	for c := range p.eachConnection {
		if c.version < active {
			c.fail(errSuperseded)
		}
	}
}

func (p *peer) eachConnection(yield func(*connection) bool) {
	for class := range p.links {
		for side := range p.links[class].connections {
			if c := p.links[class].connections[side].Load(); c != nil && !yield(c) {
				return
			}
		}
	}
}
