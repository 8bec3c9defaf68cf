package routine

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"regionfast/internal/kv"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plpgsql"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// catchable returns an error as a handler would see it, or nil if none may. What comes from below SQL says that the
// statement or the transaction must run again, or has been cancelled. And PostgreSQL would not have met what
// we do not support, so going on from that would give another answer than its own.
func catchable(err error) *sqlerr.Error {
	if _, ok := errors.AsType[*exec.OuterError](err); ok {
		return nil
	}
	if errors.Is(err, kv.ErrLocked) || errors.Is(err, kv.ErrLockTimeout) {
		return sqlerr.From(err)
	} else if e, ok := err.(*sqlerr.Error); ok && e.Unwrap() == nil && (e.Code != sqlerr.FeatureNotSupported || e.Raised) {
		return e
	}
	return nil
}

func catches(h plpgsql.Handler, code sqlerr.Code) bool {
	return slices.ContainsFunc(h.Codes, func(c sqlerr.Code) bool {
		return c == code || c == code[:2]+"000" || c == "" && code != sqlerr.AssertFailure && code != sqlerr.QueryCanceled
	})
}

// try runs a block that has handlers.
func (f *frame) try(b *plpgsql.Block) error {
	rollBack, release, bytes := f.session.Mark()
	defer f.caller.Grow(-bytes)
	if err := f.caller.Grow(bytes); err != nil {
		return err
	}
	takeBack := f.inner.Mark()
	f.session.Enclose(1)
	err := f.statements(b.Body)
	f.session.Enclose(-1)
	release()
	e := catchable(err)
	i := slices.IndexFunc(b.Handlers, func(h plpgsql.Handler) bool { return e != nil && catches(h, e.Code) })
	if i < 0 {
		return err
	} else if f.session.Optimistic() { // the commit would not check the assumptions that led here
		return ErrNoGuessing
	} else if err := f.session.Validate(); err != nil { // a handler, like a client, meets only errors that can happen
		return err
	} else if err := rollBack(); err != nil {
		return err
	}
	takeBack()
	message := len(e.Message) + len(e.Detail) + len(e.Hint) +
		len(e.Column) + len(e.Constraint) + len(e.Table) + len(e.Schema)
	defer f.caller.Grow(-message)
	if err := f.caller.Grow(message); err != nil {
		return err
	}
	defer func(outer *sqlerr.Error) { f.handling = outer }(f.handling)
	f.handling, f.values[b.State.Index], f.values[b.Text.Index] = f.session.Censored(e), types.NewString(string(e.Code)), types.NewString(e.Message)
	return f.statements(b.Handlers[i].Body)
}

var errNoHandler = sqlerr.New(sqlerr.NoActiveHandler, "RAISE without parameters, or GET STACKED DIAGNOSTICS, cannot be used outside an exception handler")

func (f *frame) raise(s *plpgsql.Raise) error {
	if s.Level == "" {
		return cmp.Or(f.handling, errNoHandler)
	} else if s.Repeated != "" {
		return sqlerr.New(sqlerr.SyntaxError, "RAISE option already specified: %s", s.Repeated)
	}
	if s.Unless != nil {
		if ok, err := f.holds(s.Unless); ok || err != nil {
			return err
		}
	}
	var message strings.Builder
	for i, part := range s.Format {
		message.WriteString(part)
		if i < len(s.Args) {
			text, ok, err := f.text(s.Args[i])
			if err != nil {
				return err
			} else if !ok {
				text = "<NULL>"
			}
			if message.Len()+len(text) > types.MaxValueBytes {
				return types.ErrTooLarge()
			}
			message.WriteString(text)
		}
	}
	options := map[string]string{}
	for name, q := range s.Options {
		text, ok, err := f.text(q)
		if err != nil {
			return err
		} else if ok {
			options[name] = text
		} else if s.Unless == nil {
			return sqlerr.New(sqlerr.NullValueNotAllowed, "RAISE statement option cannot be null")
		}
	}
	e := &sqlerr.Error{Code: s.Code, Raised: true, Detail: options["detail"], Hint: options["hint"],
		Column: options["column"], Constraint: options["constraint"], Table: options["table"], Schema: options["schema"]}
	if name, ok := options["errcode"]; ok {
		codes, err := plpgsql.Codes(name)
		if err != nil {
			return err
		}
		e.Code = codes[0]
	}
	if e.Code == "" {
		e.Code = map[string]sqlerr.Code{"exception": sqlerr.RaiseException, "warning": sqlerr.Warning}[s.Level]
	}
	e.Code = cmp.Or(e.Code, sqlerr.SuccessfulCompletion)
	e.Message = message.String()
	if s.Format == nil {
		e.Message = cmp.Or(options["message"], s.Name, options["errcode"], string(e.Code))
	}
	if s.Level == "exception" {
		return e
	}
	return f.session.Report(strings.ToUpper(s.Level), e)
}

func (f *frame) diagnose(s *plpgsql.Diagnose) error {
	e := f.handling
	if s.Item == "row_count" {
		return f.assign(s.Target, types.NewInt(f.rowCount), types.Int8)
	} else if e == nil {
		return errNoHandler
	}
	return f.assign(s.Target, types.NewString(map[string]string{
		"returned_sqlstate": string(e.Code), "message_text": e.Message, "pg_exception_detail": e.Detail, "pg_exception_hint": e.Hint,
		"constraint_name": e.Constraint, "table_name": e.Table, "column_name": e.Column, "schema_name": e.Schema,
	}[s.Item]), types.Text)
}
