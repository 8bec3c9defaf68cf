package backup

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/retention"
)

func TestALateRenewalBreaksAHold(t *testing.T) {
	const first, second base.Timestamp = 1, 2
	renewed := codec.Append(nil, &tenure{previous: second, since: first})
	late := second.Add(holdLife) + 1
	for want, hold := range map[base.Timestamp]retention.Hold{
		second: {Written: second},
		first:  {Written: late - 1, Data: renewed},
		late:   {Written: late, Data: renewed},
	} {
		if got := unbrokenSince(&hold); got != want {
			t.Errorf("%+v has lasted since %v, and not %v", hold, got, want)
		}
	}
}
