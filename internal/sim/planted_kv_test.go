//go:build planted

package sim

// The bugs that are planted in the packages under kv that have no list of their own.
var _ = plant([]plantedBug{
	{"credits never run out", "AFloodIs", "kv/admission/limiter.go", "return a.inUse < a.limit", "return true"},
	{"a range that lags is not held back", "ABusyAccountHolds", "kv/admission/ranges.go", "if lag >= strainingLag {", "if false {"},
	{"a backlog keeps its connections", "ABusyAccountHolds", "kv/admission/quick.go", "&& g.quick.take(now)", "&& false"},
	{"a large value is paid for at the first rate", "LargeValuesDoNotStall", "kv/catchup/flow.go",
		"l.settleOverdraft(now, a)", ""},
	{"a snapshot expires while it waits for its turn", "ALargeValueUnderALowCap", "kv/catchup/flow.go",
		"return l.paid > now+slack", "return false"},
	{"a proxy answers before a quorum", "AProxyAnswersOnly", "kv/route/proxy.go", "if !t.add(reply) {", "if t.add(reply); len(t.stored) < 2 {"},
	{"a dead proxy is waited for", "AProxyThatFails", "kv/route/proxy.go", "l.via != 0 && !r.cfg.ProxyAnswers(l.via)", "false"},
	{"a proxy that loses requests is used again", "AProxyThatLoses", "kv/route/proxy.go", "u.directUntil[leaseholder] = now + directFor", ""},
	{"an outcome that is turned away counts as applied", "AnOutcomeIsSentUntil", "kv/route/replies.go",
		"trouble := reply.Status != rpc.OK", "trouble := reply.Status != rpc.OK && c.sender == nil"},
	{"a lost outcome is not sent again", "AnOutcomeIsSentUntil", "kv/route/park.go",
		"case r.needsAttention(", "case c.sender == nil && r.needsAttention("},
	{"a gateway counts two copies", "Finding09", "kv/route/replies.go", "votes > len(t.voters)/2", "votes >= len(t.voters)/2"},
	{"a lost shipment is called not committed", "GroupsWhoseReplies", "kv/ship/ship.go",
		"return nil, kv.Holdup{}, errLost", "return nil, kv.Holdup{}, kv.ErrNoExecutor"},
	{"a gateway waits for an executor with no time", "GroupsLeaveAn", "kv/ship/ship.go",
		" || !s.cfg.Working(sent.executor)", ""},
	{"a late answer to a read is ignored", "ReadersOfALargeRow", "kv/route/route.go",
		"now >= l.due && r.mayRepeat(l, e)", "false"},
	{"a busy leaseholder is taken for lost", "ReadersOfALargeRow", "kv/route/replies.go",
		"return ok && now-at.(time.Duration) <= CallTimeout", "return ok && at == nil"},
	{"a large reply gets no more time", "ARowThatTakesLonger", "kv/rpc/extratime.go",
		"bytes < LargeReply || r.Status != OK", "true"},
	{"a large request is live traffic", "ALargeCommitOnASlowLinkHolds", "kv/route/send.go", "class = host.Bulk", ""},
	{"a large commit gets no more time", "ALargeCommitOnASlow", "kv/rpc/extratime.go",
		"time.Duration(bytes)*timePerByte", "0"},
	{"a request of any size is sent", "ARequestThatCannot", "kv/route/route.go", "if !r.fits(c) {", "if false {"},
	{"a call keeps its credits", "", "kv/route/credits.go", "\t\tc.ticket.Release()\n", ""},
})
