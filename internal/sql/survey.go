package sql

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/usage"
)

// This file is how a view gathers what every node knows. That takes no transaction, so it works when ranges do not.

// Topic is what a node is asked about.
type Topic string

// The topics.
const (
	TopicSessions        Topic = "sessions"
	TopicConnections     Topic = "connections"
	TopicLocks           Topic = "locks"
	TopicStatements      Topic = "statements"
	TopicResetStatements Topic = "reset statements"
)

// Report is a node's answer. Only the fields of its topic are set.
type Report struct {
	Node        base.NodeID
	Sessions    []Activity              `json:",omitempty"`
	Connections map[catalog.ID]int      `json:",omitempty"` // by role
	Lockers     []kv.Locker             `json:",omitempty"`
	Advisory    []ordering.AdvisoryHold `json:",omitempty"`
	Statements  []usage.Totals          `json:",omitempty"`
}

// Report answers for this node.
func (e *Engine) Report(topic Topic) Report {
	report := Report{Node: e.config.Node}
	switch topic {
	case TopicSessions:
		report.Sessions = e.Sessions()
		report.Lockers = slices.DeleteFunc(e.config.Cluster.Lockers(), func(l kv.Locker) bool { return l.Waits == nil })
	case TopicConnections:
		report.Connections = e.sessionList.counts()
	case TopicLocks:
		report.Lockers = e.config.Cluster.Lockers()
		report.Advisory = e.advisoryHolds()
	case TopicStatements:
		report.Statements = e.usage.All()
	case TopicResetStatements:
		e.usage.Reset()
	}
	return report
}

// gatherReports returns the reports of all live nodes, and which of those did not answer.
func (s *Session) gatherReports(topic Topic) (reports []Report, silent []base.NodeID) {
	reports = []Report{s.engine.Report(topic)}
	if peers := s.engine.config.Peers; peers != nil {
		var theirs []Report
		theirs, silent = peers.Survey(s.env.Context, topic)
		reports = append(reports, theirs...)
	}
	return reports, silent
}

// surveyCluster returns the reports of all live nodes, and warns the client of any that is missing.
func (s *Session) surveyCluster(topic Topic) []Report {
	reports, silent := s.gatherReports(topic)
	if silent != nil {
		s.Warn("the %s of nodes %v are missing, as those did not answer", topic, silent)
	}
	return reports
}

// hiddenQuery stands for the statements of a role that the viewer may not see.
const hiddenQuery = "<insufficient privilege>"

func (s *Session) maySee(role catalog.ID) bool {
	return role == s.roleID() || access.CheckSuperuser(s.role(), "") == nil
}
