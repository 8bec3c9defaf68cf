package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

// These are the versions of manifests and of files of rows, and so of the rows and the catalog in them. Format 7 only
// adds kinds of object to the catalog, such as partitions and publications, which an older binary would misread.
// Format 8 only adds collations, format 9 the version of expressions, and format 10 its second revision.
// Format 11 only adds the entry records of indexes, which an older binary would take for entries.
// In format 12 the keys of a block of rows share their prefixes.
const (
	newestFormat   = 12 // this binary writes it, once the upgrade to it is finalized
	previousFormat = 12 // and this until then: the newest that the release of version.Oldest reads
	oldestFormat   = 6  // it reads back to here
)

// These are the same for the segments of the archive. Format 2 has no receipt, and in format 1 marks have no epoch either.
const (
	segmentFormat         = 3
	previousSegmentFormat = 3
)

// formats returns those in which to write what has been read before the call. The node chooses them, and not the command,
// which may be of either release.
func (s *Server) formats(ctx context.Context) (ofBackups, ofSegments int, err error) {
	if finalized, err := s.isFinalized(ctx); err != nil || !finalized {
		return previousFormat, previousSegmentFormat, err
	}
	return newestFormat, segmentFormat, nil
}

func (s *Server) isFinalized(ctx context.Context) (bool, error) {
	if s.Finalized == nil {
		return true, nil
	}
	return s.Finalized(ctx)
}

// checkMayRestore keeps out of a cluster what the previous release, which it can still go back to, might not read.
func (s *Server) checkMayRestore(ctx context.Context) error {
	if finalized, err := s.isFinalized(ctx); err != nil || finalized {
		return err
	}
	return errors.New("the cluster is being upgraded; run 'regionfast upgrade finalize' before you restore into it")
}

// These are the latest formats of the nodes that do not say theirs, which are those of 0.1.0 and 94960018.
const formatOfSilentNodes, segmentFormatOfSilentNodes = 12, 3

// checkFormats refuses a chain whose rows and catalog a node might not read, given its reply to opCheck. The command
// may be of a later release than the node. Of the segments it knows only those that have been read.
func (c *Chain) checkFormats(checked message) error {
	const remedy = "restore a moment from before the upgrade was finalized, or into a cluster of the later release"
	ofBackups := cmp.Or(checked.limit, formatOfSilentNodes)
	for _, m := range c.Manifests {
		if m.formatRead > ofBackups {
			return fmt.Errorf("backup %d has format %d, and the cluster's release reads only up to %d; %s",
				m.Number, m.formatRead, ofBackups, remedy)
		}
	}
	if ofSegments := cmp.Or(int(checked.bytes), segmentFormatOfSilentNodes); c.segmentFormat > ofSegments {
		return fmt.Errorf("the archive has format %d at that moment, and the cluster's release reads only up to %d; %s",
			c.segmentFormat, ofSegments, remedy)
	}
	return nil
}
