package check

import (
	"cmp"
	"fmt"
	"slices"

	"regionfast/internal/lab/verify/record"
)

// checkCounts judges each answer about a counter. There are a few a second at most, so it compares all pairs.
func (c *checker) checkCounts() {
	answers := 0
	for i, count := range c.Counts {
		if count.Outcome == record.Committed {
			answers++
			c.checkCount(count, slices.Concat(c.Counts[:i], c.Counts[i+1:]))
		}
	}
	if len(c.Counts) > 0 {
		c.report.tested(Serializable, answers, "%d answers about counters in many ranges or large values", answers)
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

// checkDraws demands that no sequence gave a value twice.
func (c *checker) checkDraws() {
	drawn := map[record.Draw]record.Draw{}
	for _, draw := range c.Draws {
		value := record.Draw{Sequence: draw.Sequence, Value: draw.Value}
		if first, given := drawn[value]; given {
			c.violateWith(Serializable, "a sequence gave a value twice", draw.At, first, draw)
		}
		drawn[value] = draw
	}
	if len(c.Draws) > 0 {
		c.report.tested(Serializable, len(c.Draws), "sequences gave %d values", len(c.Draws))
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
