package session

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
)

// This file is what sessions tell the audit log. See package audit.

// auditor writes a session's entries to the audit log.
type auditor struct {
	s             *Session
	audited       audited
	batchIsSecret bool // a routine of the running batch has come to a statement that sets a password
}

// Audit logs something that belongs to no transaction, if the log is switched on.
func (e *Engine) Audit(entry audit.Entry) {
	if e.catalog.Current().Switched(catalog.AuditSwitch) {
		e.auditQueue.Add(e.stamp(entry))
	}
}

// AuditFlushTimeout is short, as the cluster may have no majority.
const AuditFlushTimeout = 3 * time.Second

// FlushAuditLog is for a node that is about to stop.
func (e *Engine) FlushAuditLog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), AuditFlushTimeout)
	defer cancel()
	e.auditQueue.Flush(ctx, e.stamp)
}

// maxEarlyEntries bounds earlyEntries.
const maxEarlyEntries = 1024

// earlyEntries are those of operators' commands at a node that cannot know yet whether the log is on.
type earlyEntries struct {
	mu      sync.Mutex
	entries []audit.Entry
}

// AuditCommand is Audit for an operator's command, which a node obeys even before it has read the catalog. Until then
// the entry goes to the node's own log in any case, and waits for auditEarlyCommands.
func (e *Engine) AuditCommand(entry audit.Entry) {
	e.early.mu.Lock()
	defer e.early.mu.Unlock()
	if e.catalog.Current().ReadAt != 0 {
		e.Audit(entry)
		return
	}
	e.auditQueue.Print(&entry)
	if len(e.early.entries) < maxEarlyEntries {
		e.early.entries = append(e.early.entries, e.stamp(entry))
	}
}

// AuditRestore is AuditCommand for the end of a restore. Only the restored catalog can say that the log is on.
func (e *Engine) AuditRestore(ctx context.Context, entry audit.Entry) {
	if _, err := e.catalog.Reload(ctx); err != nil {
		e.auditQueue.Print(&entry)
	}
	e.AuditCommand(entry)
}

// auditEarlyCommands follows the first reading of the catalog.
func (e *Engine) auditEarlyCommands() {
	e.early.mu.Lock()
	defer e.early.mu.Unlock()
	if e.catalog.Current().Switched(catalog.AuditSwitch) {
		for _, entry := range e.early.entries {
			e.auditQueue.Add(entry)
		}
	}
	e.early.entries = nil
}

func (e *Engine) stamp(entry audit.Entry) audit.Entry {
	entry.Node = e.config.Node
	entry.At = e.config.WallClock()
	return entry
}

// audited is what the audit log needs to know of the statement that the client has sent.
type audited struct {
	masked, kept         *statement // see text and keptText
	maskedText, keptText string
	keys                 []base.Key    // of its entries so far
	parameterBytes       int           // in those
	caught               *sqlerr.Error // the first refusal that a routine has caught
	triedPassword        bool          // it has come to a statement that sets a password, perhaps in a routine
	setPassword          bool          // and that has succeeded, so none of its entries may have its text
	withholds            bool          // it has committed midway: see beforeCommitMidway
}

// An entry has all the parameters of its statement, up to maxParameterBytes. But a trigger may make an entry for each
// row of a batch, so once a statement's entries have that much together, those of its routines get fewParameterBytes.
const maxParameterBytes, fewParameterBytes = 8 << 20, 1 << 10

// maxRedacted bounds audited.keys, to under 1 MiB.
const maxRedacted = 16384

func (au *auditor) forgetStatement() { au.audited = audited{} }

// endBatch reports whether a routine of the batch has come to a statement that sets a password.
func (au *auditor) endBatch() (isSecret bool) {
	isSecret, au.batchIsSecret = au.batchIsSecret, false
	return isSecret
}

// noteCaught takes each error that a routine's handler catches.
func (au *auditor) noteCaught(e *sqlerr.Error) {
	if e.Code == sqlerr.InsufficientPrivilege && !e.Raised && au.audited.caught == nil {
		au.audited.caught = e
	}
}

// noteAccessChange comes before a routine's statement about roles or privileges.
func (au *auditor) noteAccessChange(n *pg.Node) {
	au.audited.triedPassword = au.audited.triedPassword || access.SetsPassword(n)
	au.batchIsSecret = au.batchIsSecret || au.audited.triedPassword
}

// entry describes the statement that the client has sent.
func (au *auditor) entry(kind audit.Kind, command, detail string) audit.Entry {
	s := au.s
	entry := audit.Entry{Kind: kind, Role: s.login.user, Client: s.origin.client, PID: s.id, Command: command, Detail: detail}
	if database := catalog.Get[*catalog.Database](s.pin.Snapshot().Unnoted(), s.database); database != nil {
		entry.Database = database.Name
	}
	if p := s.batch.current; p != nil && p.statement != nil && !au.audited.setPassword {
		entry.Statement = au.text(p.statement)
	}
	return s.engine.stamp(entry)
}

