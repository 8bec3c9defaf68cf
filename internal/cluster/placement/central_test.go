package placement

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
)

func TestALeaseThatAllRegionsUseGoesToTheCentre(t *testing.T) {
	outage, d := fiveRegions.without(3)
	whole := NewCluster(grid(5, 1))
	for name, c := range map[string]struct {
		cluster *Cluster
		holder  base.NodeID
		shares  []int
		room    bool
		want    string
	}{
		"from eu-central":             {whole, 5, []int{1, 1, 1, 1, 1}, true, "r0"},
		"from us-central":             {whole, 2, []int{1, 1, 1, 1, 1}, true, "r0"},
		"it then stays":               {whole, 1, []int{1, 1, 1, 1, 1}, true, "r0"},
		"only America uses it":        {whole, 2, []int{1, 1, 1, 0, 0}, true, "r1"},
		"a trickle comes from Europe": {whole, 2, []int{10, 10, 10, 1, 1}, true, "r1"},
		"its own region dominates":    {whole, 5, []int{1, 1, 1, 1, 6}, true, "r4"},
		"the centre has no room":      {whole, 5, []int{1, 1, 1, 1, 1}, false, "r4"},
		"a region is down":            {outage, 5, []int{1, 1, 0, 1, 1}, true, "r4"},
	} {
		var traffic Traffic
		for range 100 {
			for region, share := range c.shares {
				for range share {
					traffic.Note(fmt.Sprint("r", region), 0)
				}
			}
		}
		if got := c.cluster.Draws(d, c.holder, &traffic, geography{fiveRegions.millis, c.room}); got != c.want {
			t.Errorf("%s: the lease is drawn to %s, and not %s", name, got, c.want)
		}
	}
}

// The clients of us-east have gone to us-central.
func TestInAnOutageARangeThatIsLockedFromAfarGoesToItsUsers(t *testing.T) {
	outage, d := fiveRegions.without(1)
	var traffic Traffic
	for range 100 {
		for _, region := range []string{"r1", "r1", "r2", "r3", "r4"} {
			traffic.Note(region, 0)
		}
		traffic.NoteTrip()
	}
	for holder := base.NodeID(2); holder <= 5; holder++ {
		if got := outage.Draws(d, holder, &traffic, geography{fiveRegions.millis, true}); got != "r1" {
			t.Errorf("from n%d the lease is drawn to %s", holder, got)
		}
	}
	if got := outage.Draws(d, 5, &traffic, geography{fiveRegions.millis, false}); got != "r4" {
		t.Errorf("the lease is drawn to %s, which has no room", got)
	}
}
