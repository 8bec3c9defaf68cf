package node

import "testing"

func TestAnIdleJobDoesNotKeepItsFence(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE saved (id int, v int)", "INSERT INTO rows SELECT g, g FROM generate_series(101, 3000) g")
	stop := keepRunning(t, []*testNode{n}, "UPDATE rows SET v = v + 1 WHERE id = 1")
	job := n.openSession("BEGIN", "INSERT INTO saved TABLE rows")
	n.openSession("UPDATE rows SET v = 0 WHERE id = 2")
	stop()
	job.ends("COMMIT", "40001")
}
