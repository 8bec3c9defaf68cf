package node

import "testing"

// The sequence follows the time after about a dozen tries.
func TestASerialIsAboveThatOfAnOpenTransaction(t *testing.T) {
	nodes := threeRegions(t)
	first, second := nodes[0].openSession(createEvents), nodes[1].openSession()
	const draw = "INSERT INTO events DEFAULT VALUES RETURNING id"
	defer keepRunning(t, nodes, draw)()
	for range 150 {
		first.ends("BEGIN", "")
		second.ends("BEGIN", "")
		if earlier, later := first.integer(draw), second.integer(draw); later < earlier {
			t.Fatalf("%d was drawn after %d", later, earlier)
		}
		first.ends("ROLLBACK", "")
		second.ends("ROLLBACK", "")
		first, second = second, first
	}
}
