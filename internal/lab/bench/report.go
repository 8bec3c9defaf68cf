package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/plot"
)

// Report is a benchmark's result. It also marshals as JSON.
type Report interface {
	WriteTable(io.Writer)
	Picture() plot.Timeline
}

// WriteTable writes each step in full, and then all of them a line each.
func (r *LedgerReport) WriteTable(w io.Writer) {
	fmt.Fprintf(w, "%s, as role %s, on %s\n", describe(r.Workload), r.Role, r.Target)
	if r.LoadSeconds > 0 {
		fmt.Fprintf(w, "Tables and ranges took %.1f s, and loading %.1f s.\n", r.CreateSeconds, r.LoadSeconds)
	}
	inFull := r.Steps
	if r.Peak != nil { // only the step that confirmed it
		inFull = nil
		for _, s := range r.Steps {
			if s.Offered == *r.Peak && s.Held {
				inFull = []Step{s}
			}
		}
	}
	for _, s := range inFull {
		s.writeTable(w)
	}
	if len(r.Steps) > 1 {
		fmt.Fprintln(w)
		for _, s := range r.Steps {
			fmt.Fprintln(w, s.line())
		}
	}
	if r.Peak != nil {
		fmt.Fprintf(w, "\nPeak: %.0f transfers/s\n", *r.Peak)
	}
	fmt.Fprintf(w, "\nChecked in %.0f s: %v.\n", r.CheckSeconds, r.Check)
	if r.Restored != nil {
		fmt.Fprintf(w, "Restored from a backup: %v.\n", *r.Restored)
	}
	if r.Archive != nil {
		r.Archive.write(w)
	}
	for _, s := range inFull {
		fmt.Fprintln(w, s.result())
	}
	for _, s := range r.Steps {
		if s.Outage != nil {
			fmt.Fprintln(w, s.Outage.Verdict)
		}
	}
}

func describe(w ledger.Workload) string {
	text := fmt.Sprintf("%s: %d accounts, seed %d", w.System, w.Accounts, w.Seed)
	if w.Ranges > 0 && w.System == ledger.Regionfast {
		text += fmt.Sprintf(", %d ranges", w.Ranges)
	}
	if w.Layout != "" && w.System == ledger.Regionfast {
		text += fmt.Sprintf(", tables %s", w.Layout)
	}
	if w.Schema != ledger.Standard {
		text += " --schema " + string(w.Schema)
	}
	if w.FeeOrder != "" {
		text += " --fee-order " + string(w.FeeOrder)
	}
	variants := map[string]bool{"fee": w.Fee, "flash": w.Flash, "near-zero": w.NearZero, "one-by-one": w.OneByOne,
		fmt.Sprint("busier-merchant ", w.BusierMerchant): w.BusierMerchant != 0,
		"for-update": w.ForUpdate, "function": w.Function, "no-homes": w.NoHomes, "uniform": w.Uniform}
	for _, name := range slices.Sorted(maps.Keys(variants)) {
		if variants[name] {
			text += " --" + name
		}
	}
	return text
}

func millis(h histogram.Histogram, percentile float64) float64 {
	return histogram.Millis(h.Percentile(percentile))
}

func (s Step) line() string {
	text := fmt.Sprintf("%7.0f/s offered, %7.0f achieved in %3.0f s; p50 %7.1f ms, p99 %7.1f ms; %6.2f ms CPU each; ",
		s.Offered, s.Achieved, s.Seconds, millis(s.All, 50), millis(s.All, 99), s.Cost.MillisPerTransfer)
	if s.SQLSeconds != nil {
		text += fmt.Sprintf("%.30q %d times, in %.2f to %.2f s; ", s.SQL, len(s.SQLSeconds), slices.Min(s.SQLSeconds), slices.Max(s.SQLSeconds))
	}
	if s.Feed != nil {
		text += fmt.Sprintf("feed p99 %.0f ms; ", millis(s.Feed.Delays, 99))
	}
	if s.Backups > 0 {
		text += "backing up; "
	}
	switch {
	case s.Held:
		return text + "held"
	case s.Failed > 0:
		return text + fmt.Sprintf("%d failed", s.Failed)
	case s.BacklogGrows():
		return text + "backlog grows"
	case s.UnansweredReads > 0:
		return text + fmt.Sprintf("%d reads unanswered", s.UnansweredReads)
	}
	return text + "too slow"
}

