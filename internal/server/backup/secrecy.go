package backup

import (
	"context"
	"errors"
	"strconv"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

var errWouldBePlain = errors.New("this cluster is encrypted at rest, and that place would have its rows in the " +
	"clear; give --encryption-key with an encrypted or a new place, or --unencrypted if that is what you want")

// refusesSecrets reports whether the place must not get the rows of an encrypted cluster.
func (a *Archive) refusesSecrets(o Options) bool { return a.ring == nil && !o.Unencrypted }

// checkSecret fails if a plain place would get the rows of an encrypted cluster, unless the operator wants that.
func (a *Archive) checkSecret(ctx context.Context, ask asker, o Options) error {
	if !a.refusesSecrets(o) {
		return nil
	}
	reply, err := ask(ctx, message{op: opAnyEncrypted})
	if err == nil && reply.yes {
		return errWouldBePlain
	}
	return err
}

// Each node with an encrypted folder has a row among the cluster's own keys, so that it counts while it is down.
// Nothing converts a folder, so the row is true until the node is removed.
const encryptedPrefix base.Key = "\x02encrypted"

// NoteEncrypted records that a node's folder is encrypted.
func NoteEncrypted(ctx context.Context, db kv.DB, node base.NodeID) error {
	return kv.Update(ctx, db, func(txn kv.Txn) error {
		key := encryptedPrefix + base.Key(strconv.Itoa(int(node)))
		txn.Put(key, row.Append(nil, row.Field{Kind: row.Integer, Int: int64(node)}))
		return nil
	})
}

// anyEncrypted reports whether the folder of any member is encrypted, be it up or down.
func (s *Server) anyEncrypted(ctx context.Context) (bool, error) {
	if s.Encrypted {
		return true, nil
	}
	return kv.View(s.DB, func(txn kv.Txn) (bool, error) {
		const pageRows = 100 // the first will do, unless its node has been removed
		for rest := (base.Span{Start: encryptedPrefix, End: encryptedPrefix + "\xff"}); !rest.Empty(); {
			rows, after, err := txn.Scan(ctx, rest, pageRows, false)
			if err != nil {
				return false, err
			}
			for _, r := range rows {
				for f := range row.Fields(r.Row) {
					if !s.Cluster.Removed(base.NodeID(f.Int)) {
						return true, nil
					}
				}
			}
			rest = after
		}
		return false, nil
	})
}
