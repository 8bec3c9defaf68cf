package storage

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
)

// CommandOf returns an entry's command, which is of no kind if the entry is empty.
func CommandOf(e *raftpb.Entry) state.Command { return DecodeCommand(new(codec.Coder), e) }

// DecodeCommand is CommandOf with a reader that the caller keeps, which spares an allocation.
func DecodeCommand(c *codec.Coder, e *raftpb.Entry) (command state.Command) {
	data := consensus.CommandIn(e)
	if len(data) == 0 {
		return command
	}
	if !state.Kind(data[0]).IsKnown() { // to skip it would leave this replica with other rows than the rest
		assert.NoError(fmt.Errorf("entry %d has a command of kind %d, which this binary does not know; "+
			"a newer release wrote it, so start the node with that release", e.Index, data[0]), "reading a range's log")
	}
	c.Borrow(data)
	if state.Kind(data[0]) != state.Prepare { // only a record is short-lived
		c.Keep()
	}
	command.Code(c)
	assert.That(c.Err() == nil && !c.More(), "an entry of the log is malformed")
	return command
}

// IsKind reports whether an entry has a kind of command, without decoding it.
func IsKind(e *raftpb.Entry, kind state.Kind) bool {
	return e.Type == raftpb.EntryNormal && len(e.Data) > 0 && state.Kind(e.Data[0]) == kind
}
