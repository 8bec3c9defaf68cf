package clauses

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"regionfast/internal/lab/localcluster"
)

// One secure cluster is asked for all that a stranger, or an ordinary role, must not get.
func TestD79D80D81D82D83D84D85WhoMayDoWhat(t *testing.T) {
	needSlow(t)
	program := binary(t)
	if _, err := command(program, "start", "--data", t.TempDir(), "--sql", "0.0.0.0:0"); err == nil {
		t.Error("a node listened beyond loopback with neither --certs nor --insecure")
	}
	c := fiveRegions(t, localcluster.Config{Secure: true, Binary: program})
	n := c.Nodes[4]
	admin := c.Nodes[0].DSN()
	app := func(password string) string {
		return fmt.Sprintf("postgres://app:%s@%v/regionfast?sslmode=require", password, n.SQL)
	}
	ask(t, admin, "ALTER SYSTEM SET regionfast.audit_log = on", "CREATE ROLE app LOGIN PASSWORD 'first-secret'",
		`CREATE TABLE closed (k text PRIMARY KEY); INSERT INTO closed VALUES ('hidden-row'); CREATE SEQUENCE s;
		CREATE TABLE cards (id int PRIMARY KEY, holder text); INSERT INTO cards VALUES (1, 'app'), (2, 'hidden-row');
		ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON cards USING (holder = current_user);
		CREATE VIEW barrier WITH (security_barrier) AS SELECT * FROM cards WHERE id + 0 = 1;
		CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT k FROM closed';
		REVOKE EXECUTE ON FUNCTION peek FROM PUBLIC; GRANT SELECT, UPDATE ON cards, barrier TO app`,
		"SELECT regionfast.split_at('closed', 'hidden-row')")
	for _, dsn := range []string{
		app("wrong-secret"), strings.Replace(app("first-secret"), "require", "disable", 1),
		"postgres://admin@" + n.SQL.String() + "/regionfast?sslmode=require",
	} {
		if _, err := try(dsn, "SELECT 1"); err == nil {
			t.Errorf("%s was let in", dsn)
		}
	}
	for _, sql := range []string{
		"SELECT * FROM closed", "DELETE FROM cards", "TRUNCATE cards", "SELECT nextval('s')", "SELECT peek()",
		"CREATE TABLE mine ()", "ALTER TABLE cards DISABLE ROW LEVEL SECURITY", "GRANT ALL ON closed TO app",
		"ALTER ROLE app SUPERUSER", "ALTER ROLE admin PASSWORD 'x'", "SET ROLE admin",
		"ALTER SYSTEM SET regionfast.audit_log = off", "SELECT regionfast.split_at('cards', 5)",
		"UPDATE cards SET holder = 'other'", "SELECT * FROM regionfast.idempotency_keys",
		"BEGIN; SET LOCAL regionfast.idempotency_key = 'k'; UPDATE cards SET holder = holder; COMMIT",
	} {
		_, err := try(app("first-secret"), sql)
		expectCode(t, sql, err, "42501")
	}
	for _, sql := range []string{
		"SELECT * FROM cards", "SELECT * FROM regionfast.ranges", "SELECT * FROM cards WHERE 1 / (id - 2) < 5",
		"SELECT * FROM barrier WHERE 1 / (id - 2) < 5", "UPDATE cards SET holder = holder RETURNING *",
	} {
		if got := ask(t, app("first-secret"), sql); strings.Contains(got, "hidden-row") {
			t.Errorf("%s shows %s", sql, got)
		}
	}
	open := connect(t, app("first-secret"))
	for range 5 {
		ask(t, admin, "GRANT SELECT ON closed TO app")
		_, err := send(open, "SET regionfast.max_staleness = '1min'; SELECT * FROM closed")
		must(t, err)
		ask(t, admin, "REVOKE SELECT ON closed FROM app")
		_, err = send(open, "SELECT * FROM closed")
		expectCode(t, "a stale read after REVOKE", err, "42501")
	}
	ask(t, admin, "ALTER ROLE app PASSWORD 'second-secret'")
	_, err := try(app("first-secret"), "SELECT 1")
	expectCode(t, "the old password", err, "28P01")

	// The role's certificate, under the administrator's file name, is still only the role's.
	certs := t.TempDir()
	mustCommand(t, program, "cert", "client", "app", "--ca", filepath.Join(c.Dir, "certs"), "--certs", certs)
	mustCommand(t, "sh", "-c", "cd $0; cp client.app.crt client.admin.crt; cp client.app.key client.admin.key", certs)
	for _, args := range [][]string{{"node", "drain"}, {"backup", t.TempDir()}, {"recover", "--accept-data-loss"}} {
		if _, err := command(program, append(args, "--certs", certs, "--host", n.Listen.String())...); err == nil {
			t.Errorf("an ordinary role ran %v", args)
		}
	}
	if newCaller(t, certs, "client.app").profile(n) == nil {
		t.Error("an ordinary role got /debug/pprof/")
	}
	stranger := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for path, public := range map[string]bool{"/metrics": true, "/health/ready": true, "/debug/pprof/": false, "/": false} {
		response, err := stranger.Get("https://" + n.HTTP.String() + path)
		must(t, err)
		page, err := io.ReadAll(response.Body)
		must(t, err)
		response.Body.Close()
		if (response.StatusCode == http.StatusOK) != public || strings.Contains(string(page), "hidden-row") {
			t.Errorf("a stranger gets %s for %s: %.200s", response.Status, path, page)
		}
	}

	awaitAnswer(t, admin, `SELECT count(DISTINCT kind) FROM regionfast.audit_log
		WHERE kind IN ('login', 'login refused', 'privileges')`, "3")
	logs := ask(t, admin, "SELECT * FROM regionfast.audit_log")
	for _, n := range c.Nodes {
		logs += string(readFile(t, n.LogFile()))
	}
	if strings.Contains(logs, "-secret") {
		t.Error("a password is in a log")
	}
}
