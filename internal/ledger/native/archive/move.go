package archive

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A Move takes a folder's volumes to a store for a command, which knows nothing of the ledger's eras. Their replica may be running.
type Move struct {
	Disk   vfs.FS
	Folder string
	Ledger string
	Signer segment.Signer
	Store  objects.Store
	// Deletes has each volume leave the folder once it has been read back. Without it, one whose cursors the store has is passed over.
	Deletes bool
}

// Run returns how many volumes it has stored. One that is damaged does not hold up the rest, but any other failure does.
func (m Move) Run() (stored int, damage error) {
	if err := storeSheets(m.Disk, m.Disk.PathJoin(m.Folder, sheetsFolder), m.Store, nil, false); err != nil {
		return 0, err
	}
	here := segment.NewArchive(m.Disk, m.Folder, Subject(m.Ledger))
	volumes, err := here.Volumes()
	if err != nil || len(volumes) == 0 {
		return 0, err
	}
	there := segment.NewArchive(objects.NewMount(m.Disk, m.Store), m.Store.URL(), Subject(m.Ledger))
	theirs, err := there.Volumes()
	if err != nil {
		return 0, err
	}
	for _, v := range volumes {
		ours, err := here.ProvenanceOf(v, m.Signer)
		alike := slices.DeleteFunc(slices.Clone(theirs), func(other segment.Volume) bool {
			if !ours.Named || !overlaps(other, []span{{v.After, v.Last}}) {
				return true
			}
			p, err := there.ProvenanceOf(other, m.Signer)
			return err != nil || p.Subject != ours.Subject // Any restore treats those alike that were sealed in one era.
		})
		covered := len(uncovered([]span{{v.After, v.Last}}, alike)) == 0
		if covered && !m.Deletes {
			continue
		}
		if err == nil && (!covered || compare(here, there, v, alike, m.Signer, protocol.Never) != nil) {
			_, err = here.Store(v, m.Signer, m.Store)
		}
		if err == nil && m.Deletes {
			if err = m.Store.Safe(); err == nil {
				err = here.Discard(v)
			}
		}
		if err == nil {
			stored++
		} else if left, unknown := files.Exists(m.Disk, m.Disk.PathJoin(m.Folder, v.Name)); left || unknown != nil { // Or its replica has just shipped it.
			if damage = errors.Join(damage, err, unknown); !unsealed(err) {
				return stored, damage
			}
		}
	}
	return stored, damage
}
