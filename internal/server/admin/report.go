package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// maxTroubled keeps a report small when 60,000 ranges are in trouble at once.
const maxTroubled = 25

// Report is one node's account of the cluster. Its size does not grow with the number of ranges.
type Report struct {
	Cluster  string      `json:"cluster"`
	From     base.NodeID `json:"from_node"`
	State    string      `json:"state"` // of that node
	Nodes    []Node      `json:"nodes"`
	Regions  []Region    `json:"regions"`
	Ranges   RangeCounts `json:"ranges"`
	Troubled []Trouble   `json:"troubled_ranges"`   // the first few, the unavailable before the others
	CatchUp  CatchUp     `json:"catch_up"`          // the sum of the nodes' Vitals, if those were asked for
	History  *History    `json:"history,omitempty"` // the sum of the live nodes', if it was asked for
	Safety   Safety      `json:"safety"`
	Warnings []string    `json:"warnings,omitempty"` // sentences, on safety that is reduced and regions that are not accepted
	// Rebuilds is what an upgrade, a restore or an unsafe recovery has left to do, if Vitals were asked for.
	Rebuilds []catalog.Rebuild `json:"rebuilds,omitempty"`
	// Survives answers "would we survive losing a region right now?", and Verdict says so in a sentence.
	Survives bool   `json:"survives_region_loss"`
	Verdict  string `json:"verdict"`
}

// Node is a member that has not been removed.
type Node struct {
	ID          base.NodeID `json:"id"`
	Region      string      `json:"region"`
	Address     string      `json:"address"`
	SQLAddress  string      `json:"sql_address"`
	HTTPAddress string      `json:"http_address"`
	Leaving     bool        `json:"leaving"`
	Unaccepted  bool        `json:"unaccepted"` // its region waits for an operator
	Live        bool        `json:"live"`
	Replicas    int         `json:"replicas"`
	Leases      int         `json:"leases"`
	TimeSlots   int         `json:"time_slots"`
	// Sick says that it has given up its leases, because of its Conditions.
	Sick       bool        `json:"sick"`
	Conditions []Condition `json:"conditions,omitempty"`
	Vitals     *Vitals     `json:"vitals,omitempty"`
}

// Condition is something that is wrong with a node that is up: see package health.
type Condition struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

func conditionsOf(report health.Report) (conditions []Condition) {
	for _, c := range report.Conditions {
		conditions = append(conditions, Condition{c.Kind.String(), c.Detail})
	}
	return conditions
}

// Vitals are the figures that only a node itself knows.
type Vitals struct {
	Run        uint32             `json:"run"` // counts start again when it changes
	Version    string             `json:"version"`
	State      string             `json:"state"`
	Uptime     float64            `json:"uptime_seconds"`
	DiskFree   int64              `json:"disk_free_bytes"`
	DiskFull   bool               `json:"disk_full"`
	RoundTrips map[string]float64 `json:"round_trip_ms"` // the shortest to each region
	Commits    Histogram          `json:"commits"`       // waits of the transactions that wrote through this node
	Failures   uint64             `json:"failed_commits"`
	BulkBytes  uint64             `json:"catch_up_received_bytes"`
	Waiting    []string           `json:"waiting,omitempty"` // why ranges with a replica here cannot recover by themselves
	CatchUp    CatchUp            `json:"catch_up"`          // for this node's leases
	HotRows    int64              `json:"hot_rows"`          // on which this node commits transactions in groups
	Grouped    int64              `json:"commits_in_groups"`
	LacksJoin  bool               `json:"lacks_join,omitempty"` // its --join names no other node
	Witnesses  clock.Witnesses    `json:"witnesses,omitempty"`  // empty at an older release
	History    *History           `json:"history,omitempty"`    // only on its way into a Report
	Hotspots   *Hotspots          `json:"hotspots,omitempty"`
}

// Hotspots are estimates, from samples of some seconds of one node's clients.
type Hotspots struct {
	Rows       []HotRow        `json:"rows"`
	Statements []SlowStatement `json:"statements"`
}

// HotRow is a row that is often written.
type HotRow struct {
	Table   string  `json:"table"`
	Key     string  `json:"key"`
	Writes  float64 `json:"writes_per_second"`
	Grouped bool    `json:"grouped"` // it is contended, so its one-shot transactions commit in groups
}

// SlowStatement is a statement that was seen running.
type SlowStatement struct {
	Text     string  `json:"text"`
	Longest  float64 `json:"longest_ms"` // that it had been running when seen
	Sessions float64 `json:"sessions"`   // that were running it, on average
}

