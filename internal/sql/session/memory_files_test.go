package session

import (
	"testing"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/spill"
)

const (
	// Each of these puts a megabyte on the disk.
	hoardInFile = "SAVEPOINT s; DECLARE c# SCROLL CURSOR FOR SELECT repeat('x', 10000) FROM generate_series(1, 110); MOVE ALL c#"
	sortInFile  = `SELECT count(*) FROM (SELECT g, repeat('x', 1000) r FROM generate_series(1, 3000) g
		ORDER BY md5(g::text), r OFFSET 0) s`
)

// withRoomForFiles returns a node whose sorts and cursors spill beyond 256 KiB.
func withRoomForFiles(t *testing.T, room int64) *Engine {
	admin, _ := open(t, "CREATE USER hog; CREATE USER app")
	folder := &spill.Folder{Path: t.TempDir(), Room: func() int64 { return room }}
	admin.engine.config.Spilling = exec.Spilling{Folder: folder, WorkMemory: 256 << 10}
	return admin.engine
}

func TestOneRoleCannotTakeAllTheRoomForFiles(t *testing.T) {
	for _, user := range []string{"admin", "app"} {
		e := withRoomForFiles(t, 16<<20)
		hog := hoard(t, e, "hog", 30, hoardInFile)
		connectAs(t, e, user).expect(sortInFile, "3000; SELECT 1")
		if used := e.config.Spilling.Folder.Used(); !hog.ended.Load() || used != 0 {
			t.Errorf("after a sort by %s, the files take %d bytes", user, used)
		}
	}
}

func TestAnOrdinaryRoleCannotStopASuperuserForItsFiles(t *testing.T) {
	e := withRoomForFiles(t, 16<<20)
	hoard(t, e, "admin", 15, hoardInFile)
	connectAs(t, e, "app").expect(sortInFile, "ERROR 53100")
}

func TestOneRoleCannotTakeAllTheFilesForCursors(t *testing.T) {
	e := withRoomForFiles(t, 1<<30)
	e.config.Spilling.WorkMemory = 100
	e.budget.SetLimit(1 << 30)
	const small = "DECLARE c# SCROLL CURSOR FOR SELECT repeat('x', 100) FROM generate_series(1, 3); MOVE ALL c#"
	hoard(t, e, "hog", 140, small)
	if app := hoard(t, e, "app", 1, small); app.memory.holds.files.Used() == 0 {
		t.Error("another role's cursor got no file")
	}
}
