package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
)

// Two clones of a cluster can both have all that a place has, so a look at its files cannot keep one of them out. The
// store must decide. Before a writer stores a manifest or a segment it takes a turn: it creates the next of a series of
// numbered files, which only one writer can do.
//
//	turn 7 (A 2) --- turn 8 (A 3) --- turn 9 (A 4)
//	             `-- clone B finds 8 taken, and lacks A 3
//
// A turn holds a receipt that stands for the writer's file and for the turn before. So a cluster that has the last
// turn's receipt has every file, those that are still on their way too. A restore reads no turn, and old ones may be
// deleted.
type turn struct {
	number  int64   // from 1
	receipt Receipt // zero if the file is gone, damaged or in cold storage
}

const (
	// turnsPerFolder keeps both listings short: a year of segments makes 4,000 folders.
	turnsPerFolder = 4000
	// maxTurnTries is far more than a few writers need, of which each takes a turn in 2 s. One of them wins every try.
	maxTurnTries = 100
)

// turnsFolder is a cluster's own, so that a place which has been cleared of its backups can serve another.
func turnsFolder(cluster string) string { return allTurnsFolder + checksum([]byte(cluster))[:16] + "/" }

const allTurnsFolder = "turns/"

func turnName(cluster string, number int64) string {
	return fmt.Sprintf("%s%08d/%012d", turnsFolder(cluster), number/turnsPerFolder, number)
}

// takeTurn entitles the caller to store the file that has a receipt, or fails with errPutBack. last is the caller's
// previous turn, which saves looking for the place's last one; or zero.
func (a *Archive) takeTurn(ctx context.Context, ask asker, cluster string, file Receipt, last turn) (turn, error) {
	for range maxTurnTries {
		var err error
		isOwn := last.number != 0
		if !isOwn {
			if last, err = a.lastTurn(ctx, cluster); err != nil {
				return turn{}, err
			}
		}
		next := turn{number: last.number + 1}
		if next.receipt, err = a.receiptForBoth(ctx, ask, last.receipt, file, isOwn); err != nil {
			return turn{}, err
		}
		if won, err := a.putTurn(ctx, cluster, last, next); err != nil {
			return turn{}, err
		} else if won {
			if err := a.meetRivals(ctx, ask, cluster, next); err != nil {
				return turn{}, err
			}
			return next, nil
		}
		last = turn{}
	}
	return turn{}, errors.New("too many other commands are writing to that place")
}

// receiptForBoth returns a receipt that no cluster has without having those of the last turn and of a new file. Only
// the cluster can judge a turn that is not the caller's own, since a clone of a machine's memory has the same issuers.
func (a *Archive) receiptForBoth(ctx context.Context, ask asker, last, file Receipt, isOwn bool) (Receipt, error) {
	if last == (Receipt{}) { // only the place's files can tell
		return file, a.checkContinues(ctx, ask)
	}
	if isOwn && last.Issuer == file.Issuer {
		return Receipt{file.Issuer, max(last.Serial, file.Serial)}, nil
	}
	reply, err := ask(ctx, message{op: opReceipt, receipts: []Receipt{last, file}})
	if err != nil {
		return Receipt{}, err
	}
	return reply.receipts[0], nil
}

// putTurn reports whether next has become the turn that follows last.
func (a *Archive) putTurn(ctx context.Context, cluster string, last, next turn) (won bool, _ error) {
	body, err := json.Marshal(next.receipt)
	if err != nil {
		return false, err
	}
	err = a.put(ctx, turnName(cluster, next.number), append(body, checksum(body)...))
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// The name is also free if that turn has expired while this writer was held up. Then so has the one before.
	if last.receipt == (Receipt{}) {
		found, err := a.lastTurn(ctx, cluster)
		return found == next, err
	}
	found, err := a.getTurn(ctx, cluster, last.number)
	return found == last, err
}

func (a *Archive) getTurn(ctx context.Context, cluster string, number int64) (turn, error) {
	t := turn{number: number}
	data, err := a.get(ctx, turnName(cluster, number))
	if unusable(err) || errors.Is(err, errCold) {
		return t, nil
	}
	body := data[:max(len(data)-len(checksum(nil)), 0)]
	if err == nil && checksum(body) == string(data[len(body):]) {
		err = json.Unmarshal(body, &t.receipt)
	}
	return t, err
}

// lastTurn returns the turn with the highest number, or zero.
func (a *Archive) lastTurn(ctx context.Context, cluster string) (turn, error) {
	folders, err := a.list(ctx, turnsFolder(cluster))
	slices.Sort(folders)
	for _, folder := range slices.Backward(folders) {
		if _, err := strconv.Atoi(path.Base(folder)); err != nil {
			continue
		}
		names, err := a.list(ctx, folder)
		if err != nil {
			return turn{}, err
		}
		slices.Sort(names)
		for _, name := range slices.Backward(names) {
			if number, _ := strconv.ParseInt(path.Base(name), 10, 64); name == turnName(cluster, number) {
				return a.getTurn(ctx, cluster, number)
			}
		}
	}
	return turn{}, err
}