func writeHeading(w io.Writer) {
	fmt.Fprintf(w, "  %-34s %9s %9s %9s %9s %9s\n", "wait, ms", "count", "p50", "p99", "p99.9", "max")
}

func writeRow(w io.Writer, name string, h histogram.Histogram) {
	if h.Count > 0 {
		fmt.Fprintf(w, "  %-34s %9d %9.1f %9.1f %9.1f %9.1f\n", name, h.Count, millis(h, 50), millis(h, 99), millis(h, 99.9), histogram.Millis(h.Max))
	}
}

func (s Step) writeTable(w io.Writer) {
	fmt.Fprintf(w, "\n%s\n", strings.Join(strings.Fields(s.line()), " "))
	writeHeading(w)
	writeRow(w, "all transfers", s.All)
	writeRow(w, "  local", s.Local)
	writeRow(w, "  cross-region", s.CrossRegion)
	writeRow(w, "  merchant", s.Merchant)
	for _, r := range s.Regions {
		writeRow(w, "from "+r.Region.String(), r.All)
		writeRow(w, fmt.Sprintf("  local (majority: %d)", r.Region.ToMajority().Milliseconds()), r.Local)
	}
	writeRow(w, "all reads", s.Reads)
	writeRow(w, "  quiet local balances", s.QuietReads)
	writeRow(w, "a transfer's look-up of the fee", s.FeeLookUps)
	if s.Feed != nil {
		writeRow(w, "until the feed had a transfer", s.Feed.Delays)
		s.Feed.write(w)
	}
	if o := s.Outage; o != nil {
		writePeriods(w, o.Periods)
		gone := fmt.Sprintf("was gone %.1f s later", o.BacklogGone)
		if o.BacklogGone < 0 {
			gone = "never went"
		}
		fmt.Fprintf(w, "  Lost %s (%s) at %.1f s. The backlog %s.\n", o.Lost, o.How, o.At, gone)
		if o.Swept {
			fmt.Fprintf(w, "  Every range of the region written: %s. Every range of all: %s.\n",
				after(o.ItsWritten), after(o.AllWritten))
		}
		if o.How == Outside {
			fmt.Fprintf(w, "  Away for %.0f s, and watched for %.0f s more.\n", o.Until-o.At, s.Seconds-o.Until)
		}
		if o.Failure != "" {
			fmt.Fprintf(w, "  FAILED: %s.\n", o.Failure)
		}
	}
	writeOutcomes(w, s.Summary, s.Clients)
	c := s.Cost
	if c.NodeCores > 0 {
		fmt.Fprintf(w, "  Nodes: %.2f cores, %.2f ms a transfer, %d MiB.\n", c.NodeCores, c.MillisPerTransfer, c.NodeMemory>>20)
	}
	if each := 1 / max(s.Achieved, 1); c.Work.Messages > 0 {
		fmt.Fprintf(w, "  For each transfer and its read: %.2f prepares, %.1f messages in %.1f frames, ",
			c.Work.Prepares*each, c.Work.Messages*each, c.Work.Frames*each)
		fmt.Fprintf(w, "%.1f packets between nodes, %.2f log syncs.\n", c.Work.Packets*each, c.Work.Syncs*each)
	}
	if c.Tail.Slow > 0 {
		fmt.Fprintln(w, c.Tail)
	}
	if c.MostMemory > 0 && s.Outage == nil {
		fmt.Fprintf(w, "  Most memory in a node: %d MiB. Elections: %d.\n", c.MostMemory>>20, c.Elections)
	} else if c.MostMemory > 0 {
		fmt.Fprintf(w, "  Most memory in a node: %d MiB.\n", c.MostMemory>>20)
	}
	if c.Busiest != "" {
		fmt.Fprintf(w, "  The busiest node, %s: %.2f cores.\n", c.Busiest, c.BusiestCores)
	}
	if c.RelayCores > 0 {
		fmt.Fprintf(w, "  Relay: %.2f cores, %.1f MB/s, %.2f%% of its writes late.\n", c.RelayCores, float64(c.NetworkBytes)/1e6/s.Seconds, c.RelayLatePercent)
	}
	fmt.Fprintf(w, "  Generator: %.2f cores; late by %.2f ms (p50), %.2f (p99); %d connections were opened, %d requests found their pool full.\n",
		c.GeneratorCores, millis(s.Lateness, 50), millis(s.Lateness, 99), s.Clients.ColdDials, s.Clients.PoolWaits)
	if s.Breakdown != nil {
		s.writeBreakdown(w)
	}
}

