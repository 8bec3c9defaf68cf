package clauses

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/proc"
)

// The archiver loses its node, is killed, and is joined by a second one. Moments from all those periods are restored:
// one table into the cluster that is in use (D53), and everything into new clusters (D52).
func TestD51D52D53TheArchiveThroughFaults(t *testing.T) {
	needSlow(t)
	program := binary(t)
	place := filepath.Join(t.TempDir(), "place")
	type moment struct {
		lsn      string
		from, to time.Time
	}
	var moments []moment
	var l *load
	t.Run("archive", func(t *testing.T) {
		c := fiveRegions(t, localcluster.Config{Binary: program})
		dsn := c.Nodes[0].DSN()
		createLedger(t, dsn)
		l = startLoad(t, c.Nodes, payment)
		archive := func(n *localcluster.Node) *proc.Process {
			cmd := exec.Command(program, "archive", place, "--insecure", "--host", n.Listen.String(),
				"--fallback", c.Nodes[1].Listen.String())
			cmd.Stderr = os.Stderr
			p, err := proc.Start(cmd)
			must(t, err)
			t.Cleanup(p.Kill)
			return p
		}
		covered := regexp.MustCompile(`any moment from .* to (.*)`)
		catchUp := func() time.Duration {
			now := time.Now()
			return await(t, func() error {
				list, _ := command(program, "backup", "list", place)
				if found := covered.FindAllStringSubmatch(list, -1); len(found) == 1 {
					if end, _ := time.Parse("2006-01-02 15:04:05.999Z", found[0][1]); end.After(now) {
						return nil
					}
				}
				return fmt.Errorf("the archive has not reached %v in one piece: %s", now, list)
			})
		}
		mark := func() {
			l.awaitCommits(t)
			from := time.Now()
			var lsn string
			await(t, func() (err error) {
				lsn, err = try(dsn, "SELECT pg_current_wal_lsn()")
				return err
			})
			moments = append(moments, moment{lsn, from, time.Now()})
		}
		first := archive(c.Nodes[3])
		catchUp()
		for range 3 {
			atMost(t, "the archive is behind by", catchUp(), 5*time.Second)
		}
		c.Nodes[3].Kill()
		mark()
		atMost(t, "after its node has died, it is behind by", catchUp(), 10*time.Second)
		first.Kill()
		mark()
		restart(t, c, c.Nodes[3])
		archive(c.Nodes[2])
		archive(c.Nodes[4])
		catchUp()
		c.Isolate(c.Nodes[2])
		mark()
		catchUp()
		c.Heal()
		for i, m := range moments {
			name := fmt.Sprint("before", i)
			operate(t, c, "restore", place, "--at", m.lsn, "--table", "accounts", "--as", name)
			const rows = "SELECT md5(string_agg(id || ':' || balance, ',' ORDER BY id)) FROM "
			expect(t, dsn, rows+name, ask(t, dsn+"&regionfast.as_of="+m.lsn, rows+"accounts"))
		}
	})
	for i, m := range moments {
		t.Run(fmt.Sprint("restore ", i+1), func(t *testing.T) {
			c := fiveRegions(t, localcluster.Config{Binary: program})
			if _, err := c.Operate(bounded(t), "restore", place, "--at", "2001-01-01 00:00:00Z"); err == nil {
				t.Fatal("a moment that the archive lacks was restored")
			}
			operate(t, c, "restore", place, "--at", m.lsn)
			l.checkLedger(t, c.Nodes[0].DSN(), m.from, m.to)
		})
	}
}
