package session

import (
	"cmp"
	"context"
	"strings"
	"time"

	"regionfast/internal/base/latency"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/usage"
)

// This file feeds the node's metrics, and logs slow statements. Both time a batch as a whole, since a transaction that
// arrives in one does most of its waiting in its commit.

// maxLogged is how many statements of a slow batch are logged.
const maxLogged = 16

// Metered returns how long this node's clients have waited for their statements, and their errors.
func (e *Engine) Metered() usage.Counts { return e.meter.Read() }

// SlowWaits returns what the slow ones among those have waited for.
func (e *Engine) SlowWaits() latency.Sums { return e.meter.Slow.Read() }

// SessionStates returns how many of this node's sessions are in each state of pg_stat_activity.
func (e *Engine) SessionStates() map[string]int {
	counts := map[string]int{activeState: 0}
	for _, state := range idleStates {
		counts[state] = 0
	}
	for _, s := range e.sessionList.all() {
		counts[stateOf(s.presence.look())]++
	}
	return counts
}

// meterError counts an error that a client is sent. RAISE can make up any number of codes, so those count as one.
func (pr *presence) meterError(code sqlerr.Code) {
	if !plpgsql.HasName(code) {
		code = "other"
	}
	pr.s.engine.meter.NoteError(pr.s.id, code)
}

// meterBatch comes after a batch's last step.
func (pr *presence) meterBatch(ctx context.Context, began time.Time) {
	s := pr.s
	took := time.Since(began)
	waits := latency.Take(ctx, took)
	secret := s.auditor.endBatch()
	if len(s.batch.steps) == 0 {
		return
	} else if st := s.batch.steps[0].statement; st != nil && st.command != nil { // a change feed runs for ever
		return
	}
	s.engine.meter.NoteDuration(s.id, took)
	if took >= latency.Slow {
		s.engine.meter.Slow.Add(waits)
	}
	if limit := s.settings.current.LogMinDuration; limit < 0 || took < limit {
		return
	}
	if text := pr.shownBatch(); text != "" {
		if secret {
			text = secretText
		}
		s.engine.config.Log.Info("slow statement", "duration_ms", float64(took.Microseconds())/1000, "pid", s.id,
			"user", s.login.user, "waits_ms", waits.String(), "longest_at_node", cmp.Or(waits.Node, s.engine.config.Node),
			"statement", text)
	}
}

// shownBatch returns the statements that the batch has asked to run, as pg_stat_activity would show them.
func (pr *presence) shownBatch() string {
	var texts []string
	var last *statement
	parsed := map[string]*statement{"": pr.s.portals.unnamed.statement}
	for _, at := range pr.s.batch.steps {
		st := at.statement
		switch name := at.request.Statement; at.request.Kind {
		case frontend.Parse:
			parsed[name] = st
			continue
		case frontend.Bind:
			st = cmp.Or(parsed[name], cmp.Or(pr.s.portals.prepared[name], new(prepared)).statement)
		}
		if st == nil || last != nil && st.source == last.source { // the statements of one string share their source
			continue
		} else if len(texts) == maxLogged {
			texts = append(texts, "...")
			break
		}
		texts = append(texts, strings.Trim(st.shown(), "; \t\n"))
		last = st
	}
	return strings.Join(texts, "; ")
}
