package repair

import (
	"testing"

	"regionfast/internal/cluster/directory"
)

// named is a replica of which only the id is known.
type named struct {
	Replica
	id directory.ReplicaID
}

func (r named) ID() directory.ReplicaID { return r.id }

func TestAReplicaThatItsLogDropsSetsNoFloor(t *testing.T) {
	d := &directory.Descriptor{}
	d.Add(1, directory.Voter)
	d.Add(2, directory.Learner)
	voter, learner := named{id: d.Replicas[0].ID}, named{id: d.Replicas[1].ID}
	dropped := d.Next()
	dropped.Replicas = dropped.Replicas[:1]
	if onlyLearns(voter, d) || !onlyLearns(learner, d) || !onlyLearns(learner, dropped) {
		t.Error("only a voter's log may set a floor")
	}
}
