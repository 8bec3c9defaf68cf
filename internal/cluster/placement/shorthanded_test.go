package placement

import (
	"strings"
	"testing"

	"regionfast/internal/base"
)

func TestARegionIsShorthandedOnlyIfAnotherIsNot(t *testing.T) {
	// A word is a region, and a letter a node that is up or down. The question is of the first node.
	for regions, want := range map[string]bool{
		"u u": false, "uud uuu": false, "ud uu": true, "uddd ddd uud": true, "udd udd": false, "udd": false,
	} {
		var nodes []Node
		for i, region := range strings.Fields(regions) {
			for bucket, state := range region {
				nodes = append(nodes, Node{
					ID: base.NodeID(len(nodes) + 1), Region: string(rune('a' + i)), Bucket: bucket, Live: state == 'u',
				})
			}
		}
		if got := NewCluster(nodes).IsShorthanded(1); got != want {
			t.Errorf("%q is shorthanded: %v", regions, got)
		}
	}
}
