package replica

import "regionfast/internal/kv/replica/state"

// outside is a replica as the packages beside the data path see it. Their interfaces say what each method means.
type outside replica

func (o *outside) State() *state.State { return o.state }

func (o *outside) Leads() bool { return o.lead != nil }

func (o *outside) Wiped() bool { return (*replica)(o).wiped() }

func (o *outside) GiveUpRows() { (*replica)(o).wipe(keepIfNeeded) }

func (o *outside) StartYoung(young state.YoungRanges) bool { return (*replica)(o).startYoung(young) }
