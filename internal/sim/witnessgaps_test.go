package sim

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

func TestAWokenPollerSeesWhatWasCommittedBeforeItsLock(t *testing.T) {
	mustNotShow(t, symptomOf(t, stoppable(idle), func(c *cluster) error {
		old := c.pin(world.USEast)
		c.pass(4 * second)
		written, missed := false, false
		waiting := func(s *session) (err error) {
			for err == nil && !written {
				err = host.Sleep(s.ctx, s.process, ms)
			}
			return err
		}
		polling := func(s *session) error {
			ops, err := s.do(kv.Op{Key: "a0"})
			missed = err == nil && row.Find(ops[0].Row, balance).Int != 1000
			return err
		}
		locking := doing(kv.Op{Kind: kv.Lock, Key: "c0"})
		poll := c.send(old, &order{prompt: true, statements: []statement{getting("b0"), waiting, locking, polling}})
		c.pass(second)
		c.freezeCutOff(6*second, second, old)
		c.pass(3 * second)
		c.commitNow(c.in(world.USCentral)[0], writing(1000, "a0"))
		written = true
		c.within(2*recovery, "the poll ends", poll.ended)
		if missed && poll.err == nil {
			return errors.New("a read after an exclusive lock missed a commit from before that lock")
		}
		return nil
	}))
}

func TestAGentleRestartOfOneOfThreeNodesDelaysNoRead(t *testing.T) {
	three := stoppable(idleOn(world.USEast, world.USCentral, world.USWest))
	mustNotShow(t, symptomOf(t, three, func(c *cluster) (symptom error) {
		east, west := c.pin(world.USEast), c.in(world.USWest)[0]
		c.pass(4 * second)
		drained := false
		west.process.Go(func() { drained = west.Drain(context.Background()) == nil })
		c.within(recovery, "the node drains", func() bool { return drained })
		west.process.Go(west.Clock().Leave) // as a server does when it exits
		c.pass(50 * ms)
		c.kill(west)
		k := c.send(east, &order{readOnly: true, whole: true, statements: []statement{getting("a0")}})
		if !c.RunUntil(second, k.ended) {
			symptom = errors.New("a local read waited for over a second after a drained node had stopped")
		}
		c.within(recovery, "the read ends", k.ended)
		return symptom
	}))
}
