package base

import "strings"

// keyLockSuffix makes a key that no row has, and that comes straight after its row's, so that one range holds both.
const keyLockSuffix = "\x00\xffkey\xff"

// KeyLock returns the key whose lock keeps a row from being removed, but not from being changed. It can be shared
// although it has no row.
func KeyLock(row Key) Key { return row + keyLockSuffix }

// RowOfKeyLock undoes KeyLock, and reports whether the key is one of those.
func RowOfKeyLock(key Key) (Key, bool) {
	row, ok := strings.CutSuffix(string(key), keyLockSuffix)
	return Key(row), ok
}
