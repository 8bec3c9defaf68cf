package session

import (
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/usage"
)

// This file feeds pg_stat_statements. A transaction that arrives whole may run more than once, and does most of
// its waiting in its commit. So a session notes its statements as they end, forgets those whose answers are taken
// back, and gives all the time that is left over to the last: the COMMIT, or else the statement that committed by itself.

// maxTracked is how many statements a node keeps totals of.
const maxTracked = 5000

func init() {
	builtin.Register(function("pg_stat_statements_reset", builtin.Volatile, types.Void, nil, resetStatements))
}

// tracker is a session's statements since its batch began.
type tracker struct {
	on   bool
	runs []trackedRun
	kept int   // so many of runs are of earlier transactions, and cannot be taken back
	rows int64 // that the latest query has returned or written
}

type trackedRun struct {
	statement *statement
	took      time.Duration
	rows      int64
}

// beginBatch finds out whether statements are tracked.
func (pr *presence) beginBatch() {
	pr.tracker.on = pr.s.engine.catalog.Current().Switched(catalog.StatementsSwitch)
}

func (t *tracker) noteRows(rows int64) { t.rows = rows }

// takeBack forgets the statements of a run that is discarded.
func (t *tracker) takeBack() { t.runs = t.runs[:t.kept] }

// executeAndTrack is execute, and notes the run if statements are tracked.
func (pr *presence) executeAndTrack(p *portal, at *step) error {
	t := &pr.tracker
	if !t.on {
		return pr.s.execute(p, at)
	}
	began := time.Now()
	st := p.statement
	resumes := p.done
	t.rows = 0
	err := pr.s.execute(p, at)
	if err == nil && !resumes && st.node != nil {
		t.runs = append(t.runs, trackedRun{st, time.Since(began), t.rows})
	}
	return err
}

// begin and end go around some steps, and account for all the time that those take.
func (t *tracker) begin() time.Time {
	if !t.on {
		return time.Time{}
	}
	return time.Now()
}

func (t *tracker) end(began time.Time, first *step, err error) {
	if err == nil && (len(t.runs) > t.kept || first.kind == stepFinish && t.kept > 0) {
		left := time.Since(began)
		for _, r := range t.runs[t.kept:] {
			left -= r.took
		}
		t.runs[len(t.runs)-1].took += left
	}
	t.kept = len(t.runs)
}

func (pr *presence) reportTracked() {
	t := &pr.tracker
	for _, r := range t.runs {
		key := usage.Key{Role: pr.s.login.loginRole, Database: pr.s.database, Query: r.statement.normalised()}
		pr.s.engine.usage.Add(usage.Run(key, r.took, r.rows))
	}
	*t = tracker{}
}

// normalised returns the statement's text with parameters in place of its constants.
func (st *statement) normalised() string {
	if known := st.normal.Load(); known != nil {
		return *known
	}
	text := st.shown()
	if !st.secret {
		var err error
		if text, err = pg.Normalize(st.text); err != nil {
			text = "<a statement that could not be normalised>"
		}
		text = keptText(text, st.node)
	}
	text = strings.Clone(types.FirstChars(strings.TrimSpace(text), 2048))
	st.normal.Store(&text)
	return text
}

func resetStatements(s *Session, _ []types.Value) (types.Value, error) {
	err := s.login.permit(func() error { return access.CheckSuperuser(s.login.role(), "reset pg_stat_statements") })
	if err == nil {
		err = s.cannotRunAgain()
	}
	if err == nil {
		s.presence.viewer.Survey(monitor.TopicResetStatements)
	}
	return void, err
}
