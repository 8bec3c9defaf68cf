package clock

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
)

// A reply that contradicts nothing proves nothing, since a slow way back hides a pause of the same length. But a counter
// that was read after a poll was sent, and is no higher than Latest was when it was sent, shows that Latest was not
// behind that counter, however late the reply is. Such a reply vouches for the moments before its poll.
//
// A time server may have been paused together with this node, so a moment is checked only once two have vouched for it.

const (
	// vouchWithin is how long the time servers may answer without vouching, before the node raises its Latest to them. It
	// cannot tell a pause from polls that have all become slower. With two trips, this is still less than expiry.
	vouchWithin = 1500 * time.Millisecond
	// maxWayOut bounds what is taken off a counter for the poll's way, in case no trip has been quick yet. It is half
	// of the longest round trip between two regions.
	maxWayOut = 75 * time.Millisecond
)

// A lead is by how much Latest was at least ahead of the local clock, up to some moment.
type lead struct {
	by    base.Timestamp
	until time.Duration // zero for the present one
}

// noteLead records the lead of a new reading. It keeps only those that are the lowest from some unchecked moment on.
func (c *checks) noteLead(now time.Duration, by base.Timestamp) {
	if last := len(c.leads) - 1; last >= 0 {
		c.leads[last].until = now
	}
	c.leads = slices.DeleteFunc(c.leads, func(l lead) bool { return l.by >= by || l.until < c.checked })
	c.leads = append(c.leads, lead{by: by})
}

// check moves checks.checked up to the latest poll for which enough time servers have vouched.
func (m *machine) check(now time.Duration) {
	c := &m.checks
	if m.reading.exact { // this node's clock is the cluster's time
		c.checked = now
		c.leads = nil
		return
	}
	if m.usable(now).size() < majority {
		if len(c.leads) > 0 { // it has just lost its time
			m.askAnew(now)
		}
		c.doubtUpTo(now)
		return
	}
	c.noteLead(now, m.reading.spans[0].high.Add(-now))
	witnesses := m.witnesses(now)
	for i := range m.views {
		if v := &m.views[i]; witnesses.has(i) && m.vouches(i) {
			v.vouched = v.reply.asked
		}
	}
	c.checked = max(c.checked, m.reachedByEnough(witnesses, func(v *view) time.Duration { return v.vouched }))
	answered := m.reachedByEnough(witnesses, func(v *view) time.Duration { return v.reply.asked })
	switch {
	case answered <= c.checked:
		c.unvouchedAt = 0
	case c.unvouchedAt <= c.checked:
		c.unvouchedAt = answered
	case answered > c.unvouchedAt+vouchWithin:
		m.note("the time servers have been ahead of what this node expected for %v, so it goes by them", vouchWithin)
		m.loosen(now)
	}
}

// loosen gives up the upper bounds of all but the last replies, and doubts all that has not been checked. The node keeps
// its time, since the usual cause is an overload, which the loss of its leases would only make worse.
func (m *machine) loosen(now time.Duration) {
	for i := range m.views {
		v := &m.views[i]
		v.bounds.high = boundsOf(v.reply.counter, v.reply.asked, v.bounds.at).high
	}
	m.reading = m.views.reading(now, m.usable(now))
	m.checks.doubtUpTo(now)
	m.checks.leads = nil
	m.checks.noteLead(now, m.reading.spans[0].high.Add(-now))
}

// awaitsVouching reports whether the latest replies were too late or too high to vouch. More polls may find a quicker way.
func (c *checks) awaitsVouching() bool { return c.unvouchedAt > c.checked }

// witnesses returns the usable seats of other nodes.
func (m *machine) witnesses(now time.Duration) seatSet { return m.usable(now) &^ m.heldBy(m.self.Node) }

// vouches reports whether a seat's last reply vouches for the unchecked moments before its poll.
func (m *machine) vouches(seat int) bool {
	reply := &m.views[seat].reply
	wayOut := min(m.contacts[m.holders[seat].node].quickest/2, maxWayOut)
	return reply.counter.Add(-wayOut) <= m.checks.leads[0].by.Add(reply.asked+shiftMargin)
}

// enough reports whether some witnesses are on two nodes, or make a majority with this node's own seats.
func (m *machine) enough(witnesses seatSet) bool {
	for i, t := range m.holders {
		if witnesses.has(i) {
			return witnesses&^m.heldBy(t.node) != 0 || (witnesses|m.speaking()).size() >= majority
		}
	}
	return false
}

// reachedByEnough returns the latest moment that enough witnesses have reached, or zero.
func (m *machine) reachedByEnough(witnesses seatSet, momentOf func(*view) time.Duration) (latest time.Duration) {
	for i := range m.views {
		moment := momentOf(&m.views[i])
		var reached seatSet
		for j := range m.views {
			if momentOf(&m.views[j]) >= moment {
				reached.add(j)
			}
		}
		if moment > latest && m.enough(reached&witnesses) {
			latest = moment
		}
	}
	return latest
}

// pollWitnesses sends an extra poll to the quickest time servers that are enough for a check, or else to all. It reports
// whether there are such servers, and so near that a check can just as well ask when it needs to.
func (m *machine) pollWitnesses(now time.Duration) (near bool) {
	var chosen seatSet
	var nodes []base.NodeID
	for _, seat := range m.promptWitnesses(now) {
		if chosen.has(seat) {
			continue
		}
		node := m.holders[seat].node
		nodes = append(nodes, node)
		chosen |= m.heldBy(node) & m.witnesses(now)
		if m.enough(chosen) {
			poll := m.newPoll(now)
			for _, node := range nodes {
				m.out.sends = append(m.out.sends, envelope{node, poll})
			}
			return m.views[seat].trip() < checkPeriod/2
		}
	}
	m.poll(now, nil, true)
	return false
}

// promptWitnesses returns the seats whose last reply vouched, and which are not late with the next, the quickest first.
func (m *machine) promptWitnesses(now time.Duration) (seats []int) {
	witnesses := m.witnesses(now)
	for i := range m.views {
		v := &m.views[i]
		if witnesses.has(i) && v.vouched == v.reply.asked && m.checks.polledAt-v.bounds.at < 2*m.periodAhead(now) {
			seats = append(seats, i)
		}
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(m.views[a].trip(), m.views[b].trip()) })
	return seats
}

// trip returns how long the view's last reply took from its poll.
func (v *view) trip() time.Duration { return v.bounds.at - v.reply.asked }
