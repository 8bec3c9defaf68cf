package bulk

import (
	"time"

	"regionfast/internal/base/codec"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// This file holds sorted runs back, so that they can be merged. Runs that overlap would otherwise be merged by the
// compactions of five replicas, each at ten times the cost.

// MostRuns is how many can be merged at once, with a part of each in memory.
const MostRuns = 128

// heldRuns are those that have not been sent.
type heldRuns struct {
	byStream [][]sorted.Parts
	count    int       // of the buffers that they have come from
	since    time.Time // when the first came
	file     *spill.File
}

func (h *heldRuns) has(stream int) bool { return stream < len(h.byStream) && h.byStream[stream] != nil }

func (h *heldRuns) add(stream int, run sorted.Parts) {
	for stream >= len(h.byStream) {
		h.byStream = append(h.byStream, nil)
	}
	h.byStream[stream] = append(h.byStream[stream], run)
}

// mayGrow reports whether the runs of one more buffer may go to the disk.
func (h *heldRuns) mayGrow(cfg *Config) bool {
	isOverdue := h.count > 0 && cfg.LongestHold > 0 && time.Since(h.since) > cfg.LongestHold
	// Half of the room is left for sorts, which cannot do without.
	hasRoom := cfg.Spill != nil && cfg.Spill.Used()+int64(cfg.RunBytes) < cfg.Spill.Room()/2
	return hasRoom && h.count+1 < cfg.MergedRuns && !isOverdue
}

// spill writes a run for each stream to the disk.
func (h *heldRuns) spill(cfg *Config, runs []sorted.Run) (err error) {
	if h.file == nil {
		h.since = time.Now()
		if h.file, err = cfg.Spill.Create(cfg.Holder); err != nil {
			return err
		}
	}
	h.count++
	for stream, run := range runs {
		if run.Len() == 0 {
			continue
		}
		spilled, err := h.file.Write(partsToSpill(run, cfg.RunBytes/MostRuns/2))
		if err != nil {
			return err
		}
		h.add(stream, spilledParts(spilled))
	}
	return nil
}

// partsToSpill returns one row of package spill for each part of a run.
func partsToSpill(rest sorted.Run, partBytes int) func() ([]types.Value, error) {
	var coded []byte
	return func() ([]types.Value, error) {
		for rows := range rest.Chunks(chunkRows, partBytes) {
			count := rows.Len()
			coded = codec.Append(coded[:0], &spilledPart{rows, rest.Tags[:count]})
			rest = sorted.Run{Block: rest.Slice(count, rest.Len()), Tags: rest.Tags[count:]}
			return []types.Value{types.NewString(string(coded))}, nil
		}
		return nil, nil
	}
}

func spilledParts(run *spill.Run) sorted.Parts {
	return func() (sorted.Run, error) {
		var part spilledPart
		row, err := run.Next()
		if row != nil && err == nil {
			err = codec.Decode([]byte(row[0].Str()), &part)
		}
		return sorted.Run{Block: part.rows, Tags: part.tags}, err
	}
}

type spilledPart struct {
	rows sorted.Block
	tags []int64
}

// Code is the part's form on the disk, which does not outlive the process.
func (p *spilledPart) Code(c *codec.Coder) {
	p.rows.Code(c)
	codec.Uints(c, &p.tags)
}

func inOnePart(run sorted.Run) sorted.Parts {
	return func() (part sorted.Run, _ error) {
		part, run = run, sorted.Run{}
		return part, nil
	}
}

// merge passes on all that is held, and some last runs, in batches of about so many bytes. It ends each stream before it
// begins the next.
func (h *heldRuns) merge(last []sorted.Run, batchBytes int, send func([]sorted.Run) error) error {
	defer h.drop()
	if h.count == 0 {
		return send(last)
	}
	for stream, run := range last {
		h.add(stream, inOnePart(run))
	}
	batch := make([]sorted.Run, len(h.byStream))
	room := batchBytes
	for stream, runs := range h.byStream {
		merger, err := sorted.NewMerger(runs)
		for err == nil && !merger.Done() {
			batch[stream], err = merger.Next(room)
			room -= batch[stream].Size() + batch[stream].Len()*sorted.RowOverhead
			if err == nil && (room <= 0 || !merger.Done()) {
				err = send(batch)
				batch, room = make([]sorted.Run, len(batch)), batchBytes
			}
		}
		if err != nil {
			return err
		}
		h.byStream[stream] = nil
	}
	return send(batch)
}

func (h *heldRuns) drop() {
	if h.file != nil {
		h.file.Close()
	}
	*h = heldRuns{}
}
