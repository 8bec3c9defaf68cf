package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A moment can be restored, and lies between two times.
type moment struct {
	flag, value string
	start, end  when
}

type moments struct {
	sync.Mutex
	backups, marks []moment
}

// place returns the arguments that name the place of the backups.
func (r *rig) place() []string {
	if r.opts.secure {
		return []string{filepath.Join(r.opts.out, "place"), "--encryption-key", r.key()}
	}
	return []string{filepath.Join(r.opts.out, "place")}
}

// background starts the program, with its output in a log.
func (r *rig) background(ctx context.Context, name string, args ...string) (*exec.Cmd, error) {
	output, err := os.OpenFile(filepath.Join(r.opts.out, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.CommandContext(ctx, r.opts.bin, args...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd, cmd.Start()
}

// archive keeps an archiver running, and kills it now and then.
func (c *client) archive(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		turn, cancel := context.WithTimeout(ctx, time.Duration(30+c.rnd.IntN(90))*time.Second)
		args := slices.Concat([]string{"archive"}, c.rig.place(), c.rig.via(c.anyNode()), []string{"--fallback", c.anyNode().Listen})
		cmd, err := c.rig.background(turn, "archive", args...)
		if err == nil {
			err = cmd.Wait()
		}
		if turn.Err() == nil {
			log.Printf("%5.0f s: the archiver ended: %v", now().Seconds(), err)
		}
		cancel()
	}
}

var backupNumber = regexp.MustCompile(`(?i)backup (\d+)`)

// backUpOnce takes a backup, which may fail.
func (c *client) backUpOnce(*node) {
	args := slices.Concat([]string{"backup"}, c.rig.place(), c.rig.via(c.anyNode()), []string{"--rate", pick(c.rnd, "32MiB", "1MiB")})
	if c.chance(0.7) {
		args = append(args, "--incremental")
	}
	if c.chance(0.5) {
		args = append(args, "--direct")
	}
	start := now()
	out, err := c.rig.program(3*time.Minute, args...)
	if errors.Is(err, context.DeadlineExceeded) {
		c.rec.add(line{Incident: &Incident{"D47", fmt.Sprintf("the backup of %.0f s hung: %v", start.Seconds(), err)}})
	}
	number := backupNumber.FindStringSubmatch(out)
	if err != nil || number == nil {
		log.Printf("%5.0f s: no backup after %.0f s: %.300s", now().Seconds(), (now() - start).Seconds(), strings.Join(strings.Fields(out), " "))
		return
	}
	c.moments.Lock()
	defer c.moments.Unlock()
	c.moments.backups = append(c.moments.backups, moment{"--backup", number[1], start, now()})
}

// markOnce notes an LSN, if the archive has begun.
func (c *client) markOnce(*node) {
	list, _ := c.rig.program(time.Minute, slices.Concat([]string{"backup", "list"}, c.rig.place())...)
	start := now()
	results, err := c.query(c.anyNode(), 10*time.Second, "SELECT pg_current_wal_lsn()")
	if err != nil || !strings.Contains(list, "any moment") {
		return
	}
	c.moments.Lock()
	defer c.moments.Unlock()
	c.moments.marks = append(c.moments.marks, moment{"--at", string(results[0].Rows[0][0]), start, now()})
}

// restoreSome restores backups and moments of the archive, and puts what they hold into the record as reads.
func (c *client) restoreSome() {
	log.Printf("%5.0f s: restoring some of %d backups and %d moments", now().Seconds(), len(c.moments.backups), len(c.moments.marks))
	if len(c.moments.marks) == 0 {
		c.rec.add(line{Incident: &Incident{"D51", "the archive never began"}})
	}
	for promises, list := range map[string][]moment{"D47": c.moments.backups, "D51 D52": c.moments.marks} {
		for _, i := range c.rnd.Perm(len(list))[:min(len(list), 6)] {
			c.rec.add(line{Tested: promises})
			if err := c.restore(list[i]); err != nil {
				c.rec.add(line{Incident: &Incident{promises, fmt.Sprintf("restoring %s %s, of %.0f s: %v", list[i].flag, list[i].value, list[i].start.Seconds(), err)}})
			}
		}
	}
}

func (c *client) restore(m moment) error {
	data, host := filepath.Join(c.opts.out, "restored.data"), c.opts.net+".250.1"
	defer os.RemoveAll(data)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cmd, err := c.rig.background(ctx, "restored", "start", "--insecure", "--data", data, "--memory", "1GiB",
		"--listen", host+":7400", "--sql", host+":7432", "--http", host+":7480")
	if err != nil {
		return err
	}
	defer func() { cancel(); cmd.Wait() }()
	n := &node{Name: "restored", DSN: "postgres://admin@" + host + ":7432/regionfast?sslmode=disable"}
	defer c.hangUp(n)
	for end := now() + time.Minute; now() < end; time.Sleep(100 * time.Millisecond) {
		if _, err := c.query(n, time.Second, "SELECT count(*) FROM pg_class"); err == nil {
			break
		}
	}
	if _, err := c.rig.program(5*time.Minute, slices.Concat([]string{"restore"}, c.rig.place(), []string{m.flag, m.value, "--insecure", "--host", host + ":7400"})...); err != nil {
		return err
	}
	var sql []string
	for table := range tableNames {
		sql = append(sql, on(table, rowSQL))
	}
	results, err := c.query(n, time.Minute, strings.Join(sql, "; "))
	if err != nil {
		return err
	}
	t := &Txn{ID: c.ids.Add(1), Kind: "restored", Node: m.flag + " " + m.value, Style: "text", Start: m.start, End: m.end, Outcome: committed}
	c.sawAll(t, func() rows { first := results[0]; results = results[1:]; return first.Rows })
	c.rec.add(line{Txn: t})
	for _, sql := range wholeness() {
		results, err := c.query(n, time.Minute, sql)
		if err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
		if count := integer(results[0].Rows[0][0]); count != 0 {
			return fmt.Errorf("this gave %d: %s", count, sql)
		}
	}
	return nil
}

// wholeness returns queries that count what no whole state of the database has.
func wholeness() []string {
	sql := []string{everyAccount,
		`SELECT count(*) FROM payments WHERE serial >= (SELECT nextval('payments_serial_seq'))`,
		`SELECT count(*) FROM versioned, versioned_view v WHERE versioned.mask <> v.mask OR v.mask <> versioned_function()`,
		`SELECT count(*) FROM audited WHERE btrim(tag, 'tagx')::bigint NOT IN (SELECT attempt FROM payments)`,
		`SELECT (SELECT count(*) FROM audited) - count(*) FROM regionfast.audit_log WHERE kind = 'write' AND detail = 'public.audited'`,
		`SELECT (SELECT count(*) FROM indexed WHERE book BETWEEN 0 AND 1000000) - (SELECT count(*) FROM indexed WHERE id + 0 > 0)`,
		`SELECT (SELECT count(*) FROM moving WHERE book BETWEEN 0 AND 1000000) - (SELECT count(*) FROM moving JOIN moving_child USING (token))`,
	}
	for _, v := range invariants {
		sql = append(sql, v.Name)
	}
	for table := range tableNames {
		sql = append(sql, on(table, `SELECT count(*) FROM @ LEFT JOIN (SELECT account, sum(bit) b FROM @_entries GROUP BY 1) e ON account = id WHERE mask <> coalesce(b, 0)`),
			on(table, `SELECT count(*) FROM @_entries WHERE attempt NOT IN (SELECT attempt FROM payments)`))
	}
	return sql
}
