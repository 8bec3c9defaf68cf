package session

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/sqlerr"
)

// Placer implements placing.Host.
func (s *Session) Placer() *placing.Placer { return &s.placer }

// placeEnv is the session as its placer sees it. It implements placing.Env.
type placeEnv struct{ s *Session }

func (e placeEnv) Context() context.Context    { return e.s.env.Context }
func (e placeEnv) Scope() catalog.Scope        { return e.s.Scope() }
func (e placeEnv) Role() *catalog.Role         { return e.s.login.role() }
func (e placeEnv) FreshCatalog() error         { return e.s.freshCatalog() }
func (e placeEnv) ReadOnly() bool              { return e.s.txn.readOnly }
func (e placeEnv) Optimistic() bool            { return e.s.Optimistic() }
func (e placeEnv) Changer() ddl.Session        { return changer{e.s} }
func (e placeEnv) Notice(notice *sqlerr.Error) { e.s.Notice(notice) }

func (e placeEnv) Audited(command, detail string, work func() error) error {
	return e.s.auditor.auditOperation(command, detail, work)
}

// ratesTimeout is how long regionfast.ranges waits for a node that seems live. It allows for a new connection.
const ratesTimeout = time.Second

func (e placeEnv) RangeRates() map[base.NodeID]map[base.RangeID]float64 {
	ctx, cancel := context.WithTimeout(e.s.env.Context, ratesTimeout)
	defer cancel()
	reports, silent := e.s.presence.gatherReports(ctx, monitor.TopicRangeRates)
	rates := map[base.NodeID]map[base.RangeID]float64{}
	for _, report := range reports {
		if report.Node != 0 && !slices.Contains(silent, report.Node) {
			rates[report.Node] = report.RangeRates
		}
	}
	return rates
}

func (e placeEnv) MayUseTables() bool {
	plan := e.s.execution.plan
	return plan == nil || plan.Stored() || plan.Calls
}

func (e placeEnv) AsSchemaChange(command string, change func() error) error {
	return e.s.schema.asSchemaChange(command, change)
}

// haveRowsTimeout is several of the longest round trips. regionfast.ranges must answer when ranges do not.
const haveRowsTimeout = time.Second

func (e placeEnv) HaveRows(keys []base.Key) map[base.Key]bool {
	s := e.s
	ctx, cancel := context.WithTimeout(s.env.Context, haveRowsTimeout)
	defer cancel()
	txn := s.engine.config.DB.Begin(kv.Options{MaxStaleness: time.Minute, NotBefore: s.pin.Committed().Version()})
	defer txn.Rollback()
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: kv.Get, Key: key}
	}
	if txn.Do(ctx, ops) != nil {
		return nil
	}
	found := map[base.Key]bool{}
	for _, op := range ops {
		found[op.Key] = op.Row != nil
	}
	return found
}
