package health

import (
	"slices"
	"testing"
	"time"
)

func supplied(queueing, used, supply time.Duration) Measures {
	return Measures{Queueing: queueing, CPU: used, Supply: supply}
}

// A region is away in each case, so the nodes' use of the CPU decides nothing.
func TestTheSupplyTellsAStarvedNodeFromABusyOne(t *testing.T) {
	const never = 0
	usual := supplied(ms, 700*ms, 1000*ms)
	halved, choked := supplied(40*ms, 500*ms, 500*ms), supplied(200*ms, 170*ms, 170*ms)
	for _, c := range []struct {
		name       string
		own, peers []Measures // of each round, repeated
		sickAfter  time.Duration
		choked     bool
	}{
		{"it loses half", []Measures{halved}, []Measures{usual}, 2 * round, false},
		{"it loses five sixths", []Measures{choked}, []Measures{usual}, 2 * round, true},
		{"it loses half in bursts", []Measures{halved, usual, usual}, []Measures{usual}, 7 * round, false},
		{"it is kept off idle cores", []Measures{supplied(60*ms, 500*ms, 1000*ms)}, []Measures{usual}, 6 * round, false},
		{"it is paused now and then", []Measures{choked, usual, usual, usual, usual}, []Measures{usual}, never, false},
		{"it copes with half", []Measures{supplied(3*ms, 450*ms, 500*ms)}, []Measures{usual}, never, false},
		{"it is only busy", []Measures{supplied(60*ms, 990*ms, 1000*ms)}, []Measures{usual}, never, false},
		{"its peers are full", []Measures{halved}, []Measures{supplied(2*ms, 950*ms, 1000*ms)}, never, false},
		{"its peers queue too", []Measures{choked}, []Measures{supplied(30*ms, 300*ms, 900*ms)}, never, false},
		{"all lose half", []Measures{halved}, []Measures{supplied(ms, 400*ms, 500*ms)}, never, false},
		{"all lose most, and it has heard only of the start", []Measures{choked},
			append([]Measures{usual, supplied(ms, 400*ms, 570*ms)}, slices.Repeat([]Measures{choked}, 40)...), never, false},
		{"all lose half in bursts, and it hears of that late", []Measures{halved, usual, usual},
			[]Measures{usual, supplied(ms, 400*ms, 500*ms), usual}, never, false},
	} {
		w := &ward{judge: newJudge()}
		w.pass(10*time.Second, usual, usual, ShortOfCPU)
		began, sickAfter := w.now, time.Duration(never)
		for i := 0; i < 40 && sickAfter == never; i++ {
			w.peersStrainedUntil = w.now + time.Minute
			if w.pass(round, c.own[i%len(c.own)], c.peers[i%len(c.peers)], ShortOfCPU) > 0 {
				sickAfter = w.now - began
			}
		}
		if sickAfter != c.sickAfter || w.choked != c.choked {
			t.Errorf("%s: it was sick after %v, and choked: %v", c.name, sickAfter, w.choked)
		}
	}
}

func TestANodeThatAlwaysHadFewerCoresIsNotStarved(t *testing.T) {
	w, peers := &ward{judge: newJudge()}, supplied(ms, 1500*ms, 4000*ms)
	w.pass(10*time.Second, supplied(ms, 1500*ms, 2000*ms), peers, ShortOfCPU)
	if had := w.pass(10*time.Second, supplied(40*ms, 2000*ms, 2000*ms), peers, ShortOfCPU); had > 0 {
		t.Errorf("it was short of CPU for %v", had)
	}
}

// The figures are of nodes among 50 machines of four cores, whose hosts took up to 2.5 of those from the start.
func TestANodeThatRunsOutBesideIdlePeersIsStarved(t *testing.T) {
	peers := supplied(4*ms, 1300*ms, 2200*ms)
	for own, sick := range map[Measures]bool{
		supplied(27*ms, 1200*ms, 1500*ms): true,
		supplied(21*ms, 1400*ms, 1700*ms): true,
		supplied(13*ms, 1300*ms, 2000*ms): false,
		supplied(25*ms, 1750*ms, 1850*ms): false, // it has a lost region's clients, and their packets take a part
	} {
		w := &ward{judge: newJudge()}
		if had := w.pass(shortRounds*round, own, peers, ShortOfCPU); (had > 0) != sick {
			t.Errorf("%+v: it was short of CPU for %v", own, had)
		}
	}
}

func TestNoTrialEndsASicknessBetweenTwoBursts(t *testing.T) {
	usual := supplied(ms, 700*ms, 1000*ms)
	w := &ward{judge: newJudge(), capacity: 1000 * ms}
	w.pass(10*time.Second, usual, usual, ShortOfCPU)
	w.pass(2*round, supplied(40*ms, 300*ms, 300*ms), usual, ShortOfCPU)
	relieved := supplied(ms, 250*ms, 1000*ms)
	for range 20 {
		had := w.pass(3*round, relieved, usual, ShortOfCPU)
		had += w.pass(3*round, supplied(ms, 250*ms, 300*ms), usual, ShortOfCPU)
		if had != 6*round {
			t.Fatalf("it was well at %v", w.now)
		}
	}
	if had := w.pass(time.Minute, relieved, usual, ShortOfCPU); had > trialEvery {
		t.Errorf("it stayed sick for %v after the last burst", had)
	}
}

// It shares a large machine, whose idle cores all count towards its supply.
func TestANodeWithPlentyOfCPUToSpareIsNotStarved(t *testing.T) {
	w, peers := &ward{judge: newJudge()}, supplied(ms, 500*ms, 15680*ms)
	w.pass(10*time.Second, peers, peers, ShortOfCPU)
	if had := w.pass(10*time.Second, supplied(12*ms, 500*ms, 6560*ms), peers, ShortOfCPU); had > 0 {
		t.Errorf("it was short of CPU for %v", had)
	}
}

// Other programs take a third of each machine, so no trial could get half as much again as the node had when starved.
func TestANodeIsWellOnceItsSupplyIsBack(t *testing.T) {
	usual := supplied(ms, 1500*ms, 2700*ms)
	w := &ward{judge: newJudge()}
	w.pass(10*time.Second, usual, usual, ShortOfCPU)
	for relapse := range 10 {
		if w.pass(2*time.Second, supplied(25*ms, 1600*ms, 1850*ms), usual, ShortOfCPU) == 0 {
			t.Fatal("it is not starved")
		}
		had := w.pass(20*time.Second, supplied(ms, 700*ms, 2600*ms), usual, ShortOfCPU)
		if had > longestProbationOfSupply+2*time.Second {
			t.Errorf("after %d relapses it stayed sick for %v", relapse, had)
		}
	}
}
