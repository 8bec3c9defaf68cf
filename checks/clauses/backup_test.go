package clauses

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/localcluster"
)

func operate(t *testing.T, c *localcluster.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Operate(bounded(t), args...)
	must(t, err)
	return out
}

// fill makes a table of about 20 MB in twenty ranges, so that a backup at a low rate takes some seconds.
func fill(t *testing.T, c *localcluster.Cluster) {
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE TABLE filler (id int PRIMARY KEY, v text)",
		"SELECT regionfast.split_at('filler', k) FROM generate_series(1000, 19000, 1000) k")
	setHomes(t, dsn, "filler", 4000)
	for from := 0; from < 20000; from += 4000 {
		ask(t, dsn, fmt.Sprintf("INSERT INTO filler SELECT i, repeat(md5(i::text), 32) FROM generate_series(%d, %d) i",
			from, from+3999))
	}
	must(t, c.Settle(bounded(t)))
}

const fillerSum = "SELECT count(*), sum(id), md5(string_agg(md5(v), '' ORDER BY id)) FROM filler"

// describers ask for all that a backup must hold beside the ledger.
var describers = []string{
	fillerSum,
	"SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1",
	"SELECT * FROM notes ORDER BY 1, 2",
	"SELECT count(*) FROM notes WHERE body = 'b7'",
	"SELECT rolname, rolcanlogin, rolconnlimit, rolpassword FROM pg_authid ORDER BY 1",
	"SELECT has_table_privilege('app', 'accounts', 'UPDATE'), pg_has_role('app', 'clerks', 'MEMBER')",
	"SELECT setconfig FROM pg_db_role_setting",
	"SELECT * FROM regionfast.settings ORDER BY 1",
	"SELECT * FROM regionfast.table_groups ORDER BY 1",
	`SELECT table_name, start_key, home_region FROM regionfast.ranges
		WHERE table_name IN ('accounts', 'filler', 'notes') AND start_key IS NOT NULL ORDER BY 1, 2`,
}

// Three backups are taken under load. A region dies during the second, and before the third the deleted rows' versions
// are collected. Each is restored into a cluster of its own.
func TestD47ABackupIsOneMoment(t *testing.T) {
	needSlow(t)
	place := filepath.Join(t.TempDir(), "place")
	type moment struct {
		from, to time.Time
		answers  []string
	}
	var moments []moment
	var l *load
	t.Run("backups", func(t *testing.T) {
		c := fiveRegions(t, localcluster.Config{})
		dsn := c.Nodes[0].DSN()
		createLedger(t, dsn)
		fill(t, c)
		ask(t, dsn, "ALTER TABLE payments ADD COLUMN n bigserial", "CREATE SEQUENCE cached CACHE 50",
			"ALTER TABLE payments ADD COLUMN m bigint DEFAULT nextval('cached')",
			"CREATE TABLE notes (account int, n int, body text, PRIMARY KEY (account, n))",
			"CREATE INDEX ON notes (body)", "SELECT regionfast.place_with('notes', 'accounts')",
			"INSERT INTO notes SELECT i, i, 'b' || i % 10 FROM generate_series(0, 999) i",
			"CREATE ROLE clerks; CREATE ROLE app LOGIN PASSWORD 'one' CONNECTION LIMIT 9 IN ROLE clerks",
			"GRANT UPDATE ON accounts TO app; ALTER ROLE app SET statement_timeout = '9s'",
			"ALTER SYSTEM SET regionfast.key_retention = '90d'", "ALTER SYSTEM SET regionfast.merge_delay = '3min'")
		l = startLoad(t, c.Nodes, payment)
		backUp := func(flags ...string) {
			must(t, c.Settle(bounded(t)))
			l.awaitCommits(t)
			m := moment{}
			for _, sql := range describers {
				m.answers = append(m.answers, ask(t, dsn, sql))
			}
			m.from = time.Now()
			if len(moments) == 1 {
				time.AfterFunc(1500*time.Millisecond, c.Nodes[3].Kill)
			}
			operate(t, c, append([]string{"backup", place, "--rate", "2MiB"}, flags...)...)
			m.to = time.Now()
			moments = append(moments, m)
		}
		backUp()
		ask(t, dsn, "UPDATE filler SET v = upper(v) WHERE id % 2 = 0", "DELETE FROM filler WHERE id % 7 = 0",
			"CREATE TABLE newer AS SELECT 1 a", "ALTER ROLE app PASSWORD 'two'", "REVOKE clerks FROM app",
			"SELECT regionfast.split_at('filler', 555)", "SELECT regionfast.set_home('filler', 0, 1000, 'eu-west')",
			"ALTER SYSTEM RESET regionfast.key_retention", "SELECT regionfast.place_apart('notes')")
		backUp("--incremental")
		restart(t, c, c.Nodes[3])
		ask(t, dsn, "DELETE FROM filler WHERE id % 5 = 0 OR id BETWEEN 3000 AND 3999", "DROP TABLE newer",
			"SELECT regionfast.place_with('notes', 'accounts')", "DELETE FROM notes WHERE n % 3 = 0",
			"REVOKE UPDATE ON accounts FROM app", "ALTER ROLE app RESET ALL")
		time.Sleep(versionRetention + 40*time.Second)
		backUp("--incremental", "--direct")
	})
	for i, m := range moments {
		t.Run(fmt.Sprint("restore ", i+1), func(t *testing.T) {
			c := fiveRegions(t, localcluster.Config{})
			operate(t, c, "restore", place, "--backup", fmt.Sprint(i+1))
			must(t, c.Settle(bounded(t)))
			dsn := c.Nodes[2].DSN()
			l.checkLedger(t, dsn, m.from, m.to)
			for j, sql := range describers {
				expect(t, dsn, sql, m.answers[j])
			}
			expect(t, dsn, "SELECT nextval('payments_n_seq') > max(n), nextval('cached') > max(m) FROM payments", "t|t")
			_, err := try(dsn, payment(ask(t, dsn, "SELECT min(name) FROM payments")))
			if err == nil || !strings.Contains(err.Error(), "idempotency") {
				t.Errorf("a retry of a restored payment gives %v", err)
			}
		})
	}
}

