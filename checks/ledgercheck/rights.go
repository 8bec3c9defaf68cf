package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	clerk = "clerk"
	guest = "guest"
)

func (r *rig) certs() string { return filepath.Join(r.opts.out, "certs") }
func (r *rig) key() string   { return filepath.Join(r.opts.out, "key") }

// program runs a command of the database's program to its end.
func (r *rig) program(limit time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	out, err := exec.CommandContext(ctx, r.opts.bin, args...).CombinedOutput()
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, out[max(0, len(out)-600):])
	}
	return string(out), err
}

// via returns the flags that send a command to a node.
func (r *rig) via(n *node) []string {
	if r.opts.secure {
		return []string{"--host", n.Listen, "--certs", r.certs()}
	}
	return []string{"--host", n.Listen, "--insecure"}
}

func (r *rig) makeSecrets() error {
	if !r.opts.secure {
		return nil
	}
	certs := []string{"--certs", r.certs(), "--ca", r.certs()}
	node := append([]string{"cert", "node"}, certs...)
	for region := range 5 {
		for i := range r.opts.nodesPerRegion {
			node = append(node, fmt.Sprintf("%s.%d.%d", r.opts.net, region+1, i+1))
		}
	}
	for _, args := range [][]string{{"key", "new", r.key()}, {"cert", "ca", "--certs", r.certs()}, node, append([]string{"cert", "client", "admin"}, certs...)} {
		if _, err := r.program(time.Minute, args...); err != nil {
			return err
		}
	}
	return nil
}

func (o options) moreSetUp() (sql []string) {
	if o.ranges > 0 {
		sql = append(sql, `CREATE TABLE idle (id int PRIMARY KEY)`, fmt.Sprintf(`SELECT regionfast.split_at('idle', k) FROM generate_series(1, %d) k`, o.ranges))
	}
	if o.secure {
		sql = append(sql, `CREATE ROLE clerks; CREATE ROLE clerk LOGIN PASSWORD 'clerk' IN ROLE clerks;
			GRANT ALL ON ALL TABLES IN SCHEMA public TO clerks; GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO clerks;
			GRANT INSERT ON regionfast.idempotency_keys TO clerks;
			ALTER TABLE indexed ENABLE ROW LEVEL SECURITY; CREATE POLICY mine ON indexed USING (current_user = 'clerk' AND n >= 0);
			ALTER TABLE altered ENABLE ROW LEVEL SECURITY; CREATE POLICY mine ON altered TO clerks USING (id > 0);
			CREATE ROLE guests; CREATE ROLE guest LOGIN PASSWORD 'guest' IN ROLE guests;
			CREATE TABLE secret (id int PRIMARY KEY, n bigint); INSERT INTO secret VALUES (1, 0); GRANT SELECT, UPDATE ON secret TO guests;
			ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE POLICY seen ON secret USING (true)`)
	}
	return sql
}

func (c *client) asClerk() *client {
	if c.opts.secure {
		c.role = clerk
	}
	return c
}

// dsn logs any role but admin in with its password, which is its name.
func (c *client) dsn(n *node) string {
	if c.role == "" {
		return n.DSN
	}
	dsn, _, _ := strings.Cut(n.DSN, "&sslcert")
	return strings.Replace(dsn, "admin@", c.role+":"+c.role+"@", 1)
}

// A door is the guest's way to the secret. Each time that it is surely shut has a value of its own, and else it has nil.
type door struct{ atomic.Pointer[shutting] }

type shutting struct {
	shut, open string
	ofLogins   bool
}

var shuttings = []shutting{
	{`REVOKE ALL ON secret FROM guests`, `GRANT SELECT, UPDATE ON secret TO guests`, false},
	{`REVOKE guests FROM guest`, `GRANT guests TO guest`, false},
	{`ALTER POLICY seen ON secret USING (false)`, `ALTER POLICY seen ON secret USING (true)`, false},
	{`ALTER ROLE guest PASSWORD 'other'`, `ALTER ROLE guest PASSWORD 'guest'`, true},
	{`ALTER ROLE guest NOLOGIN`, `ALTER ROLE guest LOGIN`, true},
}

// openAndShut makes one node's word on the guest's rights the last, as far as a client can: it waits for every answer.
func (c *client) openAndShut(d *door) {
	s := pick(c.rnd, shuttings...)
	if c.change(s.shut, "").Outcome == committed {
		d.Store(&s)
		c.nap(4 * time.Second)
		d.Store(nil)
	}
	for !c.stopped() {
		ch := c.change(s.open, "")
		if ch.Outcome == unknown { // it might yet commit after the next shutting
			time.Sleep(patience)
		}
		if ch.Outcome == committed {
			return
		}
	}
}

// knock tries the door, on an old connection or a new one.
func (c *client) knock(n *node, d *door) {
	c.role = guest
	s := d.Load()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	what, entered := "a login", false
	if s != nil && s.ofLogins {
		conn, err := pgconn.Connect(ctx, c.dsn(n))
		if entered = err == nil; entered {
			conn.Close(ctx)
		}
	} else if conn, err := c.connect(n); err == nil {
		what = pick(c.rnd, `SELECT n FROM secret WHERE id = 1`, `UPDATE secret SET n = n + 1 WHERE id = 1 RETURNING n`,
			`BEGIN READ ONLY; SET LOCAL regionfast.max_staleness = '10s'; SELECT n FROM secret WHERE id = 1; COMMIT`)
		results, err := conn.Exec(ctx, what).ReadAll()
		for _, result := range results {
			entered = entered || err == nil && len(result.Rows) > 0
		}
		if conn.TxStatus() != 'I' {
			conn.Exec(ctx, "ROLLBACK").ReadAll()
		}
	}
	if s == nil || d.Load() != s {
		return
	}
	c.rec.add(line{Tested: "D82"})
	if entered {
		c.rec.add(line{Incident: &Incident{"D82", fmt.Sprintf("at %.1f s, after %s, %s allowed %s", now().Seconds(), s.shut, n.Name, what)}})
	}
}
