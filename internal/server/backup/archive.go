package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/encryption"
	"regionfast/internal/kv"
)

// Archive is a place that holds backups, numbered from 1.
type Archive struct {
	store  store
	place  string           // as another process would open it
	folder string           // if it is one
	ring   *encryption.Ring // nil unless the place is encrypted: see Unlock

	sealed     sealedRing // as the place had it
	ringsFound []string   // the names of the rings when it was unlocked
}

// Open opens a folder, or a URL such as s3://bucket/ledger?region=us-east-1.
func Open(ctx context.Context, place string, create bool) (a *Archive, err error) {
	a = new(Archive)
	if strings.HasPrefix(place, "s3://") {
		a.place = place
		a.store, err = openBucket(ctx, place)
	} else if strings.Contains(place, "://") {
		err = errors.New("it must be a folder, or begin with s3://")
	} else if a.folder, err = filepath.Abs(place); err == nil {
		a.place = a.folder
		a.store, err = openFolder(a.folder, create)
	}
	if errors.Is(err, fs.ErrNotExist) && !create {
		return nil, fmt.Errorf("there is no folder %s; a full backup makes one", a.place)
	} else if err != nil {
		return nil, fmt.Errorf("cannot open %s: %w", place, err)
	}
	return a, nil
}

// Close lets go of the archive.
func (a *Archive) Close() { a.store.close() }

// Manifest describes one backup. It is written last, so a backup that has one is whole.
type Manifest struct {
	Number  int
	Cluster string
	Taken   time.Time      // the wall clock at At
	At      base.Timestamp `json:",omitempty"` // zero in the backups of older versions
	Receipt Receipt        `json:",omitzero"`
	// An incremental backup holds what differs from its parent, whose manifest has that checksum.
	Parent    int      `json:",omitempty"`
	ParentSum string   `json:",omitempty"`
	Splits    [][]byte // that were asked for
	Cuts      [][]byte `json:",omitempty"` // where the other ranges began
	Homes     []Home
	Files     []File // in order of key

	sum        string
	format     int // in which it is to be written, if not the newest
	formatRead int // in which it was stored
}

// Home is a span whose leases belong in a region.
type Home struct {
	Start, End []byte
	Region     string
}

// Size adds up the backup's own files.
func (m *Manifest) Size() (rows, bytes int64) {
	for _, f := range m.Files {
		rows = rows + int64(f.Rows)
		bytes = bytes + f.Bytes
	}
	return rows, bytes
}

// envelope is a manifest's file. Its fields are all that every format has in common.
type envelope struct {
	Format   int
	SHA256   string
	Manifest json.RawMessage
}

func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func folderOf(number int) string     { return fmt.Sprintf("%06d/", number) }
func manifestName(number int) string { return folderOf(number) + "manifest.json" }

// claimName is the file that makes a number one backup's own. Nothing reads it.
func claimName(number int) string { return folderOf(number) + claimFile }

const claimFile = "begun"

func (a *Archive) putManifest(ctx context.Context, m *Manifest) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	data, err := json.Marshal(envelope{cmp.Or(m.format, newestFormat), checksum(body), body})
	if err != nil {
		return err
	}
	return a.put(ctx, manifestName(m.Number), data)
}

// ErrUnfinished is the error for a backup without a manifest.
var ErrUnfinished = errors.New("did not finish")

// Manifest reads and checks one backup's manifest.
func (a *Archive) Manifest(ctx context.Context, number int) (*Manifest, error) {
	name := manifestName(number)
	data, err := a.get(ctx, name)
	if errors.Is(err, errMissing) || errors.Is(err, errEmpty) {
		return nil, fmt.Errorf("backup %d %w, or is gone: %w", number, ErrUnfinished, err)
	} else if err != nil {
		return nil, err
	}
	var e envelope
	m := new(Manifest)
	switch err := json.Unmarshal(data, &e); {
	case err == nil && (e.Format < oldestFormat || e.Format > newestFormat):
		return nil, fmt.Errorf("%s has format %d, and this binary reads only %d to %d",
			name, e.Format, oldestFormat, newestFormat)
	case err != nil || checksum(e.Manifest) != e.SHA256 || json.Unmarshal(e.Manifest, m) != nil || m.Number != number || m.Parent >= number:
		return nil, fmt.Errorf("%s %w", name, errCorrupt)
	}
	m.sum = e.SHA256
	m.formatRead = e.Format
	return m, nil
}

