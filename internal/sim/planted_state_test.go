//go:build planted

package sim

// The bugs that are planted in kv/replica/state.
var _ = plant([]plantedBug{
	{"forgetting raises no floor", "Finding04", "kv/replica/state/state.go", "s.OutcomeGCThreshold = max(s.OutcomeGCThreshold, id.Time)", ""},
	{"a merge drops the outcomes", "Merges", "kv/replica/state/merge.go", "s.Outcomes.Set(id, max(s.Outcomes.Get(id), at))", "_, _ = id, at"},
})
