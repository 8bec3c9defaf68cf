package session

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// A transaction's number is drawn when txid_current first asks for it. It is the cluster's time, in ticks of 16 µs,
// followed by the id of the node. So numbers rise, and no two transactions share one, even across a restart. A restored
// cluster counts on from the time of its backup.
const (
	tickBits = 14
	nodeBits = 16
)

func (d *draws) transactionNumber([]types.Value) (types.Value, error) {
	s := d.s
	for s.txn.number == 0 {
		now, err := kv.NowAfter(s.env.Context, s.engine.config.DB, s.runner.Asked())
		if err != nil {
			return types.Null, err
		}
		inherited := s.engine.catalog.Current().InheritedTime()
		now += inherited
		last := s.engine.lastNumberedTick.Load()
		tick := max(int64(now)>>tickBits, last+1)
		if s.engine.lastNumberedTick.CompareAndSwap(last, tick) {
			s.txn.number = tick<<nodeBits | int64(s.engine.config.Node)%(1<<nodeBits)
			d.drawing.Unsettle(base.Timestamp(tick+1)<<tickBits - inherited)
		}
	}
	return types.NewInt(s.txn.number), nil
}
