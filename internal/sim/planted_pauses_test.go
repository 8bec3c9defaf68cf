//go:build planted

package sim

// These take out the rules that make a machine's pause safe when its clock stops too.
var _ = plant([]plantedBug{
	{"an overtaken read is not checked", "AFrozenGatewayReads", "kv/txn/txn.go", "if reply.Overtaken {", "if false {"},
	{"an overtaken read is not checked at random", "", "kv/txn/txn.go", "if reply.Overtaken {", "if false {"},
	{"a time is named unchecked", "AFrozenGatewayNames", "kv/run.go", "txn.ConfirmSnapshot(ctx)", "error(nil)"},
	{"a later commit overtakes no read", "AFrozenGatewayReads", "kv/replica/participant/overtaken.go",
		"p.newestCommit > q.Time", "false"},
	{"a later commit overtakes no decline", "AFrozenGatewayIsNotDeclined", "kv/replica/participant/lock.go",
		"declined && p.overtaken(q)", "declined && false"},
	{"a later record overtakes no read", "AFrozenGatewayDoesNotPass", "kv/replica/participant/overtaken.go",
		"!p.table.Readable(q.Footprint, base.MaxTimestamp)", "false"},
	{"a record goes below what is past", "AFrozenGatewayWrites", "kv/replica/participant/overtaken.go",
		"max(txn.Time, p.server.node.Earliest())", "txn.Time"},
	{"a lease leaves no room for a pause", "AFrozenLeaseholder", "kv/replica/participant/overtaken.go",
		"q.Time.Add(base.MaxPause)", "q.Time"},
	{"an election does not tell what is past", "AFrozenSuccessor", "kv/replica/message.go",
		"if m.Past != 0 {", "if false {"},
	{"a bound on staleness leaves no room for a pause", "AFrozenGatewayKeeps", "kv/txn/read.go", " - base.MaxPause", ""},
	{"the catalog's lease leaves no room for a pause", "AFrozenNodeDoesNotReadAView", "kv/cataloglease/guarantors.go",
		"end = end.Add(-base.MaxPause)", ""},
	{"a ping does not tell what is past", "AFrozenNodeNotices", "cluster/liveness/liveness.go",
		"t.cfg.Clock.NotePast(m.Past)", ""},
	{"a poll checks its own instant", "AFrozenGatewayDoesNotTrust", "cluster/clock/pauses.go",
		"s.from <= moment", "s.from < moment"},
	{"a pause within a round trip goes unnoticed", "AFrozenNodeNoticesTheShortest", "cluster/clock/machine.go",
		"case v.hasShifted(b):", "case false:"},
	{"a poll that spans a pause hides it", "AFrozenNodeNoticesTheShortest", "cluster/clock/pauses.go", " + quickest/8", ""},
	{"one witness is enough", "AGatewayThatStopsWith", "cluster/clock/witnesses.go",
		"witnesses&^m.heldBy(t.node) != 0", "t.node != 0"},
	{"any reply vouches", "AGatewayWithCongested", "cluster/clock/witnesses.go", " && m.vouches(i)", ""},
	{"bounds that nobody vouches for are kept", "ANodeNoticesAStopInItsFirst", "cluster/clock/witnesses.go",
		"case answered > c.unvouchedAt+vouchWithin:", "case false:"},
	{"a paused time server keeps its lower bound", "AFrozenTimeServer", "cluster/clock/machine.go",
		"if v.hasFallenBack(b) {", "if false {"},
})
