package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// covered lists the promises of journal/promises.md that a run can put to the test.
var covered = [][2]string{
	{"B1", "acknowledged commits are kept"},
	{"B2", "strictly serializable"},
	{"B3", "writes within 10 s of a region's loss"},
	{"B4", "no majority, no answer; stale reads keep their bound"},
	{"B5", "honest outcomes, and one commit under a key"},
	{"B7", "paused, cut-off and skewed leaseholders"},
	{"D1", "a definite error means not committed"},
	{"D2", "23505 on the key, exactly for a retry"},
	{"D3", "keys are stored"},
	{"D4", "whichever isolation level"},
	{"D5", "failed transactions and declines see one state"},
	{"D6", "the error comes in place of the first answer"},
	{"D7", "additions that commute"},
	{"D8", "speculation"},
	{"D9", "shipped transactions and groups"},
	{"D10", "a failing member fails no other"},
	{"D11", "atomic, with savepoints and handlers"},
	{"D12", "indexes agree with their tables"},
	{"D13", "unique and foreign keys hold"},
	{"D14", "splits, merges, homes and table groups"},
	{"D15", "partitions"},
	{"D16", "only documented errors, and none without a cause"},
	{"D17", "a stale read sees one snapshot"},
	{"D20", "functions and triggers"},
	{"D23", "migrations are atomic"},
	{"D24", "the schema is part of the snapshot"},
	{"D25", "what is built online is true"},
	{"D27", "a failed schema change leaves nothing"},
	{"D28", "no schema change is left half done"},
	{"D29", "other statements do not wait for a lost node"},
	{"D32", "rewrites keep every row"},
	{"D34", "advisory locks"},
	{"D35", "row locks lose no update"},
	{"D36", "no lock is left behind"},
	{"D37", "SKIP LOCKED gives a job to one worker"},
	{"D38", "a sequence's values are unique"},
	{"D39", "the feed is whole and in order"},
	{"D40", "the feed misses nothing"},
	{"D45", "notifications come once, in order"},
	{"D46", "no notification is silently lost"},
	{"D47", "a backup is one moment"},
	{"D51", "the archive has every change"},
	{"D52", "a restore gives a state that was"},
	{"D54", "reads of the past"},
	{"D55", "an LSN is exact"},
	{"D56", "no exit, panic or divergence"},
	{"D57", "wall clocks do not matter"},
	{"D58", "empty and old disks"},
	{"D59", "two regions lost"},
	{"D60", "service resumes after a total outage"},
	{"D61", "the cluster settles"},
	{"D62", "a bridge partition"},
	{"D63", "overload ends by itself"},
	{"D64", "a sick node holds nobody up"},
	{"D65", "full disks"},
	{"D67", "SIGTERM"},
	{"D69", "nodes are removed and replaced"},
	{"D82", "a revocation holds at once"},
	{"D88", "the audit log has each commit once"},
}

// Under these faults, the promise is that the core promises hold.
var impliedByCore = []string{"B7", "D57", "D58", "D59"}

func (c *checker) verdict(promise string) (verdict string, rules []string) {
	for _, v := range c.violations {
		core := slices.Contains(v.promises, "B1") || slices.Contains(v.promises, "B2")
		if slices.Contains(v.promises, promise) || core && c.tested[promise] > 0 && slices.Contains(impliedByCore, promise) {
			rules = append(rules, v.rule)
		}
	}
	switch {
	case len(rules) > 0:
		return "FAIL", slices.Compact(slices.Sorted(slices.Values(rules)))
	case c.tested[promise] == 0, c.Final == nil && slices.Contains(impliedByCore, promise),
		promise == "D8" && c.Counters["speculations"] == 0, promise == "D9" && c.Counters["group_members"] == 0:
		return "SKIP", nil
	}
	return "PASS", nil
}

func (c *checker) report(w io.Writer) {
	outcomes, changes, played, load := map[string]int{}, map[string]int{}, map[string]int{}, 0.0
	for _, t := range c.Txns {
		if len(t.Legs) > 0 {
			outcomes[strings.TrimSpace(t.Outcome+" "+t.Code)]++
		}
	}
	for _, ch := range c.Changes {
		changes[strings.TrimSpace(ch.Outcome+" "+ch.Code)]++
	}
	for _, f := range c.Faults {
		played[f.Name]++
	}
	for _, s := range c.Samples {
		load = max(load, s.Load)
	}
	fmt.Fprintf(w, "%d transactions. Payments: %v\nSchema changes: %v\nFaults: %v\nNodes' counters: %v\n", len(c.Txns), outcomes, changes, played, c.Counters)
	fmt.Fprintf(w, "The load average reached %.0f, and %.1f%% of the relay's writes were late.\n", load, 100*c.lateShare(0, never))
	for _, note := range c.notes {
		fmt.Fprintln(w, note)
	}
	fmt.Fprintln(w)
	for _, p := range covered {
		verdict, rules := c.verdict(p[0])
		fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("%s %-3s %-55s %7d checked  %s", verdict, p[0], p[1], c.tested[p[0]], strings.Join(rules, " "))))
	}
	counts, shown := map[string]int{}, map[string]int{}
	for _, v := range c.violations {
		counts[v.rule]++
	}
	for _, v := range c.violations {
		if shown[v.rule]++; shown[v.rule] <= 5 {
			fmt.Fprintf(w, "\n%s (%d of %d), %s: %s\n", v.rule, shown[v.rule], counts[v.rule], strings.Join(v.promises, " "), strings.ReplaceAll(v.text, "\n", "\n    "))
		}
	}
}
