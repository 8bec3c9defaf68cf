package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
)

func TestASmallClusterRestartsBesideASilentAddress(t *testing.T) {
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
		time.Sleep(3 * time.Second) // a short wait would be no bug
	}
	knownbug.Expect(t, "KB40", ask())
}
