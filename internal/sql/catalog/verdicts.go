package catalog

import "sync/atomic"

// Verdicts remembers for which roles one check of privileges has passed, and what it has read of the catalog. All
// sessions share it, so it is more likely to be in the processor's cache than the roles and their grants are. The zero
// value is empty, and it is safe for concurrent use.
type Verdicts struct{ latest atomic.Pointer[verdicts] }

// verdicts are all for one catalog, and never change.
type verdicts struct {
	of     *contents
	count  int
	passed [maxVerdicts]verdict
}

type verdict struct {
	role  ID
	reads *Reads
}

// maxVerdicts is how many roles are remembered. Further ones are checked each time, and do not push the others out.
const maxVerdicts = 6

// Check returns the error of a check, whose answer must depend on nothing but the catalog and the role. Whether the
// check runs or not, what it reads counts as read through the snapshot.
func (v *Verdicts) Check(in *Snapshot, role ID, check func(*Snapshot, *Role) error) error {
	known := v.latest.Load()
	if known == nil || known.of != in.contents {
		return v.learn(verdicts{of: in.contents}, in, role, check)
	}
	for _, passed := range known.passed[:known.count] {
		if passed.role == role {
			in.Reuse(passed.reads)
			return nil
		}
	}
	if known.count == maxVerdicts {
		return check(in, Get[*Role](in, role))
	}
	return v.learn(*known, in, role, check)
}

// learn runs a check, and adds its verdict to those that are known. Of two that do so at once, one is forgotten.
func (v *Verdicts) learn(known verdicts, in *Snapshot, role ID, check func(*Snapshot, *Role) error) error {
	recording, reads := in.Record()
	err := check(recording, Get[*Role](recording, role))
	in.Finish(reads)
	if err == nil {
		known.passed[known.count] = verdict{role, reads}
		known.count++
		v.latest.Store(new(known))
	}
	return err
}
