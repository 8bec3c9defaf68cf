package node

import "testing"

func TestATransactionThatOnlyCommentsOnATableWaitsForItsRows(t *testing.T) {
	n := nodeWithRows(t)
	idle := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE", "UPDATE rows SET v = 0 WHERE id = 1")
	commenter := n.openSession("BEGIN", "COMMENT ON TABLE rows IS 'all'", "COMMENT ON COLUMN rows.v IS 'value'",
		"COMMENT ON INDEX rows_pkey IS 'key'", "SET LOCAL lock_timeout = '3s'")
	commenter.ends("UPDATE rows SET v = v * 2 WHERE id = 1", "55P03")
	commenter.ends("ROLLBACK", "")
	idle.ends("COMMIT", "")
}
