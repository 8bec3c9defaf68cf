package session

import "testing"

// Each statement names 400 MB of keys, on a node whose sessions may hold 32 MiB.
func TestTheKeysThatAStatementNamesAreCounted(t *testing.T) {
	c, _ := open(t, "CREATE TABLE pairs (a text, b int, n int, PRIMARY KEY (a, b))")
	const keys = "a = repeat('x', 8000) AND b = ANY (ARRAY(SELECT generate_series(1, 50000)))"
	c.expect("SELECT n FROM pairs WHERE "+keys, "ERROR 53200")
	c.expect("UPDATE pairs SET n = 1 WHERE "+keys, "ERROR 53200")
	c.expect(`UPDATE pairs SET n = 1 FROM generate_series(1, 4000) g WHERE a = repeat('x', 100000) AND b = g`,
		"ERROR 53200")
}
