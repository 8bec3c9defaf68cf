package node

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/server/admin"
)

func TestADatabaseInUseOnAnotherNodeIsDroppedOnlyByForce(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "a")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	dropper, other := nodes[0].awaitReady(), nodes[1].awaitReady()
	use := func() *pgx.Conn {
		dropper.expect("CREATE DATABASE live", "")
		conn, err := pgx.Connect(t.Context(), "postgres://admin@"+other.SQL+"/live")
		ok(t, err)
		_, err = conn.Exec(t.Context(), "CREATE TABLE pay AS SELECT 1 AS n")
		ok(t, err)
		return conn
	}

	conn := use()
	_, err = dropper.query("DROP DATABASE live")
	fails(t, err, "55006")
	_, err = conn.Exec(t.Context(), "TABLE pay")
	ok(t, err)
	_, err = conn.Exec(t.Context(), "SELECT pg_create_logical_replication_slot('gone', 'pgoutput')")
	ok(t, err)
	dropper.run("SELECT pg_create_logical_replication_slot('kept', 'pgoutput')")
	ok(t, conn.Close(t.Context()))
	dropper.expect("DROP DATABASE live", "")
	dropper.expect("SELECT string_agg(slot_name, ' ') FROM pg_replication_slots", "kept")

	conn = use()
	dropper.expect("DROP DATABASE live WITH (FORCE)", "")
	if _, err := conn.Exec(t.Context(), "SELECT 1"); err == nil {
		t.Error("a session has outlived its database")
	}
}
