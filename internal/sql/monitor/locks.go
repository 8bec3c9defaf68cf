package monitor

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/types"
)

// This file is pg_locks and pg_blocking_pids. They show the edges that each gateway keeps in order to find deadlocks.
// As in PostgreSQL, the locks on rows are not listed: a transaction holds a lock on its own id, and others wait for
// that.

func init() {
	catalog.RegisterVirtual(catalog.PgCatalog, catalog.InformationSchema-21, "pg_locks", []types.Field{
		{Name: "locktype", Type: types.Text}, {Name: "database", Type: types.Oid}, {Name: "relation", Type: types.Oid},
		{Name: "page", Type: types.Int4}, {Name: "tuple", Type: types.Int2}, {Name: "virtualxid", Type: types.Text},
		{Name: "transactionid", Type: types.Xid}, {Name: "classid", Type: types.Oid}, {Name: "objid", Type: types.Oid},
		{Name: "objsubid", Type: types.Int2}, {Name: "virtualtransaction", Type: types.Text},
		{Name: "pid", Type: types.Int4}, {Name: "mode", Type: types.Text}, {Name: "granted", Type: types.Bool},
		{Name: "fastpath", Type: types.Bool}, {Name: "waitstart", Type: types.Timestamptz},
		{Name: "row_key", Type: types.Text},
	}, lockRows)
	builtin.Register(builtin.Func{
		Name: "pg_blocking_pids", Args: []*types.Type{types.Int4}, Result: types.Int4.Array(),
		Volatility: builtin.Volatile, Eval: blockingPIDs,
	})
}

// tableLockModes names the modes of LOCK TABLE that take a lock, by the parser's numbers.
var tableLockModes = map[int32]string{
	ordering.ShareUpdateExclusive: "ShareUpdateExclusiveLock", 5: "ShareLock", 6: "ShareRowExclusiveLock",
	7: "ExclusiveLock", 8: "AccessExclusiveLock",
}

// lockPicture is the locks of the whole cluster.
type lockPicture struct {
	lockers  []kv.Locker
	advisory []ordering.AdvisoryHold
	share    budget.Share
}

// ForgetLocks ends the time for which one picture of the locks serves.
func (v *Viewer) ForgetLocks() {
	if v.lockPicture != nil {
		v.lockPicture.share.Release(v.account)
	}
	v.lockPicture = nil
}

// clusterLocks asks the nodes once for each statement, however many rows that calls pg_blocking_pids for.
func (v *Viewer) clusterLocks() (*lockPicture, error) {
	if v.lockPicture == nil {
		picture := new(lockPicture)
		for _, report := range v.Survey(TopicLocks) {
			picture.lockers = append(picture.lockers, report.Lockers...)
			picture.advisory = append(picture.advisory, report.Advisory...)
		}
		const bytesOfEach = 128 // with its key, or its usual one wait
		if err := picture.share.Cover(v.account, bytesOfEach*(len(picture.lockers)+len(picture.advisory))); err != nil {
			return nil, err
		}
		v.lockPicture = picture
	}
	return v.lockPicture, nil
}

func blockingPIDs(env *types.Env, args []types.Value) (types.Value, error) {
	picture, err := viewerOf(env).clusterLocks()
	if err != nil {
		return types.Null, err
	}
	var holders []base.TxnID
	lockers := picture.lockers
	for _, l := range lockers {
		if int64(l.Session) == args[0].Int() {
			for _, w := range l.Waits {
				holders = append(holders, w.Holders...)
			}
		}
	}
	var pids []types.Value
	for _, l := range lockers {
		if slices.Contains(holders, l.ID) {
			pids = append(pids, types.NewInt(int64(l.Session)))
		}
	}
	return types.NewList(pids), nil
}

// lockRow is a row of pg_locks. A zero field is NULL.
type lockRow struct {
	kind, mode, rowKey string
	database, relation catalog.ID
	txn                base.TxnID
	advisory           []int64 // classid, objid and objsubid
	pid                uint32
	granted            bool
}

