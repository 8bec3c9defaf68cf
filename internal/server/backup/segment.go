package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
	"regionfast/internal/kv/walltime"
	"regionfast/internal/sql/types"
)

// The continuous archive is a series of segments beside the backups. Each has every change of some seconds:
//
//	changes/0003a/<after>-<through>-<wall clock at the end>.changes
//
// Segments may overlap, as when two archivers run, or one is restarted. A folder has those that end within 73 minutes,
// so that a restore lists only the folders that it needs.
const (
	segmentsFolder = "changes/"
	folderBits     = 42
)

// segment is the changes with after < timestamp <= through, in commit order.
type segment struct {
	format         int
	cluster        string
	receipt        Receipt
	after, through base.Timestamp
	timeline       walltime.Timeline
	changes        []kv.Change // with no transaction ids
}

func (s *segment) Code(c *codec.Coder) {
	codec.Uint(c, &s.format)
	if s.format < 1 || s.format > segmentFormat {
		c.Fail()
	}
	codec.String(c, &s.cluster)
	if s.format > 2 {
		s.receipt.code(c)
	}
	codec.Uint(c, &s.after)
	codec.Uint(c, &s.through)
	codec.Slice(c, (*[]walltime.Mark)(&s.timeline), func(mark *walltime.Mark, c *codec.Coder) {
		nanoseconds := mark.Wall.UnixNano()
		codec.Uint(c, &mark.At)
		codec.Uint(c, &nanoseconds)
		mark.Wall = time.Unix(0, nanoseconds).UTC()
		if s.format > 1 {
			codec.Uint(c, &mark.Epoch)
		}
	})
	codec.Slice(c, &s.changes, func(change *kv.Change, c *codec.Coder) {
		codec.String(c, &change.Key)
		codec.Uint(c, &change.Version.Time)
		c.Bytes(&change.Row)
	})
}

// segmentName is what a segment's name says.
type segmentName struct {
	after, through base.Timestamp
	endMillis      int64 // the wall clock at through, in Unix milliseconds
}

const segmentPattern = "%05x/%016x-%016x-%d.changes"

func (s *segment) name() segmentName {
	return segmentName{s.after, s.through, s.timeline.Wall(s.through).UnixMilli()}
}

func (n segmentName) String() string {
	return segmentsFolder + fmt.Sprintf(segmentPattern, n.through>>folderBits, n.after, n.through, n.endMillis)
}

func (n segmentName) end() time.Time { return time.UnixMilli(n.endMillis).UTC() }

// putSegment stores a segment, compressed and followed by its checksum.
//
// The same changes give the same name. So that may be taken: by an earlier run that had yet to move its hold, by a
// second archiver, or by a write whose reply was lost. Such a file is kept if it is whole, and replaced if not.
func (a *Archive) putSegment(ctx context.Context, s *segment) (segmentName, error) {
	name := s.name()
	data := compressor.EncodeAll(codec.Append(nil, s), nil)
	sum := sha256.Sum256(data)
	data = append(data, sum[:]...)
	if err := a.put(ctx, name.String(), data); !errors.Is(err, fs.ErrExist) {
		return name, err
	}
	_, err := a.getSegment(ctx, name, s.cluster)
	if err == nil {
		return name, a.store.sync(name.String())
	} else if !errors.Is(err, errCorrupt) {
		return name, err
	}
	if err := a.store.remove(ctx, name.String()); err != nil {
		return name, fmt.Errorf("cannot replace %v, which is corrupt: %w", name, err)
	}
	return name, a.put(ctx, name.String(), data)
}

var errOtherCluster = errors.New("is of cluster")

// errLaterFormat is for a segment from after an upgrade was finalized. The moments before it can still be restored.
var errLaterFormat = fmt.Errorf("this binary reads only 1 to %d", segmentFormat)

// unusable reports whether an error says that a segment is of no use, and not that the place is out of reach.
func unusable(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, errMissing) || errors.Is(err, errOtherCluster)
}

// getSegment reads a segment, which must be of a given cluster.
func (a *Archive) getSegment(ctx context.Context, name segmentName, cluster string) (*segment, error) {
	s, err := a.getAnySegment(ctx, name)
	if err == nil && s.cluster != cluster {
		return nil, fmt.Errorf("%v %w %s, and the backup of cluster %s", name, errOtherCluster, s.cluster, cluster)
	}
	return s, err
}

