package config

import (
	"cmp"
	"path/filepath"
	"time"

	"example.com/relay/protocol"
)

// DefaultHorizon is that of a node which states none. One below two hours is for tests.
const DefaultHorizon = 24 * time.Hour

const minHorizon = time.Second

// KeepsFor is the node's horizon.
func (f *File) KeepsFor() time.Duration { return cmp.Or(f.Horizon.Duration, DefaultHorizon) }

// ArchiveFolder is where the node moves what is beyond its horizon. If the archive is in a store, that is on the way there.
func (n *Node) ArchiveFolder() string {
	if n.NamesArchiveFolder() {
		return n.Resolve(n.Archive)
	}
	return n.Resolve(filepath.Join(n.Data, "archive"))
}

// NamesArchiveFolder reports whether the operator has chosen that folder, and so must make it.
func (f *File) NamesArchiveFolder() bool { return f.Archive != "" && !IsStore(f.Archive) }

// MovedUntil is the end of the day MovedThrough. It is zero if that is no date.
func (s *NotarySettings) MovedUntil() protocol.Instant {
	if s == nil {
		return 0
	}
	day, err := time.Parse(time.DateOnly, s.MovedThrough)
	if err != nil {
		return 0
	}
	return max(protocol.InstantOf(day.AddDate(0, 0, 1))-1, 0)
}
