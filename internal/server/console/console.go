// Package console is the web page that shows a cluster. It is embedded in the binary, and loads nothing from elsewhere.
//
// The page asks for the nodes' last hour as it opens, and then for one admin.Report every two seconds. So a console that
// nobody is looking at costs no message, and one at 60,000 ranges transfers no more than one at 60.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/server/admin"
)

//go:embed page
var files embed.FS

// freshFor lets any number of browsers share a report, each of which calls every node.
const freshFor = time.Second

// Source reports on the cluster.
type Source func(context.Context, admin.StatusRequest) (admin.Report, error)

// Action is a button that is shown for every region, such as the demo's "kill".
type Action struct {
	Name string
	Do   func(ctx context.Context, region string) error
}

type reply struct {
	Report  *admin.Report `json:"report,omitempty"`
	Problem string        `json:"problem,omitempty"`
	Millis  int64         `json:"millis"` // when it was made, by a monotonic clock
	Actions []string      `json:"actions"`
}

type console struct {
	source  Source
	actions []Action
	began   time.Time

	mu     sync.Mutex
	latest map[admin.StatusRequest]reply
}

// Handler serves the console. It does no authentication. A node has no actions.
func Handler(source Source, actions []Action) http.Handler {
	c := &console{source: source, actions: actions, began: time.Now(), latest: map[admin.StatusRequest]reply{}}
	page, err := fs.Sub(files, "page")
	assert.NoError(err, "finding the embedded page")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /api/report", c.report)
	mux.HandleFunc("POST /api/regions/{region}/{action}", c.act)
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(w, r)
	})
}

func (c *console) report(w http.ResponseWriter, r *http.Request) {
	request := admin.StatusRequest{Vitals: true, History: r.URL.Query().Has("history")}
	c.mu.Lock()
	latest, made := c.latest[request]
	if now := time.Since(c.began).Milliseconds(); !made || now-latest.Millis >= freshFor.Milliseconds() {
		latest = reply{Millis: now, Actions: []string{}}
		if report, err := c.source(context.WithoutCancel(r.Context()), request); err != nil {
			latest.Problem = err.Error()
		} else {
			latest.Report = &report
		}
		for _, a := range c.actions {
			latest.Actions = append(latest.Actions, a.Name)
		}
		c.latest[request] = latest
	}
	c.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(latest) // it fails only if the browser has gone
}

func (c *console) act(w http.ResponseWriter, r *http.Request) {
	for _, a := range c.actions {
		if a.Name == r.PathValue("action") {
			if err := a.Do(r.Context(), r.PathValue("region")); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
			return
		}
	}
	http.NotFound(w, r)
}
