package backup

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// createPrivately runs statements that leave a new table under some name, and in the same transaction takes back what
// default privileges have granted on it. A restored table has no policies, so any grant would show all its rows.
func createPrivately(ctx context.Context, conn *pgconn.PgConn, statements, table string) (err error) {
	defer func() {
		if err != nil {
			_ = conn.Exec(ctx, "ROLLBACK").Close() // if this fails, so has the connection
		}
	}()
	if err := conn.Exec(ctx, "BEGIN; "+statements).Close(); err != nil {
		return err
	}
	const grantees = `SELECT DISTINCT coalesce(quote_ident(r.rolname), 'PUBLIC')
		FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		JOIN information_schema.table_privileges p ON p.table_schema = n.nspname AND p.table_name = c.relname
		LEFT JOIN pg_roles r ON r.rolname = p.grantee
		WHERE c.oid = $1::text::regclass AND p.grantee <> current_user`
	found := conn.ExecParams(ctx, grantees, [][]byte{[]byte(table)}, nil, nil, nil).Read()
	if found.Err != nil {
		return found.Err
	}
	// The view shows everybody and a role called "PUBLIC" alike.
	revocations := fmt.Sprintf("REVOKE ALL ON %s FROM PUBLIC; ", table)
	for _, row := range found.Rows {
		revocations += fmt.Sprintf("REVOKE ALL ON %s FROM %s; ", table, row[0])
	}
	return conn.Exec(ctx, revocations+"COMMIT").Close()
}
