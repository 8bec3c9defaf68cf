package node

// These bugs are open. Their pages are in journal/bugs/94960018.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"regionfast/internal/cluster/health"
)

// After a 503 the example's HAProxy cuts all of a node's sessions, although a sick node can still finish their transactions.
func TestASickNodeLetsAProxyKeepItsSessions(t *testing.T) {
	answer, check := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/health/ready?draining=404", nil)
	new(node).answerHealth(answer, check, health.Report{Sick: true})
	expectKnownAnswer(t, "CA3", fmt.Sprint(answer.Code), "404", "503")
}
