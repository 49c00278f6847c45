package config

import (
	"cmp"
	"path/filepath"
	"time"
)

// DefaultHorizon is that of a node which states none. One below two hours is for tests.
const DefaultHorizon = 24 * time.Hour

const minHorizon = time.Second

// KeepsFor is the node's horizon.
func (f *File) KeepsFor() time.Duration { return cmp.Or(f.Horizon.Duration, DefaultHorizon) }

// ArchiveFolder is where the node moves what is beyond its horizon.
func (n *Node) ArchiveFolder() string {
	return n.Resolve(cmp.Or(n.Archive, filepath.Join(n.Data, "archive")))
}
