package core

import (
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// SequencePeers carries the messages by which nodes share SQL's sequences. It is safe for concurrent use.
type SequencePeers struct {
	c        *Core
	receiver atomic.Pointer[func(base.Process, []byte)]
}

// SequencePeers returns the node's.
func (c *Core) SequencePeers() *SequencePeers { return &c.sequencePeers }

// Serve names the function that takes the messages, and that must not wait. Earlier ones are dropped.
func (p *SequencePeers) Serve(receive func(from base.Process, message []byte)) {
	p.receiver.Store(&receive)
}

func (p *SequencePeers) receive(from base.Process, message []byte) {
	if receive := p.receiver.Load(); receive != nil {
		(*receive)(from, message)
	}
}

// Send may lose the message.
func (p *SequencePeers) Send(to base.NodeID, message []byte) {
	p.c.detours.Send(to, host.Live, host.SequencePort, message)
}

// Running reports whether a process answers.
func (p *SequencePeers) Running(other base.Process) bool { return p.c.running(other) }

// RegionOf returns a member's region.
func (p *SequencePeers) RegionOf(node base.NodeID) string {
	member, _ := p.c.membership.View().Member(node)
	return member.Region
}
