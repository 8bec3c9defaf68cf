package localcluster_test

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/lab/localcluster"
)

// These tests use the cluster of ormLedger. The client is far from the tables' leases, and its twin is beside them.

// keysAreHeld checks the default: a unique key is checked and held by the statement that writes it.
func keysAreHeld(t *testing.T, c *localcluster.Cluster) {
	client, twin := talkTo(t, c.In(clientsRegion)[0], "app"), talkTo(t, c.In(leasesRegion)[0], "app")
	client.expect("SHOW regionfast.late_unique_checks", "off")
	twin.expect("INSERT INTO transfers (reference) VALUES ('spare')", "")
	for i, write := range []string{
		"INSERT INTO transfers (reference) VALUES ('claim@')",
		"UPDATE transfers SET reference = 'claim@' WHERE reference = 'spare'",
	} {
		const claim = "INSERT INTO transfers (reference) VALUES ('claim@')"
		numbered := func(sql, suffix string) string { return strings.ReplaceAll(sql, "@", fmt.Sprint(i, suffix)) }
		client.expect("BEGIN", "")
		client.expect(numbered(write, "held"), "")
		twin.expect(numbered("SET LOCAL lock_timeout = '200ms'; "+claim, "held"), "ERROR 55P03")
		client.expect("ROLLBACK", "")

		twin.expect(numbered(claim, "committed"), "")
		client.expect("BEGIN", "")
		client.expect(numbered(write, "committed"), "ERROR 23505")
		client.expect("ROLLBACK", "")
	}

	// A random key is no secret once a client has been shown it.
	client.expect("BEGIN", "")
	receipt := fmt.Sprintf("INSERT INTO receipts VALUES ('%s')", client.say("SELECT gen_random_uuid()"))
	client.expect(receipt, "")
	twin.expect("SET LOCAL lock_timeout = '200ms'; "+receipt, "ERROR 55P03")
	client.expect("ROLLBACK", "")
}
