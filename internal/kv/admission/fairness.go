package admission

import (
	"math"
	"time"
)

// Grants make a leaseholder fair to the gateways. They do nothing for a node whose cores go to following other
// regions' leaders: it can only hold its own clients back, while the regions with faster machines take all they can.
//
// So gateways that are overloaded together compare their rates. Each one with a backlog publishes how many transactions
// it admits. One that admits more than a partner holds its own queues shorter, by up to maxYield times, which leaves the
// partner's followers less to do. At that shorter delay a node still works at about its peak for a good p99. So a
// gateway that yields can always clear its backlog, and one flooded node cannot hold the others down.
const (
	maxYield = 6
	// evenEnough is by what factor a gateway's rate may exceed a partner's before it yields.
	evenEnough = 1.1
	// A gateway compares its own rate of the last moment with its partners' of the last seconds. If it went by an
	// average of its own too, it would yield for too long, and the partners would then yield to it in their turn.
	ownRateOver, publishedRateOver = 250 * time.Millisecond, 4 * time.Second
	// ageOver is the time over which the ages of admitted transactions are averaged.
	ageOver = time.Second
)

// admissions sums the transactions that a gateway has admitted, and how long they had waited since their first try.
type admissions struct {
	count  int
	waited time.Duration
	ended  int // calls
}

// intake is moving averages of a gateway's admissions.
type intake struct {
	age                     time.Duration
	recentRate, lastingRate float64 // a second
	endRate                 float64 // of calls, likewise
}

// add takes the admissions of the elapsed time.
func (i *intake) add(a admissions, elapsed time.Duration) {
	weight := func(over time.Duration) float64 { return 1 - math.Exp(-elapsed.Seconds()/over.Seconds()) }
	meanAge := a.waited / time.Duration(max(a.count, 1))
	i.age += time.Duration(weight(ageOver) * float64(meanAge-i.age))
	rate := float64(a.count) / elapsed.Seconds()
	i.recentRate += weight(ownRateOver) * (rate - i.recentRate)
	i.endRate += weight(ownRateOver) * (float64(a.ended)/elapsed.Seconds() - i.endRate)
	i.lastingRate += weight(publishedRateOver) * (rate - i.lastingRate)
}

// backlogRate returns the rate to publish, which is zero without a backlog.
func (i *intake) backlogRate() int {
	if i.age < AnswerWithin {
		return 0
	}
	return max(int(i.lastingRate), 1)
}

// yieldFactor returns by how much a gateway magnifies its queueing delay when it sizes its own window.
func (i *intake) yieldFactor(partnerRate int) float64 {
	if i.age < MaxWait/2 || partnerRate == 0 {
		return 1 // one of the two has no backlog
	}
	excess := i.recentRate / (evenEnough * float64(partnerRate))
	return min(max(math.Pow(excess, 4), 1), maxYield)
}
