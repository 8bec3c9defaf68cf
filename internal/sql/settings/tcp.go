package settings

import (
	"strconv"
	"strings"
	"time"
)

// TCP says when a session's client counts as vanished. Its fields are PostgreSQL's tcp_* parameters.
type TCP struct {
	// After Idle without a packet, the client's machine is probed at each Interval, up to Count times.
	Idle, Interval time.Duration
	Count          int
	// UserTimeout, unless it is zero, is how long data may go unacknowledged, even if the client only pauses.
	UserTimeout time.Duration
}

// Silence returns for how long the client's machine may leave all probes unanswered.
func (t TCP) Silence() time.Duration { return t.Idle + time.Duration(t.Count)*t.Interval }

// The defaults allow 22 s of silence. With the slack of timers, a vanished client's locks are then free within 30 s.
const defaultIdle, defaultInterval, defaultCount = 10, 2, 6

// Linux takes no more than these.
const mostKeepaliveSeconds, mostKeepaliveCount = 32767, 127

// keepaliveSeconds is a parameter in whole seconds. As in PostgreSQL, zero stands for the default, and SHOW gives the
// value that is in force, with no unit.
func keepaliveSeconds(usual int64, field func(*TCP) *time.Duration) func(*Values, string, string) (string, error) {
	return func(v *Values, name, text string) (string, error) {
		seconds, err := wholeUnits(name, text, time.Second)
		if seconds == 0 {
			seconds = usual
		}
		seconds = min(seconds, mostKeepaliveSeconds)
		*field(&v.TCP) = time.Duration(seconds) * time.Second
		return strconv.FormatInt(seconds, 10), err
	}
}

func keepaliveCount(v *Values, name, text string) (string, error) {
	count, err := strconv.ParseInt(strings.TrimSpace(text), 10, 32)
	if err != nil || count < 0 {
		return "", invalid(name, text)
	} else if count == 0 {
		count = defaultCount
	}
	v.TCP.Count = int(min(count, mostKeepaliveCount))
	return strconv.Itoa(v.TCP.Count), nil
}

func userTimeout(v *Values, name, text string) (string, error) {
	milliseconds, err := wholeUnits(name, text, time.Millisecond)
	v.TCP.UserTimeout = time.Duration(milliseconds) * time.Millisecond
	return strconv.FormatInt(milliseconds, 10), err
}
