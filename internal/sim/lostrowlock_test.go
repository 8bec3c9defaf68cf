package sim

import (
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// countingOnLocks says what SQL says of a transaction that is sent in pieces and locks rows.
func countingOnLocks(s *session) error {
	s.queueing.CountsOnLocks = true
	return nil
}

func TestAHolderThatWritesNothingIsToldThatItsRowHasChanged(t *testing.T) {
	lock := doing(kv.Op{Kind: kv.Lock, Key: "a0", Wait: kv.Wait})
	for _, test := range []struct {
		name  string
		kills bool
		other []statement
		want  error
	}{
		{"lost and changed", true, []statement{lock, crediting("a0")}, kv.ErrConflict},
		{"lost and taken", true, []statement{lock, pausing(8 * second)}, kv.ErrConflict},
		{"lost and untouched", true, []statement{crediting("a1")}, nil},
		{"kept and waited for", false, []statement{lock, crediting("a0")}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.mustCommit(setting(10, "a0", "a1"))
				leaseholder := c.pin(world.USWest)
				holder := c.send(c.in(world.USEast)[0], &order{
					prompt: true, limited: true, statements: []statement{lock, pausing(8 * second), countingOnLocks},
				})
				c.pass(second)
				if test.kills {
					c.kill(leaseholder)
				}
				other := c.send(c.in(world.EUCentral)[0], &order{prompt: true, statements: test.other})
				c.mustEndWith(holder, test.want)
				c.mustEndWith(other, nil)
				c.startAll()
			})
		})
	}
}
