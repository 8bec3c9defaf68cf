package session

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/feed"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is a session's side of the change feed (package feed): the commands of a replication connection.
// replication_slots.go has the functions and the views.

func (e *Engine) feeds() feed.Source {
	return feed.Source{
		DB: e.config.DB, Cluster: e.config.Cluster, WallClock: e.config.WallClock, LargePage: &e.largePage,
		Issued: &e.issuedLSNs, Memos: e.config.Memos, Log: e.config.Log,
	}
}

// startReplication takes the value of the startup parameter "replication".
func (s *Session) startReplication(value string) error {
	if value == "database" {
		s.replicates = true
		return s.permit(func() error { return mayReplicate(s.role()) })
	}
	if physical, err := settings.Bool("replication", value); err != nil || !physical {
		return err
	}
	return feed.ErrPhysical
}

func mayReplicate(role *catalog.Role) error {
	if role != nil && (role.Superuser || role.Replication) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "must be superuser or replication role to use replication slots")
}

// replicationStep reports whether a Query is a command of the replication protocol, and if so adds its step.
func (s *Session) replicationStep(r *Request) bool {
	command, err := feed.ParseCommand(r.SQL)
	if command == nil && err == nil {
		return false
	}
	st := &statement{source: r.SQL, class: classOnlyOnce, command: command}
	s.steps = append(s.steps, step{kind: stepSimple, request: r, statement: st, err: err, alone: true})
	return true
}

func (s *Session) runReplicationCommand(c *feed.Command) (err error) {
	if err := s.permitSlots(); err != nil {
		return err
	}
	switch c.Name {
	case feed.IdentifySystem:
		err = s.identifySystem()
	case feed.CreateSlot:
		err = s.auditOperation(c.Name, c.Slot, func() error { return s.createSlotCommand(c) })
	case feed.DropSlot:
		err = s.auditOperation(c.Name, c.Slot, func() error { return s.engine.feeds().DropSlot(s.ctx, c.Slot, s.id, c.Wait) })
	case feed.StartReplication:
		s.auditAside(audit.Operator, c.Name, c.Slot) // to hang up is the usual way to end it, and no failure
		err = s.streamChanges(c)
	}
	if err == nil {
		s.complete(c.Name)
	}
	return err
}

// permitSlots comes before anything that acts on a slot, which takes effect at once and is not part of the transaction.
func (s *Session) permitSlots() error {
	if err := s.freshCatalog(); err != nil {
		return err
	}
	if err := s.permit(func() error { return mayReplicate(s.role()) }); err != nil {
		return err
	}
	return s.cannotRepeat()
}

func (s *Session) sendOneRow(columns []exec.Output, values ...types.Value) {
	s.sendColumns(columns, nil)
	_ = s.sendDataRow(columns, nil, values) // only a row or an array can fail to be printed
}

func (s *Session) identifySystem() error {
	now, err := s.currentLSN(nil)
	if err != nil {
		return err
	}
	id, _ := strconv.ParseUint(s.engine.config.ClusterID, 16, 64)
	columns := textColumns("systemid", "timeline", "xlogpos", "dbname")
	columns[1].Type = types.Int4
	s.sendOneRow(columns, types.NewString(fmt.Sprint(id)), types.NewInt(1),
		types.NewString(types.LSN.Format(nil, now)), s.databaseName(s.database))
	return nil
}

func (s *Session) databaseName(id catalog.ID) types.Value {
	if database := catalog.Get[*catalog.Database](s.pin.Snapshot(), id); database != nil {
		return types.NewString(database.Name)
	}
	return types.Null
}

func (s *Session) createSlotCommand(c *feed.Command) error {
	if c.Snapshot == "use" && (!s.txn.explicit || s.txn.queried) {
		return sqlerr.New(sqlerr.ActiveSQLTransaction,
			"CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be the first command of a transaction")
	}
	slot, err := s.createSlot(c.Slot, c.Plugin, c.Temporary)
	if err != nil {
		return err
	}
	snapshot := types.Null
	switch c.Snapshot {
	case "export":
		snapshot = types.NewString(snapshotName(slot.Confirmed))
	case "use":
		err = s.importSnapshot(snapshotName(slot.Confirmed))
	}
	if err == nil {
		s.sendOneRow(textColumns("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
			types.NewString(slot.Name), types.NewString(feed.FormatLSN(slot.Confirmed)), snapshot, types.NewString(slot.Plugin))
	}
	return err
}

func (s *Session) createSlot(name, plugin string, temporary bool) (*feed.Slot, error) {
	wanted := feed.Slot{Name: name, Database: s.database, Plugin: plugin}
	if temporary {
		wanted.Owner = s.id
	}
	source := s.engine.feeds()
	source.DB = announcing{source.DB, s.engine.lease}
	slot, err := source.CreateSlot(s.env.Context, wanted)
	if err == nil && temporary {
		life, end := context.WithCancel(s.engine.background)
		s.atClose = append(s.atClose, end)
		go s.engine.feeds().KeepTemporary(life, slot)
	}
	return slot, err
}

func (s *Session) streamChanges(c *feed.Command) error {
	conn, ok := s.client.(feed.Conn)
	if !ok || s.txn.explicit {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "START_REPLICATION cannot run inside a transaction block")
	}
	request := &feed.Request{
		Slot: c.Slot, From: c.From, Options: c.Options,
		Session: s.id, Database: s.database, Catalog: s.pin.Committed(), Env: &s.env,
		Permitted: func() error {
			return mayReplicate(catalog.Get[*catalog.Role](s.engine.catalog.Current().Snapshot, s.loginRole))
		},
	}
	scope := s.Scope()
	request.NamesIn = func(then *catalog.Snapshot) types.Names {
		scope.Snapshot = then
		return scope
	}
	defer func() { s.env.Names = names{s} }()
	if to := s.settings.current.Encoding; to != 0 {
		request.Convert = func(t *types.Type, data []byte, binary bool) ([]byte, error) {
			return convertValue(to.Encode, t, data, binary)
		}
	}
	s.rollback() // or online schema changes would wait for this session's transaction
	s.publish(nil)
	err := s.engine.feeds().Stream(s.ctx, request, conn)
	if errors.Is(err, feed.ErrBroken) {
		s.lost = sqlerr.From(err)
	} else if err == nil {
		s.client.CopyDone()
		s.complete("COPY 0")
	}
	return err
}
