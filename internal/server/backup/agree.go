package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
)

// A store that ignores If-None-Match cannot say which of two writers gets a name. So they agree among themselves, by
// files of votes. Each votes for a writer in rounds, and after each vote goes over to one that is in the highest round.
// A writer has won once nobody else is in its round or the one before. Whoever comes to those later then sees it ahead.
// That needs no time, and only that a list shows every finished write. One that dies holds up nobody.

const votesFolder = "votes/"

// isContested reports whether two commands may create a name. They get all other names by way of one of these.
func isContested(name string) bool {
	return strings.HasPrefix(name, ringFolder) || strings.HasPrefix(name, allTurnsFolder) ||
		path.Base(name) == claimFile || name == idFile || name == clusterFile
}

type vote struct {
	round  int
	writer string
}

const votePattern = "%06d-%s"

func (v vote) in(folder string) string { return folder + fmt.Sprintf(votePattern, v.round, v.writer) }

// createByVote is create for such a store.
func (b *bucket) createByVote(ctx context.Context, name string, data []byte) error {
	folder := votesFolder + name + "/"
	winner, votes, err := b.elect(ctx, folder, data)
	if err != nil {
		return err
	}
	// The votes are removed only once the file is there. If it is not there yet, none was missing above.
	won, failure := b.read(ctx, vote{1, winner}.in(folder))
	stored, err := b.read(ctx, name)
	if errors.Is(err, fs.ErrNotExist) && failure == nil {
		stored, err = won, b.write(ctx, name, won, false)
	}
	if err != nil {
		return errors.Join(failure, err)
	}
	for _, file := range votes {
		_ = b.remove(ctx, file) // a writer need not have that right
	}
	if !bytes.Equal(stored, data) {
		return fs.ErrExist
	}
	return nil
}

// elect returns the writer that has won, whose first vote has its data, and the files of all the votes so far.
func (b *bucket) elect(ctx context.Context, folder string, data []byte) (winner string, files []string, err error) {
	for own := (vote{1, rand.Text()}); ; data = nil {
		if err := b.write(ctx, own.in(folder), data, false); err != nil {
			return "", nil, err
		} else if files, err = b.list(ctx, folder); err != nil {
			return "", nil, err
		}
		leader, lead := own, own.round
		for _, file := range files {
			var v vote
			if _, err := fmt.Sscanf(path.Base(file), votePattern, &v.round, &v.writer); err != nil {
				continue
			} else if v.writer != own.writer {
				lead = min(lead, own.round-v.round)
			}
			if v.round > leader.round || v.round == leader.round && v.writer > leader.writer {
				leader = v
			}
		}
		if lead >= 2 {
			return own.writer, files, nil
		}
		own = vote{leader.round + 1, leader.writer}
	}
}
