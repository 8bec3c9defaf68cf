package node

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

// sharedScrapes gives one answer to all the scrapes that wait together. A scrape needs no login, so a limit on their
// number would let a stranger take the operator's place. This way a flood costs one reading of the figures at a time,
// and a scrape waits for at most two. Its figures are always read after it has arrived.
type sharedScrapes struct {
	registry prometheus.Gatherer
	begun    atomic.Uint64 // how many readings have begun

	mu   sync.Mutex // held during a reading
	text []byte     // of the last one, never changed: about 25 KB, which a slow client keeps until its WriteTimeout
	err  error
}

func (s *sharedScrapes) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	text, err := s.fresh()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	w.Write(text)
}

func (s *sharedScrapes) fresh() ([]byte, error) {
	begunBefore := s.begun.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun.Load() == begunBefore {
		s.begun.Add(1)
		s.text, s.err = s.read()
	}
	return s.text, s.err
}

func (s *sharedScrapes) read() ([]byte, error) {
	families, err := s.registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}
