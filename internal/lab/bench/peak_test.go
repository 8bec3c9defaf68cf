package bench

import "testing"

func TestThePeakIsHeldForLongAndNearTheLimit(t *testing.T) {
	for _, limit := range []float64{0, 37, 999, 1000, 48_000} {
		longLimit := 0.9 * limit
		peak, err := findPeak(1000, 2, func(rate float64, confirm bool) (bool, error) {
			return rate <= longLimit || !confirm && rate <= limit, nil
		})
		if err != nil || peak > longLimit || peak < 0.8*longLimit {
			t.Errorf("with a limit of %v the peak is %v: %v", longLimit, peak, err)
		}
	}
}
