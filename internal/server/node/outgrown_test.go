package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/disk/raftlog"
	"regionfast/internal/server/admin"
)

// editLog opens the log of a stopped node.
func (n *testNode) editLog(edit func(*raftlog.Log)) {
	folders, err := filepath.Glob(filepath.Join(n.Data, "n*", "log"))
	ok(n.t, err)
	log, err := raftlog.Open(raftlog.Options{FS: raftlog.Padded(vfs.Default), Dir: folders[0], Log: n.Log})
	ok(n.t, err)
	edit(log)
	_, err = log.Sync()
	ok(n.t, err)
	ok(n.t, log.Close())
}

// resumedAndRebooted grows a small cluster by some nodes, and gives it rows 1 and 2. The first nodes are left as if they
// had been resumed from snapshots from before that, had committed row 3, and had then been rebooted. All are stopped.
func resumedAndRebooted(t *testing.T, size, grownSize int) (nodes []*testNode) {
	growTo := func(size int) {
		for len(nodes) < size {
			n := newTestNode(t, string(rune('a'+len(nodes))))
			if len(nodes) > 0 {
				n.Join = []string{nodes[0].Listen}
			}
			nodes = append(nodes, n)
		}
		startAll(nodes)
		nodes[size-1].awaitReady()
		if nodes[0].awaitReady(); size > 2 {
			nodes[0].awaitSettled(size)
		}
	}
	growTo(size)
	nodes[0].expect("CREATE TABLE t AS SELECT 1 AS id", "")
	stopTogether(t, nodes...)
	var folders []string
	histories := make([][]byte, size)
	for i, n := range nodes {
		n.editLog(func(log *raftlog.Log) { histories[i] = log.Note("timelines") })
		folders = append(folders, n.Data)
	}
	putBack := snapshotOf(t, folders...)
	growTo(grownSize)
	for _, n := range nodes[:size] {
		n.awaitLog(fmt.Sprint("fewest_voters=", grownSize))
	}
	nodes[0].expect("INSERT INTO t VALUES (2)", "")
	stopTogether(t, nodes...)

	putBack()
	startAll(nodes[:size])
	nodes[0].awaitReady().expect("INSERT INTO t VALUES (3)", "")
	for range 100 { // so that its log is the longer one
		nodes[0].expect("UPDATE t SET id = 3 WHERE id = 3", "")
	}
	stopTogether(t, nodes[:size]...)
	for i, n := range nodes[:size] { // a resumed process takes no step of its timeline
		n.editLog(func(log *raftlog.Log) { log.SetNote("timelines", histories[i]) })
		ok(t, os.RemoveAll(n.SyncStampDir))
		n.Join = []string{nodes[grownSize-1].Listen}
	}
	return nodes
}

func startAll(nodes []*testNode) {
	for _, n := range nodes {
		n.start()
	}
}

func (n *testNode) outgrownFolder() string {
	folders, err := filepath.Glob(filepath.Join(n.Data, "outgrown-*"))
	if err != nil || len(folders) != 1 {
		n.t.Fatalf("it has set aside %v (%v)", folders, err)
	}
	return folders[0]
}

func TestAResumedFounderThatRestartsKeepsItsOwnRowsApart(t *testing.T) {
	t.Parallel()
	nodes := resumedAndRebooted(t, 1, 3)
	startAll(nodes)
	for _, n := range nodes {
		n.awaitReady().expect(allIDs, "{1,2}")
	}
	reader := newTestNode(t, "a")
	reader.Data = nodes[0].outgrownFolder()
	reader.start().awaitReady().expect(allIDs, "{1,3}")
	nodes[0].awaitSettled(len(nodes))
	stopTogether(t, append(nodes, reader)...)
}

func TestTwoResumedNodesThatRestartKeepTheirOwnRowsApart(t *testing.T) {
	t.Parallel()
	nodes := resumedAndRebooted(t, 2, 3)
	startAll(nodes)
	for _, n := range nodes {
		n.awaitReady().expect(allIDs, "{1,2}")
	}
	nodes[0].outgrownFolder()
	nodes[1].outgrownFolder()
	nodes[0].awaitSettled(len(nodes))
	stopTogether(t, nodes...)
}

