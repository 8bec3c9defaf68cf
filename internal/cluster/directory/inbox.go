package directory

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
)

// maxInboxBytes holds half a million entries. More are dropped, and asked for again like any that were lost.
const maxInboxBytes = 64 << 20

// inbox holds the messages that have yet to be applied. A batch may have 100,000 entries, and the answer to a question
// walks every range. On the link's reader that would hold up replication, until the link was judged broken.
type inbox struct {
	mu       sync.Mutex
	messages []delivery
	bytes    int
}

type delivery struct {
	from    base.Process
	message []byte
}

// Deliver takes a message for host.DirectoryPort, and returns at once. It keeps the message.
func (d *Directory) Deliver(from base.Process, message []byte) {
	in := &d.inbox
	in.mu.Lock()
	if in.bytes < maxInboxBytes {
		in.messages = append(in.messages, delivery{from, message})
		in.bytes += len(message)
	}
	in.mu.Unlock()
	d.delivered.Notify()
}

// applyInbox applies the messages in the order of their coming, until ctx is done.
func (d *Directory) applyInbox(ctx context.Context) {
	for in := &d.inbox; ctx.Err() == nil; d.delivered.Wait(ctx, time.Hour) {
		in.mu.Lock()
		messages := in.messages
		in.messages = nil
		in.bytes = 0
		in.mu.Unlock()
		for _, m := range messages {
			d.Receive(m.from, m.message)
		}
	}
}