// The place is named through /proc/self/cwd, so a node that runs in another folder has a place of its own at that path.
func TestD50DirectBackups(t *testing.T) {
	needSlow(t)
	const place = "/proc/self/cwd/place"
	shared, private := t.TempDir(), t.TempDir()
	program := launcher(t, fmt.Sprintf(`cd %s; [ -e "$data.apart" ] && cd %s; exec %s "$@"`, shared, private, binary(t)))
	setApart := func(t *testing.T, c *localcluster.Cluster, n *localcluster.Node, apart bool) {
		must(t, n.Term(bounded(t)))
		must(t, os.RemoveAll(n.DataDir()+".apart"))
		if apart {
			must(t, os.WriteFile(n.DataDir()+".apart", nil, 0o600))
		}
		restart(t, c, n)
	}
	var l *load
	var sum string
	var periods [][2]time.Time
	t.Run("backups", func(t *testing.T) {
		c := fiveRegions(t, localcluster.Config{Binary: program})
		createLedger(t, c.Nodes[0].DSN())
		fill(t, c)
		// With fewer ranges, some nodes would get no share.
		ask(t, c.Nodes[0].DSN(), "SELECT regionfast.split_at('filler', k) FROM generate_series(15, 19999, 15) k")
		must(t, c.Settle(bounded(t)))
		sum = ask(t, c.Nodes[0].DSN(), fillerSum)
		l = startLoad(t, c.Nodes, payment)
		for _, fault := range []string{"kill", "pause", "cut"} {
			n := c.Nodes[1+len(periods)]
			strike := map[string]func(){"kill": n.Kill, "pause": n.Pause, "cut": func() { c.Isolate(n) }}[fault]
			from := time.Now()
			timer := time.AfterFunc(2*time.Second, strike)
			out := operate(t, c, "backup", place, "--direct", "--rate", "1MiB")
			if timer.Stop() {
				t.Fatal("the backup was over before the fault")
			}
			t.Logf("with a %s of %s, in %v: %s", fault, n.Name, time.Since(from), out)
			periods = append(periods, [2]time.Time{from, time.Now()})
			n.Resume()
			c.Heal()
			restart(t, c, n)
		}
		setApart(t, c, c.Nodes[4], true)
		for _, state := range []string{"missing", "empty", "a copy"} {
			switch state {
			case "empty":
				must(t, os.MkdirAll(private+"/place", 0o700))
			case "a copy":
				must(t, exec.Command("cp", "-a", shared+"/place", private).Run())
			}
			out, err := c.Operate(bounded(t), "backup", place, "--direct")
			t.Logf("where one node's folder is %s: %s%v", state, out, err)
			if err == nil {
				t.Errorf("nothing noticed that one node's folder is %s", state)
			}
			mustCommand(t, program, "backup", "verify", place)
		}
	})
	for i, period := range periods {
		t.Run(fmt.Sprint("restore ", i+1), func(t *testing.T) {
			c := fiveRegions(t, localcluster.Config{Binary: program})
			restore := []string{"restore", place, "--direct", "--backup", fmt.Sprint(i + 1)}
			if i == 0 {
				must(t, os.RemoveAll(private+"/place"))
				setApart(t, c, c.Nodes[4], true)
				out, err := c.Operate(bounded(t), restore...)
				t.Logf("where one node's folder is missing: %s%v", out, err)
				if err == nil {
					expect(t, c.Nodes[0].DSN(), fillerSum, sum)
					return
				}
				setApart(t, c, c.Nodes[4], false)
			} else {
				time.AfterFunc(time.Duration(i)*1500*time.Millisecond, c.Nodes[i].Kill)
			}
			t.Log(operate(t, c, restore...))
			expect(t, c.Nodes[0].DSN(), fillerSum, sum)
			l.checkLedger(t, c.Nodes[0].DSN(), period[0], period[1])
		})
	}
}
