package node

import (
	"errors"
	"os"
	"strings"
	"testing"

	"regionfast/internal/server/admin"
)

func TestAClusterWhoseNodesAllChangeTheirAddressesStarts(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().awaitSettled(3)
	nodes[0].expect("CREATE TABLE t AS SELECT 1 AS id", "")
	for _, n := range nodes {
		n.cancel()
	}
	var join []string
	for _, n := range nodes {
		ok(t, n.exit())
		moved := newTestNode(t, n.Region)
		n.Listen, n.SQL, n.HTTP = moved.Listen, moved.SQL, moved.HTTP
		join = append(join, n.Listen)
	}
	for _, n := range nodes {
		n.Join = join
		n.start()
	}
	nodes[2].awaitReady().expect("SELECT id FROM t", "1")
	for _, n := range nodes {
		n.cancel()
	}
}

func TestAFounderThatReachesItselfUnderAnotherNameIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "a")
	n.Join = []string{strings.Replace(n.Listen, ":", ":0", 1)} // the same port, spelt otherwise
	n.start().awaitLog("waiting for 'regionfast init'")
	_, err := n.admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	n.awaitReady().expect("SELECT 1", "1")
}

func TestALoneFolderServesOnlyOnceItsSeedsHaveAnswered(t *testing.T) {
	t.Parallel()
	first, other := newTestNode(t, "a"), newTestNode(t, "b")
	first.start().awaitReady().stop()
	ok(t, os.RemoveAll(first.SyncStampDir))
	first.Join = []string{first.Listen, other.Listen}
	first.start()
	eventually(t, func() error {
		_, err := first.query("SELECT 1")
		if err == nil {
			t.Fatal("it serves from a folder that may be from before the cluster grew")
		} else if !strings.Contains(err.Error(), other.Listen+" do not answer") {
			return errors.Join(errors.New("it does not say whom it waits for"), err)
		}
		return nil
	})
	other.Join = first.Join
	other.start()
	first.awaitReady()
}
