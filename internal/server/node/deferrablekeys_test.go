package node

import "testing"

func TestADeferrableUniqueKeyIsHeldOnceItHasBeenChecked(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	first := n.openSession("CREATE TABLE claims (id int PRIMARY KEY, reference int UNIQUE DEFERRABLE)")
	second := n.openSession()

	first.endsInTurn("", "BEGIN", "INSERT INTO claims VALUES (1, 7)")
	second.ends("SET LOCAL lock_timeout = '100ms'; INSERT INTO claims VALUES (2, 7)", "55P03")
	second.endsInTurn("55P03", "BEGIN", "SET LOCAL lock_timeout = '100ms'", "INSERT INTO claims VALUES (2, 7)")
	second.ends("ROLLBACK", "")

	// Its snapshot is from before the holder's commit.
	second.endsInTurn("", "BEGIN", "SELECT FROM claims WHERE id = 100")
	first.ends("COMMIT", "")
	second.ends("INSERT INTO claims VALUES (2, 7)", "23505")
	second.ends("ROLLBACK", "")

	first.endsInTurn("", "BEGIN", "INSERT INTO claims VALUES (3, 8)", "UPDATE claims SET reference = 15 - reference", "COMMIT")
	n.expect("SELECT string_agg(id || ':' || reference, ' ' ORDER BY reference) FROM claims WHERE reference > 0", "3:7 1:8")
}
