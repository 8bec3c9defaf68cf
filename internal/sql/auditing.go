package sql

import (
	"strings"

	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
)

// This file is what sessions tell the audit log. See package audit.

// Audit logs something that belongs to no transaction, if the log is switched on.
func (e *Engine) Audit(entry audit.Entry) {
	if e.catalog.Current().Switched(catalog.AuditSwitch) {
		e.auditQueue.Add(e.stamp(entry))
	}
}

func (e *Engine) stamp(entry audit.Entry) audit.Entry {
	entry.Node = e.config.Node
	entry.At = e.config.WallClock()
	return entry
}

// auditEntry describes the statement that the client has sent.
func (s *Session) auditEntry(kind audit.Kind, command, detail string) audit.Entry {
	entry := audit.Entry{Kind: kind, Role: s.user, Client: s.origin.client, PID: s.id, Command: command, Detail: detail}
	if database := catalog.Get[*catalog.Database](s.pin.Snapshot().Unnoted(), s.database); database != nil {
		entry.Database = database.Name
	}
	p := s.current
	if p == nil || p.statement == nil || p.statement.secret {
		return s.engine.stamp(entry)
	}
	entry.Statement = strings.TrimSpace(p.statement.text)
	if kind == audit.Denied { // the values may not have been filled in
		return s.engine.stamp(entry)
	}
	for i, value := range p.values[:min(len(p.values), len(p.params))] {
		var text *string
		if !value.IsNull() {
			text = new(p.params[i].Format(&s.env, value))
		}
		entry.Parameters = append(entry.Parameters, text)
	}
	return s.engine.stamp(entry)
}

// auditAside logs what a statement has done, or tried, whether or not its transaction commits.
func (s *Session) auditAside(kind audit.Kind, command, detail string) {
	if s.engine.catalog.Current().Switched(catalog.AuditSwitch) {
		s.engine.auditQueue.Add(s.auditEntry(kind, command, detail))
	}
}

// auditDenial logs that a step was refused for want of a privilege, perhaps before its statement began to run.
func (s *Session) auditDenial(refusal *sqlerr.Error, at *step) {
	if !s.engine.catalog.Current().Switched(catalog.AuditSwitch) {
		return
	}
	entry := s.auditEntry(audit.Denied, "", refusal.Message)
	refused := at.statement
	if prepared := s.preparedNamed(at.request.Statement); at.request.Kind == Bind && prepared != nil {
		refused = prepared.statement
	}
	if entry.Statement == "" && refused != nil && !refused.secret {
		entry.Statement = strings.TrimSpace(refused.text)
	}
	s.engine.auditQueue.Add(entry)
}

// auditChange logs a change of the catalog in its own transaction. That includes the one which switches the log off.
func (s *Session) auditChange(before *catalog.Snapshot, kind audit.Kind, command, detail string) {
	if s.internal || !before.Switched(catalog.AuditSwitch) && !s.pin.Snapshot().Switched(catalog.AuditSwitch) {
		return
	}
	entry := s.auditEntry(kind, command, detail)
	if kind == audit.Privileges && strings.Contains(detail, "password") { // it may be an argument of a function
		entry.Statement = ""
		entry.Parameters = nil
	}
	audit.Put(s.Txn(), entry)
}

// AuditWrites implements exec.Session.
func (s *Session) AuditWrites(p *exec.Plan) {
	if s.internal { // a helper, whose work is part of a schema change
		return
	}
	for _, w := range p.Audited {
		audit.Put(s.Txn(), s.auditEntry(audit.Write, w.Command, w.Table))
	}
}
