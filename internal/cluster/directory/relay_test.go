package directory

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// relayed returns a process whose batches go through node 2, whose only neighbour is node 3.
func relayed(self base.Process, link *queue) *Directory {
	return New(Config{
		Self: self, Host: host.Machine{}, Network: link, Learned: func(*Entry) {},
		Routes:     func() Routes { return Routes{Relays: []base.NodeID{2}} },
		Neighbours: func() []base.NodeID { return []base.NodeID{3} },
	})
}

func publishRange(d *Directory, id base.RangeID, term uint64) {
	span := base.Span{Start: base.Key(rune(id)), End: base.Key(rune(id + 1))}
	d.Publish(Entry{Descriptor: &Descriptor{ID: id, Span: span}, Term: term})
	d.flush()
}

func TestARelaySendsOneMessageForManyPublishers(t *testing.T) {
	const publishers = 50
	var in, out, back queue
	relay := relayed(base.Process{Node: 2, Incarnation: 1}, &out)
	gateway := relayed(base.Process{Node: 3, Incarnation: 1}, &back)
	for i := range publishers {
		publisher := relayed(base.Process{Node: base.NodeID(10 + i), Incarnation: 1}, &in)
		publishRange(publisher, base.RangeID(1+i), 1)
		in.deliver(publisher, relay)
	}
	relay.sendBundle()
	if len(out.messages) != 1 {
		t.Errorf("the relay sent %d messages", len(out.messages))
	}
	out.deliver(relay, gateway)
	for i := range publishers {
		gateway.Heard(base.Process{Node: base.NodeID(10 + i), Incarnation: 1}, 1)
	}
	if gateway.sendBundle() > 0 || gateway.Len() != publishers || len(back.messages) > 0 {
		t.Errorf("the gateway has %d ranges, and sent %d messages", gateway.Len(), len(back.messages))
	}
}

func TestALateBundleDoesNotRestartTheCountOfALaterRun(t *testing.T) {
	var in, out, back queue
	relay := relayed(base.Process{Node: 2, Incarnation: 1}, &out)
	gateway := relayed(base.Process{Node: 3, Incarnation: 1}, &back)
	earlier := relayed(base.Process{Node: 1, Incarnation: 1}, &in)
	later := relayed(base.Process{Node: 1, Incarnation: 2}, &in)
	publishRange(earlier, 1, 1)
	in.deliver(earlier, relay)
	relay.sendBundle()
	publishRange(later, 1, 2)
	in.deliver(later, gateway)
	out.deliver(relay, gateway)
	gateway.Heard(later.cfg.Self, later.Published())
	if len(back.messages) > 0 {
		t.Error("the gateway asks again for what it has")
	}
}

func TestAPublisherKeepsAndRepeatsOnlyItsCurrentEntries(t *testing.T) {
	const ranges, terms = 10, 100
	p := newPair()
	for term := range uint64(terms) {
		for id := range base.RangeID(ranges) {
			publishRange(p.publisher, 1+id, 1+term)
		}
	}
	if kept := len(p.publisher.own); kept > 2*ranges {
		t.Errorf("it keeps %d entries for %d ranges", kept, ranges)
	}
	p.out.messages = nil
	p.ping()
	p.back.deliver(p.gateway, p.publisher)
	p.out.deliver(p.publisher, p.gateway)
	if p.gateway.Len() != ranges || p.gateway.News() != ranges {
		t.Errorf("the answer had %d entries for %d ranges", p.gateway.News(), p.gateway.Len())
	}
}

func TestALateRelayMakesNoNodeQuestionAllPublishers(t *testing.T) {
	const publishers = 1000
	var back queue
	gateway := relayed(base.Process{Node: 3, Incarnation: 1}, &back)
	ping := func(published uint64) {
		for i := range publishers {
			gateway.Heard(base.Process{Node: base.NodeID(10 + i), Incarnation: 1}, published)
		}
	}
	ping(1)
	back.messages = nil // a node's first question to each is paced by its connections
	began := gateway.cfg.Host.Now()
	ping(2)
	most := questionsAtOnce + 1 + int((gateway.cfg.Host.Now()-began)/questionEvery)
	if sent := len(back.messages); sent < questionsAtOnce || sent > most {
		t.Errorf("it sent %d questions", sent)
	}
}

func TestALateRelayMakesNoPublisherSendToAllNodes(t *testing.T) {
	var out queue
	publisher := relayed(base.Process{Node: 1, Incarnation: 1}, &out)
	for i := range 200 {
		publisher.Receive(base.Process{Node: base.NodeID(10 + i), Incarnation: 1}, codec.Append(nil, &batch{Ask: true}))
	}
	out.messages = nil
	publishRange(publisher, 1, 1)
	if len(out.messages) != mostDirect+1 {
		t.Errorf("a batch took %d messages", len(out.messages))
	}
}

func TestALateRelayHasNoLinkProbedInALargeCluster(t *testing.T) {
	for nodes, want := range map[int][2]int{manyNodes: {1, 2}, manyNodes + 1: {0, 1}} {
		p, probes := newPair(), 0
		p.gateway.cfg.Nodes = func() []base.NodeID { return make([]base.NodeID, nodes) }
		p.gateway.cfg.Unanswered = func(base.NodeID) { probes++ }
		for term := range uint64(3) {
			p.publish(1 + 2*term)
			p.out.deliver(p.publisher, p.gateway)
			p.publish(2 + 2*term)
			p.ping()
			probes = 0
			for i := range want { // the second finds the first sounding unanswered
				p.ping()
				if probes != want[i] {
					t.Errorf("among %d nodes, %d soundings have led to %d probes", nodes, i+1, probes)
				}
			}
			p.out.deliver(p.publisher, p.gateway)
		}
	}
}

func TestACongestedNodeAsksOneQuestionASecond(t *testing.T) {
	var back queue
	gateway := relayed(base.Process{Node: 3, Incarnation: 1}, &back)
	gateway.cfg.Congested = func() bool { return true }
	ping := func() {
		for i := range 200 {
			gateway.Heard(base.Process{Node: base.NodeID(10 + i), Incarnation: 1}, 1)
		}
	}
	ping()
	back.messages = nil
	began := gateway.cfg.Host.Now()
	ping()
	most := 1 + int((gateway.cfg.Host.Now()-began+questionEvery)/congestedQuestionEvery)
	if sent := len(back.messages); sent == 0 || sent > most {
		t.Errorf("it sent %d questions", sent)
	}
}
