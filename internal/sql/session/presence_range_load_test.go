package session

import (
	"context"
	"testing"

	"regionfast/internal/base"
)

func TestOnlyTheLoadOfRangesTakesASurvey(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY)", "SELECT regionfast.set_home('t', 5, 7, 'eu-west')")
	surveys := 0
	c.engine.config.RangeRates = func(context.Context) map[base.RangeID]float64 {
		surveys++
		return map[base.RangeID]float64{1: 2.5}
	}
	c.expect("SELECT count(*) FROM regionfast.ranges WHERE NOT healthy", "0; SELECT 1")
	if surveys > 0 {
		t.Error("the nodes were asked for a column that the statement does not use")
	}
	c.expect("SELECT min(requests_per_second), sum(requests_per_second) FROM regionfast.ranges", "0|2.5; SELECT 1")
	c.expect("SELECT range_id FROM regionfast.ranges WHERE requests_per_second > 1", "1; SELECT 1")
	c.expect("SELECT home_region FROM regionfast.ranges ORDER BY requests_per_second DESC LIMIT 1", "eu-west; SELECT 1")
	c.expect("SELECT requests_per_second FROM regionfast.ranges WHERE home_region = 'eu-west'", "NULL; SELECT 1")
}
