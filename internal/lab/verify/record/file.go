package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Event is one line of a record's file, in JSON. One field is set.
type Event struct {
	Run      *Run      `json:",omitempty"`
	Txn      *Txn      `json:",omitempty"`
	Book     *Book     `json:",omitempty"`
	Fault    *Fault    `json:",omitempty"`
	Minority *Minority `json:",omitempty"`
	Sweep    *Sweep    `json:",omitempty"`
	Trouble  *Trouble  `json:",omitempty"`

	SchemaChange *SchemaChange `json:",omitempty"`
	SchemaRead   *SchemaRead   `json:",omitempty"`
	Posting      *Posting      `json:",omitempty"`
	Feed         *FeedTxn      `json:",omitempty"`
	Chain        *Chain        `json:",omitempty"`

	Count *Count `json:",omitempty"`
	Hold  *Hold  `json:",omitempty"`
	Draw  *Draw  `json:",omitempty"`
	Batch *Batch `json:",omitempty"`
	Tally *Tally `json:",omitempty"`
}

// Recorder owns the run's clock and writes its file. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer
	err  error
}

// Create starts the clock and a record.
func Create(path string, run Run) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{began: time.Now(), file: file, out: bufio.NewWriterSize(file, 1<<16)}
	r.Add(Event{Run: &run})
	return r, nil
}

// Now reads the run's clock.
func (r *Recorder) Now() Time { return time.Since(r.began) }

// Add appends an event. Close reports any failure.
func (r *Recorder) Add(e Event) {
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.out.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Trouble records a failure that needs no analysis.
func (r *Recorder) Trouble(kind string, err error) {
	r.Add(Event{Trouble: &Trouble{At: r.Now(), Kind: kind, Detail: err.Error()}})
}

// Close ends the file.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.out.Flush(), r.file.Close())
}

// Read loads a record.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h := new(History)
	in := json.NewDecoder(file)
	in.DisallowUnknownFields()
	for line := 1; ; line++ {
		var e Event
		switch err := in.Decode(&e); {
		case err == io.EOF:
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("%s, line %d: %w", path, line, err)
		case e.Run != nil:
			h.Run = *e.Run
		case e.Txn != nil:
			h.Txns = append(h.Txns, e.Txn)
		case e.Book != nil:
			h.Books = append(h.Books, *e.Book)
		case e.Fault != nil:
			h.Faults = append(h.Faults, *e.Fault)
		case e.Minority != nil:
			h.Minorities = append(h.Minorities, *e.Minority)
		case e.Sweep != nil:
			h.Sweeps = append(h.Sweeps, *e.Sweep)
		case e.SchemaChange != nil:
			h.SchemaChanges = append(h.SchemaChanges, *e.SchemaChange)
		case e.SchemaRead != nil:
			h.SchemaReads = append(h.SchemaReads, *e.SchemaRead)
		case e.Posting != nil:
			h.Postings = append(h.Postings, *e.Posting)
		case e.Feed != nil:
			h.Feed = append(h.Feed, e.Feed)
		case e.Chain != nil:
			h.Chain = e.Chain
		case e.Count != nil:
			h.Counts = append(h.Counts, *e.Count)
		case e.Hold != nil:
			h.Holds = append(h.Holds, *e.Hold)
		case e.Draw != nil:
			h.Draws = append(h.Draws, *e.Draw)
		case e.Batch != nil:
			h.Batches = append(h.Batches, *e.Batch)
		case e.Tally != nil:
			h.Tallies = append(h.Tallies, *e.Tally)
		case e.Trouble != nil:
			h.Troubles = append(h.Troubles, *e.Trouble)
		}
	}
}
