package directory

import "testing"

// The first entry is not done with until the link's reader has gone on, so the test would hang if that applied it.
func TestALinksReaderDoesNotWaitForTheDirectory(t *testing.T) {
	p := newPair()
	learned := make(chan uint64)
	p.gateway.cfg.Learned = func(e *Entry) { learned <- e.Term }
	p.gateway.Start(t.Context())
	for term := uint64(1); term <= 3; term++ {
		p.publish(term)
	}
	for _, message := range p.out.messages {
		p.gateway.Deliver(p.publisher.cfg.Self, message)
	}
	for term := uint64(1); term <= 3; term++ {
		if got := <-learned; got != term {
			t.Errorf("term %d was learned in place of %d", got, term)
		}
	}
}
