package priority

import (
	"testing"
	"time"
)

// read runs a pacer for a minute on a node whose queues grow once it reads more than spare bytes a second, and
// returns the speed of the second half.
func read(p *Pacer, now *time.Time, spare float64, limit int64) float64 {
	var atLeast time.Duration
	if limit > 0 {
		atLeast = 100_000 * time.Second / time.Duration(limit)
	}
	bytes, rest := 0, time.Second
	for start := *now; now.Sub(start) < time.Minute; *now = now.Add(rest) {
		var queueing time.Duration
		if 100_000/rest.Seconds() > spare {
			queueing = 20 * time.Millisecond
		}
		if rest = p.Pause(*now, 108_000, queueing, atLeast); now.Sub(start) > 30*time.Second {
			bytes += 100_000
		}
	}
	return float64(bytes) / 30
}

func TestPacerTakesWhatIsSpare(t *testing.T) {
	var p Pacer
	now := time.Unix(0, 0)
	for _, c := range []struct {
		when        string
		spare       float64
		limit       int64
		least, most float64
	}{
		{"there is room", 100e6, 0, 60e6, 100e6},
		{"live traffic has grown", 10e6, 0, 6e6, 10e6},
		{"nothing is spare", 0, 0, 1e6, slowestRate},
		{"there is room again, and a cap", 100e6, 20e6, 19e6, 20.1e6},
		{"the cap is below the slowest rate", 0, 500e3, 490e3, 510e3},
	} {
		if speed := read(&p, &now, c.spare, c.limit); speed < c.least || speed > c.most {
			t.Errorf("when %s it reads %.1f MB/s, and not %.1f to %.1f", c.when, speed/1e6, c.least/1e6, c.most/1e6)
		}
	}
}