// text returns a statement as its entries show it. A body may spell out a password that it does not come to set.
func (au *auditor) text(st *statement) string {
	if st.node.GetDoStmt() == nil && st.node.GetCreateFunctionStmt() == nil {
		return strings.TrimSpace(st.text)
	}
	if au.audited.masked != st { // a loop may make many entries
		au.audited.masked = st
		au.audited.maskedText = strings.TrimSpace(parse.MaskPasswords(st.text))
	}
	return au.audited.maskedText
}

// keptText is text for an entry that is written before it is known whether the statement sets a password.
func (au *auditor) keptText(st *statement) string {
	if au.audited.kept != st {
		au.audited.kept = st
		au.audited.keptText = keptText(au.text(st), st.node)
	}
	return au.audited.keptText
}

// parameters returns about so many bytes of the parameters, and then says how many are left out.
func (au *auditor) parameters(room int) (list []*string) {
	const bytesOfEach = 8 // beside its text
	p := au.s.batch.current
	values := p.values[:min(len(p.values), len(p.params))]
	for i, value := range values {
		if room < 0 {
			return append(list, new(fmt.Sprintf("<%d more parameters are left out>", len(values)-i)))
		}
		var text *string
		bytes := bytesOfEach
		if !value.IsNull() {
			text = new(audit.Printable(p.params[i].Format(&au.s.env, value)))
			bytes += len(*text)
		}
		list = append(list, text)
		room -= bytes
		au.audited.parameterBytes += bytes
	}
	return list
}

// auditInTransaction writes an entry that commits with what it describes. own says that the client's statement itself
// has done that, and not a routine that it calls.
func (au *auditor) auditInTransaction(kind audit.Kind, command, detail string, own bool) {
	entry := au.entry(kind, command, detail)
	if entry.Statement == "" {
		audit.Put(au.s.Txn(), entry)
		return
	}
	switch {
	case au.audited.withholds && len(au.audited.keys) <= maxRedacted:
		entry.Statement = au.keptText(au.s.batch.current.statement)
	case own:
		entry.Parameters = au.parameters(maxParameterBytes)
	default:
		entry.Parameters = au.parametersForRoutine()
	}
	key := audit.Put(au.s.Txn(), entry)
	if len(au.audited.keys) <= maxRedacted {
		au.audited.keys = append(au.audited.keys, key)
	}
}

func (au *auditor) parametersForRoutine() []*string {
	return au.parameters(max(maxParameterBytes-au.audited.parameterBytes, fewParameterBytes))
}

// beforeCommitMidway comes before a procedure's COMMIT. An entry that has committed stays in the log's past and in the
// archive, and the procedure may yet set a password. So its entries have only keptText until afterStatement.
func (au *auditor) beforeCommitMidway() error {
	a, p := &au.audited, au.s.batch.current
	if a.withholds || a.setPassword || p == nil || len(a.keys) > maxRedacted { // with so many, it can set none
		return nil
	}
	a.withholds = true
	if len(a.keys) == 0 {
		return nil
	}
	return audit.Reword(au.s.env.Context, au.s.Txn(), a.keys, au.keptText(p.statement), nil)
}

// afterStatement follows a client's statement that has succeeded, and gives its entries what has been withheld.
func (au *auditor) afterStatement() error {
	a, p := &au.audited, au.s.batch.current
	if !a.withholds || a.triedPassword || len(a.keys) == 0 {
		return nil
	} else if len(p.values) == 0 && au.keptText(p.statement) == au.text(p.statement) {
		return nil
	}
	a.parameterBytes = 0
	return audit.Reword(au.s.env.Context, au.s.Txn(), a.keys, au.text(p.statement), au.parametersForRoutine)
}

// auditPassword follows the setting of a password. That may be in the text of the client's statement, or among its
// parameters, so those are left out of all its entries, the earlier ones too.
func (au *auditor) auditPassword() error {
	if len(au.audited.keys) > maxRedacted {
		return sqlerr.New(sqlerr.ProgramLimitExceeded,
			"a statement cannot set a password once it has made %d entries in the audit log", maxRedacted)
	}
	au.audited.setPassword = true
	return audit.Reword(au.s.env.Context, au.s.Txn(), au.audited.keys, "", nil)
}

// chargeOwnChange keeps a role from filling the log by changes that need no privilege, such as of its password or its
// defaults. Such an entry cannot be left out, so the change is refused.
func (au *auditor) chargeOwnChange(what string) error {
	if !au.s.schema.clientIsOrdinary() || !au.s.engine.catalog.Current().Switched(catalog.AuditSwitch) ||
		au.s.engine.auditQueue.Charge(au.likelyEntry(audit.Privileges, "ALTER ROLE")) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientResources, "the role has changed %s too often", what).
		WithHint("Try again in a few seconds.")
}

