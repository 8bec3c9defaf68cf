package check

import (
	"cmp"
	"fmt"
	"slices"

	"regionfast/internal/lab/verify/record"
)

// checkCounts judges each answer about a counter. Additions are few, so it is compared with all of those, and with the
// highest answer that had been given when it was asked for.
func (c *checker) checkCounts() {
	additions := slices.DeleteFunc(slices.Clone(c.Counts), func(count record.Count) bool { return !count.Adds })
	isUnanswered := func(count record.Count) bool { return count.Outcome != record.Committed }
	ends := slices.DeleteFunc(slices.Clone(c.Counts), isUnanswered)
	starts := slices.Clone(ends)
	slices.SortStableFunc(ends, func(a, b record.Count) int { return cmp.Compare(a.End, b.End) })
	slices.SortStableFunc(starts, func(a, b record.Count) int { return cmp.Compare(a.Start, b.Start) })
	highestRead := map[string]record.Count{}
	for _, count := range starts {
		for ; len(ends) > 0 && ends[0].End < count.Start; ends = ends[1:] {
			if ended := ends[0]; !ended.Adds && ended.Most > highestRead[ended.Counter].Most {
				highestRead[ended.Counter] = ended
			}
		}
		others := append(slices.Clone(additions), highestRead[count.Counter])
		if own := slices.Index(additions, count); own >= 0 {
			others = slices.Delete(others, own, own+1)
		}
		c.checkCount(count, others)
	}
	answers := len(starts)
	if len(c.Counts) > 0 {
		c.report.tested(Serializable, answers, "%d answers about counters that are wide, large or seldom changed", answers)
	}
}

func (c *checker) checkCount(count record.Count, others []record.Count) {
	if count.Least != count.Most || count.Least < 0 {
		c.violateWith(Serializable, "a counter's rows differ", count.End, count)
		return
	}
	found := count.Most // before its own addition
	if count.Adds {
		found--
	}
	var possible int64
	for _, other := range others {
		if other.Counter != count.Counter {
			continue
		}
		answered := other.Outcome == record.Committed
		if other.Adds && other.Start <= count.End && (answered || other.Outcome == record.Unknown) {
			possible++
		}
		switch overdue := answered && other.End < count.Start && other.Most > found; {
		case overdue && count.Final:
			c.violateWith(Durable, "lost addition", count.End, count, other)
		case overdue:
			c.violateWith(Serializable, "a counter went back", count.End, count, other)
		case answered && other.Adds && count.Adds && other.Most == count.Most:
			c.violateWith(Serializable, "two additions had one result", count.End, count, other)
		}
	}
	if found > possible {
		c.violateWith(ExactlyOnce, "a counter is above its additions", count.End, count)
	}
}

// checkHolds demands that no two clients held one advisory lock at once.
func (c *checker) checkHolds() {
	holds := slices.Clone(c.Holds)
	slices.SortFunc(holds, func(a, b record.Hold) int { return cmp.Compare(a.From, b.From) })
	last := map[int64]record.Hold{} // to end, of those that have begun
	for _, hold := range holds {
		before := last[hold.Lock]
		if before.To > hold.From {
			c.violateWith(Serializable, "two holders of an advisory lock", hold.From, before, hold)
		}
		if hold.To > before.To {
			last[hold.Lock] = hold
		}
	}
	if len(holds) > 0 {
		c.report.tested(Serializable, len(holds), "advisory locks were held %d times", len(holds))
	}
}

// checkDraws demands that no sequence gave a value twice, or out of order.
func (c *checker) checkDraws() {
	drawn := map[record.Draw]record.Draw{}
	for _, draw := range c.Draws {
		if draw.Read {
			continue
		}
		value := record.Draw{Sequence: draw.Sequence, Value: draw.Value}
		if first, given := drawn[value]; given {
			c.violateWith(Serializable, "a sequence gave a value twice", draw.At, first, draw)
		}
		drawn[value] = draw
	}
	c.checkRisingDraws()
	c.checkRanks()
	if len(c.Draws) > 0 {
		c.report.tested(Serializable, len(c.Draws), "sequences gave %d values", len(c.Draws))
	}
}

// checkRisingDraws demands that a value is above all that were acknowledged before its transaction began.
func (c *checker) checkRisingDraws() {
	ends := slices.DeleteFunc(slices.Clone(c.Draws), func(d record.Draw) bool { return d.Start == 0 })
	starts := slices.Clone(ends)
	slices.SortFunc(ends, func(a, b record.Draw) int { return cmp.Compare(a.At, b.At) })
	slices.SortFunc(starts, func(a, b record.Draw) int { return cmp.Compare(a.Start, b.Start) })
	highest := map[string]record.Draw{}
	for _, draw := range starts {
		for ; len(ends) > 0 && ends[0].At < draw.Start; ends = ends[1:] {
			if ended := ends[0]; ended.Value > highest[ended.Sequence].Value {
				highest[ended.Sequence] = ended
			}
		}
		before := highest[draw.Sequence]
		if !draw.Read && draw.Value <= before.Value || draw.Lock == 0 && draw.Value < before.Value {
			c.violateWith(Serializable, "a sequence went back", draw.At, before, draw)
		}
	}
}

// checkRanks demands that no id commits under a lock after a higher one, which a poller would miss.
func (c *checker) checkRanks() {
	committed := map[int64][]int64{}
	for _, draw := range c.Draws {
		if draw.Lock != 0 && !draw.Read {
			committed[draw.Lock] = append(committed[draw.Lock], draw.Value)
		}
	}
	for _, ids := range committed {
		slices.Sort(ids)
	}
	for _, draw := range c.Draws {
		if upTo, _ := slices.BinarySearch(committed[draw.Lock], draw.Value+1); draw.Rank != 0 && int64(upTo) > draw.Rank {
			c.violateWith(Serializable, "an id committed after a higher one", draw.At, draw)
		}
	}
}

func (c *checker) violateWith(promise Promise, anomaly string, at record.Time, involved ...fmt.Stringer) {
	c.report.add(promise, anomaly, at, func() (lines []string) {
		for _, event := range involved {
			lines = append(lines, event.String())
		}
		return lines
	})
}
