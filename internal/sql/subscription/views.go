package subscription

import (
	"context"
	"maps"
	"slices"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Host is the session, as the views see it.
type Host interface{ Subscriptions() *Node }

// status is all that is stored of a subscription, at one moment.
type status struct {
	catalog.Meta
	def    definition
	at     position
	claim  claim // empty unless the worker is alive
	errors errorCounts
	copied int64 // rows, of the tables whose copy is unfinished
}

func (s *status) read(ctx context.Context, txn kv.Txn) error {
	k := keysOf(s.ID)
	err := read(ctx, txn, slot{k.definition(), &s.def}, slot{k.position(), &s.at}, slot{k.errors(), &s.errors},
		slot{k.claim(), &s.claim})
	if err != nil {
		return err
	}
	now, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return err
	} else if !s.def.Enabled || s.claim.lapsed(now) {
		s.claim = claim{}
	}
	s.copied, err = copiedRows(ctx, txn, k.copies())
	return err
}

// view registers a table that has rows for each subscription.
func view(schema, id catalog.ID, name string, columns []types.Field, rows func(*status, catalog.Scope) [][]types.Value) {
	catalog.RegisterVirtual(schema, id, name, columns, func(env *types.Env, emit func([]types.Value) error) error {
		scope := catalog.ViewerOf(env).Scope()
		txn := env.Session.(Host).Subscriptions().DB.Begin(kv.Options{})
		defer txn.Rollback()
		for _, meta := range all(scope.Snapshot) {
			s := &status{Meta: meta, def: definition{SynchronousCommit: "off"}}
			if err := s.read(env.Context, txn); err != nil {
				return err
			}
			for _, row := range rows(s, scope) {
				if err := emit(row); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func init() {
	view(catalog.PgCatalog, 6100, "pg_subscription", []types.Field{
		{Name: "oid", Type: types.Oid}, {Name: "subdbid", Type: types.Oid}, {Name: "subskiplsn", Type: types.LSN},
		{Name: "subname", Type: types.Name}, {Name: "subowner", Type: types.Oid}, {Name: "subenabled", Type: types.Bool},
		{Name: "subbinary", Type: types.Bool}, {Name: "substream", Type: types.Bool},
		{Name: "subtwophasestate", Type: types.QChar}, {Name: "subdisableonerr", Type: types.Bool},
		{Name: "subconninfo", Type: types.Text, Collation: types.CCollation}, {Name: "subslotname", Type: types.Name},
		{Name: "subsynccommit", Type: types.Text, Collation: types.CCollation},
		{Name: "subpublications", Type: types.Text.Array(), Collation: types.CCollation},
	}, (*status).definitionRows)
	view(catalog.PgCatalog, 6102, "pg_subscription_rel", []types.Field{
		{Name: "srsubid", Type: types.Oid}, {Name: "srrelid", Type: types.Oid}, {Name: "srsubstate", Type: types.QChar},
		{Name: "srsublsn", Type: types.LSN},
	}, (*status).memberRows)
	view(catalog.PgCatalog, catalog.InformationSchema-50, "pg_stat_subscription", []types.Field{
		{Name: "subid", Type: types.Oid}, {Name: "subname", Type: types.Name}, {Name: "pid", Type: types.Int4},
		{Name: "relid", Type: types.Oid}, {Name: "received_lsn", Type: types.LSN},
		{Name: "last_msg_send_time", Type: types.Timestamptz}, {Name: "last_msg_receipt_time", Type: types.Timestamptz},
		{Name: "latest_end_lsn", Type: types.LSN}, {Name: "latest_end_time", Type: types.Timestamptz},
	}, (*status).workerRows)
	view(catalog.PgCatalog, catalog.InformationSchema-51, "pg_stat_subscription_stats", []types.Field{
		{Name: "subid", Type: types.Oid}, {Name: "subname", Type: types.Name},
		{Name: "apply_error_count", Type: types.Int8}, {Name: "sync_error_count", Type: types.Int8},
		{Name: "stats_reset", Type: types.Timestamptz},
	}, (*status).errorRows)
	view(catalog.RegionfastSchema, catalog.RegionfastSchema+70, "subscriptions", []types.Field{
		{Name: "subid", Type: types.Oid}, {Name: "subname", Type: types.Name}, {Name: "node_id", Type: types.Int8},
		{Name: "rows_copied", Type: types.Int8}, {Name: "last_error", Type: types.Text},
		{Name: "last_error_at", Type: types.Timestamptz},
	}, (*status).progressRows)
}

func when(present bool, v types.Value) types.Value {
	if present {
		return v
	}
	return types.Null
}

func idValue(id uint32) types.Value     { return when(id != 0, types.NewInt(int64(id))) }
func lsnValue(at lsn) types.Value       { return when(at != 0, types.NewInt(int64(at))) }
func timeValue(t time.Time) types.Value { return when(t.Unix() > 0, types.NewTimestamptz(t)) }

// forSuperusers hides a text from all other roles.
func forSuperusers(scope catalog.Scope, text string) types.Value {
	role := catalog.Get[*catalog.Role](scope.Snapshot, scope.UserID)
	return when(role != nil && role.Superuser, types.NewString(text))
}

func (s *status) definitionRows(scope catalog.Scope) [][]types.Value {
	var publications []types.Value
	for _, name := range s.def.Publications {
		publications = append(publications, types.NewString(name))
	}
	if publications == nil { // a backup has only the name, and pg_dump writes no valid statement without a publication
		publications = append(publications, types.NewString("not_in_the_backup"))
	}
	return [][]types.Value{{
		idValue(s.ID), idValue(s.Parent), types.NewInt(int64(s.def.Skip)), types.NewString(s.Name), idValue(s.OwnerID()),
		types.NewBool(s.def.Enabled), types.NewBool(false), types.NewBool(false), types.NewString("d"),
		types.NewBool(s.def.DisableOnError), forSuperusers(scope, s.def.Connection),
		when(s.def.Slot != "", types.NewString(s.def.Slot)), types.NewString(s.def.SynchronousCommit),
		types.NewList(publications),
	}}
}

func (s *status) memberRows(scope catalog.Scope) (rows [][]types.Value) {
	for _, id := range slices.Sorted(maps.Keys(s.def.Tables)) {
		m := s.def.Tables[id]
		if m.State == stateCopied && s.at.LSN >= m.Since && s.at.Partial == 0 {
			m.State = stateReady
		} else if m.State == stateCopying {
			m.Since = 0
		}
		if s.Parent == scope.DatabaseID && catalog.Get[*catalog.Table](scope.Snapshot, id) != nil {
			rows = append(rows, []types.Value{idValue(s.ID), idValue(id), types.NewString(m.State), lsnValue(m.Since)})
		}
	}
	return rows
}

func (s *status) workerRows(catalog.Scope) [][]types.Value {
	running := s.claim.PID != 0
	return [][]types.Value{{
		idValue(s.ID), types.NewString(s.Name), idValue(s.claim.PID), types.Null,
		when(running, lsnValue(max(s.claim.Received, s.at.LSN))), timeValue(s.claim.Sent), timeValue(s.claim.Heard),
		when(running, lsnValue(s.at.LSN)), when(running, timeValue(time.UnixMicro(s.at.At))),
	}}
}

func (s *status) errorRows(catalog.Scope) [][]types.Value {
	return [][]types.Value{{
		idValue(s.ID), types.NewString(s.Name), types.NewInt(s.errors.Apply), types.NewInt(s.errors.Sync),
		timeValue(s.errors.Reset),
	}}
}

func (s *status) progressRows(scope catalog.Scope) [][]types.Value {
	return [][]types.Value{{
		idValue(s.ID), types.NewString(s.Name), idValue(uint32(s.claim.Node)), types.NewInt(s.copied),
		when(s.errors.Last != "", forSuperusers(scope, s.errors.Last)), timeValue(s.errors.LastAt),
	}}
}

// ResetErrors forgets the errors of a subscription, or of all if id is zero.
func (n *Node) ResetErrors(ctx context.Context, snapshot *catalog.Snapshot, id catalog.ID) error {
	return kv.Update(ctx, n.DB, func(txn kv.Txn) error {
		for _, s := range all(snapshot) {
			if id == 0 || id == s.ID {
				put(txn, keysOf(s.ID).errors(), errorCounts{Reset: time.Now()})
			}
		}
		return nil
	})
}
