package decimal

import (
	"strings"
	"testing"
)

func TestLongNumbersCompareAsShortOnesDo(t *testing.T) {
	long := strings.Repeat("7", 400)
	var numbers []*Number
	for _, text := range []string{"0", "0.00", "1", long, long + ".0", long + ".01", "0." + long, "7." + long, "inf"} {
		for _, sign := range []string{"", "-"} {
			d, err := Parse(sign + text)
			if err != nil {
				t.Fatal(err)
			}
			numbers = append(numbers, d)
		}
	}
	for i, a := range numbers {
		for j, b := range numbers {
			if got, want := Compare(a, b), a.Cmp(b); got != want {
				t.Errorf("numbers %d and %d compare as %d, and not %d", i, j, got, want)
			}
		}
	}
}
