package subscription

import (
	"cmp"
	"context"
	"fmt"

	"regionfast/internal/sql/sqlerr"
)

// This file locks a table at the source, so that its rows stay on their pages while they are copied.

// whileHeard has the source end a connection whose node has stalled with a lock, after as long as persist tries a commit.
const whileHeard = "SET LOCAL idle_in_transaction_session_timeout = '1min'; SET LOCAL tcp_user_timeout = '1min'"

// sizeQuery finds the pages of a table, or of its largest partition. A table that has been rewritten since the snapshot
// may look empty. That shows as a file other than the one that the snapshot's catalog names. If another table has taken
// its name, that catalog does not have the name for it.
const sizeQuery = `
	SELECT max(pg_relation_size(c.oid)) / current_setting('block_size')::int AS pages,
		bool_or(relfilenode <> pg_relation_filenode(c.oid)) AS rewritten,
		bool_or(c.oid = %[1]s::regclass AND nspname = %[2]s AND relname = %[3]s) AS named,
		current_setting('server_version_num')::int >= 140000 AS scanspages
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	WHERE c.oid = ANY (%[1]s::regclass || ARRAY(SELECT relid FROM pg_partition_tree(%[1]s)))`

// errRewritten has the code of a failure at the source, which disables no subscription.
var errRewritten = sqlerr.New(sqlerr.ConnectionFailure, "the table was rewritten on the publisher as its copy began")

// lock fails with errRewritten unless a table still has the rows of the transaction's snapshot. It counts the table's
// pages, if the source can read a range of those.
func (s source) lock(ctx context.Context, table tableName) (pages int64, _ error) {
	if _, err := s.query(ctx, whileHeard+"; LOCK TABLE "+table.quoted()+" IN ACCESS SHARE MODE"); err != nil {
		return 0, sourceError(ctx, fmt.Sprintf("could not start initial contents copy for table %q", table), err)
	}
	sizes, err := ask[struct {
		Pages                        int64
		Rewritten, Named, ScansPages bool
	}](ctx, s, fmt.Sprintf(sizeQuery, literal(table.quoted()), literal(table.Schema), literal(table.Name)))
	switch {
	case err != nil:
		return 0, err
	case sizes[0].Rewritten || !sizes[0].Named:
		return 0, errRewritten
	case !sizes[0].ScansPages:
		return 0, nil
	}
	return sizes[0].Pages, nil
}

// thenUnlock calls work, and gives back the locks that it has taken.
func (s source) thenUnlock(ctx context.Context, work func() error) error {
	const what = "could not query the publisher"
	if _, err := s.query(ctx, "SAVEPOINT unlocked"); err != nil {
		return sourceError(ctx, what, err)
	}
	failure := work()
	_, err := s.query(ctx, "ROLLBACK TO unlocked; RELEASE unlocked")
	return cmp.Or(failure, sourceError(ctx, what, err))
}
