//go:build planted

package sim

// The bugs that are planted in the ceilings of indexes.
var _ = plant([]plantedBug{
	{"a ceiling is below a record", "InsertsAboveCeilings", "kv/replica/participant/locks/ceiling.go", " && !s.blocksRead(at)", ""},
	{"a ceiling is below a commit", "InsertsAboveCeilings", "kv/replica/participant/locks/ceiling.go", "len(s.decided) == 0 && ", ""},
	{"a ceiling is below a stored row", "InsertsAboveCeilings", "kv/replica/participant/locks/ceiling.go", "span.Start = key.Next()", ""},
	{"an insert above a ceiling is not checked again", "InsertsAboveCeilings", "kv/txn/ceilings.go", "e.Absent = true", ""},
})
