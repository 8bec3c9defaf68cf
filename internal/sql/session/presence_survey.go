package session

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
)

// This file answers package monitor's surveys, and asks the other nodes on its behalf.

// Report answers for this node.
func (e *Engine) Report(topic monitor.Topic) monitor.Report {
	report := monitor.Report{Node: e.config.Node}
	switch topic {
	case monitor.TopicSessions:
		report.Sessions = e.Sessions()
		report.Lockers = slices.DeleteFunc(e.config.Cluster.Lockers(), func(l kv.Locker) bool { return l.Waits == nil })
	case monitor.TopicConnections:
		report.Connections = e.sessionList.counts()
	case monitor.TopicLocks:
		report.Lockers = e.config.Cluster.Lockers()
		report.Advisory = e.advisoryHolds()
	case monitor.TopicLongWaits:
		report.LongWaits = e.longWaits.All()
	case monitor.TopicStatements:
		report.Statements = e.usage.All()
	case monitor.TopicRangeRates:
		if rates := e.config.RangeRates; rates != nil {
			report.RangeRates = rates(context.Background()) // it bounds its own wait
		}
	case monitor.TopicRebuilds:
		e.reportOwnWork(&report)
	case monitor.TopicResetStatements:
		e.usage.Reset()
	case monitor.TopicTurnWanted, monitor.TopicTurnOverdue, monitor.TopicTurnToRevoke:
		e.recallTurn(topic)
	default:
		e.recallTurnOfRevoked(topic)
	}
	return report
}

func (e *Engine) advisoryHolds() (holds []ordering.AdvisoryHold) {
	for _, s := range e.sessionList.all() {
		holds = s.locks.AppendHolds(holds, s.id)
	}
	return holds
}

// gatherReports returns the reports of all live nodes, and which of those did not answer.
func (pr *presence) gatherReports(
	ctx context.Context, topic monitor.Topic,
) (reports []monitor.Report, silent []base.NodeID) {
	reports = []monitor.Report{pr.s.engine.Report(topic)}
	if peers := pr.s.engine.config.Peers; peers != nil {
		var theirs []monitor.Report
		theirs, silent = peers.Survey(ctx, topic)
		reports = append(reports, theirs...)
	}
	return reports, silent
}

// Viewer implements monitor.Host.
func (s *Session) Viewer() *monitor.Viewer { return &s.presence.viewer }

// viewEnv is the session as its viewer sees it. It implements monitor.Env.
type viewEnv struct{ s *Session }

func (e viewEnv) Role() *catalog.Role             { return e.s.login.role() }
func (e viewEnv) RoleID() catalog.ID              { return e.s.login.roleID() }
func (e viewEnv) Database() catalog.ID            { return e.s.database }
func (e viewEnv) Warn(format string, args ...any) { e.s.Warn(format, args...) }

func (e viewEnv) Gather(topic monitor.Topic) ([]monitor.Report, []base.NodeID) {
	return e.s.presence.gatherReports(e.s.env.Context, topic)
}
