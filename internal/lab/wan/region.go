package wan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Region is one of the five regions. Its value can index an array of Regions elements.
type Region uint8

// The regions.
const (
	USEast Region = iota
	USCentral
	USWest
	EUWest
	EUCentral
	Regions = 5
)

// AllRegions lists the regions in order.
var AllRegions = [Regions]Region{USEast, USCentral, USWest, EUWest, EUCentral}

var names = [Regions]string{"us-east", "us-central", "us-west", "eu-west", "eu-central"}

var roundTripMillis = [Regions][Regions]time.Duration{
	{0, 30, 65, 70, 90},
	{30, 0, 40, 95, 115},
	{65, 40, 0, 130, 150},
	{70, 95, 130, 0, 30},
	{90, 115, 150, 30, 0},
}

// ParseRegion returns the region of that name.
func ParseRegion(name string) (Region, error) {
	i := slices.Index(names[:], name)
	if i < 0 {
		return 0, fmt.Errorf("there is no region %q; the regions are %s", name, strings.Join(names[:], ", "))
	}
	return Region(i), nil
}

func (r Region) String() string { return names[r] }

// MarshalText writes the region's name.
func (r Region) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a region's name.
func (r *Region) UnmarshalText(name []byte) (err error) {
	*r, err = ParseRegion(string(name))
	return err
}

// RoundTrip is the time there and back between two regions. Inside one it is zero.
func (r Region) RoundTrip(to Region) time.Duration { return roundTripMillis[r][to] * time.Millisecond }

// Nearest lists all regions by their distance from r, starting with r.
func (r Region) Nearest() [Regions]Region {
	order := AllRegions
	slices.SortFunc(order[:], func(a, b Region) int { return cmp.Compare(r.RoundTrip(a), r.RoundTrip(b)) })
	return order
}

// ToMajority is the round trip to the second-nearest other region. No commit from r can be faster.
func (r Region) ToMajority() time.Duration { return r.RoundTrip(r.Nearest()[Regions/2]) }
