package sim

import (
	"testing"

	"regionfast/internal/check/knownbug"
)

// Three nodes of one region stop for 76 ms, and four seconds later one of them is still behind. No story shows that yet,
// so this replays a seed. A change to what nodes send may hide it without mending it: it then needs a story.
func TestThreeOfFourNodesCatchUpAfterAShortStop(t *testing.T) {
	knownbug.Expect(t, "NB3", runAimed(2701300771).Err)
}
