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
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is a session's side of the change feed (package feed): the commands of a replication connection.
// replication_slots.go has the functions and the views.

// replication is a session's part in change feeds and subscriptions.
type replication struct {
	s          *Session
	replicates bool        // the session takes the commands of the replication protocol too
	atClose    []func()    // each ends a temporary slot
	subscriber *subscriber // nil unless a subscription's worker has opened the session
}

func (e *Engine) feeds() feed.Source {
	return feed.Source{
		DB: e.config.DB, Cluster: e.config.Cluster, WallClock: e.config.WallClock, LargePage: &e.largePage,
		Issued: &e.issuedLSNs, Memos: e.config.Memos, Log: e.config.Log,
		Spill: e.config.Spilling.Folder, RunBytes: e.loadSizes.runBytes,
	}
}

// startReplication takes the value of the startup parameter "replication".
func (rp *replication) startReplication(value string) error {
	if value == "database" {
		rp.replicates = true
		return rp.s.login.permit(func() error { return mayReplicate(rp.s.login.role()) })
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
func (rp *replication) replicationStep(r *frontend.Request) bool {
	command, err := feed.ParseCommand(r.SQL)
	if command == nil && err == nil {
		return false
	}
	st := &statement{source: r.SQL, class: classOnlyOnce, command: command}
	rp.s.batch.addStep(step{kind: stepSimple, request: r, statement: st, err: err, alone: true})
	return true
}

func (rp *replication) runReplicationCommand(c *feed.Command) (err error) {
	s := rp.s
	if err := rp.permitSlots(); err != nil {
		return err
	}
	switch c.Name {
	case feed.IdentifySystem:
		err = rp.identifySystem()
	case feed.CreateSlot:
		err = s.auditor.auditOperation(c.Name, c.Slot, func() error { return rp.createSlotCommand(c) })
	case feed.DropSlot:
		err = s.auditor.auditOperation(c.Name, c.Slot, func() error { return s.engine.feeds().DropSlot(s.presence.ctx, c.Slot, s.id, c.Wait) })
	case feed.StartReplication:
		s.auditor.auditAside(audit.Operator, c.Name, c.Slot) // to hang up is the usual way to end it, and no failure
		err = rp.streamChanges(c)
	}
	if err == nil {
		s.portals.complete(c.Name)
	}
	return err
}

// permitSlots comes before anything that acts on a slot, which takes effect at once and is not part of the transaction.
func (rp *replication) permitSlots() error {
	s := rp.s
	if err := s.freshCatalog(); err != nil {
		return err
	}
	if err := s.login.permit(func() error { return mayReplicate(s.login.role()) }); err != nil {
		return err
	}
	return s.cannotRepeat()
}

func (rp *replication) sendOneRow(columns []exec.Output, values ...types.Value) {
	rp.s.portals.sendColumns(columns, nil)
	_ = rp.s.portals.sendDataRow(columns, nil, values) // only a row or an array can fail to be printed
}

func (rp *replication) identifySystem() error {
	now, err := rp.currentLSN(nil)
	if err != nil {
		return err
	}
	id, _ := strconv.ParseUint(rp.s.engine.config.ClusterID, 16, 64)
	columns := textColumns("systemid", "timeline", "xlogpos", "dbname")
	columns[1].Type = types.Int4
	rp.sendOneRow(columns, types.NewString(fmt.Sprint(id)), types.NewInt(1),
		types.NewString(types.LSN.Format(nil, now)), rp.databaseName(rp.s.database))
	return nil
}

func (rp *replication) databaseName(id catalog.ID) types.Value {
	if database := catalog.Get[*catalog.Database](rp.s.pin.Snapshot(), id); database != nil {
		return types.NewString(database.Name)
	}
	return types.Null
}

func (rp *replication) createSlotCommand(c *feed.Command) error {
	if c.Snapshot == "use" && (!rp.s.txn.explicit || rp.s.txn.queried) {
		return sqlerr.New(sqlerr.ActiveSQLTransaction,
			"CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be the first command of a transaction")
	}
	slot, err := rp.createSlot(c.Slot, c.Plugin, c.Temporary)
	if err != nil {
		return err
	}
	snapshot := types.Null
	switch c.Snapshot {
	case "export":
		snapshot = types.NewString(snapshotName(slot.Confirmed))
	case "use":
		err = rp.s.importSnapshot(snapshotName(slot.Confirmed))
	}
	if err == nil {
		rp.sendOneRow(textColumns("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
			types.NewString(slot.Name), types.NewString(feed.FormatLSN(slot.Confirmed)), snapshot, types.NewString(slot.Plugin))
	}
	return err
}

func (rp *replication) createSlot(name, plugin string, temporary bool) (*feed.Slot, error) {
	s := rp.s
	wanted := feed.Slot{Name: name, Database: s.database, Plugin: plugin}
	if temporary {
		wanted.Owner = s.id
	}
	source := s.engine.feeds()
	source.DB = announcing{source.DB, s.engine.lease}
	slot, err := source.CreateSlot(s.env.Context, wanted)
	if err == nil && temporary {
		life, end := context.WithCancel(s.engine.background)
		rp.atClose = append(rp.atClose, end)
		go s.engine.feeds().KeepTemporary(life, slot)
	}
	return slot, err
}

func (rp *replication) streamChanges(c *feed.Command) error {
	s := rp.s
	conn, ok := s.client.(feed.Conn)
	if !ok || s.txn.explicit {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "START_REPLICATION cannot run inside a transaction block")
	}
	request := &feed.Request{
		Slot: c.Slot, From: c.From, Options: c.Options,
		Session: s.id, Database: s.database, Catalog: s.pin.Committed(), Env: &s.env,
		Permitted: func() error {
			return mayReplicate(catalog.Get[*catalog.Role](s.engine.catalog.Current().Snapshot, s.login.loginRole))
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
	s.presence.publish(nil)
	err := s.engine.feeds().Stream(s.presence.ctx, request, conn)
	if errors.Is(err, feed.ErrBroken) {
		s.batch.noteLost(sqlerr.From(err))
	} else if err == nil {
		s.client.CopyDone()
		s.portals.complete("COPY 0")
	}
	return err
}
