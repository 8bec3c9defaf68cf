package directory

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/host"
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

func TestALostBatchIsSentAgainAndALateOneIsNot(t *testing.T) {
	for _, lost := range []bool{false, true} {
		var out, back queue
		node := func(id base.NodeID, link *queue) *Directory {
			return New(Config{
				Self: base.Process{Node: id, Run: 1}, Host: host.Machine{}, Network: link,
				Nodes: func() []base.NodeID { return []base.NodeID{1, 2} }, Learned: func(*Entry) {},
			})
		}
		publisher, gateway := node(1, &out), node(2, &back)
		publish := func(term uint64) {
			publisher.Publish(Entry{Descriptor: &Descriptor{ID: 1, Span: base.Everything}, Term: term})
			publisher.flush()
		}
		ping := func() { gateway.Heard(publisher.cfg.Self, publisher.Published()) }
		publish(1)
		out.deliver(publisher, gateway)
		ping()

		publish(2)
		size, sent := len(out.messages[0]), 0
		if lost {
			out.messages = nil
		}
		ping()
		ping()
		for range 2 {
			back.deliver(gateway, publisher)
			sent += out.deliver(publisher, gateway)
		}
		if e, _ := gateway.Find(""); e.Term != 2 {
			t.Errorf("lost %t: the gateway is still in term %d", lost, e.Term)
		}
		if sent >= 2*size {
			t.Errorf("lost %t: %d bytes arrived for a batch of %d", lost, sent, size)
		}
	}
}
