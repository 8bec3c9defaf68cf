package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
)

// This file explains an outage in a user's words: what is down, which tables that stops, and what to do.

// Contents says which tables have rows in a span, and from which key to which, if that can be told.
type Contents func(base.Span) (tables []string, keys string)

// WithContents returns a picture whose reports name tables.
func (p Picture) WithContents(contents Contents) Picture {
	p.contents = contents
	return p
}

// holds describes a range by its rows.
func (p Picture) holds(r kv.RangeStatus) string {
	if p.contents == nil {
		return ""
	}
	tables, keys := p.contents(r.Span)
	if r.Span.Start < kv.FirstTableKey {
		return kv.SomeOf(append([]string{"the cluster's own data"}, tables...))
	}
	return strings.TrimSpace(cmp.Or(kv.SomeOf(tables), "no table") + " " + keys)
}

// stoppedTables names the tables that have rows in unavailable ranges. It takes each run of those together.
func (p Picture) stoppedTables() string {
	const mostRuns = 200 // each costs a pass over the tables
	var runs []base.Span
	layouts := p.layouts()
	for i, r := range p.ranges {
		if _, unavailable := p.diagnose(r, layouts.ofRange[i]); !unavailable {
			continue
		}
		if n := len(runs); n > 0 && runs[n-1].End == r.Span.Start {
			runs[n-1].End = r.Span.End
		} else {
			runs = append(runs, r.Span)
		}
	}
	if p.contents == nil || len(runs) == 0 {
		return ""
	}
	if runs[0].Start < kv.FirstTableKey {
		return "Any statement may fail, as some have the cluster's own data."
	}
	names := map[string]bool{}
	for _, run := range runs[:min(len(runs), mostRuns)] {
		tables, _ := p.contents(run)
		for _, table := range tables {
			names[table] = true
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "They hold rows of " + kv.SomeOf(slices.Sorted(maps.Keys(names))) + "."
}

// outage is the verdict on a cluster that has no time, or ranges that do not serve.
func (p Picture) outage(counts RangeCounts) string {
	var nodes []kv.NodeStatus
	for _, id := range slices.Sorted(maps.Keys(p.nodes)) {
		nodes = append(nodes, p.nodes[id])
	}
	down := kv.Outage(nodes)
	loss := "No data is lost while their disks are intact, and service resumes by itself when enough are back. " +
		"If they are up, this node is cut off: ask another."
	remedy := "If they are gone for good, see 'regionfast recover --help'."
	if hint := p.hiddenFolders(); hint != "" {
		down += " " + hint
	}
	if down == "" {
		loss = "All nodes answer."
		remedy = "If this lasts for more than some seconds, look in their logs."
	}
	anybody := func(kv.NodeStatus) bool { return true }
	why := p.clock.Problem
	if down != "" && !p.timeHasMajority(anybody) { // the problem would only say that again
		why = remedy
	}
	sentences := []string{"No. The database is unavailable.", down, loss, why}
	if p.clock.HasTime {
		headline := fmt.Sprintf("No. %d of %d ranges are unavailable already.", counts.Unavailable, counts.Total)
		sentences = []string{headline, p.stoppedTables(), down, loss, remedy}
	}
	return strings.Join(slices.DeleteFunc(sentences, func(s string) bool { return s == "" }), " ")
}

// hiddenFolders advises on the nodes that are down and had replaced others, as they do when a disk is not mounted.
func (p Picture) hiddenFolders() string {
	var standIns []string
	for _, m := range p.view.Members {
		replaced := func(old membership.Member) bool { return old.ID < m.ID && old.Address == m.Address }
		if m.Status != membership.Removed && !p.nodes[m.ID].Live && slices.ContainsFunc(p.view.Members, replaced) {
			standIns = append(standIns, fmt.Sprintf("node %d at %s", m.ID, m.Address))
		}
	}
	if standIns == nil {
		return ""
	}
	return "An empty folder once joined as " + kv.SomeOf(standIns) + ". If a disk has since been mounted over such a " +
		"folder, unmount it and start the node again; then mount the disks one at a time, each at 0 degraded."
}
