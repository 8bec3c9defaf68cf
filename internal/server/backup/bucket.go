package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // registers s3://
	"gocloud.dev/gcerrors"

	"regionfast/internal/base/sleep"
)

// bucket is a store that speaks S3.
type bucket struct {
	objects   *blob.Bucket
	hasRegion bool
	// singleWriter says that the store need not obey If-None-Match: see agree.go.
	singleWriter bool
	patience     time.Duration // storePatience, but in tests
}

const singleWriterParameter = "single_writer"

// openBucket rewrites s3://bucket/path as s3://bucket?prefix=path/, because the library ignores a URL's path.
// A prefix that the URL already has comes after the path.
func openBucket(ctx context.Context, place string) (*bucket, error) {
	u, err := url.Parse(place)
	if err != nil {
		return nil, err
	}
	// The library would silently drop a malformed parameter, and whatever follows a #.
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, err
	}
	if strings.Contains(place, "#") {
		return nil, errors.New("write %23 for a # in a URL")
	}
	if folder := strings.Trim(u.Path, "/"); folder != "" {
		query.Set("prefix", folder+"/"+query.Get("prefix"))
	}
	b := &bucket{hasRegion: query.Has("region"), patience: storePatience}
	if query.Has(singleWriterParameter) {
		if b.singleWriter, err = strconv.ParseBool(query.Get(singleWriterParameter)); err != nil {
			return nil, errors.New(singleWriterParameter + " must be true or false")
		}
		query.Del(singleWriterParameter)
	}
	b.objects, err = blob.OpenBucket(ctx, "s3://"+u.Host+"?"+query.Encode())
	return b, err
}

// A store, or a proxy before it, may take a request and never answer. So one gets storePatience, and as much again for
// each bytesPerPatience that it moves, which is 140 KB a second. A read gets enough for the largest file.
const (
	storePatience    = time.Minute
	bytesPerPatience = 8 << 20
	largestFile      = 256 << 20
)

// request returns the context for one request that moves up to so many bytes.
func (b *bucket) request(ctx context.Context, bytes int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, b.patience*time.Duration(1+bytes/bytesPerPatience))
}

// codeOf returns S3's own name for an error. The library's codes take a missing bucket, or a file in cold storage, for
// a missing file.
func codeOf(err error) string {
	if failure, ok := errors.AsType[smithy.APIError](err); ok {
		return failure.ErrorCode()
	}
	return ""
}

// S3 answers a conditional write with a conflict while another of that name is under way, such as an earlier try of
// the same one. The pauses double, and come to 6 s.
const conflictTries, firstConflictPause = 7, 100 * time.Millisecond

func (b *bucket) create(ctx context.Context, name string, data []byte) error {
	if b.singleWriter {
		if _, err := b.size(ctx, name); err == nil {
			return fs.ErrExist
		} else if gcerrors.Code(err) != gcerrors.NotFound {
			return err
		} else if isContested(name) {
			return b.createByVote(ctx, name, data)
		}
	}
	err := b.write(ctx, name, data, !b.singleWriter)
	for try := 1; try < conflictTries && codeOf(err) == "ConditionalRequestConflict"; try++ {
		if err = sleep.For(ctx, firstConflictPause<<(try-1)); err == nil {
			err = b.write(ctx, name, data, true)
		}
	}
	if gcerrors.Code(err) != gcerrors.FailedPrecondition {
		return err
	}
	// The library repeats a write whose reply was lost, which then meets its own file.
	found, err := b.read(ctx, name)
	if errors.Is(err, errCold) || err == nil && !bytes.Equal(found, data) {
		return fs.ErrExist
	}
	return err
}

func (b *bucket) write(ctx context.Context, name string, data []byte, onlyIfNew bool) error {
	ctx, cancel := b.request(ctx, len(data))
	defer cancel()
	options := &blob.WriterOptions{ContentType: "application/octet-stream", IfNotExist: onlyIfNew}
	return b.objects.WriteAll(ctx, name, data, options)
}

// probeFile is left in the place, so that a writer needs no right to delete.
const probeFile = "probe"

var errCareless = errors.New("that store ignores If-None-Match, so two commands could replace each other's backups " +
	"or keys; use another, or add &" + singleWriterParameter + "=true to the URL and never start two at once")

func (b *bucket) checkExclusive(ctx context.Context) error {
	if b.singleWriter {
		return nil
	}
	for range 2 {
		if err := b.create(ctx, probeFile, []byte(rand.Text())); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return fmt.Errorf("cannot write %s: %w", probeFile, err)
		}
	}
	return errCareless
}

func (*bucket) sync(string) error { return nil }

var errCold = errors.New("it is in cold storage, and must be brought back from there first")

func (b *bucket) read(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := b.request(ctx, largestFile)
	defer cancel()
	data, err := b.objects.ReadAll(ctx, name)
	switch code := codeOf(err); {
	case code == "InvalidObjectState" || code == "ObjectNotInActiveTierError":
		return nil, errCold
	case code == "NoSuchKey" || code == "NotFound":
		return nil, fs.ErrNotExist
	}
	return data, err
}

func (b *bucket) size(ctx context.Context, name string) (int64, error) {
	ctx, cancel := b.request(ctx, 0)
	defer cancel()
	found, err := b.objects.Attributes(ctx, name)
	if err != nil {
		return 0, err
	}
	return found.Size, nil
}

func (b *bucket) list(ctx context.Context, folder string) (names []string, _ error) {
	for list := b.objects.List(&blob.ListOptions{Prefix: folder, Delimiter: "/"}); ; {
		page, cancel := b.request(ctx, 0)
		object, err := list.Next(page)
		cancel()
		if err == io.EOF {
			return names, nil
		} else if err != nil && !b.hasRegion {
			return nil, fmt.Errorf("the URL may need the bucket's ?region=REGION: %w", err)
		} else if err != nil {
			return nil, err
		}
		names = append(names, object.Key)
	}
}

// touch writes the file again, as S3 has no other way.
func (b *bucket) touch(ctx context.Context, name string) error {
	data, err := b.read(ctx, name)
	if err != nil {
		return err
	}
	return b.write(ctx, name, data, false)
}

func (b *bucket) remove(ctx context.Context, name string) error {
	ctx, cancel := b.request(ctx, 0)
	defer cancel()
	if err := b.objects.Delete(ctx, name); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}

func (b *bucket) close() { b.objects.Close() }
