package session

import (
	"maps"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/sql/frontend"
)

func TestIdleTimeIsNotCountedAsTheLastStatements(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, "SELECT 1")
		time.Sleep(time.Minute)
		var seen map[string]time.Duration
		c.OnTransactionEnd(func() { seen = maps.Collect(c.engine.Running()) })
		if err := c.Run(t.Context(), []frontend.Request{{Kind: frontend.Sync}}); err != nil {
			t.Fatal(err)
		}
		if !maps.Equal(seen, map[string]time.Duration{notBegunText: 0}) {
			t.Errorf("amid a batch that had just arrived, these were running: %v", seen)
		}
	})
}
