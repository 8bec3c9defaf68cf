package node

// These bugs are open. Their pages are in journal/bugs/94960018.

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/health"
)

// The writer has drawn an id below the mark, and has yet to commit it.
func TestAPollerThatHasLostItsLockIsGivenNoMarkByNextval(t *testing.T) {
	slowtest.Skip(t)
	n := nodeWithRows(t)
	poller := n.openSession(createEvents, "INSERT INTO events DEFAULT VALUES", "BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	n.takeLockAway()
	n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT", "INSERT INTO events DEFAULT VALUES")
	var symptom error
	if _, code := poller.try(nextEvent); code == "" {
		symptom = errors.New("the poller was given a mark while a writer had its lock")
	} else if code != "40001" {
		t.Fatalf("the poller got %s", code)
	}
	knownbug.Expect(t, "DA9", symptom)
}

// After a 503 the example's HAProxy cuts all of a node's sessions, although a sick node can still finish their transactions.
func TestASickNodeLetsAProxyKeepItsSessions(t *testing.T) {
	answer, check := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/health/ready?draining=404", nil)
	new(node).answerHealth(answer, check, health.Report{Sick: true})
	expectKnownAnswer(t, "CA3", fmt.Sprint(answer.Code), "404", "503")
}
