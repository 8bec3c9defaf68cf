//go:build planted

package sim

// The bugs that are planted in kv/replica/lease.
var _ = plant([]plantedBug{
	{"vote while bound", "", "kv/replica/lease/voter.go", "return p.Epoch != 0 && p.Term > v.released &&", "return false && p.Term > v.released &&"},
	{"a deaf candidate is backed for ever", "ACandidateThatCannotHear", "kv/replica/lease/election.go", "e.backing.bid.id != r.From && !slices.Contains(e.passedOver, r.From)", "true"},
	{"no release", "Finding12", "kv/replica/lease/voter.go", "return p.Epoch != 0 && p.Term > v.released &&", "return p.Epoch != 0 &&"},
	{"no lease check", "Finding14ACut", "kv/replica/lease/holder.go", "return t < h.end", "return true"},
	{"the successor waits", "Finding16", "kv/replica/lease/election.go", "e.firstCampaignAt + time.Duration(place)*successorDelay;", "e.firstCampaignAt + 4*successorDelay;"},
	{"a handover does not wait for its mark", "", "kv/replica/lease/holder.go", "case !isPast(h.MaxServed(), l.Earliest):", "case false:"},
})