// CatchUp is what leaseholders have yet to send to replicas that are behind, whether their nodes are up or down.
type CatchUp struct {
	Replicas    int64 `json:"replicas_behind"`
	BytesLeft   int64 `json:"bytes_left"`
	SecondsLeft int64 `json:"seconds_left"` // at the present speed; zero if nothing is being sent
}

// Add takes in another node's part. Nodes send side by side.
func (c *CatchUp) Add(other CatchUp) {
	c.Replicas = c.Replicas + other.Replicas
	c.BytesLeft = c.BytesLeft + other.BytesLeft
	c.SecondsLeft = max(c.SecondsLeft, other.SecondsLeft)
}

// Histogram counts waits. Counts[i] is those above the bound before and at most Bounds[i]; the last is for all the rest.
type Histogram struct {
	Bounds []float64 `json:"bounds_seconds"`
	Counts []uint64  `json:"counts"`
}

// Region sums up a region's nodes.
type Region struct {
	Name     string `json:"name"`
	Nodes    int    `json:"nodes"`
	Live     int    `json:"live"`
	Replicas int    `json:"replicas"`
	Leases   int    `json:"leases"`
	// Critical counts the ranges that would have no majority without this region: see votes.go.
	Critical int `json:"critical_ranges"`
	// CriticalForTime says that the cluster's time would have no majority of time servers without it.
	CriticalForTime bool `json:"critical_for_time"`
}

// RangeCounts sorts the ranges into three kinds.
type RangeCounts struct {
	Total       int   `json:"total"`
	Healthy     int   `json:"healthy"`
	Degraded    int   `json:"degraded"`    // serving, but with a replica down, behind or out of place, or its lease away from home
	Unavailable int   `json:"unavailable"` // without a leaseholder or a live majority, or not heard of
	Bytes       int64 `json:"bytes"`
}

// Trouble is a range that is not healthy.
type Trouble struct {
	Range       base.RangeID  `json:"range,string"` // JavaScript would round so large a number
	Holds       string        `json:"holds"`        // its tables and keys
	Unavailable bool          `json:"unavailable"`
	Why         string        `json:"why"`
	Replicas    []base.NodeID `json:"replicas"`
}

// Picture is what one node has heard about the cluster.
type Picture struct {
	view   *membership.View
	nodes  map[base.NodeID]kv.NodeStatus
	ranges []kv.RangeStatus
	clock  clock.Status
	moving map[base.RangeID]bool // without a leaseholder, but only just now

	contents Contents // may be nil
}

// NewPicture puts the hearsay together.
func NewPicture(view *membership.View, nodes []kv.NodeStatus, ranges []kv.RangeStatus, time clock.Status) Picture {
	p := Picture{view: view, nodes: map[base.NodeID]kv.NodeStatus{}, ranges: ranges, clock: time}
	for _, n := range nodes {
		if m, _ := view.Member(n.ID); m.Status != membership.Removed {
			p.nodes[n.ID] = n
		}
	}
	return p
}

// Steadied looks again if some range has no leaseholder. While leases go home a few are always between two nodes,
// and that is no outage. later must wait for as long as a handover takes.
func (p Picture) Steadied(later func() Picture) Picture {
	leaseless := map[base.RangeID]bool{}
	for _, r := range p.ranges {
		if r.Leaseholder == 0 {
			leaseless[r.ID] = true
		}
	}
	if len(leaseless) == 0 {
		return p
	}
	p = later()
	p.moving = map[base.RangeID]bool{}
	for _, r := range p.ranges {
		if r.Leaseholder == 0 && !leaseless[r.ID] {
			p.moving[r.ID] = true
		}
	}
	return p
}

// clockSeats counts the seats of the cluster's time that a node holds.
func (p Picture) clockSeats(id base.NodeID) (count int) {
	for _, slot := range p.clock.Seats {
		if slot.Holder == id {
			count++
		}
	}
	return count
}

func isMajority(some, all int) bool { return 2*some > all }