func writePeriods(w io.Writer, periods []Period) {
	for _, p := range periods {
		writeRow(w, p.Name, p.All)
		writeRow(w, "  reads", p.Reads)
	}
}

func writeOutcomes(w io.Writer, s ledger.Summary, clients client.Stats) {
	fmt.Fprintf(w, "  Of %d: %d committed, %d declined, %d failed, %d unfinished; %d retried, %d sent twice, %d waited over 2 s; %d reads unanswered.\n",
		s.Due, s.Committed, s.Declined, s.Failed, s.Unfinished, s.Retried, s.SentTwice, s.OverCardTimeout, s.UnansweredReads)
	for _, name := range slices.Sorted(maps.Keys(clients.Errors)) {
		t := clients.Errors[name]
		fmt.Fprintf(w, "  %d attempts ended in %s, such as: %.160s\n", t.Count, name, strings.Join(strings.Fields(t.Example), " "))
	}
}

// Picture lays the steps' timelines end to end.
func (r *LedgerReport) Picture() plot.Timeline {
	picture := plot.Timeline{Title: describe(r.Workload)}
	var all []ledger.Second
	for _, s := range r.Steps {
		start := float64(len(all))
		picture.Marks = append(picture.Marks, plot.Mark{Label: fmt.Sprintf("%.0f/s", s.Offered), From: start})
		if o := s.Outage; o != nil {
			picture.Marks = append(picture.Marks, plot.Mark{Label: fmt.Sprintf("%s %s", o.How, o.Lost), From: start + o.At, To: start + o.Until})
		}
		all = append(all, s.Timeline...)
	}
	picture.Panels = loadPanels(all)
	return picture
}

// loadPanels draws a timeline's waits and rates.
func loadPanels(timeline []ledger.Second) []plot.Panel {
	series := func(name string, y func(ledger.Second) float64) plot.Series {
		s := plot.Series{Name: name}
		for i, second := range timeline {
			s.Add(float64(i)+0.5, y(second))
		}
		return s
	}
	wait := func(h histogram.Histogram, percentile float64) float64 {
		if h.Count == 0 {
			return math.NaN()
		}
		return millis(h, percentile)
	}
	return []plot.Panel{
		{Title: "Wait of what fell due in each second, ms", Log: true, Series: []plot.Series{
			series("p50", func(s ledger.Second) float64 { return wait(s.Transfers, 50) }),
			series("p99", func(s ledger.Second) float64 { return wait(s.Transfers, 99) }),
			series("max", func(s ledger.Second) float64 { return wait(s.Transfers, 100) }),
			series("reads, p99", func(s ledger.Second) float64 { return wait(s.Reads, 99) }),
		}},
		{Title: "Transfers", Series: []plot.Series{
			series("answered in the second", func(s ledger.Second) float64 { return float64(s.Answered) }),
			series("backlog", func(s ledger.Second) float64 { return float64(s.Backlog) }),
		}},
	}
}
