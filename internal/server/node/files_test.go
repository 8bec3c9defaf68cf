package node

import (
	"context"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
)

// The limit is the whole process's, so this test must not run beside others.
func TestSessionsLeaveFilesForTheStore(t *testing.T) {
	const files = 256
	var limit syscall.Rlimit
	ok(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	restore := func() { ok(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }
	defer restore()
	ok(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	n := newTestNode(t, "").start().awaitReady()
	restore() // for the clients' ends

	for range files * 3 / 4 {
		conn, err := pgx.Connect(t.Context(), "postgres://admin@"+n.SQL+"/regionfast")
		if err != nil {
			fails(t, err, "53300")
			return
		}
		defer conn.Close(context.Background())
	}
	t.Error("the sessions have taken the store's files")
}
