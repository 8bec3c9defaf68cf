package codec

import (
	"bytes"
	"slices"
	"testing"
)

type verbatim []byte

func (v verbatim) Code(c *Coder) { c.Put(v) }

func TestSizedMessagesComeApartAsTheyWereJoined(t *testing.T) {
	var sent [][]byte
	var joined []byte
	for i, size := range []int{1, 127, 128, 129, 16383, 16384, 3 << 20, 2} {
		sent = append(sent, bytes.Repeat([]byte{byte(i), 0xff}, size)[:size])
		joined = AppendSized(joined, verbatim(sent[i]))
	}
	if got := slices.Collect(EachSized(joined)); !slices.EqualFunc(got, sent, bytes.Equal) {
		t.Errorf("%d messages have become %d, or have changed", len(sent), len(got))
	}
	sent[len(sent)-1] = nil
	if got := slices.Collect(EachSized(joined[:len(joined)-1])); !slices.EqualFunc(got, sent, bytes.Equal) {
		t.Error("a message that is cut short does not come out empty")
	}
}