func TestAResumedFounderCatchesUpFromItsOnlyPeer(t *testing.T) {
	t.Parallel()
	nodes := resumedAndRebooted(t, 1, 2)
	startAll(nodes)
	nodes[0].awaitReady().expect(allIDs, "{1,2}")
	stopTogether(t, nodes...)
}

func (n *testNode) awaitAllLive(nodes int) {
	eventually(n.t, func() error {
		r, err := n.admin().Status(n.t.Context(), admin.StatusRequest{})
		live := 0
		for _, region := range r.Regions {
			live += region.Live
		}
		if err == nil && live != nodes {
			err = fmt.Errorf("%s sees %d live nodes", n.ip, live)
		}
		return err
	})
}

func TestAnOldCopyKeepsTheRangesThatNoOtherNodeHasBeenGiven(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size int
		rate int64 // at which the nodes catch up until their folders are copied
	}{"of 1": {1, 0}, "of 2": {2, 0}, "of 2, before the second has the table": {2, 1 << 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			size := c.size
			var nodes []*testNode
			var folders []string
			add := func(rate int64) {
				n := newTestNode(t, string(rune('a'+len(nodes))))
				if n.CatchUpRate = rate; len(nodes) > 0 {
					n.Join = []string{nodes[0].Listen}
				}
				nodes = append(nodes, n.start().awaitReady())
			}
			add(0)
			if c.rate == 0 && size == 2 {
				add(0)
			}
			// Or the table is split off after the copy, and every range that the copy knows may be small enough to spread.
			nodes[0].run("CREATE TABLE t (id int PRIMARY KEY, filler text)", "SELECT regionfast.split_at('t', k) FROM unnest(ARRAY[1, 30001]) k",
				"INSERT INTO t SELECT id, md5(id::text) || md5((-id)::text) FROM generate_series(1, 30000) id")
			if c.rate > 0 {
				add(c.rate)
			}
			stopTogether(t, nodes...)
			for _, n := range nodes {
				folders = append(folders, n.Data)
				n.CatchUpRate = 0
			}
			putBack := snapshotOf(t, folders...)
			startAll(nodes)
			if c.rate > 0 {
				nodes[0].awaitLog("fewest_voters=2")
			}
			add(1 << 10)   // so that the table would take it a quarter of an hour
			if size == 2 { // a start makes sure that both are known to have heard of the third
				nodes[0].awaitAllLive(len(nodes))
				nodes[1].awaitAllLive(len(nodes))
				stopTogether(t, nodes...)
				startAll(nodes)
				nodes[size].awaitAllLive(len(nodes))
			}
			nodes[0].awaitReady().expect("DELETE FROM t WHERE id = 1", "")
			stopTogether(t, nodes...)

			putBack()
			for _, n := range nodes[:size] {
				n.Join = []string{nodes[size].Listen}
			}
			nodes[size].CatchUpRate = 0
			startAll(nodes)
			nodes[0].awaitLog("no other node had become a voter") // for it would answer with the deleted row
			nodes[size].awaitAllLive(len(nodes))
			if size == 1 { // nothing shows that it has not served, so a copy keeps all that it had
				reader := newTestNode(t, "a")
				reader.Data = nodes[0].outgrownFolder()
				reader.start().awaitReady().expect("SELECT count(*) FROM t", "30000")
				reader.stop()
			}
			ok(t, nodes[size].admin().Recover(t.Context()))
			for _, n := range nodes {
				n.awaitReady()
				eventually(t, func() error {
					count, err := n.query("SELECT count(*) FROM t WHERE id > 1")
					if err == nil && count != "29999" {
						t.Fatalf("%s of 29999 rows are left", count)
					}
					return err
				})
			}
			stopTogether(t, nodes...)
		})
	}
}

func TestAnOutgrownFolderCanBeReadBesideItsCluster(t *testing.T) {
	t.Parallel()
	nodes := resumedAndRebooted(t, 2, 3)
	startAll(nodes)
	for _, n := range nodes {
		n.awaitReady()
	}
	reader := newTestNode(t, "a")
	reader.Data = nodes[0].outgrownFolder()
	reader.startAndRecover()
	reader.awaitReady().expect(allIDs, "{1,3}")
	for _, n := range nodes {
		n.expect(allIDs, "{1,2}")
	}
	stopTogether(t, append(nodes, reader)...)
}
