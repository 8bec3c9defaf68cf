package localcluster_test

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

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

// lateChecksKeepTheirRules needs regionfast.late_unique_checks to be on for the role app.
func lateChecksKeepTheirRules(t *testing.T, c *localcluster.Cluster) {
	connect := func(t *testing.T) (client, twin talker) {
		client, twin = talkTo(t, c.In(clientsRegion)[0], "app"), talkTo(t, c.In(leasesRegion)[0], "app")
		client.expect("SHOW regionfast.late_unique_checks", "on")
		twin.expect("SET regionfast.late_unique_checks = off", "")
		client.expect("BEGIN", "")
		return client, twin
	}
	claim := func(reference string) string { return "INSERT INTO transfers (reference) VALUES ('" + reference + "')" }
	const impatiently = "SET LOCAL lock_timeout = '200ms'; "

	for i, use := range []string{
		"UPDATE accounts SET balance = balance - 100 WHERE id IN (1, @) AND balance >= 100000 RETURNING id",
		"INSERT INTO notes VALUES (@)",
	} {
		t.Run("a twin's row is not shown by "+use[:6], func(t *testing.T) {
			client, twin := connect(t)
			id := fmt.Sprint(5000 + i)
			client.expect(claim("shown"+id), "")
			twin.expect(claim("shown"+id)+"; INSERT INTO accounts VALUES ("+id+", 100000)", "")
			client.expect(strings.ReplaceAll(use, "@", id), "ERROR 23505")
		})
	}

	for i, strength := range []string{"UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"} {
		t.Run("a new row is locked FOR "+strength, func(t *testing.T) {
			client, twin := connect(t)
			id := fmt.Sprint(6000 + i)
			client.expect("INSERT INTO accounts VALUES ("+id+", 0)", "")
			client.expect("SELECT id FROM accounts WHERE id = "+id+" FOR "+strength, id)
			twin.expect(impatiently+"INSERT INTO accounts VALUES ("+id+", 0) ON CONFLICT DO NOTHING", "ERROR 55P03")
			client.expect("COMMIT", "")
		})
	}

	// In each story the twin sends its first statement after the client's, and its second once the client has sent all.
	for i, story := range [][2]string{
		{claim("repeat@"), "SELECT FROM accounts WHERE id = 700 FOR UPDATE"},
		{claim("repeat@b"), claim("repeat@a")},
	} {
		t.Run("a repeat does not deadlock after "+story[1][:6], func(t *testing.T) {
			client, twin := connect(t)
			first, second := strings.ReplaceAll(story[0], "@", fmt.Sprint(i)), strings.ReplaceAll(story[1], "@", fmt.Sprint(i))
			client.expect(first, "")
			twin.expect("BEGIN; "+first, "")
			ended := make(chan string, 1)
			go func() { ended <- cmp.Or(client.say(second), client.say("COMMIT")) }()
			observer := talkTo(t, c.In(clientsRegion)[0], "admin")
			for observer.say("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" && len(ended) == 0 {
				time.Sleep(20 * time.Millisecond)
			}
			twin.expect(second, "")
			twin.expect("COMMIT", "")
			if got := <-ended; got != "ERROR 23505" {
				t.Errorf("the repeat has ended with %q", got)
			}
		})
	}

	t.Run("two duplicates give the first one's error", func(t *testing.T) {
		for round := 1; round <= 5; round++ { // a replica's peek overlooks a large commit for a moment
			client, twin := connect(t)
			client.expect(fmt.Sprintf("INSERT INTO accounts VALUES (-%d, 0)", round), "")
			twin.expect(fmt.Sprintf("INSERT INTO accounts SELECT generate_series(%d0000, %[1]d0399), 0", round), "")
			_, err := client.conn.Exec(t.Context(), fmt.Sprintf("INSERT INTO accounts VALUES (-%d, 0), (%[1]d0007, 0)", round)).ReadAll()
			failure, failed := errors.AsType[*pgconn.PgError](err)
			if !failed || failure.Code != "23505" || failure.Detail != fmt.Sprintf("Key (id)=(-%d) already exists.", round) {
				t.Errorf("the INSERT gave %#v", err)
			}
			client.expect("ROLLBACK", "")
		}
	})

	t.Run("a lock_timeout bounds the wait for a key", func(t *testing.T) {
		client, twin := connect(t)
		twin.expect("BEGIN; "+claim("awaited"), "")
		client.expect(impatiently+claim("awaited"), "ERROR 55P03")
	})
}
