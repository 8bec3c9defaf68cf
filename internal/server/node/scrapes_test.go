package node

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
	if symptom != nil {
		t.Error(symptom)
	}
}

func TestAScrapeIsReadAfterItArrives(t *testing.T) {
	var arrivals atomic.Int64
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "arrivals"}, func() float64 {
		defer time.Sleep(time.Millisecond) // so that others arrive during the reading
		return float64(arrivals.Load())
	}))
	shared := &sharedScrapes{registry: registry}
	var scrapers sync.WaitGroup
	for range 16 {
		scrapers.Go(func() {
			for range 20 {
				own := arrivals.Add(1)
				text, err := shared.fresh()
				words := strings.Fields(string(text))
				if err != nil {
					t.Error(err)
				} else if seen, _ := strconv.ParseInt(words[len(words)-1], 10, 64); seen < own {
					t.Errorf("scrape %d got the figures of %d", own, seen)
				}
			}
		})
	}
	scrapers.Wait()
}
