package plot

import (
	"encoding/xml"
	"math"
	"strings"
	"testing"
)

func TestAwkwardValuesStillMakeAPicture(t *testing.T) {
	line := Series{Name: "a < b", Points: []Point{{0, 1}, {1, 20}, {2, math.NaN()}, {3, 0}, {4, math.Inf(1)}}}
	picture := Timeline{
		Title:  "this & that",
		Panels: []Panel{{Series: []Series{line}}, {Log: true, Series: []Series{line}}, {Log: true}, {}},
		Marks:  []Mark{{Label: "<cut>", From: 1, To: 2}, {Label: "kill", From: 3}},
	}.SVG()
	if err := xml.Unmarshal(picture, new(struct{})); err != nil {
		t.Fatal(err)
	}
	if s := string(picture); strings.Contains(s, "NaN") || strings.Contains(s, "Inf") {
		t.Fatalf("a coordinate is not a number:\n%s", s)
	}
}
