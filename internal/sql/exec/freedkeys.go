package exec

import (
	"regionfast/internal/kv"
)

// A statement holds a unique key that it frees, as it does one that it takes: it locks the entry that it removes. Whoever
// would take the key then waits to learn whether the transaction commits. A plain index has one entry for a key, which
// an insert locks anyway. For a deferrable one, see awaitFreers.

// Freer counts the freed keys that a session's transaction holds.
type Freer interface {
	// RoomForFreedKeys returns how many more it is to hold.
	RoomForFreedKeys() int
	// NoteFreedKeys counts those of a statement that has succeeded.
	NoteFreedKeys(count int)
}

// holdFreed comes before the removal of an entry of a unique index is staged.
func (t *Target) holdFreed(c *Context, index *Index, e entry) {
	isEnforced := (e.unique || e.later > 0) && !index.Def.Building && !index.Def.Clearing
	if isEnforced && !t.Builds && c.writes.freed < c.Freer.RoomForFreedKeys() {
		c.writes.freed++
		c.ask(kv.Op{Kind: kv.Lock, Key: e.key}, question{})
	}
}
