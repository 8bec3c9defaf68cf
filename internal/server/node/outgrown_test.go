package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/disk/raftlog"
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
		n.editLog(func(log *raftlog.Log) { histories[i] = log.Note("history") })
		folders = append(folders, n.Data)
	}
	putBack := snapshotOf(t, folders...)
	growTo(grownSize)
	nodes[0].expect("INSERT INTO t VALUES (2)", "")
	stopTogether(t, nodes...)

	putBack()
	startAll(nodes[:size])
	nodes[0].awaitReady().expect("INSERT INTO t VALUES (3)", "")
	for range 100 { // so that its log is the longer one
		nodes[0].expect("UPDATE t SET id = 3 WHERE id = 3", "")
	}
	stopTogether(t, nodes[:size]...)
	for i, n := range nodes[:size] { // a resumed process takes no new start
		n.editLog(func(log *raftlog.Log) { log.SetNote("history", histories[i]) })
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
