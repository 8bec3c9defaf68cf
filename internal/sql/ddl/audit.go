package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

// This file chooses the tables whose writes go to the audit log: see catalog.Table.Audited.

// auditParameter is a storage parameter of our own.
const auditParameter = "audit"

// setAudit obeys that parameter, if it is among some that have been checked.
func (d *change) setAudit(table catalog.ID, options []*pg.Node, reset bool) {
	for _, n := range options {
		if def := n.GetDefElem(); def.Defname == auditParameter {
			d.markAudited(table, !reset && must(settings.Bool(def.Defname, optionText(def.Arg))))
		}
	}
}

// securityLabel takes the form in which pg_dump writes that parameter.
func (d *change) securityLabel(s *pg.SecLabelStmt) {
	if s.Provider != "" && s.Provider != catalog.LabelProvider {
		fail(sqlerr.InvalidParameterValue, "security label provider %q is not loaded", s.Provider)
	}
	refuse(s.Objtype != pg.ObjectType_OBJECT_TABLE, "a security label on anything but a table")
	if s.Label != "" && s.Label != catalog.AuditLabel {
		fail(sqlerr.InvalidName, "'%s' is not a valid security label; the only one is '%s'", s.Label, catalog.AuditLabel)
	}
	table := d.findAs(plan.Strings(s.Object.GetList().GetItems()), s.Objtype)
	d.markAudited(table.ID, s.Label != "")
}

func (d *change) markAudited(table catalog.ID, on bool) {
	if !on && d.table(table).Audited { // or else an owner could write unseen
		check(access.CheckSuperuser(d.Role(), "stop the auditing of a table"))
	}
	d.edit(table, func(t *catalog.Table) { t.Audited = on })
	if on && !d.Scope().Switched(catalog.AuditSwitch) {
		d.Notice(sqlerr.New(sqlerr.SuccessfulCompletion, "the audit log is off, so nothing is logged yet").
			WithHint("Run ALTER SYSTEM SET regionfast.audit_log = on."))
	}
}

// isAudited reports whether a table has the mark, or is a part of one that has.
func (d *change) isAudited(t *catalog.Table) bool {
	return t.Audited || slices.ContainsFunc(d.Scope().Ancestors(t), func(above *catalog.Table) bool { return above.Audited })
}
