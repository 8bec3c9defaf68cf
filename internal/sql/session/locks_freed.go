package session

// maxFreedKeys bounds the freed keys that a transaction holds, so that they add little to the locks of a large purge.
const maxFreedKeys = 20_000

// RoomForFreedKeys implements exec.Freer. Nobody can tell whether a transaction that was sent whole has freed a key before
// it commits, so that spares the trip.
func (e lockEnv) RoomForFreedKeys() int {
	if e.s.runner.isOneShot() || e.s.Optimistic() {
		return 0
	}
	return maxFreedKeys - e.s.txn.freedKeys
}

// NoteFreedKeys implements exec.Freer.
func (e lockEnv) NoteFreedKeys(count int) { e.s.txn.freedKeys += count }
