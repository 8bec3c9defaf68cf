package node

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// Its folder could be a copy from before the cluster grew: see docs/guarantees.md.
func TestASmallClusterWaitsBesideASilentAddress(t *testing.T) {
	t.Parallel()
	n, silent := newTestNode(t, "a"), newTestNode(t, "b")
	n.start().awaitReady().stop()
	n.Join = []string{n.Listen, silent.Listen}
	n.start()
	ask := func() (refusal error) {
		eventually(t, func() error {
			_, refusal = n.query("SELECT 1")
			if refusal != nil && !strings.Contains(refusal.Error(), silent.Listen+" do not answer") {
				return errors.Join(errors.New("it neither serves nor names the address"), refusal)
			}
			return nil
		})
		return refusal
	}
	if ask() != nil {
		time.Sleep(3 * time.Second) // a short wait would protect nothing
	}
	if ask() == nil {
		t.Error("it serves, though a node in --join may know it for an old copy")
	}
}
