package node

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestStrangersCannotCrowdOutAScrape(t *testing.T) {
	const strangers, scrapesOfEach = 32, 20
	n := newTestNode(t, "east").start().awaitReady()
	scrape := func() int {
		status, _ := get(plainClient, "http://"+n.HTTP+"/metrics")
		return status
	}
	var flood sync.WaitGroup
	var flooding atomic.Int32
	flooding.Store(strangers)
	for range strangers {
		flood.Go(func() {
			defer flooding.Add(-1)
			for range scrapesOfEach {
				scrape()
			}
		})
	}
	var symptom error
	for flooding.Load() > 0 && symptom == nil {
		if status := scrape(); status != http.StatusOK {
			symptom = fmt.Errorf("the operator's scrape got %d", status)
		}
	}
	flood.Wait()
	knownbug.Allow(t, "crowded-out", symptom)
}
