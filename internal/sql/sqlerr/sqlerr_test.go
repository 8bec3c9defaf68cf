package sqlerr

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"regionfast/internal/kv"
)

func TestEveryCauseHasItsCode(t *testing.T) {
	for cause, want := range map[error]Code{
		kv.ErrAmbiguous: "40003", kv.ErrKeyUsed: "23505", kv.ErrConflict: "40001", kv.ErrDeadlock: "40P01", kv.ErrLocked: "55P03",
		kv.ErrUnavailable: "57P03", kv.ErrOverloaded: "53000", kv.ErrDiskFull: "53100", kv.ErrTooLarge: "54000", kv.ErrTooOld: "72000",
		kv.ErrUnknownRegion: "22023", context.Canceled: "57014", context.DeadlineExceeded: "57014",
		New(DivisionByZero, "division by zero"): "22012", errors.New("a surprise"): "XX000",
	} {
		e := From(fmt.Errorf("range 7: %w", cause))
		if e.Code != want || !errors.Is(e, cause) || From(e) != e {
			t.Errorf("%v became %+v, want code %s", cause, e, want)
		}
		if named := e.Constraint == "idempotency_key"; named != (cause == kv.ErrKeyUsed) {
			t.Errorf("%v names the constraint %q", cause, e.Constraint)
		}
	}
}

func TestAnUnknownOutcomeIsNeverReportedAsNotCommitted(t *testing.T) {
	for _, other := range []error{context.DeadlineExceeded, kv.ErrUnavailable, New(QueryCanceled, "canceled")} {
		if code := CodeOf(errors.Join(other, kv.ErrAmbiguous)); code != OutcomeUnknown {
			t.Errorf("with %v, the code is %s", other, code)
		}
	}
}
