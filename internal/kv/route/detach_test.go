package route

import (
	"testing"

	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
)

func TestARowDoesNotKeepTheRepliesThatCameWithIt(t *testing.T) {
	r := New(Config{Host: host.Machine{}})
	call := &Call{Request: rpc.Request{Kind: rpc.Get}, inFlight: 2}
	id := r.tables[0].add(&subRequest{call: call}, 0)
	message := codec.AppendSized(nil, &rpc.Reply{ID: id, Rows: []rpc.Row{{Row: []byte("mine")}, {}, {Row: []byte{}}}})
	message = codec.AppendSized(message, &rpc.Reply{ID: 1, Rows: []rpc.Row{{Row: make([]byte, 1<<20)}}})
	r.Receive(1, message)
	clear(message)
	rows := call.answered[0].fullReply.Rows
	if string(rows[0].Row) != "mine" || rows[1].Row != nil || rows[2].Row == nil {
		t.Errorf("once the message has been overwritten, the rows are %v", rows)
	}
}
