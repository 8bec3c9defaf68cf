package feed

import "testing"

// A keepalive may come between any two events, and a consumer confirms the position that it gives.
func TestThePositionStaysBeforeAJoinedTransactionUntilItsLastPartIsSent(t *testing.T) {
	const after, end = 1000, 9000
	for parts := 1; parts <= 3; parts++ {
		d := &decoder{joined: &joined{after: after, end: end, unsent: 2 * parts}}
		sent := 0
		emit := d.joining(func(part *transaction) error {
			sent++
			if got := d.emitted(); got != after {
				t.Errorf("inside part %d of %d the position is %d, want %d", sent, parts, got, after)
			}
			if part.begun != (sent > 1) || part.later != 2*(parts-sent) {
				t.Errorf("part %d of %d: begun is %v, and %d events follow", sent, parts, part.begun, part.later)
			}
			return nil
		})
		for range parts {
			if err := emit(&transaction{events: make([]event, 2)}); err != nil {
				t.Fatal(err)
			}
		}
		if got := d.emitted(); got != end || sent != parts {
			t.Errorf("after %d of %d parts the position is %d, want %d", sent, parts, got, end)
		}
	}
}
