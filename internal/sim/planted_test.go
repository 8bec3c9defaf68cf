//go:build planted

package sim

import (
	"regexp"
	"testing"

	"regionfast/internal/check/planted"
)

// A plantedBug takes one rule out of the protocol, or puts a bug back. story is the test that must notice; without
// one, the random runs must.
type plantedBug struct{ name, story, file, right, wrong string }

// plantedBugs is filled by the files beside this one, each of which lists the bugs of one package or layer.
var plantedBugs []plantedBug

func plant(bugs []plantedBug) bool {
	plantedBugs = append(plantedBugs, bugs...)
	return true
}

// TestPlantedBugs builds the simulator with each bug in turn, and demands that it notices. It logs the seed that
// did, which shows how much room there is.
//
//	go test -tags planted -run TestPlantedBugs -timeout 0 -v ./internal/sim
func TestPlantedBugs(t *testing.T) {
	verdict := regexp.MustCompile(`seed \d+: .{0,120}`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			flags := []string{"-test.run", "^Test" + bug.story, "-stories", "200"}
			if bug.story == "" {
				flags = []string{"-test.run", "^TestSeeds$", "-seeds", "20000", "-test.failfast"}
			}
			t.Log(verdict.FindString(planted.Build(t, "../"+bug.file, bug.right, bug.wrong).MustFail(t, flags...)))
		})
	}
}

// TestPlantedBugsStillFit is quick, and says which entries a change to the code has left behind.
func TestPlantedBugsStillFit(t *testing.T) {
	for _, bug := range plantedBugs {
		planted.Source(t, "../"+bug.file, bug.right)
	}
}
