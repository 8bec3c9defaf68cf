package monthend

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"

	"regionfast/internal/lab/client"
)

// money is a numeric(19,4), in units of its last digit.
type money int64

const (
	cent   money = 100
	dollar       = 100 * cent
)

func (m money) String() string {
	if m < 0 {
		return "-" + (-m).String()
	}
	return strconv.Itoa(int(m/dollar)) + "." + strconv.Itoa(int(dollar + m%dollar))[1:]
}

const timeLayout = "2006-01-02 15:04:05-07"

// rows is text as COPY has it. No value here needs an escape.
type rows []byte

func (r *rows) add(values ...any) {
	for _, value := range values {
		switch v := value.(type) {
		case int:
			*r = strconv.AppendInt(*r, int64(v), 10)
		case time.Time:
			*r = v.AppendFormat(*r, timeLayout)
		default:
			*r = fmt.Append(*r, v)
		}
		*r = append(*r, '\t')
	}
	(*r)[len(*r)-1] = '\n'
}

// mustBe names the first row that differs.
func (r rows) mustBe(want rows) error {
	gotLines, wantLines := bytes.Split(r, []byte("\n")), bytes.Split(want, []byte("\n"))
	for i := range min(len(gotLines), len(wantLines)) {
		if !bytes.Equal(gotLines[i], wantLines[i]) {
			return fmt.Errorf("row %d is %q, and should be %q", i+1, gotLines[i], wantLines[i])
		}
	}
	if len(gotLines) != len(wantLines) {
		return fmt.Errorf("there are %d rows, and should be %d", len(gotLines)-1, len(wantLines)-1)
	}
	return nil
}

// cancelPatience is how long a server has to end a statement that was cancelled, before its client hangs up.
const cancelPatience = time.Minute

// withConn lends a new connection, whose statements are cancelled on the server when their context ends.
func withConn(ctx context.Context, dsn string, use func(*pgx.Conn) error) error {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return err
	}
	config.RuntimeParams["timezone"] = "UTC"
	config.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: cancelPatience}
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}

// execAll runs statements one after another.
func execAll(ctx context.Context, dsn string, statements ...string) error {
	return withConn(ctx, dsn, func(conn *pgx.Conn) error {
		for _, sql := range statements {
			if _, err := conn.Exec(ctx, sql); err != nil {
				return fmt.Errorf("%.60s: %w", sql, err)
			}
		}
		return nil
	})
}

// ask returns the answer to a query or a COPY TO, in one round trip.
func ask(ctx context.Context, conn *pgx.Conn, sql string) (rows, error) {
	var answer bytes.Buffer
	if strings.HasPrefix(sql, "COPY") {
		_, err := conn.PgConn().CopyTo(ctx, &answer, sql)
		return answer.Bytes(), err
	}
	result := conn.PgConn().ExecParams(ctx, sql, nil, nil, nil, nil)
	for result.NextRow() {
		answer.Write(bytes.Join(result.Values(), []byte("\t")))
		answer.WriteByte('\n')
	}
	_, err := result.Close()
	return answer.Bytes(), err
}

// expect checks the answer to a query.
func expect(ctx context.Context, conn *pgx.Conn, sql string, want rows) error {
	got, err := ask(ctx, conn, sql)
	if err == nil {
		err = got.mustBe(want)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	return nil
}

// The work that is not timed takes tables in pieces, which are small enough for any build to load.
const (
	idsInPiece   = 100_000
	piecesAtOnce = 6
)

func (t table) pieces() int { return (t.last + idsInPiece - 1) / idsInPiece }

// eachPiece calls use from several goroutines.
func (t table) eachPiece(ctx context.Context, use func(ctx context.Context, i int, piece rows) error) error {
	return client.InParallel(ctx, piecesAtOnce, t.pieces(), func(ctx context.Context, i int) error {
		var piece rows
		for id := i*idsInPiece + 1; id <= min(t.last, (i+1)*idsInPiece); id++ {
			t.write(&piece, id)
		}
		return use(ctx, i, piece)
	})
}

// load fills tables, a piece to a transaction.
func load(ctx context.Context, dsn string, tables ...table) error {
	for _, t := range tables {
		err := t.eachPiece(ctx, func(ctx context.Context, _ int, piece rows) error {
			return withConn(ctx, dsn, func(conn *pgx.Conn) error {
				_, err := conn.PgConn().CopyFrom(ctx, bytes.NewReader(piece), "COPY "+t.name+" FROM STDIN")
				return err
			})
		})
		if err != nil {
			return fmt.Errorf("loading %s: %w", t.name, err)
		}
	}
	return nil
}

// checksum stands for rows in any order. It is safe for concurrent use.
type checksum struct{ rows, sum atomic.Uint64 }

var checksumSeed = maphash.MakeSeed()

// Write takes whole rows, as each message of a COPY TO has.
func (c *checksum) Write(text []byte) (int, error) {
	var count, sum uint64
	for line := range bytes.Lines(text) {
		count++
		sum += maphash.Bytes(checksumSeed, line)
	}
	c.rows.Add(count)
	c.sum.Add(sum)
	return len(text), nil
}

// check compares the table's rows with those of a FROM clause.
func (t table) check(ctx context.Context, conn *pgx.Conn, from string) error {
	var got, want checksum
	if _, err := conn.PgConn().CopyTo(ctx, &got, "COPY (SELECT * FROM "+from+") TO STDOUT"); err != nil {
		return fmt.Errorf("reading %s: %w", from, err)
	}
	err := t.eachPiece(ctx, func(_ context.Context, _ int, piece rows) error {
		_, err := want.Write(piece)
		return err
	})
	if err == nil && got.sum.Load() != want.sum.Load() {
		return fmt.Errorf("the %d rows of %s are not the %d that were written", got.rows.Load(), from, want.rows.Load())
	}
	return err
}
