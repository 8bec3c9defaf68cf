package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

func TestAPageFromManyRangesIsBounded(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 34)
		c.splitAt(c.nodes[0], keys...)
		c.fill(largeRow, keys)
		n := c.nodes[1]
		for _, reverse := range []bool{false, true} {
			var got []base.Key
			largest := 0
			err := c.runIn(n, "the scan ends", func() error {
				txn := n.DB().Begin(kv.Options{})
				defer txn.Rollback()
				for spans := []base.Span{base.Prefix("m")}; len(spans) > 0; {
					page, err := txn.Read(t.Context(), kv.Query{Spans: spans, Reverse: reverse})
					if err != nil {
						return err
					}
					for _, pair := range page.Rows {
						got = append(got, pair.Key)
					}
					largest = max(largest, len(page.Rows))
					spans = page.Rest
				}
				return nil
			})
			if reverse {
				slices.Reverse(got)
			}
			if err != nil || !slices.Equal(got, keys) || largest > len(keys)/2 {
				c.fail("the scan got %d rows, up to %d at once: %v", len(got), largest, err)
			}
		}
	})
}
