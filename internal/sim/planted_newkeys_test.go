//go:build planted

package sim

// The bugs that are planted in the keys that are presumed to be free.
var _ = plant([]plantedBug{
	{"a key is presumed without the setting", "ClaimsOfNewKeys", "kv/txn/newkeys.go", " && t.options.MayPresume(areRandom)", " && (areRandom || true)"},
	{"a presumed key is not checked at the commit", "InsertsOfNewKeys", "kv/txn/newkeys.go", "e.Absent = true", ""},
	{"a row is shown beside a presumed key", "AWrongPresumption", "kv/txn/newkeys.go", "&& from > p.freeUntil", "&& false"},
	{"a failed transaction is shown its twin's row", "ReadsAfterNewKeys", "kv/txn/newkeys.go", "&& from > p.freeUntil", "&& false"},
	{"a duplicate is reported beside an older read", "AWrongPresumption", "kv/txn/newkeys.go",
		"(t.Validate(ctx), keys", "(keys"},
})
