package directory

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// queue is a link that delivers only when it is told to.
type queue struct{ messages [][]byte }

func (q *queue) Send(_ base.NodeID, _ host.Class, _ host.Port, message []byte) {
	q.messages = append(q.messages, message)
}

func (q *queue) deliver(from, to *Directory) (bytes int) {
	messages := q.messages
	q.messages = nil
	for _, m := range messages {
		bytes += len(m)
		to.Receive(from.cfg.Self, m)
	}
	return bytes
}

type pair struct {
	publisher, gateway *Directory
	out, back          queue
}

func newPair() *pair {
	node := func(id base.NodeID, link *queue) *Directory {
		return New(Config{
			Self: base.Process{Node: id, Incarnation: 1}, Host: host.Machine{}, Network: link,
			Nodes: func() []base.NodeID { return []base.NodeID{1, 2} }, Learned: func(*Entry) {},
			Routes: func() Routes { return Routes{Direct: []base.NodeID{1, 2}} },
		})
	}
	p := new(pair)
	p.publisher, p.gateway = node(1, &p.out), node(2, &p.back)
	return p
}

func (p *pair) publish(term uint64) {
	p.publisher.Publish(Entry{Descriptor: &Descriptor{ID: 1, Span: base.Everything}, Term: term})
	p.publisher.flush()
}

func (p *pair) ping() { p.gateway.Heard(p.publisher.cfg.Self, p.publisher.Published()) }

func TestALostBatchIsSentAgainAndALateOneIsNot(t *testing.T) {
	for _, lost := range []bool{false, true} {
		p := newPair()
		p.publish(1)
		p.out.deliver(p.publisher, p.gateway)
		p.ping()

		p.publish(2)
		size, sent := len(p.out.messages[0]), 0
		if lost {
			p.out.messages = nil
		}
		p.ping()
		p.ping()
		for range 2 {
			p.back.deliver(p.gateway, p.publisher)
			sent += p.out.deliver(p.publisher, p.gateway)
		}
		if e, _ := p.gateway.Find(""); e.Term != 2 {
			t.Errorf("lost %t: the gateway is still in term %d", lost, e.Term)
		}
		if sent >= 2*size {
			t.Errorf("lost %t: %d bytes arrived for a batch of %d", lost, sent, size)
		}
	}
}

func TestANodeThatIsBackIsSentTheDirectoryOnceHoweverSlowTheLink(t *testing.T) {
	for _, lost := range []bool{false, true} {
		p := newPair()
		p.publish(1)
		p.out.messages = nil
		p.publish(2)
		p.ping()
		p.out.deliver(p.publisher, p.gateway)
		if lost {
			p.back.messages = nil
		}
		answers := 0
		for range 2 {
			for range 20 {
				p.ping()
				p.back.deliver(p.gateway, p.publisher)
			}
			for _, m := range p.out.messages {
				var b batch
				if codec.Decode(m, &b) == nil && len(b.Entries) > 0 {
					answers++
				}
			}
			p.out.deliver(p.publisher, p.gateway)
		}
		if answers != 1 || p.gateway.sources[1].have != 2 {
			t.Errorf("question lost %t: %d answers, and it has %d changes of 2", lost, answers, p.gateway.sources[1].have)
		}
	}
}

func TestMinorNewsWaitsOnlyInALargeClusterAndOnlyForOtherNews(t *testing.T) {
	d := newPair().publisher
	entry := Entry{Descriptor: &Descriptor{ID: 1, Span: base.Everything}}
	d.PublishMinor(entry)
	if wait := d.untilDue(); wait > 0 {
		t.Errorf("it waits %v among two nodes", wait)
	}
	d.cfg.Nodes = func() []base.NodeID { return make([]base.NodeID, 100_000) }
	if wait := d.untilDue(); wait <= 0 {
		t.Error("it does not wait in a large cluster")
	}
	d.Publish(entry)
	if wait := d.untilDue(); wait > 0 {
		t.Errorf("other news waits %v", wait)
	}
}
