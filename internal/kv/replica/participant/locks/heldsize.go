package locks

import "regionfast/internal/kv/rpc"

// HeldSize returns how many locks and turns Held would return, and a bound on the bytes of their binary form.
func (t *Table) HeldSize() (count, bytes int) {
	const ownerBytes = 64
	for _, owner := range t.Owners() {
		bytes += ownerBytes + rpc.Footprint{SpanItems: t.fencedBy(owner)}.Size()
		for _, c := range t.owners[owner] {
			if c.keyState != nil {
				count++
				bytes += rpc.Footprint{Items: []rpc.Item{*c.Item}}.Size()
			}
		}
	}
	return count, bytes
}
