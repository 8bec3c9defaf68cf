package localcluster_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
)

// talker is a connection that stays open, so that it keeps its transaction and its settings.
type talker struct {
	t    testing.TB
	conn *pgconn.PgConn
}

func talkTo(t testing.TB, n *localcluster.Node, user string) talker {
	t.Helper()
	config, err := pgconn.ParseConfig(n.DSN())
	if err != nil {
		t.Fatal(err)
	}
	config.User = user
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(context.Background()) })
	return talker{t, conn}
}

// say returns the values of all rows, or the SQLSTATE of an error.
func (c talker) say(sql string) string {
	results, err := c.conn.Exec(c.t.Context(), sql).ReadAll()
	if err != nil {
		return "ERROR " + client.Code(err)
	}
	var values []string
	for _, result := range results {
		for _, row := range result.Rows {
			for _, value := range row {
				values = append(values, string(value))
			}
		}
	}
	return strings.Join(values, " ")
}

func (c talker) expect(sql, want string) {
	c.t.Helper()
	if got := c.say(sql); got != want {
		c.t.Errorf("%s\n got: %s\nwant: %s", sql, got, want)
	}
}

// Each case changes the schema through us-east, and uses it through eu-central as soon as that is acknowledged.
func TestATransactionSeesTheCatalogAsOfItsTimestamp(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	c, err := localcluster.Start(ctx, localcluster.Config{Binary: testbinary.Build(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	near, second, far := c.Nodes[0], c.Nodes[3], c.Nodes[4]
	run := func(name, setup string, story func(t *testing.T, a, b talker)) {
		t.Run(name, func(t *testing.T) {
			a := talkTo(t, near, "admin")
			a.expect(setup, "")
			story(t, a, talkTo(t, far, "admin"))
		})
	}

	run("a sequence that is moved", "CREATE SEQUENCE inv; CREATE TABLE invoices (no bigint DEFAULT nextval('inv'))",
		func(t *testing.T, a, b talker) {
			const invoice = "INSERT INTO invoices DEFAULT VALUES RETURNING no"
			b.expect(invoice, "1")
			a.expect("ALTER SEQUENCE inv RESTART 5000", "")
			b.expect(invoice, "5000")
			b.expect(invoice, "5001") // from a block, which setval must take away
			a.expect("SELECT setval('inv', 9000)", "9000")
			b.expect(invoice, "9001")
		})

	run("a replaced view", "CREATE TABLE acct AS SELECT 1000 AS bal; CREATE VIEW fees AS VALUES (1)",
		func(t *testing.T, a, b talker) {
			const charge = "UPDATE acct SET bal = bal - (SELECT column1 FROM fees) RETURNING bal"
			b.expect(charge, "999")
			a.expect("CREATE OR REPLACE VIEW fees AS VALUES (50)", "")
			b.expect(charge, "949")
		})

	run("a table that hides another", "CREATE SCHEMA tenant; CREATE TABLE ledger (id int PRIMARY KEY)",
		func(t *testing.T, a, b talker) {
			b.expect("SET search_path = tenant, public; INSERT INTO ledger VALUES (1)", "")
			a.expect("CREATE TABLE tenant.ledger AS TABLE public.ledger; DELETE FROM public.ledger", "")
			b.expect("SELECT count(*) FROM ledger", "1")
			b.expect("INSERT INTO ledger VALUES (2)", "")
			a.expect("SELECT * FROM tenant.ledger ORDER BY id", "1 2")
		})

	run("a closer overload", "CREATE FUNCTION rate(numeric) RETURNS int RETURN 1", func(t *testing.T, a, b talker) {
		b.expect("SELECT rate(0)", "1")
		a.expect("CREATE FUNCTION rate(int) RETURNS int RETURN 2", "")
		b.expect("SELECT rate(0)", "2")
	})

	run("half a migration", `CREATE TABLE ver AS SELECT 1 AS n; CREATE TABLE seen (a int, b int);
		CREATE FUNCTION fee() RETURNS int RETURN 1; CREATE VIEW limits AS SELECT 1 AS n`,
		func(t *testing.T, a, b talker) {
			b.expect("BEGIN; SELECT fee()", "1")
			a.expect("CREATE OR REPLACE FUNCTION fee() RETURNS int RETURN 2; UPDATE ver SET n = 2", "")
			b.expect("SELECT n FROM ver; INSERT INTO seen VALUES (1, 2); COMMIT", "ERROR 40001")
			b.expect("ROLLBACK", "")

			b.expect("BEGIN; SELECT n FROM ver", "2")
			a.expect("CREATE OR REPLACE VIEW limits AS SELECT 3 AS n; UPDATE ver SET n = 3", "")
			talkTo(t, far, "admin").expect("SELECT count(*) FROM pg_views WHERE definition LIKE '%3 AS n%'", "1")
			b.expect("SELECT n FROM limits; COMMIT", "1")
		})

	run("a revoked privilege", `CREATE ROLE app LOGIN; CREATE TABLE secret AS SELECT 42 AS n;
		CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN (TABLE secret); END';
		CREATE VIEW window1 AS SELECT peek(); CREATE TABLE secret2 AS SELECT 43 AS n;
		GRANT SELECT ON window1, secret2 TO app`,
		func(t *testing.T, a, _ talker) {
			time.Sleep(3 * time.Second) // so that the stale reads below are from after the setup
			app := talkTo(t, far, "app")
			app.expect("SELECT * FROM window1", "42")
			a.expect("REVOKE SELECT ON window1 FROM app", "")
			app.expect("SELECT * FROM window1", "ERROR 42501")

			app.expect("SET regionfast.max_staleness = '2s'", "")
			app.expect("SELECT * FROM secret2", "43")
			a.expect("REVOKE SELECT ON secret2 FROM app", "")
			app.expect("SELECT * FROM secret2", "ERROR 42501")
		})

	run("a node that is paused, and one that is cut off", `CREATE TABLE acct2 AS SELECT 1000 AS bal;
		CREATE VIEW fee2 AS SELECT 1 AS n; CREATE FUNCTION rate2() RETURNS int RETURN 1`,
		func(t *testing.T, a, b talker) {
			const charge = "UPDATE acct2 SET bal = bal - (SELECT n FROM fee2) RETURNING bal"
			cutOff := talkTo(t, second, "admin")
			b.expect(charge, "999")
			cutOff.expect("SELECT rate2()", "1")
			far.Pause()
			c.Isolate(second)
			a.expect(`CREATE OR REPLACE VIEW fee2 AS SELECT 200 AS n;
				CREATE OR REPLACE FUNCTION rate2() RETURNS int RETURN 2`, "")

			charged := make(chan string)
			go func() { charged <- b.say(charge) }() // it waits in the socket, and is the first thing that the node sees
			cutOff.expect("SELECT 1", "1")
			cutOff.expect("SELECT rate2()", "ERROR 57P03")
			far.Resume()
			if got := <-charged; got != "799" {
				t.Errorf("the balance is %s after the pause", got)
			}
			c.Heal()
			cutOff.expect("SELECT rate2()", "2")
		})
	if err := c.Crashed(); err != nil {
		t.Error(err)
	}
}

func TestAnIdleMigrationGivesWayToARoleInAnotherRegion(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	c, err := localcluster.Start(ctx, localcluster.Config{Binary: testbinary.Build(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	admin := talkTo(t, c.Nodes[0], "admin")
	admin.expect("CREATE USER ann; CREATE USER bob; GRANT CREATE ON SCHEMA public TO ann, bob", "")
	talkTo(t, c.Nodes[4], "ann").expect("BEGIN; CREATE TABLE t ()", "")
	talkTo(t, c.Nodes[1], "bob").expect("CREATE TABLE t ()", "")
	admin.expect("SELECT tableowner FROM pg_tables WHERE tablename = 't'", "bob")
}
