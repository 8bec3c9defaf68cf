package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/kv/replica/wire"
)

// A message is never cut, so on the Live connection a large entry would hold up every range between two nodes, and
// their probes. It takes the Bulk connection instead. So does all that the range sends that follower until the entry is
// acknowledged, which would otherwise overtake it, be rejected, and have it sent again.

// noteEntries takes the entries of an append to a follower.
func (l *leader) noteEntries(f *follower, entries []raftpb.Entry) {
	if len(entries) == 1 && len(entries[0].Data) > l.shard.cfg.Limits.Sizes.Live() { // a large one travels alone
		f.largeEntry = max(f.largeEntry, entries[0].Index)
	}
}

// sendBehindLargeEntry sends an append or a heartbeat if it must take the Bulk connection, and reports whether it must.
func (l *leader) sendBehindLargeEntry(m *wire.Message) bool {
	f := l.follower(m.Receiver())
	if f == nil {
		return false
	}
	l.noteEntries(f, m.Entries)
	if f.largeEntry == 0 {
		return false
	}
	l.shard.loop.SendLarge(f.id.Node(), m)
	return true
}

// noteMatch follows a follower's acknowledgement.
func (l *leader) noteMatch(f *follower) {
	if f.largeEntry != 0 && f.Match() >= f.largeEntry {
		f.largeEntry = 0
		l.queueUpdate() // word of its commit may have overtaken it
	}
}