// Report sums the picture up. The caller fills in who is speaking.
func (p Picture) Report() Report {
	var report Report
	regions := map[string]*Region{}
	for _, m := range p.view.Members {
		if m.Status == membership.Removed {
			continue
		}
		n := p.nodes[m.ID]
		report.Nodes = append(report.Nodes, Node{
			ID: m.ID, Region: m.Region, Address: m.Address, SQLAddress: m.SQLAddress, HTTPAddress: m.HTTPAddress,
			Leaving: m.Status == membership.Leaving, Live: n.Live, Replicas: n.Replicas, Leases: n.Leases, TimeSlots: p.clockSeats(m.ID),
			Unaccepted: m.Unaccepted, Sick: n.Health.Sick, Conditions: conditionsOf(n.Health),
		})
		if regions[m.Region] == nil {
			regions[m.Region] = &Region{Name: m.Region}
		}
		region := regions[m.Region]
		region.Nodes++
		region.Replicas += n.Replicas
		if n.Live {
			region.Live++
			region.Leases += n.Leases
		}
	}
	layouts := p.layouts()
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		region := regions[name]
		outside := func(n kv.NodeStatus) bool { return n.Region != name && dependable(n) }
		region.CriticalForTime = !p.timeHasMajority(func(n kv.NodeStatus) bool { return n.Region != name && stays(n) })
		for _, l := range layouts.distinct {
			if !p.hasCurrentMajority(l.example, outside) {
				region.Critical += l.ranges
			}
		}
		report.Regions = append(report.Regions, *region)
	}
	report.Ranges, report.Troubled = p.sortRanges(layouts)
	report.Safety = p.presentSafety()
	report.Warnings = p.warnings()
	report.Survives, report.Verdict = p.verdict(report)
	return report
}

func (p Picture) sortRanges(layouts layouts) (counts RangeCounts, troubled []Trouble) {
	var degraded []Trouble
	for i, r := range p.ranges {
		counts.Total++
		counts.Bytes += r.Bytes
		switch why, unavailable := p.diagnose(r, layouts.ofRange[i]); {
		case why == "":
			counts.Healthy++
		case unavailable:
			counts.Unavailable++
			if len(troubled) < maxTroubled {
				troubled = append(troubled, Trouble{r.ID, p.holds(r), true, why, r.Replicas})
			}
		default:
			counts.Degraded++
			if len(degraded) < maxTroubled {
				degraded = append(degraded, Trouble{r.ID, p.holds(r), false, why, r.Replicas})
			}
		}
	}
	troubled = append(troubled, degraded...)
	return counts, troubled[:min(len(troubled), maxTroubled)]
}

func (p Picture) diagnose(r kv.RangeStatus, l *layout) (why string, unavailable bool) {
	switch {
	case r.ID == 0:
		return "this node has heard nothing of it", true
	case l.lacksMajority != "":
		return l.lacksMajority, true
	case p.moving[r.ID]:
		return "its lease is moving", false
	case r.Leaseholder == 0:
		return "it has no leaseholder", true
	case l.weakReplica != "":
		return l.weakReplica, false
	case r.Healthy:
		return "", false
	case r.AwaitsTime:
		return "the five nodes that order transactions are still starting, or being spread over the regions", false
	case r.Home != "" && r.Home != r.LeaseholderRegion:
		return "its lease is away from home", false
	}
	return "a replica is catching up or moving", false
}

// down names a range's voters that are not up.
func (p Picture) down(r kv.RangeStatus) string {
	var nodes []string
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Voters...)))) {
		if !replicates(p.nodes[id]) {
			nodes = append(nodes, strings.TrimSuffix(fmt.Sprint("node ", id, " in ", p.nodes[id].Region), " in "))
		}
	}
	return strings.Join(nodes, ", ")
}

func (p Picture) verdict(r Report) (survives bool, sentence string) {
	var critical, criticalForTime []string
	worst := 0
	for _, region := range r.Regions {
		if region.Critical > 0 {
			critical = append(critical, region.Name)
			worst = max(worst, region.Critical)
		}
		if region.CriticalForTime {
			criticalForTime = append(criticalForTime, region.Name)
		}
	}
	switch {
	case !p.clock.HasTime:
		return false, p.outage(r.Ranges)
	case p.clock.Problem != "":
		return false, "No. This node serves nothing. " + p.clock.Problem
	case r.Ranges.Total == 0:
		return false, "Not known: this node has not heard of any range yet."
	case r.Ranges.Unavailable > 0:
		return false, p.outage(r.Ranges)
	case len(r.Regions) < 3:
		return false, fmt.Sprintf("No. That takes three regions, and the cluster has %d.", len(r.Regions))
	case len(critical) > 0:
		return false, fmt.Sprintf("No. Losing %s would cost up to %d of %d ranges their majority.", strings.Join(critical, " or "), worst, r.Ranges.Total)
	case len(criticalForTime) > 0:
		return false, fmt.Sprintf("No. Losing %s would leave too few of the nodes that order transactions.",
			strings.Join(criticalForTime, " or "))
	}
	return true, "Yes. Every range keeps a live majority without any one region."
}
