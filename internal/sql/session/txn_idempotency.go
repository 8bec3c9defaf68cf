package session

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has the rules of a transaction's idempotency key.

// maxKeyBytes bounds an idempotency key.
const maxKeyBytes = 1024

// useKey puts the transaction under an idempotency key.
func (s *Session) useKey(key string, local bool) error {
	t := &s.txn
	switch {
	case key == "": // an application that has lost its key must not go on as if it had one
		return sqlerr.New(sqlerr.InvalidParameterValue, "an idempotency key must not be empty or null")
	case key == t.key && (t.doomed != nil || !s.hasWorkUnderKey()): // or else this is a payment's repeat
		return t.doomed
	case !local:
		return sqlerr.New(sqlerr.InvalidParameterValue, "an idempotency key belongs to one transaction").
			WithHint("Use SET LOCAL, or set_config with true as its last argument.")
	case t.key != "":
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "the transaction already has an idempotency key")
	case t.wrote:
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "the idempotency key must be set before the transaction's first write")
	case len(key) > maxKeyBytes:
		return sqlerr.New(sqlerr.InvalidParameterValue, "an idempotency key may have at most %d bytes", maxKeyBytes)
	}
	if err := s.mayWrite("SET regionfast.idempotency_key"); err != nil {
		return err
	} else if err := s.login.permitKey(); err != nil {
		return err
	}
	t.key = key
	t.keyUser = s.login.keyUser()
	s.runner.noteKey()
	return s.writeKey()
}

func (s *Session) writeKey() error {
	t := &s.txn
	txn := s.Txn()
	table := catalog.IdempotencyKeys
	t.doomed = s.locks.PassGates([]*catalog.Table{table}, kv.Wait)
	if t.doomed != nil {
		return t.doomed
	}
	values := []types.Value{types.NewString(t.key), types.NewTimestamptz(s.env.StatementTime)}
	s.out.scratch = table.AppendRowKey(s.out.scratch[:0], values)
	t.keyAt = txn.Savepoint()
	t.doomed = txn.UseKey(s.env.Context, base.Key(s.out.scratch), s.login.signKey(table.AppendRow(make([]byte, 0, 24), values)))
	t.afterKey = txn.Savepoint()
	t.notifiedAtKey = t.outbox.Len()
	return t.doomed
}

// keyUser is who a key belongs to. A routine's owner has no part in that: it only lends the right to use keys, it may
// own the routines of many services, and it may change between a payment and its repeat.
type keyUser struct {
	role catalog.ID // the client's
	// routine is the SECURITY DEFINER routine through which the client has set the key, if any. It is the outermost, since
	// the routines of several services may share an inner one.
	routine catalog.ID
}

func (lg *login) keyUser() keyUser {
	user := keyUser{role: lg.callerID()}
	if lg.definer != 0 { // a routine can run its client's cursor, with the client's rights
		user.routine = lg.s.routines.outermostDefiner
	}
	return user
}

// signKey has the row of the transaction's key name its users: see kv.KeyUsed.
func (lg *login) signKey(keyRow []byte) []byte {
	if allowed := lg.s.engine.config.NamesKeyUsers; allowed != nil && !allowed() {
		return keyRow
	}
	in := lg.s.pin.Snapshot().Unnoted() // permitKey has noted what the right to use keys rests on
	user := lg.s.txn.keyUser
	ids := make([]uint64, 0, 4)
	if role := catalog.Get[*catalog.Role](in, user.role); role != nil {
		ids = access.AppendKeyUsers(ids, in, role, user.routine)
	}
	return kv.AppendKeyUsers(keyRow, uint32(lg.s.database), ids)
}

// hasWorkUnderKey reports whether the transaction would commit more than its key. Work that it has rolled back is none.
func (s *Session) hasWorkUnderKey() bool {
	t := &s.txn
	return s.env.Staging > 0 || s.Txn().Savepoint() > t.afterKey || t.wrote && s.pin.Locked() || t.outbox.Len() > t.notifiedAtKey
}

// refuseLoneKey dooms a transaction with no BEGIN that has set a key and used no table. A driver in autocommit mode has
// sent that by itself, and to commit would use up the key of a payment that is yet to be made.
func (s *Session) refuseLoneKey() {
	if t := &s.txn; t.key != "" && t.doomed == nil && !t.usedTables && !t.wrote && !s.hasWorkUnderKey() {
		t.doomed = sqlerr.New(sqlerr.NoActiveSQLTransaction,
			"%s can only be set alone in a transaction block", settings.IdempotencyKey).
			WithDetail("The key has not been used.").WithHint("Send BEGIN first.")
	}
}
