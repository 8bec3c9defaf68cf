package node

import (
	"errors"
	"testing"
)

func TestALongerRetentionBringsNoLostSlotBack(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')",
		"ALTER SYSTEM SET regionfast.change_retention = '10s'")
	const status = "SELECT wal_status FROM pg_replication_slots"
	eventually(t, func() error {
		if now := n.value(status); now != "lost" {
			return errors.New(now)
		}
		return nil
	})
	n.run("ALTER SYSTEM RESET regionfast.change_retention")
	n.expect(status, "lost")
	_, err := n.query("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
	fails(t, err, "55000")
}
