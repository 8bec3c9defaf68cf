package node

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/server/backup"
)

// during returns options under which work is called once, when a stage has begun and has done some of its parts.
func during(stage string, parts int64, work func()) backup.Options {
	var once sync.Once
	return backup.Options{Workers: 1, ReplayBytes: 1000, Progress: func(at string, done, _ int64) {
		if at == stage && done >= parts {
			once.Do(work)
		}
	}}
}

func TestARestoreFailsIfAnotherHasLoadedTheBackupMeanwhile(t *testing.T) {
	t.Parallel()
	source, target, a := ledgerNode(t), newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	source.archiveTo(a)
	source.awaitLog("the backup has finished")
	source.run("UPDATE accounts SET balance = 1 WHERE id < 100")
	var segments int64 // that have the first update
	count := backup.Options{Progress: func(_ string, _, total int64) { segments = total }}
	ok(t, awaitChain(t, a, source.moment()).Verify(t.Context(), count))
	source.run("UPDATE accounts SET balance = 2 WHERE id > 2900")
	chain := awaitChain(t, a, source.moment())

	o := during("replaying the archive", segments, func() {
		// The second run dies once it has loaded the backup. If it were cancelled it might still send a claim, which
		// would fail the first run by chance.
		var second sync.WaitGroup
		client := target.backups()
		second.Go(func() {
			_, err := chain.Restore(t.Context(), client, during("replaying the archive", 0, runtime.Goexit))
			t.Errorf("the second run has returned: %v", err)
		})
		second.Wait()
	})
	_, err := chain.Restore(t.Context(), target.backups(), o)
	fails(t, err, "can be run again")
	_, err = chain.Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect(digest, source.value(digest))
}

func TestAnInterruptedRestoreGoesOnToALaterMoment(t *testing.T) {
	t.Parallel()
	source, target, a := ledgerNode(t), newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	source.run("CREATE TABLE doomed AS SELECT generate_series(1, 2000) AS n")
	source.archiveTo(a)
	source.awaitLog("the backup has finished")
	tooEarly := source.moment()
	source.run("INSERT INTO bare VALUES (50)")
	ctx, interrupt := context.WithCancel(t.Context())
	_, err := awaitChain(t, a, source.moment()).Restore(ctx, target.backups(),
		during("replaying the archive", 1, interrupt))
	fails(t, err, "can be run again")

	source.run("DELETE FROM bare WHERE id = 50; DROP TABLE doomed")
	_, err = backup.Take(t.Context(), source.backups(), a, nil, backup.Options{})
	ok(t, err)
	_, err = awaitChain(t, a, tooEarly).Restore(t.Context(), target.backups(), backup.Options{})
	fails(t, err, "finish restoring that")
	_, err = awaitChain(t, a, source.moment()).Restore(t.Context(), target.backups(), backup.Options{})
	ok(t, err)
	target.expect(digest, source.value(digest))

	// A backup has every row that a cluster holds, whether or not it is of a table.
	m, err := backup.Take(t.Context(), target.backups(), openArchive(t, t.TempDir()), nil, backup.Options{})
	ok(t, err)
	if rows, _ := m.Size(); rows > 7000 {
		t.Errorf("the restored cluster has %d rows, so the dropped table's are still there", rows)
	}
}

func TestNotificationsAreInNoBackup(t *testing.T) {
	t.Parallel()
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	_, err := n.connect("admin").Exec(t.Context(), "LISTEN paid")
	ok(t, err)
	_, err = backup.Take(t.Context(), n.backups(), a, nil, backup.Options{})
	ok(t, err)
	n.run("NOTIFY paid")
	m, err := backup.Take(t.Context(), n.backups(), a, chainOf(t, a, 0), backup.Options{})
	ok(t, err)
	for _, f := range m.Files {
		if base.Key(f.Last) >= kv.FirstTransientKey {
			t.Errorf("the incremental backup has the key %q", f.Last)
		}
	}
}
