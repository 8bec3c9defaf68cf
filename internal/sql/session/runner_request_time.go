package session

import "regionfast/internal/base"

// A statement comes after all that was acknowledged before its client asked for it. It may rely on the clock for that
// once that moment has been witnessed (base.WitnessedClock). Its catalog, its rows and its sequences share one moment,
// and so one trip. So do all the statements and runs of a whole transaction, which were asked for together.

// Asked implements catalog.Client.
func (r *runner) Asked() base.Moment {
	if r.member != nil {
		return base.LongAgo // the executor has waited for that before it admitted the member
	}
	if r.asked == 0 {
		r.asked = r.s.engine.lease.Moment()
	}
	return r.asked
}

// CountsOnCommit implements catalog.Client.
func (r *runner) CountsOnCommit() bool { return r.member == nil && r.mode().Assumes() }

// askAnew comes before whatever may follow from news that the client, or the transaction, has had since.
func (r *runner) askAnew() {
	r.asked = 0
	r.s.pin.Age()
}
