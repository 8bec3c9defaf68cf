package logqueue

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
)

// collector is a destination that a test can stop or break.
type collector struct {
	mu      sync.Mutex
	text    strings.Builder
	resumed chan struct{} // if not nil, writes wait for it
	room    int           // if not negative, so many more bytes are taken
}

func (c *collector) Write(p []byte) (int, error) {
	if c.resumed != nil {
		<-c.resumed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.room < 0 {
		return c.text.Write(p)
	}
	n, _ := c.text.Write(p[:min(len(p), c.room)])
	c.room -= n
	if n < len(p) {
		return n, errors.New("no space left")
	}
	return n, nil
}

func (c *collector) read() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.text.String()
}

func textFormat(to io.Writer) slog.Handler { return slog.NewTextHandler(to, nil) }

func TestALineIsWrittenBeforeItsCallReturns(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := &collector{room: -1}
		log := New(t.Context(), c, textFormat).Logger().With("node", 7)
		for i := range 100 {
			log.Info("login", "number", i)
			if want := fmt.Sprintf("node=7 number=%d\n", i); !strings.HasSuffix(c.read(), want) {
				t.Fatalf("the log does not end with %q", want)
			}
		}
	})
}

func TestAStoppedCollectorCostsOneShortWaitAndOnlyRoutineLines(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const logins = 3000
		c := &collector{room: -1, resumed: make(chan struct{})}
		q := New(t.Context(), c, textFormat)
		log, began := q.Logger(), time.Now()
		for range logins {
			log.Info("login", "padding", strings.Repeat("x", 1000))
		}
		log.Info(AuditMessage)
		log.Warn("trouble")
		if waited := time.Since(began); waited != patience {
			t.Errorf("the callers waited for %v", waited)
		}
		q.Finish("last words\n", time.Second) // it gives up

		close(c.resumed)
		synctest.Wait()
		text, dropped := c.read(), int(q.Dropped())
		if written := strings.Count(text, "msg=login"); dropped == 0 || written+dropped != logins {
			t.Errorf("of %d lines, %d were written and %d counted as dropped", logins, written, dropped)
		}
		for _, want := range []string{fmt.Sprintf("dropped=%d\n", dropped), "msg=audit", "msg=trouble", "last words"} {
			if strings.Count(text, want) != 1 {
				t.Errorf("the log does not have %q once", want)
			}
		}
	})
}

func TestFailedWritesAreReportedOnceTheLogWorksAgain(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := &collector{room: 4}
		log := New(t.Context(), c, textFormat).Logger()
		for range 3 {
			log.Info("lost")
		}
		synctest.Wait()
		c.mu.Lock()
		c.room = -1
		c.mu.Unlock()
		time.Sleep(3 * reportEvery)
		lines := strings.Split(c.read(), "\n")
		if len(lines) != 3 || lines[0] != "time" || !strings.HasSuffix(lines[1], "dropped=3") {
			t.Errorf("the log has %q", lines)
		}
	})
}
