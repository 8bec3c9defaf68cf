package directory

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// maxInboxBytes holds half a million entries. More are dropped, and asked for again like any that were lost.
const maxInboxBytes = 64 << 20

// inbox holds messages for another task.
type inbox struct {
	filled host.Signal

	mu       sync.Mutex
	messages []delivery
	bytes    int
}

type delivery struct {
	from    base.Process
	message []byte
}

func (m *delivery) Code(c *codec.Coder) {
	c.Process(&m.from)
	c.Bytes(&m.message)
}

func (in *inbox) put(m delivery) {
	in.mu.Lock()
	if in.bytes < maxInboxBytes {
		in.messages = append(in.messages, m)
		in.bytes += len(m.message)
	}
	in.mu.Unlock()
	in.filled.Notify()
}

func (in *inbox) take() []delivery {
	in.mu.Lock()
	defer in.mu.Unlock()
	messages := in.messages
	in.messages = nil
	in.bytes = 0
	return messages
}

// Deliver takes a message for host.DirectoryPort, and returns at once. It keeps the message. A batch may have 100,000
// entries, and on the link's reader those would hold up replication, until the link was judged broken.
func (d *Directory) Deliver(from base.Process, message []byte) {
	d.unapplied.put(delivery{from, message})
}

// applyInbox applies the messages in the order of their coming, until ctx is done.
func (d *Directory) applyInbox(ctx context.Context) {
	for ; ctx.Err() == nil; d.unapplied.filled.Wait(ctx, time.Hour) {
		for _, m := range d.unapplied.take() {
			d.Receive(m.from, m.message)
		}
	}
}
