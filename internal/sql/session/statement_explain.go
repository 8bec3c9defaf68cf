package session

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// explainOptions are the options of EXPLAIN that change anything.
type explainOptions struct{ analyze, json, untimed bool }

func readExplainOptions(options []*pg.Node) (o explainOptions, err error) {
	for _, n := range options {
		def := n.GetDefElem()
		value := strings.ToLower(def.Arg.GetString_().GetSval())
		isZero := def.Arg.GetInteger() != nil && def.Arg.GetInteger().Ival == 0
		isOff := value == "false" || value == "off" || isZero
		switch def.Defname {
		case "analyze":
			o.analyze = !isOff
		case "timing":
			o.untimed = isOff
		case "format":
			if value != "text" && value != "json" {
				return o, sqlerr.Unsupported("EXPLAIN in format %s", value)
			}
			o.json = value == "json"
		case "verbose", "costs", "buffers", "summary", "settings", "wal": // there is no more to show
		default:
			return o, sqlerr.New(sqlerr.SyntaxError, "unrecognized EXPLAIN option %q", def.Defname)
		}
	}
	return o, nil
}

func (o explainOptions) columns() []exec.Output {
	columns := textColumns("QUERY PLAN")
	if o.json {
		columns[0].Type = types.JSON
	}
	return columns
}

func (s *Session) explain(n *pg.ExplainStmt, p *portal, at *step) error {
	options, err := readExplainOptions(n.Options)
	if err != nil {
		return err
	}
	var lines []string
	err = s.replanning(func() error {
		if err := s.freshCatalog(); err != nil {
			return err
		}
		current, err := s.portals.planToRun(p)
		if err == nil {
			err = s.login.permitPlan(current)
		}
		if err != nil {
			return err
		}
		if options.json {
			lines, err = s.explainAsJSON(current, p.values, options)
		} else {
			lines, err = s.explainAsText(current, p.values, options)
		}
		return err
	})
	if err != nil {
		return err
	}
	var rows [][]types.Value
	for _, line := range lines {
		rows = append(rows, []types.Value{types.NewString(line)})
	}
	p.columns = options.columns()
	return s.portals.sendRows(p, at, "EXPLAIN", rows)
}

func (s *Session) explainAsText(p *exec.Plan, params []types.Value, o explainOptions) ([]string, error) {
	if !o.analyze {
		return plan.Explain(&s.env, p, nil)
	}
	run, err := s.analyze(p, params, o)
	if err != nil {
		return nil, err
	}
	lines, err := plan.Explain(&s.env, p, run.meters)
	return append(lines, run.lines()...), err
}

