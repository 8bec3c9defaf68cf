package session

import (
	"context"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is the cluster's settings: ALTER SYSTEM, regionfast.settings, and the expiry of idempotency keys.

func init() {
	catalog.RegisterVirtual(catalog.RegionfastSchema, catalog.RegionfastSchema+6, "settings", []types.Field{
		{Name: "name", Type: types.Text}, {Name: "setting", Type: types.Text}, {Name: "default_setting", Type: types.Text}, {Name: "description", Type: types.Text},
	}, settingRows)
}

func settingRows(env *types.Env, emit func([]types.Value) error) error {
	session := env.Session.(*Session)
	text := types.NewString
	texts, err := session.clusterSettings()
	for i := 0; i < len(texts) && err == nil; i++ {
		s := &settings.ClusterSettings[i]
		err = emit([]types.Value{text(s.Name), text(texts[i]), text(s.Default), text(s.Description)})
	}
	for i := 0; i < len(settings.Switches) && err == nil; i++ {
		s := settings.Switches[i]
		value := settings.OnOff(session.pin.Snapshot().Switched(s.Name))
		err = emit([]types.Value{text(s.Name), text(value), text("off"), text(s.Description)})
	}
	return err
}

func (s *Session) clusterSettings() ([]string, error) {
	txn := s.engine.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	_, texts, err := settings.ReadCluster(s.env.Context, txn)
	return texts, err
}

func (s *Session) alterSystem(n *pg.VariableSetStmt, at *step) (err error) {
	if err := s.freshCatalog(); err != nil {
		return err
	} else if err := access.CheckSuperuser(s.login.role(), "change the cluster's settings"); err != nil {
		return err
	} else if err := s.outsideBlock(at, "ALTER SYSTEM"); err != nil {
		return err
	} else if err := s.mayWrite("ALTER SYSTEM"); err != nil {
		return err
	}
	if settings.IsSwitch(n.Name) {
		return s.setSwitch(n)
	}
	if _, forSessions := s.initial.Get(n.Name); forSessions {
		return s.setForAllRoles(n)
	}
	changed := settings.ClusterSettings
	var value []byte
	if setting := settings.FindCluster(n.Name); setting != nil {
		changed = []settings.ClusterSetting{*setting}
	} else if n.Kind != pg.VariableSetKind_VAR_RESET_ALL {
		return sqlerr.New(sqlerr.UndefinedObject, "%q is not a setting of the cluster", n.Name).WithHint("See the view regionfast.settings.")
	}
	if n.Kind == pg.VariableSetKind_VAR_SET_VALUE {
		text, err := settings.Text(n.Name, n.Args)
		if err != nil {
			return err
		} else if err := changed[0].Check(text); err != nil {
			return err
		}
		value = []byte(text)
	}
	s.txn.queried = true
	s.txn.wrote = true
	for _, setting := range changed {
		s.Txn().Put(setting.Key(), value)
		s.engine.config.Log.Info("a transaction is changing a setting", "user", s.login.user, "setting", setting.Name, "to", string(value))
	}
	s.auditor.auditChange(s.pin.Snapshot(), audit.Setting, "ALTER SYSTEM", n.Name)
	if n.Kind == pg.VariableSetKind_VAR_RESET_ALL {
		return s.resetCatalogSettings(n)
	}
	return nil
}

func (s *Session) setForAllRoles(n *pg.VariableSetStmt) error {
	return s.login.changeAccess(&pg.Node{Node: &pg.Node_AlterRoleSetStmt{AlterRoleSetStmt: &pg.AlterRoleSetStmt{Setstmt: n}}})
}

// resetCatalogSettings is the part of RESET ALL that changes the catalog, if anything there has been set.
func (s *Session) resetCatalogSettings(n *pg.VariableSetStmt) (err error) {
	everybody := catalog.Get[*catalog.Role](s.pin.Snapshot(), catalog.Everybody)
	if len(everybody.Settings) > 0 {
		err = s.setForAllRoles(n)
	}
	for i := 0; i < len(everybody.Switches) && err == nil; i++ {
		err = s.setSwitch(&pg.VariableSetStmt{Kind: pg.VariableSetKind_VAR_RESET, Name: everybody.Switches[i]})
	}
	return err
}

func (s *Session) setSwitch(n *pg.VariableSetStmt) error {
	name := settings.Fold(n.Name)
	on := false
	if n.Kind == pg.VariableSetKind_VAR_SET_VALUE {
		text, err := settings.Text(name, n.Args)
		if err != nil {
			return err
		}
		if on, err = settings.Bool(name, text); err != nil {
			return err
		}
	}
	if on && name == catalog.AuditSwitch {
		span := catalog.AuditLog.Span()
		if err := s.engine.config.Cluster.Split(s.env.Context, []base.Key{span.Start, span.End}); err != nil {
			return err
		}
	}
	return s.schema.changeCatalog("ALTER SYSTEM", func() error {
		before := s.pin.Snapshot()
		s.pin.Change(before.WithSwitch(name, on))
		s.auditor.auditChange(before, audit.Setting, "ALTER SYSTEM", name)
		return nil
	})
}

// expiryRows is how many keys one transaction looks at.
const expiryRows = 4096

// ExpireKeys deletes the idempotency keys of a span that are older than keepFor. It takes their age from a
// retention.Stopwatch: neither a wrong wall clock nor a jump of the cluster's time may make a retry commit twice.
func (e *Engine) ExpireKeys(ctx context.Context, span base.Span, keepFor time.Duration) error {
	limit, err := kv.View(e.config.DB, func(txn kv.Txn) (base.Timestamp, error) {
		return retention.OlderThan(ctx, txn, keepFor)
	})
	if err != nil || limit == 0 {
		return err
	}
	for rest := span.Intersect(catalog.IdempotencyKeys.Span()); !rest.Empty(); {
		start := time.Now()
		// The scan is apart from the deleting, or every new key among the old would be a conflict.
		scan := e.config.DB.Begin(kv.Options{})
		rows, after, err := scan.Scan(ctx, rest, expiryRows, false)
		scan.Rollback()
		if err == nil {
			err = e.deleteOlder(ctx, rows, limit)
		}
		if err == nil {
			err = sleep.For(ctx, min(time.Since(start), 100*time.Millisecond))
		}
		rest = after
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) deleteOlder(ctx context.Context, rows []kv.Pair, limit base.Timestamp) error {
	var ops []kv.Op
	for _, row := range rows {
		if row.Written < limit {
			ops = append(ops, kv.Op{Kind: kv.Get, Key: row.Key})
		}
	}
	if ops == nil {
		return nil
	}
	txn := e.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	if err := txn.Do(ctx, ops); err != nil { // read again: a key may have been deleted and used anew
		return err
	}
	for _, op := range ops {
		if op.Row != nil && op.Written < limit {
			txn.Put(op.Key, nil)
		}
	}
	return txn.Commit(ctx)
}