func (r lockRow) values() []types.Value {
	null := types.Null
	xid := null
	if r.txn != (base.TxnID{}) {
		xid = types.NewInt(int64(uint32(xxhash.Sum64String(fmt.Sprint(r.txn)))))
	}
	object := []types.Value{null, null, null}
	for i, n := range r.advisory {
		object[i] = types.NewInt(n)
	}
	return []types.Value{
		types.NewString(r.kind), types.IntOrNull(int64(r.database)), types.IntOrNull(int64(r.relation)), null, null, null, xid,
		object[0], object[1], object[2], null, types.IntOrNull(int64(r.pid)), types.NewString(r.mode),
		types.NewBool(r.granted), types.NewBool(false), null, types.TextOrNull(r.rowKey),
	}
}

func advisoryRow(key base.Key, pid uint32, granted bool) (_ lockRow, ok bool) {
	database, numbers := catalog.ParseAdvisoryKey(key)
	row := lockRow{kind: "advisory", mode: "ExclusiveLock", database: database, pid: pid, granted: granted}
	if len(numbers) == 1 {
		row.advisory = []int64{int64(uint32(numbers[0] >> 32)), int64(uint32(numbers[0])), 1}
	} else if len(numbers) == 2 {
		row.advisory = []int64{int64(uint32(numbers[0])), int64(uint32(numbers[1])), 2}
	}
	return row, row.advisory != nil
}

func lockRows(env *types.Env, emit func([]types.Value) error) error {
	v := viewerOf(env)
	picture, err := v.clusterLocks()
	if err != nil {
		return err
	}
	var rows []lockRow
	for _, hold := range picture.advisory {
		if row, ok := advisoryRow(base.Key(hold.Key), hold.PID, true); ok {
			rows = append(rows, row)
		}
	}
	rows = append(rows, tableLockRows(v.pin.Snapshot().Unnoted(), picture.advisory)...)
	for _, l := range picture.lockers {
		if l.ID != (base.TxnID{}) {
			own := lockRow{kind: "transactionid", mode: "ExclusiveLock", txn: l.ID, pid: l.Session, granted: true}
			rows = append(rows, own)
		}
		for _, w := range l.Waits {
			rows = append(rows, v.waitRows(env, l.Session, w)...)
		}
	}
	for _, row := range rows {
		if err := emit(row.values()); err != nil {
			return err
		}
	}
	return nil
}

// tableLockRows lists the holds of LOCK TABLE, and the online schema changes that are under way. Applications look for
// the latter to learn whether an index is still being built. Those have no pid, since any node may take one over.
func tableLockRows(snapshot *catalog.Snapshot, holds []ordering.AdvisoryHold) (rows []lockRow) {
	add := func(id catalog.ID, mode int32, pid uint32) {
		row := lockRow{kind: "relation", mode: tableLockModes[mode], relation: id, pid: pid, granted: true}
		if t := catalog.Get[*catalog.Table](snapshot, id); t != nil {
			row.database = catalog.Get[*catalog.Schema](snapshot, t.Parent).Parent
		}
		rows = append(rows, row)
	}
	for _, hold := range holds {
		for _, mode := range hold.Modes {
			add(hold.Table, mode, hold.PID)
		}
	}
	for _, job := range ddl.Unfinished(snapshot) {
		add(job.Table, ordering.ShareUpdateExclusive, 0)
	}
	return rows
}

func (v *Viewer) waitRows(env *types.Env, pid uint32, w kv.LockWait) (rows []lockRow) {
	key := base.Key(w.Key)
	if row, ok := advisoryRow(key, pid, false); ok {
		return []lockRow{row}
	}
	snapshot := v.pin.Snapshot().Unnoted()
	if t := placing.TableOfKey(snapshot, key); t != nil {
		row := lockRow{kind: "tuple", mode: "ExclusiveLock", relation: t.ID, pid: pid, granted: true}
		row.database = catalog.Get[*catalog.Schema](snapshot, t.Parent).Parent
		if access.SeesKeys(snapshot, v.env.Role(), v.env.Database(), t) {
			row.rowKey = placing.ShowKey(env, t, key)
		}
		rows = append(rows, row)
	}
	for _, holder := range w.Holders {
		rows = append(rows, lockRow{kind: "transactionid", mode: "ShareLock", txn: holder, pid: pid})
	}
	return rows
}