// explainAsJSON returns one line, which is the whole document.
func (s *Session) explainAsJSON(p *exec.Plan, params []types.Value, o explainOptions) (_ []string, err error) {
	var document struct {
		Plan *plan.Explained
		*analysis
	}
	var meters *exec.Meters
	if o.analyze {
		if document.analysis, err = s.analyze(p, params, o); err != nil {
			return nil, err
		}
		meters = document.meters
	}
	if document.Plan, err = plan.ExplainTree(&s.env, p, meters); err != nil {
		return nil, err
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	err = encoder.Encode([]any{document})
	return []string{strings.TrimSpace(text.String())}, err
}

// analysis is what EXPLAIN ANALYZE learns of a statement as a whole.
type analysis struct {
	Rows         int64
	*traffic             // nil if it would tell of rows that are hidden from the user
	Milliseconds float64 `json:"Execution Time"`
	meters       *exec.Meters
}

// traffic is what a statement has asked of the ranges.
type traffic struct {
	Ranges      int
	Regions     []string `json:"Leaseholder Regions"`
	Trips       int      `json:"Trips Before Commit"`
	RemoteTrips int      `json:"Trips To Other Regions"`
	ScannedRows int      `json:"Rows Sent By Scans"`
	HotRows     int      `json:"Hot Rows"`
}

// analyze runs a plan, and drops its result.
func (s *Session) analyze(p *exec.Plan, params []types.Value, o explainOptions) (*analysis, error) {
	meters := &exec.Meters{Plan: p, BehindBarriers: s.isSuperuser(), Timed: !o.untimed}
	meters.Counts = map[exec.Node]*exec.Count{}
	s.run.Meters = meters
	defer func() { s.run.Meters = nil }()
	config := &s.engine.config
	s.Txn()
	trace := &tracer{FullTxn: s.txn.kv, ranges: config.Cluster.Ranges(), groups: config.Groups}
	trace.touched = map[int]bool{}
	trace.hot = map[base.Key]bool{}
	for _, node := range config.Cluster.Nodes() {
		if node.ID == config.Node {
			trace.region = node.Region
		}
	}
	start := time.Now()
	s.txn.traced = trace
	rows, err := s.runPlan(p, params, nil, nil)
	s.txn.traced = nil
	a := &analysis{Rows: rows, Milliseconds: float64(time.Since(start).Microseconds()) / 1000, meters: meters}
	if !trace.sawHidden || s.isSuperuser() {
		a.traffic = &traffic{
			Ranges: len(trace.touched), Regions: trace.regions(), Trips: trace.trips, RemoteTrips: trace.remote,
			ScannedRows: trace.rows, HotRows: len(trace.hot),
		}
	} else {
		meters.Timed = false
	}
	return a, err
}

func (s *Session) isSuperuser() bool {
	return s.login.isAdmin() || access.CheckSuperuser(s.login.role(), "") == nil
}

func (a *analysis) lines() []string {
	lines := []string{fmt.Sprint("Rows: ", a.Rows)}
	if a.traffic != nil {
		lines = append(lines, a.traffic.lines()...)
	}
	return append(lines, fmt.Sprintf("Execution Time: %.3f ms", a.Milliseconds))
}

func (t *traffic) lines() []string {
	lines := []string{
		fmt.Sprint("Ranges: ", t.Ranges),
		"Leaseholder Regions: " + cmp.Or(strings.Join(t.Regions, ", "), "none"),
		fmt.Sprintf("Trips Before Commit: %d, of which %d to other regions", t.Trips, t.RemoteTrips),
		fmt.Sprint("Rows Sent By Scans: ", t.ScannedRows),
	}
	if t.HotRows > 0 {
		lines = append(lines, fmt.Sprintf("Hot Rows: %d; one-shot transactions on them commit in groups", t.HotRows))
	}
	return lines
}

// tracer notes where a statement's requests go.
type tracer struct {
	kv.FullTxn
	ranges []kv.RangeStatus
	region string    // this node's
	groups kv.Groups // or nil
	hot    map[base.Key]bool

	touched       map[int]bool // positions in ranges
	trips, remote int
	rows          int  // that scans have sent here
	sawHidden     bool // it has read behind a barrier, or as a SECURITY DEFINER routine
}

// touch notes the ranges of a span, and reports whether one has its lease in another region.
func (t *tracer) touch(span base.Span) (remote bool) {
	i, _ := slices.BinarySearchFunc(t.ranges, span.Start.Next(), func(r kv.RangeStatus, key base.Key) int { return cmp.Compare(r.Span.End, key) })
	for ; i < len(t.ranges) && t.ranges[i].Span.Start < span.End; i++ {
		t.touched[i] = true
		remote = remote || t.ranges[i].LeaseholderRegion != t.region
	}
	return remote
}

func (t *tracer) trip(remote bool) {
	t.trips++
	if remote {
		t.remote++
	}
}

func (t *tracer) noteIfHot(key base.Key) {
	if t.groups != nil && t.groups.Hot(key) {
		t.hot[key] = true
	}
}

func (t *tracer) Do(ctx context.Context, ops []kv.Op) error {
	remote := false
	for _, op := range ops {
		point := base.Point(op.Key)
		remote = t.touch(point) && (op.Kind != kv.Get || !t.IsVouched(point)) || remote
		t.noteIfHot(op.Key)
	}
	t.trip(remote)
	return t.FullTxn.Do(ctx, ops)
}

func (t *tracer) Read(ctx context.Context, q kv.Query) (kv.Page, error) {
	page, err := t.FullTxn.Read(ctx, q)
	for _, span := range q.Spans {
		t.noteIfHot(span.Start) // by which a contended span is known
	}
	remote := false
	done := base.Key("")
	for _, unread := range append(slices.Clip(page.Rest), base.Point(base.MaxKey)) {
		for _, span := range (base.Span{Start: done, End: unread.Start}).Clip(q.Spans) {
			remote = t.touch(span) && (q.Pushdown.Counts() || !t.IsVouched(span)) || remote
		}
		done = unread.End
	}
	t.trip(remote)
	t.rows += len(page.Rows)
	return page, err
}

func (t *tracer) Vouch(ctx context.Context, spans []base.Span, ranges int, policy kv.WaitPolicy) error {
	asked := slices.DeleteFunc(slices.Clone(spans), t.IsVouched)
	err := t.FullTxn.Vouch(ctx, spans, ranges, policy)
	asked = slices.DeleteFunc(asked, func(span base.Span) bool { return !t.IsVouched(base.Point(span.Start)) })
	remote := false
	for _, span := range asked {
		remote = t.touch(span) || remote
	}
	if len(asked) > 0 {
		t.trip(remote)
	}
	return err
}

func (t *tracer) Put(key base.Key, value []byte) {
	t.touch(base.Point(key))
	t.FullTxn.Put(key, value)
}

// regions returns those of the leaseholders that were asked.
func (t *tracer) regions() []string {
	regions := []string{}
	for i := range t.touched {
		regions = append(regions, cmp.Or(t.ranges[i].LeaseholderRegion, "unknown"))
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}
