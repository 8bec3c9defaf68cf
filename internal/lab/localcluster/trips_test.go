package localcluster_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/testbinary"
	"regionfast/internal/lab/wan"
)

// The tables' leases are as far from the clients as they can be.
const clientsRegion, leasesRegion = wan.EUCentral, wan.USWest

// ormLedger starts a cluster with the tables of an ORM's ledger, which the ordinary role app may use.
func ormLedger(t *testing.T, nodesPerRegion int) *localcluster.Cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	config := localcluster.Config{Binary: testbinary.Build(t), NodesPerRegion: nodesPerRegion, OwnMachines: true, Memory: "256MiB"}
	config.NearWitnesses = true // a trip to a far one would hide those that are counted
	c, err := localcluster.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	admin := talkTo(t, c.In(leasesRegion)[0], "admin")
	admin.expect(`CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric NOT NULL CHECK (balance >= 0));
		CREATE TABLE transfers (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), reference text NOT NULL, payer bigint REFERENCES accounts);
		CREATE UNIQUE INDEX one_reference ON transfers (lower(reference));
		CREATE TABLE entries (id bigserial PRIMARY KEY, account bigint REFERENCES accounts);
		CREATE TABLE outbox (id serial PRIMARY KEY, payload text);
		CREATE TABLE receipts (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
		CREATE TABLE notes (account bigint REFERENCES accounts);
		CREATE TABLE fees (id int PRIMARY KEY, amount numeric);
		CREATE ROLE app LOGIN;
		GRANT ALL ON ALL TABLES IN SCHEMA public TO app;
		GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app`, "")
	admin.expect("INSERT INTO accounts SELECT g, 1000 FROM generate_series(1, 1000) g; INSERT INTO fees VALUES (1, 0)", "")
	const tables = "'accounts', 'transfers', 'entries', 'outbox', 'receipts', 'fees'"
	const setHomes = "SELECT count(regionfast.set_home(t, NULL::text, NULL, '%s')::text) >= 0 FROM unnest(ARRAY[%s]) t"
	admin.expect(fmt.Sprintf(setHomes, leasesRegion, tables), "t")
	const elsewhere = "SELECT count(*) FROM regionfast.ranges WHERE home_region <> leaseholder_region"
	for _, n := range c.In(clientsRegion) {
		for s := talkTo(t, n, "admin"); s.say(elsewhere) != "0"; time.Sleep(100 * time.Millisecond) {
			if ctx.Err() != nil || t.Failed() {
				t.Fatal("the leases have not moved: ", s.say(elsewhere))
			}
		}
	}
	return c
}

func TestAnORMsLedger(t *testing.T) {
	for _, nodesPerRegion := range []int{3, 1} {
		t.Run(fmt.Sprint(nodesPerRegion, " in each region"), func(t *testing.T) {
			c := ormLedger(t, nodesPerRegion)
			t.Run("claims", func(t *testing.T) { keysAreHeld(t, c) })
			t.Run("trips", func(t *testing.T) { countTrips(t, c, nodesPerRegion, "off") })
			talkTo(t, c.In(clientsRegion)[0], "admin").expect("ALTER ROLE app SET regionfast.late_unique_checks = on", "")
			t.Run("duplicates", func(t *testing.T) { duplicatesFail(t, c) })
			t.Run("trips with late checks", func(t *testing.T) { countTrips(t, c, nodesPerRegion, "on") })
			// This comes last, since its FOR KEY SHARE adds a trip to every later FOR UPDATE of that table.
			t.Run("late checks", func(t *testing.T) { lateChecksKeepTheirRules(t, c) })
		})
	}
}

