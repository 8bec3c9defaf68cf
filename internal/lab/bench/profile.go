package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/google/pprof/profile"

	"regionfast/internal/network/certs"
)

// profile saves CPU and allocation profiles of the first node of each region, and the generator's
// own CPU profile, in a folder.
func (t *Target) profile(ctx context.Context, dir string, length time.Duration) error {
	length = max(time.Second, min(length-time.Second, 30*time.Second))
	stopOwn, err := profileGenerator(dir)
	if err != nil {
		return err
	}
	defer stopOwn()

	var wg sync.WaitGroup
	errs := make([]error, len(t.Nodes))
	for i, n := range t.Nodes {
		if n.HTTP == "" || i > 0 && t.Nodes[i-1].Region == n.Region {
			continue
		}
		save := func(kind, query string) error {
			data, err := n.fetchProfile(ctx, query)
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

// fetchProfile asks the node for a profile. A secure node gives one only to the administrator, so the request shows
// the administrator's certificate from the folder that the node's connection string names.
func (n Node) fetchProfile(ctx context.Context, query string) ([]byte, error) {
	page := n.HTTP + "/debug/pprof/" + query
	if !n.ShowsCertificate() {
		return call(ctx, "http://"+page, nil)
	}
	login, err := url.Parse(n.DSN)
	if err != nil {
		return nil, err
	}
	keyring, err := certs.LoadOperator(filepath.Dir(login.Query().Get("sslcert")))
	if err != nil {
		return nil, err
	}
	secure := &http.Transport{TLSClientConfig: keyring.Client(), DisableKeepAlives: true}
	return callThrough(ctx, &http.Client{Transport: secure}, "https://"+page, nil)
}

// profileGenerator saves this process's CPU profile in a folder, which it makes, until stop is called.
func profileGenerator(dir string) (stop func(), err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, "generator.cpu.pprof"))
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, nil
}

// mergedProfile has every node take a profile of one kind at once, and saves their sum in a file.
func (t *Target) mergedProfile(ctx context.Context, kind string, length time.Duration, file string) (*profile.Profile, error) {
	profiles := make([]*profile.Profile, len(t.Nodes))
	errs := make([]error, len(t.Nodes))
	var wg sync.WaitGroup
	for i, n := range t.Nodes {
		wg.Go(func() {
			var data []byte
			data, errs[i] = n.fetchProfile(ctx, fmt.Sprintf("%s?seconds=%d", kind, length/time.Second))
			if errs[i] == nil {
				profiles[i], errs[i] = profile.ParseData(data)
			}
		})
	}
	wg.Wait()
	if slices.Contains(profiles, nil) {
		return nil, errors.Join(errs...)
	}
	merged, err := profile.Merge(profiles)
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	if err := merged.Write(&data); err != nil {
		return nil, err
	}
	return merged, os.WriteFile(file, data.Bytes(), 0o644)
}
