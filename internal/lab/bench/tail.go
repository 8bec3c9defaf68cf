package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Tail is the nodes' own account of a step's slow statements: docs/diagnosis.md explains its parts.
type Tail struct {
	Slow      float64            `json:"slow_statements"`
	Stages    map[string]float64 `json:"mean_ms_by_stage"`
	Gateways  map[string]float64 `json:"by_gateway"`
	WaitedFor map[string]float64 `json:"by_node_id_waited_for"`

	// These are seconds, summed over the nodes.
	LongQueues   map[string]float64 `json:"long_queues"`
	QueuedAt     map[string]float64 `json:"long_queues_by_node"`
	Upkeep       map[string]float64 `json:"upkeep"`
	UpkeepQueued map[string]float64 `json:"upkeep_with_long_queues"`
	StoppedByGo  float64            `json:"stopped_by_go"`
}

// anyUpkeep is the kind under which a node counts all of its time.
const anyUpkeep = "any_or_none"

// tailBetween takes two readings of each node's metrics.
func tailBetween(nodes []Node, before, after []map[string]float64) Tail {
	var t Tail
	for _, m := range []*map[string]float64{
		&t.Stages, &t.Gateways, &t.WaitedFor, &t.LongQueues, &t.QueuedAt, &t.Upkeep, &t.UpkeepQueued,
	} {
		*m = map[string]float64{}
	}
	for i, node := range nodes {
		for series, value := range after[i] {
			rise := max(value-before[i][series], 0)
			name, labels, _ := strings.Cut(strings.TrimPrefix(series, "regionfast_"), "{")
			_, label, _ := strings.Cut(labels, `"`)
			label, _, _ = strings.Cut(label, `"`)
			switch {
			case name == "slow_statements_total":
				t.Slow += rise
				t.Gateways[node.Name] = rise
			case name == "stopped_seconds_total":
				t.StoppedByGo += rise
			case label == "":
			case name == "slow_statement_seconds_total":
				t.Stages[label] += rise * 1000
			case name == "slow_statements_by_node_total":
				t.WaitedFor[label] += rise
			case name == "long_queue_seconds_total":
				t.LongQueues[label] += rise
			case name == "upkeep_seconds_total":
				t.addUpkeep(node.Name, label, strings.Contains(labels, `queues="long"`), rise)
			}
		}
	}
	for stage := range t.Stages {
		t.Stages[stage] /= max(t.Slow, 1)
	}
	return t
}

func (t *Tail) addUpkeep(node, kind string, queued bool, seconds float64) {
	t.Upkeep[kind] += seconds
	if queued {
		t.UpkeepQueued[kind] += seconds
	}
	if queued && kind == anyUpkeep {
		t.QueuedAt[node] += seconds
	}
}

func (t Tail) String() string {
	var upkeep []string
	for _, kind := range slices.Sorted(maps.Keys(t.Upkeep)) {
		upkeep = append(upkeep, fmt.Sprintf("%s %.1f of %.0f", kind, t.UpkeepQueued[kind], t.Upkeep[kind]))
	}
	return fmt.Sprintf("  The nodes counted %.0f slow statements. Their mean waits, ms: %s.\n", t.Slow, largest(t.Stages, 0)) +
		fmt.Sprintf("    By gateway: %s. By the id of the node waited for: %s.\n", largest(t.Gateways, 0), largest(t.WaitedFor, 0)) +
		fmt.Sprintf("    Long queues, s: %s. By node: %s.\n", largest(t.LongQueues, 1), largest(t.QueuedAt, 1)) +
		fmt.Sprintf("    Long queues during upkeep, s: %s. Stopped by Go: %.2f s.", strings.Join(upkeep, ", "), t.StoppedByGo)
}

// largest lists the five largest figures, with so many decimals.
func largest(figures map[string]float64, decimals int) string {
	names := slices.SortedFunc(maps.Keys(figures), func(a, b string) int {
		return cmp.Or(cmp.Compare(figures[b], figures[a]), cmp.Compare(a, b))
	})
	var listed []string
	for _, name := range names[:min(len(names), 5)] {
		if figures[name] > 0 {
			listed = append(listed, fmt.Sprintf("%s=%.*f", name, decimals, figures[name]))
		}
	}
	return cmp.Or(strings.Join(listed, " "), "none")
}
