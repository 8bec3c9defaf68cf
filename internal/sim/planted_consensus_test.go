//go:build planted

package sim

// The bugs that are planted in kv/replica/consensus.
var _ = plant([]plantedBug{
	{"acknowledgement before the sync", "NothingIsAck", "kv/replica/consensus/scheduler.go", "s.unsynced[done].written <= synced", "s.unsynced[done].written <= synced+1<<40"},
	{"an earlier term's entry commits by counting", "AnEarlierTermsEntry", "kv/replica/consensus/leader.go", "commit < lead.first || ", ""},
	{"a leader counts its unsynced log", "ALeadersOwnLog", "kv/replica/consensus/leader.go", "g.acknowledgeWhenDurable(g.id)", "g.acknowledgeWhenDurable(g.id)\nlead.synced = g.log.LastIndex()"},
	{"the outgoing voters are not counted", "AJointConfiguration", "kv/replica/consensus/leader.go", "Majority(g.matchOf)", "Majority(func(id directory.ReplicaID) int64 {\nif m, _ := g.owner.Members().On(id.Node()); m.Role == directory.Outgoing {\nreturn int64(g.LastProposed())\n}\nreturn g.matchOf(id)\n})"},
	{"a rejection counts as an acknowledgement", "", "kv/replica/consensus/leader.go", "case m.Reject:", "case false:"},
	{"what is sent counts as stored", "", "kv/replica/consensus/leader.go", "return int64(p.match)", "return int64(p.next - 1)"},
	{"a lost last append is not sent again", "", "kv/replica/consensus/leader.go", "p.next += g.sendAppend(p)", ""},
})
