package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/server/backup"
)

func TestASmallClusterRestartsBesideASilentAddress(t *testing.T) {
	t.Parallel()
	n, silent := newTestNode(t, "a"), newTestNode(t, "b")
	n.start().awaitReady().stop()
	n.Join = []string{n.Listen, silent.Listen}
	n.start()
	ask := func() (refusal error) {
		eventually(t, func() error {
			_, refusal = n.query("SELECT 1")
			if refusal != nil && !strings.Contains(refusal.Error(), silent.Listen+" do not answer") {
				return errors.Join(errors.New("it neither serves nor names the address"), refusal)
			}
			return nil
		})
		return refusal
	}
	if ask() != nil {
		time.Sleep(3 * time.Second) // a short wait would be no bug
	}
	knownbug.Expect(t, "KB40", ask())
}

func TestARestoreToAMomentAfterALoadKeepsTheHomes(t *testing.T) {
	t.Parallel()
	source, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	for _, table := range []string{"loaded", "plain"} {
		source.run("CREATE TABLE "+table+" (id int PRIMARY KEY, v text)",
			"SELECT regionfast.split_at('"+table+"', 1000)", "SELECT regionfast.set_home('"+table+"', 1000, 2000, 'east')")
	}
	homed := func(n *testNode, table string) string {
		return n.value("SELECT (count(home_region) > 0)::text FROM regionfast.ranges WHERE table_name = '" + table + "'")
	}
	awaitHome := func(n *testNode, table string) {
		eventually(t, func() error {
			if homed(n, table) != "true" {
				return errors.New(table + " has no home")
			}
			return nil
		})
	}
	awaitHome(source, "loaded")
	awaitHome(source, "plain")
	source.archiveTo(a)
	source.awaitLog("the backup has finished")
	source.loadingConn().run("COPY loaded")
	awaitHome(source, "loaded")

	target := newTestNode(t, "east").start().awaitReady()
	_, err := awaitChain(t, a, source.moment()).Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	awaitHome(target, "plain")
	expectKnownAnswer(t, "TC3", homed(target, "loaded"), "true", "false")
}
