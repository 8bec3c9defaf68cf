package transport

import (
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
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

// checkCarries keeps a release out of a cluster whose last upgrade has not yet brought all to one version of expressions.
func checkCarries(used exprversion.Version) *Refusal {
	if used == (exprversion.Version{}) || used == exprversion.RulesFor(used).Version() {
		return nil
	}
	return Refuse(Incompatible, "the cluster still evaluates some expressions by %v, which the newest binary cannot; "+
		"put the previous one back until 'regionfast status' shows no rebuilding", used)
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
