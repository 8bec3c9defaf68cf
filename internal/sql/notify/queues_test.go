package notify

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/base"
)

func TestTheQueuesOfAllListenersAreBoundedTogether(t *testing.T) {
	h, _ := start(t)
	listen := func(name string) *Listener {
		l := h.NewListener()
		channel := Channel{Database: 1, Name: name}
		if h.listeners[channel] == nil {
			h.listeners[channel] = map[*Listener]bool{}
		}
		h.listeners[channel][l] = true
		l.since[channel] = 0
		return l
	}
	send := func(name string, count int) {
		found := committed{version: base.Version{Time: 1}}
		for range count {
			found.batch = append(found.batch, Notification{Channel: Channel{1, name}, Payload: strings.Repeat("x", 7500)})
		}
		h.deliver([]committed{found})
	}
	var sharing, alone []*Listener
	for range 50 {
		sharing = append(sharing, listen("shared"))
	}
	send("shared", 1000) // which is kept once, and not fifty times
	for i := range 12 {
		alone = append(alone, listen(fmt.Sprint(i)))
		send(fmt.Sprint(i), 3000)
	}
	kept := 0
	for _, l := range alone {
		kept += len(l.Take())
	}
	if kept == 0 || kept*7500 > 4*maxQueueBytes {
		t.Errorf("%d MB were waiting", kept*7500/1_000_000)
	}
	for _, l := range sharing[1:] {
		if got := len(l.Take()); got != 1000 {
			t.Fatalf("a listener with a short queue got %d notifications: %v", got, l.Lost())
		}
	}
	sharing[0].Keep(nil)
	if h.queuedBytes != 0 || len(h.queued) != 0 {
		t.Errorf("%d bytes are counted, and nothing waits", h.queuedBytes)
	}
}