// Numbers lists the backups that were begun, in order.
func (a *Archive) Numbers(ctx context.Context) (numbers []int, _ error) {
	names, err := a.list(ctx, "")
	for _, name := range names {
		if n, _ := strconv.Atoi(strings.TrimSuffix(name, "/")); n > 0 && name == folderOf(n) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// clusters returns the clusters that have finished backups in the archive. It reads manifests of any format, and passes
// over damaged ones and those in cold storage, since those must not prevent a new backup. Nor must an old one that this
// user cannot reach.
func (a *Archive) clusters(ctx context.Context) ([]string, error) {
	numbers, err := a.Numbers(ctx)
	if err != nil {
		return nil, err
	}
	var clusters []string
	for _, number := range slices.Backward(numbers) {
		data, err := a.get(ctx, manifestName(number))
		if unusable(err) || errors.Is(err, errCold) || barred(err) && len(clusters) > 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		var e envelope
		var m struct{ Cluster string }
		intact := json.Unmarshal(data, &e) == nil && checksum(e.Manifest) == e.SHA256
		if intact && json.Unmarshal(e.Manifest, &m) == nil && !slices.Contains(clusters, m.Cluster) {
			clusters = append(clusters, m.Cluster)
		}
	}
	return clusters, nil
}

var errTaken = errors.New("give each cluster a folder or a path of its own")

// errBetween returns errTaken for two names of clusters, with the reason if both are of one: see historyName.
func errBetween(a, b string) error {
	if clusterOf(a) != clusterOf(b) {
		return errTaken
	}
	return fmt.Errorf("after 'regionfast recover' a cluster counts as a new one, since it may have lost commits; "+
		"keep that place, end its archive with --stop, and %w", errTaken)
}

// checkBelongsTo fails if the place holds a backup, or the changes, of any other cluster.
func (a *Archive) checkBelongsTo(ctx context.Context, cluster string) error {
	if err := a.checkStillPlain(ctx); err != nil {
		return err
	}
	clusters, err := a.clusters(ctx)
	if err != nil {
		return err
	}
	for _, other := range clusters {
		if other != cluster {
			return fmt.Errorf("that place holds backups of cluster %s, and this is cluster %s; %w",
				other, cluster, errBetween(other, cluster))
		}
	}
	other, err := a.archivedCluster(ctx)
	if other != "" && other != cluster {
		return fmt.Errorf("%s in that place holds the archive of cluster %s, and this is cluster %s; %w",
			segmentsFolder, other, cluster, errBetween(other, cluster))
	}
	return err
}

// ErrMixed is the error for a place that several clusters have written to.
var ErrMixed = errors.New("that place holds backups of several clusters")

// checkUnmixed fails if the archive holds backups of several clusters, so that its last backup may not be the one that
// is meant. Older versions allowed that, and two clusters can still do it by finishing their first backups at once.
func (a *Archive) checkUnmixed(ctx context.Context) error {
	clusters, err := a.clusters(ctx)
	if len(clusters) > 1 {
		return fmt.Errorf("%w (%s); choose one from 'regionfast backup list' with --backup",
			ErrMixed, strings.Join(clusters, ", "))
	}
	return err
}

// Chain is a backup, followed by those that it builds on. The last is a full one.
type Chain struct {
	archive   *Archive
	Manifests []*Manifest
	Skipped   []int // later backups that did not finish

	// A chain from ChainTo goes on from its backup through these segments, which may overlap, up to a timestamp.
	segments []segmentName
	until    base.Timestamp
	Moment   time.Time // that timestamp by the wall clock

	segmentFormat int // the latest of those that have been read
}

// Chain reads the manifests of a backup: with the number 0, of the last that finished.
func (a *Archive) Chain(ctx context.Context, number int) (*Chain, error) {
	c := &Chain{archive: a}
	candidates := []int{number}
	var m *Manifest
	var err error
	if number == 0 {
		if err := a.checkUnmixed(ctx); err != nil {
			return nil, err
		}
		if candidates, err = a.Numbers(ctx); err != nil {
			return nil, err
		}
	}
	for _, n := range slices.Backward(candidates) {
		if m, err = a.Manifest(ctx, n); number != 0 || !errors.Is(err, ErrUnfinished) {
			break
		}
		c.Skipped = append(c.Skipped, n)
		err = nil
	}
	if m == nil && err == nil {
		return nil, errors.New("there is no finished backup in that place")
	}
	for err == nil {
		child := m
		c.Manifests = append(c.Manifests, m)
		if m.Parent == 0 {
			return c, nil
		}
		if m, err = a.Manifest(ctx, child.Parent); err == nil && m.sum != child.ParentSum {
			err = fmt.Errorf("backup %d is not the one that backup %d builds on", m.Number, child.Number)
		}
	}
	return nil, err
}

// CheckPresent fails if a file of the chain's backups is gone, as when their deletion was interrupted. It reads none.
func (c *Chain) CheckPresent(ctx context.Context) error {
	for _, m := range c.Manifests {
		if err := c.archive.checkPresent(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// CheckPresent fails if a backup, or one that it builds on, lacks a file.
func (a *Archive) CheckPresent(ctx context.Context, number int) error {
	chain, err := a.Chain(ctx, number)
	if err != nil {
		return err
	}
	return chain.CheckPresent(ctx)
}

func (a *Archive) checkPresent(ctx context.Context, m *Manifest) error {
	names, err := a.list(ctx, folderOf(m.Number))
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, f := range m.Files {
		if _, found := slices.BinarySearch(names, f.Name); !found {
			return fmt.Errorf("%s %w", f.Name, errMissing)
		}
	}
	return nil
}

// everything is the keys that a backup holds. Those below are the cluster's own: its nodes, for one.
var everything = base.Span{Start: kv.FirstSQLKey, End: base.MaxKey}

// tableKeys is the keys of tables and indexes. The transient rows above them, such as notifications, are not restored.
var tableKeys = base.Span{Start: kv.FirstTableKey, End: kv.FirstTransientKey}
