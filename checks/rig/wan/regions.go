package wan

import "time"

const ms = time.Millisecond

// Regions are the five regions that Regionfast is made for.
var Regions = []string{"us-east", "us-central", "us-west", "eu-west", "eu-central"}

// RoundTrips are those between the regions, in the order of Regions.
var RoundTrips = [][]time.Duration{
	{0, 30 * ms, 65 * ms, 70 * ms, 90 * ms},
	{30 * ms, 0, 40 * ms, 95 * ms, 115 * ms},
	{65 * ms, 40 * ms, 0, 130 * ms, 150 * ms},
	{70 * ms, 95 * ms, 130 * ms, 0, 30 * ms},
	{90 * ms, 115 * ms, 150 * ms, 30 * ms, 0},
}
