package admission_test

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/kv/admission"
	"regionfast/internal/sim/world"
)

func TestAGatewayIsCrowdedOnlyWhileManyWait(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	h := w.Start(1, 0)
	g := admission.NewLimiter(1, h)
	arrive := func(transactions int64) bool {
		for range transactions {
			h.Go(func() { _ = g.NewTicket(nil).Enter(context.Background()) }) // those that get in stay
		}
		w.Run(time.Millisecond)
		return g.Crowded()
	}
	if arrive(g.Stats().AdmissionWindow + 10) {
		t.Error("ten waiters are a crowd")
	}
	if !arrive(100) {
		t.Error("over a hundred waiters are no crowd")
	}
	w.Run(10 * time.Second)
	if g.Crowded() {
		t.Error("the crowd has outlasted its refusals")
	}
}
