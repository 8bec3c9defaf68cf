package participant

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/rpc"
)

// choose serves a Lock that has a Limit. In order of rank, it takes so many of the items whose rows are free, and are as
// they were at their ReadAt. It never waits: a row that is being written counts as locked.
func (p *Participant) choose(q *Request) {
	order := make([]int, len(q.Items))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(q.Items[a].Rank, q.Items[b].Rank) })
	rows := make([]rpc.Row, len(q.Items))
	for granted := 0; granted < q.Limit && len(order) > 0; order = order[1:] {
		it := &q.Items[order[0]]
		newest, written := p.table.Get(it.Key, base.MaxTimestamp)
		if newest == nil || written > it.ReadAt {
			rows[order[0]].Written = written
			continue
		}
		if !p.leader.Covers(written) { // as in lock
			p.Park(q)
			return
		}
		if !p.makeRoomForLock(q) {
			return
		}
		if answer, row, written := p.table.Hold(q.Owner, it, q.Time, false); answer == locks.Granted {
			rows[order[0]] = rpc.Row{Row: row, Written: written, Granted: true}
			granted++
		}
	}
	room := p.server.node.Sizes().Page()
	for i := range rows {
		if room <= 0 { // the router asks for the rest, and the gateway gives back any surplus
			rows = rows[:i]
			break
		}
		room -= len(rows[i].Row)
	}
	p.history.noteAnswer(q)
	p.answer(q, rpc.Reply{Rows: rows})
}
