//go:build planted

package sim

// The bugs that are planted in the ceilings of indexes.
var _ = plant([]plantedBug{
	{"a ceiling is below a record", "AboveCeilings", "kv/replica/participant/locks/ceiling.go", " && !s.blocksRead(at)", ""},
	{"a ceiling is below a commit", "AboveCeilings", "kv/replica/participant/locks/ceiling.go", "len(s.decided) == 0 && ", ""},
	{"a ceiling is below a stored row", "AboveCeilings", "kv/replica/participant/locks/ceiling.go", "span.Start = key.Next()", ""},
	{"an insert above a ceiling is not checked again", "AboveCeilings", "kv/txn/ceilings.go", "e.Absent = true", ""},
})
