package bench

import (
	"strings"
	"testing"
)

func TestEveryWrongAnswerOfAQueueIsFound(t *testing.T) {
	// Job 1 was done, job 2 is in doubt, and job 3 was never claimed.
	for _, c := range []struct {
		want    string
		commits int // of job 1
		left    []int64
	}{
		{"", 1, []int64{2, 3}},
		{"", 1, []int64{3}},
		{"job 1 was done 2 times", 2, []int64{3}},
		{"job 1 was done, but is still there", 1, []int64{1, 3}},
		{"job 3 is gone", 1, []int64{2}},
		{"job 3 is there 2 times", 1, []int64{3, 3}},
		{"nobody added job 4", 1, []int64{3, 4}},
	} {
		answers := jobAnswers{jobs: 3, acknowledged: map[int64]int{1: c.commits}, inDoubt: map[int64]bool{2: true}}
		_, err := answers.check(c.left)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %v left, expected %q, got: %v", c.left, c.want, err)
		}
	}
}