// In each story a twin commits the reference, and takes all of an account's money, where the story says TWIN.
func duplicatesFail(t *testing.T, c *localcluster.Cluster) {
	const insert = "INSERT INTO transfers (reference) VALUES ('Ref@')"
	client, twin := talkTo(t, c.In(clientsRegion)[0], "app"), talkTo(t, c.In(leasesRegion)[0], "app")
	for i, story := range []struct{ statements, want string }{
		{insert + "; TWIN; COMMIT", "23505"},
		{insert + "; TWIN; SELECT balance FROM accounts WHERE id = @ FOR UPDATE", "23505"},
		{insert + "; TWIN; UPDATE accounts SET balance = balance - 1 WHERE id = @", "23505"},
		{insert + "; TWIN; SELECT count(*) FROM transfers", "23505"},
		{insert + "; TWIN; INSERT INTO accounts VALUES (0, -1)", "23505"},
		{insert + "; TWIN; SAVEPOINT a; INSERT INTO accounts VALUES (0, -1)", "23505"},
		{"SELECT FROM transfers WHERE lower(reference) = 'ref@'; " + insert + "; TWIN; COMMIT", "40001"},
		{"TWIN; SAVEPOINT a; " + insert, "23505"},
		{"TWIN; SET CONSTRAINTS ALL IMMEDIATE; " + insert, "23505"},
	} {
		withNumber := strings.NewReplacer("@", fmt.Sprint(900+i))
		statements := strings.Split(withNumber.Replace("BEGIN; "+story.statements), "; ")
		for _, statement := range statements[:len(statements)-1] {
			if statement == "TWIN" {
				twin.expect(withNumber.Replace("SET lock_timeout = '20s'; UPDATE accounts SET balance = 0 WHERE id = @; "+insert), "")
			} else {
				client.expect(statement, "")
			}
		}
		_, err := client.conn.Exec(t.Context(), statements[len(statements)-1]).ReadAll()
		failure, failed := errors.AsType[*pgconn.PgError](err)
		detail := withNumber.Replace("Key (lower(reference))=(ref@) already exists.")
		if !failed || failure.Code != story.want {
			t.Errorf("%s: got %v, want %s", story.statements, err, story.want)
		} else if story.want == "23505" && (failure.ConstraintName != "one_reference" || failure.Detail != detail) {
			t.Errorf("%s: the error names %q, and says %q", story.statements, failure.ConstraintName, failure.Detail)
		}
		client.say("ROLLBACK")
		client.expect(withNumber.Replace("SELECT count(*) FROM transfers WHERE reference = 'Ref@'"), "1")
	}
}

// tripsOf returns how many trips across the WAN each statement of a transaction makes, from the clients' region.
//
// A count needs no quiet machine. Load only adds time, so the quickest of many runs shows what the statement waits for. A
// trip to the tables' leases takes 150 ms, a commit a little more, and a trip to far witnesses 90. So each counts as one, and
// any two in a row as two.
func tripsOf(t *testing.T, clients []talker, statements []string, want []int) []int {
	const noTrip, oneTrip, maxRuns = 25 * time.Millisecond, 175 * time.Millisecond, 60
	trips := slices.Repeat([]int{2}, len(statements))
	for run := 0; run < maxRuns && (run < 2*len(clients) || !slices.Equal(trips, want)); run++ {
		withNumber := strings.NewReplacer("@", fmt.Sprint(1+run))
		for i, statement := range statements {
			began := time.Now()
			if answer := clients[run%len(clients)].say(withNumber.Replace(statement)); strings.HasPrefix(answer, "ERROR") {
				t.Fatalf("%s: %s", statement, answer)
			}
			if took := time.Since(began); took < noTrip {
				trips[i] = 0
			} else if took < oneTrip {
				trips[i] = min(trips[i], 1)
			}
		}
	}
	return trips
}

func countTrips(t *testing.T, c *localcluster.Cluster, nodesPerRegion int, lateChecks string) {
	var clients []talker
	for _, n := range c.In(clientsRegion) {
		client := talkTo(t, n, "app")
		client.expect("SET regionfast.late_unique_checks = "+lateChecks, "")
		clients = append(clients, client)
	}
	check := map[string]int{"off": 1, "on": 0}[lateChecks]
	var statements []string
	var want []int
	for _, step := range []struct {
		statement        string
		ofThree, ofAlone int // trips, by the nodes in a region
	}{
		{"BEGIN", 0, 0},
		{"SELECT amount FROM fees WHERE id = 1", 0, 1},
		{"SELECT balance FROM accounts WHERE id IN (@, 500 + @) ORDER BY id FOR UPDATE", 1, 1},
		{"UPDATE accounts SET balance = 999 WHERE id = @", 0, 0},
		{"INSERT INTO transfers (reference, payer) VALUES (gen_random_uuid(), @) RETURNING id", check, check},
		{"INSERT INTO receipts DEFAULT VALUES RETURNING id", 0, 0},                             // nobody else can have a random key
		{"INSERT INTO entries (account) VALUES (@), (500 + @) RETURNING id", check, 1 + check}, // a draw needs its witnesses
		{"INSERT INTO outbox (payload) VALUES ('paid') RETURNING id", check, 1 + check},
		{"SELECT balance FROM accounts WHERE id = 800 + @", 1, 1},
		{"UPDATE accounts SET balance = 1001 WHERE id = 500 + @", 0, 0},
		{"COMMIT", 1, 1},
	} {
		statements = append(statements, step.statement)
		want = append(want, map[int]int{3: step.ofThree, 1: step.ofAlone}[nodesPerRegion])
	}
	if nodesPerRegion == 1 && proc.CheckBootIDs() != nil {
		t.Skip("the nodes count as one machine, and ask no witnesses")
	}
	for i, got := range tripsOf(t, clients, statements, want) {
		if got != want[i] {
			t.Errorf("%s makes %d trips, and not %d", statements[i], got, want[i])
		}
	}
}
