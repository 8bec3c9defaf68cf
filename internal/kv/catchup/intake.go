package catchup

import "time"

// On wide links it is the receiver's cores that run out first. Its probes hardly show that, since a flow goes by the
// quickest of them, and some shard is always free. So the receiver limits what all senders together may send, by how
// long its clients' requests wait.
const (
	// leastIntake is what a node can take in for each core, in bytes a second. That is about a twentieth of the core's work.
	leastIntake = 1 << 20
	intakeEvery = 250 * time.Millisecond
	// A region's clients come back all at once when their node is ready, and each must log in. By the time that shows in the
	// queues, they have waited long enough to open twice the connections. So the node takes in little for clientsReturnIn.
	clientsReturnIn = 3 * time.Second
	// The limit doubles in a second while requests wait less than shortWait, and in a quarter of one below noWait.
	// It falls above longWait. A commit passes through about six such queues.
	noWait, shortWait, longWait = time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond
	// What is taken in costs as much again a moment later, in flushes and merges, and queues show only once the cores are
	// full. So the limit also stops rising when busyCores of them are in use, and falls from fullCores.
	busyCores, fullCores = 0.7, 0.8
)

// Load is how a receiving node fares.
type Load struct {
	ClientWait time.Duration // of its clients' requests, in its queues
	Cores      float64
	Busy       float64 // the share of those that it uses
}

// intake is a receiver's own limit. The zero value is ready.
type intake struct {
	limit float64       // bytes a second
	began time.Duration // the period
	bytes int           // taken in during it
}

// take counts some bytes, and returns the limit.
func (in *intake) take(now time.Duration, bytes int, load Load) float64 {
	wait := load.ClientWait
	least := leastIntake * max(load.Cores, 1)
	length := now - in.began
	if in.limit == 0 || length > forgetAfter {
		*in = intake{limit: least, began: now}
		length = 0
	}
	in.bytes += bytes
	if length < intakeEvery {
		return in.limit
	}
	rate := float64(in.bytes) / length.Seconds()
	switch {
	case wait > longWait:
		in.limit = max(least, 0.7*longWait.Seconds()/wait.Seconds()*min(in.limit, rate))
	case load.Busy > fullCores:
		in.limit = max(least, 0.8*min(in.limit, rate))
	case load.Busy > busyCores:
	case rate < in.limit/4: // something else holds the senders back, so this limit is untried
	case wait < noWait && load.Busy < busyCores/2:
		in.limit *= 2
	case wait < shortWait:
		in.limit *= 1.2
	}
	in.began = now
	in.bytes = 0
	return in.limit
}
