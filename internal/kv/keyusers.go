package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"regionfast/internal/kv/row"
)

// ErrKeyUsed tells a client that its payment has been made, which is true only if the same service has used the key. So
// a key's row names its users, and KeyUsed compares them with those of the transaction that has met it. That row is in
// hand wherever a used key is found, so the comparison takes no trip.

// ErrKeyOfOthers is an ErrKeyUsed that says nothing of the client's own payment. Its SQLSTATE is 42501.
var ErrKeyOfOthers = fmt.Errorf("%w, for another role or in another database", ErrKeyUsed)

// keyUsersColumn follows the two columns of regionfast.idempotency_keys. SQL passes over it, as over a dropped column.
const keyUsersColumn row.Column = 3

// AppendKeyUsers ends the row of an idempotency key with the database that it is used in, and with numbers that
// stand for those whom it is for.
func AppendKeyUsers(keyRow []byte, database uint32, ids []uint64) []byte {
	users := binary.AppendUvarint(make([]byte, 0, 32), uint64(database))
	for _, id := range ids {
		users = binary.AppendUvarint(users, id)
	}
	return row.Append(keyRow, row.Field{Column: keyUsersColumn, Kind: row.Opaque, Bytes: users})
}

// keyUsers returns the database and then the other IDs, or nothing.
func keyUsers(keyRow []byte) (ids []uint64) {
	for rest := row.Find(keyRow, keyUsersColumn).Bytes; len(rest) > 0; {
		id, n := binary.Uvarint(rest)
		ids = append(ids, id)
		rest = rest[n:]
	}
	return ids
}

// KeyUsed returns the error for a transaction that would write one row under its idempotency key, and has found another
// stored there. A row that names nobody, as one of release 0.1.0 or of a load, counts as everybody's.
func KeyUsed(stored, own []byte) error {
	mine := keyUsers(own)
	if mine == nil {
		return ErrKeyUsed
	}
	theirs := keyUsers(stored)
	isTheirs := func(id uint64) bool { return slices.Contains(theirs[1:], id) }
	if theirs == nil || theirs[0] == mine[0] && slices.ContainsFunc(mine[1:], isTheirs) {
		return ErrKeyUsed
	}
	return ErrKeyOfOthers
}
