package session

import (
	"cmp"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/exec"
)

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

// Warmer implements catalog.Client.
func (r *runner) Warmer() func() { return r.s.bound.warm }

// askAnew comes before whatever may follow from news that the client, or the transaction, has had since.
func (r *runner) askAnew() {
	r.asked = 0
	r.s.pin.Age()
}

// In an open transaction each statement has a moment of its own, and with one node in a region the witnesses are far away. So
// a statement that uses tables checks its rights by this node's clock, and the witnesses are asked meanwhile:
//
//	it learns something of stored rows, or fails    it waits for them and checks again, before its client gets anything
//	it only adds to the transaction's writes        it is answered, and the commit is witnessed and checks the catalog
//
// One that streams its rows waits before the first, and any other when it ends. It must call no routine, since that might act outside the transaction.
// journal/models/witness has a model.

// witnessing is the state of that.
type witnessing struct {
	kv.Unwitnessed
	plan     *exec.Plan // that is running, and may put its witnesses off; or nil
	isPutOff bool       // its rights have been checked without them
}

// leaveWitnessesToCommit reports whether the running statement is one of an open transaction. If so, the commit will
// come after all that was acknowledged before it.
func (r *runner) leaveWitnessesToCommit() bool {
	if !r.s.txn.explicit || r.isOneShot() || r.s.pin.Locked() {
		return false
	}
	r.witnessing.Moment = r.Asked()
	return true
}

// runClientsPlan is runPlan for the statement that the client has sent, whose rows go straight to the client.
func (r *runner) runClientsPlan(plan *exec.Plan, p *portal) (int64, error) {
	w := &r.witnessing
	if !r.isOneShot() && !plan.Calls && (plan.Writes != "" || plan.Stored() && !plan.Volatile) {
		w.plan = plan
		w.Told = false
		defer func() { w.plan, w.isPutOff = nil, false }()
	}
	return r.s.runPlan(plan, p.values, nil, (*dataRows)(p))
}

// putsOffWitnesses reports whether a plan's rights may be checked without witnesses for now. If so, those are asked in
// the background.
func (r *runner) putsOffWitnesses(plan *exec.Plan) bool {
	w := &r.witnessing
	if plan == nil || plan != w.plan || !r.leaveWitnessesToCommit() {
		return false
	}
	if !w.isPutOff {
		w.isPutOff = true
		lease, ctx, moment := r.s.engine.lease, r.s.engine.background, r.Asked()
		go func() { _ = lease.Witness(ctx, moment) }() // whoever needs that round asks again if it fails
	}
	return true
}

// witnessIfShown follows the run of a plan, which has ended with err. It returns the error to go on with.
func (r *runner) witnessIfShown(plan *exec.Plan, err error) error {
	w := &r.witnessing
	if plan != w.plan || !w.isPutOff || needsNoCheck(err) {
		return err
	}
	returnsStored := plan.ReturnsRows && (plan.Command != "INSERT" || len(plan.Changes) > 0 || len(plan.Sources) > 0)
	if err == nil && !w.Told && !returnsStored {
		return nil
	}
	w.plan = nil
	return cmp.Or(r.s.login.confirmRights(plan), err)
}
