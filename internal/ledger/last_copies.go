package ledger

import (
	"fmt"
	"slices"
	"strings"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/protocol"
)

// A new replica votes as soon as it has the log, since a ledger may need that, and can take hours to fetch the archive.
// So to have a majority of votes left is not enough for a replica to go: a majority must have its archive too.

// archivePoll has the answers to the latest question about the replicas' archives.
type archivePoll struct {
	id      protocol.Hash
	answers map[string]*archive.Holdings
}

// AskArchives asks the other replicas what their archives lack, for MayRemove.
func (r *Replica) AskArchives(poll protocol.Hash) {
	r.archives = archivePoll{poll, map[string]*archive.Holdings{}}
	if r.serving() {
		r.archives.answers[r.name] = r.archive.Holdings(poll)
	}
	for _, name := range r.ledger.Replicas {
		if name != r.name {
			r.out.Send(name, &archive.Holdings{Poll: poll})
		}
	}
}

func (r *Replica) hearHoldings(from string, m *archive.Holdings) {
	switch {
	case !slices.Contains(r.ledger.Replicas, from):
	case !m.Answer && r.serving():
		r.out.Send(from, r.archive.Holdings(m.Poll))
	case m.Answer && m.Poll == r.archives.id && r.archives.answers != nil:
		r.archives.answers[from] = m
	}
}

// MayRemove says why the ledger still needs some replicas' archives, by the answers since AskArchives, or is nil.
func (r *Replica) MayRemove(leaving []string) error {
	staying := slices.DeleteFunc(r.group.Voters(), func(name string) bool { return slices.Contains(leaving, name) })
	for _, name := range leaving {
		short := slices.DeleteFunc(slices.Clone(staying), func(voter string) bool {
			has := r.archives.answers[voter]
			return has != nil && has.Covers(r.archives.answers[name])
		})
		if len(staying)-len(short) <= r.group.Size()/2 {
			return fmt.Errorf(`ledger %s needs the archive of %s until a majority of its voters have it, and these are silent or still lack some: %s (see "archive_lacks" in the archive's guide)`,
				r.ledger.ID, name, strings.Join(short, ", "))
		}
	}
	return nil
}