// segmentAfter returns a segment that has the changes which follow a timestamp. It passes over an unusable one if
// another will do. The names are in order of their beginning.
func (a *Archive) segmentAfter(
	ctx context.Context, names []segmentName, at base.Timestamp, cluster string,
) (*segment, error) {
	err := fmt.Errorf("the segment that follows %s %w", formatLSN(at), errMissing)
	for _, name := range names {
		if name.after > at {
			break
		} else if name.through <= at {
			continue
		}
		var s *segment
		if s, err = a.getSegment(ctx, name, cluster); !unusable(err) {
			return s, err
		}
	}
	return nil, err
}

func formatLSN(at base.Timestamp) string { return types.LSN.Format(nil, types.NewInt(int64(at))) }

func (a *Archive) getAnySegment(ctx context.Context, name segmentName) (*segment, error) {
	data, err := a.get(ctx, name.String())
	if err != nil {
		return nil, err
	}
	body := data[:max(len(data)-sha256.Size, 0)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) {
		return nil, fmt.Errorf("%v %w: its checksum is wrong", name, errCorrupt)
	}
	s := new(segment)
	if data, err = decompressor.DecodeAll(body, nil); err == nil {
		err = codec.Decode(data, s)
	}
	if s.format > segmentFormat {
		return nil, fmt.Errorf("%v has format %d, and %w", name, s.format, errLaterFormat)
	} else if err != nil || len(s.timeline) == 0 || s.name() != name {
		return nil, fmt.Errorf("%v %w", name, errCorrupt)
	}
	return s, nil
}

// segmentFolderNumber tells a folder of segments from whatever else lies there, such as lost+found.
func segmentFolderNumber(name string) (number base.Timestamp, ok bool) {
	_, err := fmt.Sscanf(name, segmentsFolder+"%05x/", &number)
	return number, err == nil
}

// segments returns the segments that end after a timestamp, in order of their beginning.
func (a *Archive) segments(ctx context.Context, after base.Timestamp) (names []segmentName, _ error) {
	folders, err := a.list(ctx, segmentsFolder)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		if number, ok := segmentFolderNumber(folder); !ok || number < after>>folderBits {
			continue
		}
		files, err := a.list(ctx, folder)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			var n segmentName
			_, err := fmt.Sscanf(strings.TrimPrefix(file, segmentsFolder), segmentPattern, new(int), &n.after,
				&n.through, &n.endMillis)
			if err == nil && n.String() == file && n.through > after {
				names = append(names, n)
			}
		}
	}
	slices.SortFunc(names, func(a, b segmentName) int { return cmp.Compare(a.after, b.after) })
	return names, nil
}

// clusterFile names the cluster whose changes the archive has. All clusters' times begin alike, so the names of their
// segments would mix.
const clusterFile = segmentsFolder + "cluster"

// archivedCluster returns the cluster whose changes the place has, or "". Earlier versions wrote no clusterFile, and
// then the last segment tells.
func (a *Archive) archivedCluster(ctx context.Context) (string, error) {
	if cluster, err := a.get(ctx, clusterFile); !unusable(err) && !errors.Is(err, errCold) {
		return string(cluster), err
	}
	last, err := a.lastSegment(ctx)
	if last == nil {
		return "", err
	}
	return last.cluster, nil
}

// lastSegment returns the segment that ends last, of those that are whole and not in cold storage; or nil.
func (a *Archive) lastSegment(ctx context.Context) (*segment, error) {
	folders, err := a.list(ctx, segmentsFolder)
	if err != nil {
		return nil, err
	}
	var last base.Timestamp
	for _, folder := range folders {
		if number, ok := segmentFolderNumber(folder); ok {
			last = max(last, number)
		}
	}
	names, err := a.segments(ctx, max(last-1, 0)<<folderBits) // the last folder may have only an unfinished file
	slices.SortFunc(names, func(a, b segmentName) int { return cmp.Compare(b.through, a.through) })
	for _, name := range names {
		if s, err := a.getAnySegment(ctx, name); errors.Is(err, errCold) {
			break // and so are the earlier ones
		} else if !unusable(err) {
			return s, err
		}
	}
	return nil, err
}

// unbroken returns the segments that follow on from a timestamp without a gap, and that each add something.
func unbroken(names []segmentName, from base.Timestamp) (run []segmentName) {
	for _, n := range names {
		if n.after <= from && from < n.through {
			run = append(run, n)
			from = n.through
		}
	}
	return run
}
