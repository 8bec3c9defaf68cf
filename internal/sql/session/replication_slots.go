package session

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/feed"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/decimal"
)

// This file is the SQL functions and the views for replication slots and their positions.

func lsnValue(t base.Timestamp) types.Value { return types.NewInt(int64(t)) }

// currentLSN is above that of every transaction whose commit has been acknowledged, and below that of any that begins
// afterwards. Like a commit, it waits until the latter is sure.
func (rp *replication) currentLSN([]types.Value) (types.Value, error) {
	s := rp.s
	now, err := kv.ConfirmedNow(s.env.Context, s.engine.config.DB)
	if err != nil {
		return types.Null, err
	}
	lsn := kv.CeilTick(now)
	s.engine.issuedLSNs.Add(lsn)
	return lsnValue(lsn), s.engine.config.Cluster.AwaitPast(s.env.Context, lsn)
}

// slotFunction returns a function that acts on a slot, and returns its name and a position.
func slotFunction(
	name, position string, args []*types.Type, act func(*Session, []types.Value) (*feed.Slot, error),
) builtin.Func {
	columns := []types.Field{{Name: "slot_name", Type: types.Name}, {Name: position, Type: types.LSN}}
	rows := func(env *types.Env, args []types.Value) (builtin.Next, error) {
		s := env.Session.(*Session)
		if err := s.replication.permitSlots(); err != nil {
			return nil, err
		}
		var slot *feed.Slot
		err := s.auditor.auditOperation(name, args[0].Str(), func() (err error) {
			slot, err = act(s, args)
			return err
		})
		return func() (row []types.Value, _ error) {
			if slot != nil {
				row = []types.Value{types.NewString(slot.Name), lsnValue(slot.Confirmed)}
				slot = nil
			}
			return row, nil
		}, err
	}
	return builtin.Func{Name: name, Args: args, Volatility: builtin.Volatile, Columns: columns,
		Result: types.NewRecord(columns), Rows: rows}
}

func init() {
	create := func(s *Session, args []types.Value) (*feed.Slot, error) {
		return s.replication.createSlot(args[0].Str(), args[1].Str(), len(args) > 2 && args[2].Bool())
	}
	advance := func(s *Session, args []types.Value) (*feed.Slot, error) {
		return s.engine.feeds().AdvanceSlot(s.env.Context, args[0].Str(), s.id, base.Timestamp(args[1].Int()))
	}
	drop := func(s *Session, args []types.Value) (types.Value, error) {
		if err := s.replication.permitSlots(); err != nil {
			return void, err
		}
		return void, s.auditor.auditOperation("pg_drop_replication_slot", args[0].Str(), func() error {
			return s.engine.feeds().DropSlot(s.env.Context, args[0].Str(), s.id, false)
		})
	}
	difference := func(_ *Session, args []types.Value) (types.Value, error) {
		return types.NewNumeric(decimal.FromInt(args[0].Int() - args[1].Int())), nil
	}
	currentLSN := func(s *Session, args []types.Value) (types.Value, error) { return s.replication.currentLSN(args) }
	builtin.Register(
		slotFunction("pg_create_logical_replication_slot", "lsn", of(types.Name, types.Name), create),
		slotFunction("pg_create_logical_replication_slot", "lsn", of(types.Name, types.Name, types.Bool), create),
		slotFunction("pg_replication_slot_advance", "end_lsn", of(types.Name, types.LSN), advance),
		function("pg_drop_replication_slot", builtin.Volatile, types.Void, of(types.Name), drop),
		function("pg_wal_lsn_diff", builtin.Stable, types.Numeric, of(types.LSN, types.LSN), difference),
		function("-", builtin.Stable, types.Numeric, of(types.LSN, types.LSN), difference),
		function("txid_current", builtin.Volatile, types.Int8, nil, onDraws((*draws).transactionNumber)),
		function("pg_current_xact_id", builtin.Volatile, types.Xid8, nil, onDraws((*draws).transactionNumber)),
	)
	for _, name := range []string{"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn",
		"pg_last_wal_receive_lsn"} {
		builtin.Register(function(name, builtin.Volatile, types.LSN, nil, currentLSN))
	}
	catalog.RegisterVirtual(catalog.PgCatalog, catalog.InformationSchema-20, "pg_replication_slots", []types.Field{
		{Name: "slot_name", Type: types.Name}, {Name: "plugin", Type: types.Name},
		{Name: "slot_type", Type: types.Text},
		{Name: "datoid", Type: types.Oid}, {Name: "database", Type: types.Name}, {Name: "temporary", Type: types.Bool},
		{Name: "active", Type: types.Bool}, {Name: "active_pid", Type: types.Int4}, {Name: "xmin", Type: types.Xid},
		{Name: "catalog_xmin", Type: types.Xid}, {Name: "restart_lsn", Type: types.LSN},
		{Name: "confirmed_flush_lsn", Type: types.LSN}, {Name: "wal_status", Type: types.Text},
		{Name: "safe_wal_size", Type: types.Int8}, {Name: "two_phase", Type: types.Bool},
	}, slotRows)
	catalog.RegisterVirtual(catalog.RegionfastSchema, catalog.RegionfastSchema+40, "history_holds", []types.Field{
		{Name: "name", Type: types.Text}, {Name: "lsn", Type: types.LSN}, {Name: "seconds_behind", Type: types.Float8},
		{Name: "lapsed", Type: types.Bool},
	}, holdRows)
}

// holdRows lists the slots, archives, backups and long transactions, for each of which all nodes keep old versions.
func holdRows(env *types.Env, emit func([]types.Value) error) error {
	txn := env.Session.(*Session).engine.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	holds, err := retention.List(env.Context, txn, "")
	now, _ := txn.Observed()
	for i := 0; i < len(holds) && err == nil; i++ {
		h := holds[i]
		err = emit([]types.Value{types.NewString(h.Name), lsnValue(h.At), types.NewFloat(now.Sub(h.At).Seconds()),
			types.NewBool(h.Lapsed(now))})
	}
	return err
}

func slotRows(env *types.Env, emit func([]types.Value) error) error {
	s := env.Session.(*Session)
	slots, err := s.engine.feeds().Slots(env.Context)
	for i := 0; i < len(slots) && err == nil; i++ {
		slot := slots[i]
		user := types.Null
		if pid := max(slot.Reader, slot.Owner); pid != 0 {
			user = types.NewInt(int64(pid))
		}
		status := "reserved"
		if slot.Lost {
			status = "lost"
		}
		err = emit([]types.Value{
			types.NewString(slot.Name), types.NewString(slot.Plugin), types.NewString("logical"),
			types.NewInt(int64(slot.Database)), s.replication.databaseName(slot.Database), types.NewBool(slot.Owner != 0),
			types.NewBool(!user.IsNull()), user, types.Null, types.Null, lsnValue(slot.RestartLSN()),
			lsnValue(slot.Confirmed),
			types.NewString(status), types.Null, types.NewBool(false),
		})
	}
	return err
}
