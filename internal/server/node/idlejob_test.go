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

// All other writers would wait behind the job.
func TestAJobDoesNotWaitForAnIdleWriterThatSharesTheGate(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE saved (n serial, id int, v int)", "INSERT INTO rows SELECT g, g FROM generate_series(101, 3000) g",
		"BEGIN; LOCK TABLE rows IN SHARE MODE; COMMIT")
	n.openSession("BEGIN", "INSERT INTO rows VALUES (0, 0)")
	defer keepRunning(t, []*testNode{n}, "UPDATE rows SET v = v + 1 WHERE id = 1")()
	n.openSession().ends("INSERT INTO saved (id, v) TABLE rows; SELECT pg_sleep(0.2)", "")
}
