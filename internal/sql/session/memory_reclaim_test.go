package session

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"regionfast/internal/kv"
)

// hoarder is a session that can be ended, as one with a connection can.
type hoarder struct {
	conn
	ended atomic.Bool
}

// hoard has a session run a statement, in which # is a number, so many times or until that fails.
func hoard(t *testing.T, e *Engine, user string, times int, statement string) *hoarder {
	h := &hoarder{conn: connectAs(t, e, user)}
	h.must("BEGIN")
	for i := range times {
		if strings.Contains(h.ask("%s", strings.ReplaceAll(statement, "#", fmt.Sprint(i))), "ERROR") {
			break
		}
	}
	h.OnTerminate(sync.OnceFunc(func() {
		h.ended.Store(true)
		h.Close()
	}))
	return h
}

const (
	hoardInCursor  = "SAVEPOINT s; DECLARE c# CURSOR FOR SELECT repeat('x', 1000000), pg_sleep(0); MOVE c#"
	largeStatement = "SELECT length(repeat('x', 4000000))"
)

func TestOneSessionCannotTakeAllTheMemoryForStatements(t *testing.T) {
	prepare := "PREPARE p# AS SELECT #, greatest(" + listOf(1000, "1", ",") + ")"
	for _, statement := range []string{hoardInCursor, prepare} {
		for _, user := range []string{"admin", "app", "hog"} {
			admin, _ := open(t, "CREATE USER hog; CREATE USER app")
			hog := hoard(t, admin.engine, "hog", 200, statement)
			connectAs(t, admin.engine, user).must(largeStatement)
			if !hog.ended.Load() || hog.Evicted() == nil {
				t.Errorf("%.20s: the session that held the memory was not ended for %s", statement, user)
			}
		}
	}
}

func TestOneRoleCannotTakeAllTheMemoryForStatements(t *testing.T) {
	admin, _ := open(t, "CREATE USER hog; CREATE USER app")
	var hogs []*hoarder
	for range 40 {
		hogs = append(hogs, hoard(t, admin.engine, "hog", 1, hoardInCursor))
	}
	connectAs(t, admin.engine, "hog").expect(largeStatement, "ERROR 53200") // its sessions are all alike
	connectAs(t, admin.engine, "app").must(largeStatement)
	ended := 0
	for _, hog := range hogs {
		if hog.ended.Load() {
			ended++
		}
	}
	if ended == 0 || ended > 10 {
		t.Errorf("%d sessions were ended to make room for 4 MB", ended)
	}
}

func TestAnOrdinaryRoleCannotStopASuperuserForItsMemory(t *testing.T) {
	admin, _ := open(t, "CREATE USER app")
	superuser := hoard(t, admin.engine, "admin", 200, hoardInCursor)
	connectAs(t, admin.engine, "app").expect(largeStatement, "ERROR 53200")
	if superuser.ended.Load() {
		t.Error("the superuser's session was ended")
	}
}

// holding is a database whose last transaction's Holder can be had.
type holding struct {
	kv.DB
	last kv.Holder
}

func (db *holding) Begin(options kv.Options) kv.FullTxn {
	if options.Holder != nil {
		db.last = options.Holder
	}
	return db.DB.Begin(options)
}

func TestOneSessionCannotTakeAllTheMemoryForTransactions(t *testing.T) {
	_, memory := open(t, "CREATE USER hog; CREATE USER app; CREATE TABLE t (); GRANT ALL ON t TO PUBLIC")
	db := &holding{DB: memory}
	e := newEngine(t, db, memory)
	const limit = 100 << 20
	hog := hoard(t, e, "hog", 1, "SELECT FROM t")
	db.last.Took(limit)
	connectAs(t, e, "app").must("SELECT FROM t")
	used := func() int64 {
		if hog.ended.Load() {
			return 0
		}
		return limit
	}
	if db.last.Reclaim(limit/2, limit, used) || !db.last.Reclaim(limit/10, limit, used) {
		t.Error("the session that held it all did not give way to one that needed a tenth, and only to that")
	}
}

func TestASessionGivesWayWhenALeaseholderAsks(t *testing.T) {
	_, memory := open(t, "CREATE USER hog; CREATE TABLE t (); GRANT ALL ON t TO PUBLIC")
	db := &holding{DB: memory}
	e := newEngine(t, db, memory)
	connectAs(t, e, "admin").must("SELECT FROM t")
	admin := db.last.Party()
	hog := hoard(t, e, "hog", 1, "SELECT FROM t")
	if party := db.last.Party(); !admin.MayStop(party) || party.MayStop(admin) {
		t.Errorf("admin locks as %v, and an ordinary role as %v", admin, party)
	}
	db.last.GiveWay()
	if !hog.ended.Load() || hog.Evicted() == nil {
		t.Error("the session goes on")
	}
}
