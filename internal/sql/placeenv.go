package sql

import (
	"context"

	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/sqlerr"
)

// Placer implements placing.Host.
func (s *Session) Placer() *placing.Placer { return &s.placer }

// placeEnv is the session as its placer sees it. It implements placing.Env.
type placeEnv struct{ s *Session }

func (e placeEnv) Context() context.Context     { return e.s.env.Context }
func (e placeEnv) Scope() catalog.Scope         { return e.s.Scope() }
func (e placeEnv) Role() *catalog.Role          { return e.s.role() }
func (e placeEnv) FreshCatalog() error          { return e.s.freshCatalog() }
func (e placeEnv) ReadOnly() bool               { return e.s.txn.readOnly }
func (e placeEnv) Optimistic() bool             { return e.s.Optimistic() }
func (e placeEnv) Changer() ddl.Session         { return changer{e.s} }
func (e placeEnv) Notice(notice *sqlerr.Error)  { e.s.Notice(notice) }
func (e placeEnv) Audit(command, detail string) { e.s.auditAside(audit.Operator, command, detail) }

func (e placeEnv) MayUseTables() bool {
	plan := e.s.execution.plan
	return plan == nil || plan.Stored() || plan.Calls
}

func (e placeEnv) AsSchemaChange(command string, change func() error) error {
	return e.s.asSchemaChange(command, change)
}