// likelyEntry returns an entry that is about as large as the statement's next, or larger.
func (au *auditor) likelyEntry(kind audit.Kind, command string) audit.Entry {
	defer func(bytes int) { au.audited.parameterBytes = bytes }(au.audited.parameterBytes)
	entry := au.entry(kind, command, au.s.login.user)
	if entry.Statement != "" {
		entry.Parameters = au.parameters(maxParameterBytes)
	}
	return entry
}

// isAuditedGuest reports whether the log is on, and the role neither owns nor may create anything permanent.
func (au *auditor) isAuditedGuest() bool {
	s := au.s
	if !s.engine.catalog.Current().Switched(catalog.AuditSwitch) || !s.schema.clientIsOrdinary() {
		return false
	}
	role := s.login.role()
	return role != nil && !role.CreateDB && !access.Migrates(s.pin.Snapshot().Unnoted(), role)
}

// onlyCounts reports whether a change has been counted in place of its entry, as a guest has used up its share.
func (au *auditor) onlyCounts(command string) bool {
	return !au.s.internal && au.isAuditedGuest() &&
		!au.s.engine.auditQueue.ChargeOrCount(au.likelyEntry(audit.Schema, command))
}

// namesOnlyTemporary reports whether all the tables that a statement names are temporary. The statement may be nil.
func (au *auditor) namesOnlyTemporary(n *pg.Node) bool {
	only := n != nil
	if only {
		parse.Each(n, func(name *pg.RangeVar) {
			t, _ := au.s.Scope().FindRelation(name.Schemaname, name.Relname)
			only = only && t != nil && au.s.schema.allTemporary(t)
		})
	}
	return only
}

// auditSchemaChange comes before the change. But for two commands, a guest's are to temporary objects or to nothing.
func (au *auditor) auditSchemaChange(command string, n *pg.Node) {
	mayBePermanent := (command == "TRUNCATE TABLE" || command == "CREATE TRIGGER") && !au.namesOnlyTemporary(n)
	if mayBePermanent || !au.onlyCounts(command) {
		au.auditChange(au.s.pin.Snapshot(), audit.Schema, command, "")
	}
}

// auditAside logs what a statement has done, or tried, whether or not its transaction commits.
func (au *auditor) auditAside(kind audit.Kind, command, detail string) {
	if au.s.engine.catalog.Current().Switched(catalog.AuditSwitch) {
		entry := au.entry(kind, command, detail)
		if entry.Statement != "" {
			entry.Statement = au.keptText(au.s.batch.current.statement)
		}
		au.s.engine.auditQueue.Add(entry)
	}
}

// auditOperation logs an operator's work before it begins, and again if it fails.
func (au *auditor) auditOperation(command, detail string, work func() error) error {
	au.auditAside(audit.Operator, command, detail)
	err := work()
	if err != nil {
		au.auditAside(audit.Operator, command, detail+" failed: "+err.Error())
	}
	return err
}

// auditDenial logs that a step was refused for want of a privilege, perhaps before its statement began to run.
func (au *auditor) auditDenial(refusal *sqlerr.Error) {
	if !au.s.engine.catalog.Current().Switched(catalog.AuditSwitch) {
		return
	}
	entry := au.entry(audit.Denied, "", refusal.Message)
	entry.Statement = ""
	refused := au.s.runner.refusedStatement()
	if refused != nil && !access.SetsPassword(refused.node) && !au.audited.triedPassword {
		entry.Statement = au.keptText(refused)
	}
	au.s.engine.auditQueue.Add(entry)
}

// auditChange logs a change of the catalog in its own transaction. That includes the one which switches the log off.
func (au *auditor) auditChange(before *catalog.Snapshot, kind audit.Kind, command, detail string) {
	if au.s.internal || !before.Switched(catalog.AuditSwitch) && !au.s.pin.Snapshot().Switched(catalog.AuditSwitch) {
		return
	}
	au.auditInTransaction(kind, command, detail, false)
}

// auditTakeover logs that a change of a table has failed at the node which took it over. The entry commits with the
// change's removal.
func (au *auditor) auditTakeover(id catalog.ID) {
	in := au.s.pin.Snapshot()
	if table := catalog.Get[*catalog.Table](in, id); table != nil && in.Switched(catalog.AuditSwitch) {
		name := catalog.Get[*catalog.Schema](in, table.Parent).Name + "." + table.Name
		audit.Put(au.s.Txn(), au.entry(audit.Schema, stepTag, "it failed after it had begun, and was taken over: "+name))
	}
}

// AuditWrites implements exec.Session.
func (s *Session) AuditWrites(p *exec.Plan) {
	if s.internal { // a helper, whose work is part of a schema change
		return
	}
	for _, w := range p.Audited {
		if !w.Temporary || !s.auditor.onlyCounts(w.Command) {
			s.auditor.auditInTransaction(audit.Write, w.Command, w.Table, p == s.execution.plan)
		}
	}
}
