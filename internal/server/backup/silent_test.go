package backup

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAStoreThatNeverAnswersFailsEachRequest(t *testing.T) {
	over := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-over }))
	defer store.Close()
	defer close(over)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	a, err := Open(ctx, "s3://bucket?region=r&use_path_style=true&endpoint="+store.URL, false)
	ok(t, err)
	defer a.Close()
	a.store.(*bucket).patience = time.Millisecond
	_, listing := a.Numbers(ctx)
	_, reading := a.get(ctx, "file")
	for _, err := range []error{listing, reading, a.put(ctx, "file", []byte("rows")), a.shared(ctx, File{Name: "file"})} {
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			t.Errorf("a request got %v, and its caller %v", err, ctx.Err())
		}
	}
}
