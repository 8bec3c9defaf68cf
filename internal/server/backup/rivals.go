package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A store with no exclusive create can give one turn to two writers. So the winner of a turn signs it, with an empty file
// whose name has its receipt and is thus its own. It then lists the signatures around that turn, and goes on only if its
// cluster has all their receipts. Of two that each sign before they look, at least one sees the other.

// signaturesPerFolder keeps a listing to one request. Half as many turns on either side are always looked at.
const signaturesPerFolder = 200

func signaturesFolder(cluster string, number int64) string {
	return fmt.Sprintf("%s-signed-%08d/", path.Clean(turnsFolder(cluster)), number/signaturesPerFolder)
}

// meetRivals fails with errPutBack if a copy of the cluster has also been given a turn, or one near it.
func (a *Archive) meetRivals(ctx context.Context, ask asker, cluster string, own turn) error {
	signature := fmt.Sprintf("%s%s-%d", signaturesFolder(cluster, own.number), own.receipt.Issuer, own.receipt.Serial)
	if err := a.put(ctx, signature, nil); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	serials := map[string]int64{}
	for _, folder := range slices.Compact([]string{
		signaturesFolder(cluster, own.number-signaturesPerFolder/2),
		signaturesFolder(cluster, own.number+signaturesPerFolder/2),
	}) {
		names, err := a.list(ctx, folder)
		if err != nil {
			return err
		}
		for _, name := range names {
			issuer, digits, _ := strings.Cut(path.Base(name), "-")
			serial, err := strconv.ParseInt(digits, 10, 64)
			if err == nil && (issuer != own.receipt.Issuer || serial > own.receipt.Serial) {
				serials[issuer] = max(serials[issuer], serial)
			}
		}
	}
	if len(serials) == 0 {
		return nil
	}
	q := message{op: opCheckHistory}
	for issuer, serial := range serials {
		q.receipts = append(q.receipts, Receipt{issuer, serial})
	}
	_, err := ask(ctx, q)
	return err
}
