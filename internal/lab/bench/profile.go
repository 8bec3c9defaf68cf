package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// profile saves CPU and allocation profiles of the first node of each region, and the generator's
// own CPU profile, in a folder.
func (t *Target) profile(ctx context.Context, dir string, length time.Duration) error {
	length = max(time.Second, min(length-time.Second, 30*time.Second))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	own, err := os.Create(filepath.Join(dir, "generator.cpu.pprof"))
	if err != nil {
		return err
	}
	defer own.Close()
	if err := pprof.StartCPUProfile(own); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()

	var wg sync.WaitGroup
	errs := make([]error, len(t.Nodes))
	for i, n := range t.Nodes {
		if n.HTTP == "" || i > 0 && t.Nodes[i-1].Region == n.Region {
			continue
		}
		save := func(kind, query string) error {
			data, err := call(ctx, "http://"+n.HTTP+"/debug/pprof/"+query, nil)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(dir, n.Name+"."+kind+".pprof"), data, 0o644)
		}
		wg.Go(func() {
			errs[i] = errors.Join(save("cpu", fmt.Sprintf("profile?seconds=%.0f", length.Seconds())), save("heap", "allocs"))
		})
	}
	err = sleep(ctx, length)
	wg.Wait()
	return errors.Join(append(errs, err)...)
}
