package console

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"regionfast/internal/server/admin"
)

func TestPageReportAndButtons(t *testing.T) {
	var killed []string
	h := Handler(func(context.Context, admin.StatusRequest) (admin.Report, error) {
		return admin.Report{}, errors.New("still starting")
	},
		[]Action{{"kill", func(_ context.Context, region string) error { killed = append(killed, region); return nil }}})
	for _, c := range []struct {
		method, path, site string
		status             int
		says               string
	}{
		{"GET", "/", "", http.StatusOK, "Would we survive"},
		{"GET", "/console.js", "", http.StatusOK, "api/report"},
		{"GET", "/api/report", "", http.StatusOK, `"problem":"still starting"`},
		{"POST", "/api/regions/east/kill", "same-origin", http.StatusOK, ""},
		{"POST", "/api/regions/west/kill", "cross-site", http.StatusForbidden, ""},
		{"GET", "/api/regions/west/kill", "", http.StatusNotFound, ""},
		{"POST", "/api/regions/west/burn", "", http.StatusNotFound, ""},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, c.path, nil)
		r.Header.Set("Sec-Fetch-Site", c.site)
		if h.ServeHTTP(w, r); w.Code != c.status || !strings.Contains(w.Body.String(), c.says) {
			t.Errorf("%+v: %d %s", c, w.Code, w.Body)
		}
	}
	if len(killed) != 1 || killed[0] != "east" {
		t.Errorf("killed %v", killed)
	}
}
