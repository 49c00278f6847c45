package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
)

// StoreBehind is a Move for a backup, whose view it is given. It fails unless the store then has all the history that has
// left the backup, but for volumes that the operator has taken away from the replica.
func (m Move) StoreBehind(v View) error {
	// First, and in the reverse order of the keeper's writes, so that what it fetches meanwhile is either sent or looked for.
	k := Keeper{Options: Options{Disk: m.Disk, Folder: m.Folder}}
	had, errHad := k.readSpans(throughFile)
	lacks, errLacks := k.readSpans(lacksFile)
	stored, err := (&shipper{store: &lister{Store: m.Store}, disk: m.Disk, folder: m.Folder}).readKnown(&sweep{View: v})
	if err = errors.Join(err, errHad, errLacks); err != nil {
		return err
	}
	var through uint64
	if len(had) > 1 && had[1] == historyLine(v.Eras) {
		through, lacks = clip(had[0].Last, v.Eras), append(lacks, without(had[2:], lacks)...)
	}
	lacks = v.behind(append(lacks, span{through, v.From}))

	if _, err = m.Disk.Stat(m.Folder); err == nil {
		_, err = m.Run()
	} else if errors.Is(err, fs.ErrNotExist) { // Nothing has come this way yet.
		err = nil
	}
	if err != nil {
		return fmt.Errorf("no backup was made, since a volume of the archive cannot be sent to %s: %w", m.Store.URL(), err)
	}

	volumes, err := m.sealedAmong(&v, lacks, stored.Bad)
	if err != nil {
		return err
	} else if gaps := uncovered(lacks, volumes); len(gaps) > 0 {
		return fmt.Errorf("no backup was made, since neither this replica nor %s has the history with the cursors %v: "+
			"try again once the replica's status no longer has archive_lacks, or back up another replica", m.Store.URL(), gaps)
	} else if gaps := uncovered(v.behind(stored.Spans), volumes); len(gaps) > 0 {
		return fmt.Errorf("no backup was made, since %s has lost or damaged the volumes with the cursors %v: "+
			"bring back their earlier versions, or if they are gone for good, remove %s", m.Store.URL(), gaps, m.Disk.PathJoin(m.Folder, knownFile))
	}
	return nil
}

// behind returns as much of some spans as is no longer at hand.
func (v *View) behind(spans []span) (left []span) {
	for _, s := range spans {
		if s.Last = min(clip(s.Last, v.Eras), v.From); !s.empty() {
			left = append(left, s)
		}
	}
	return left
}

// inspectedAtOnce bounds the volumes that a backup looks at together. Each costs a listing and the read of a seal.
const inspectedAtOnce = 16

// sealedAmong lists the store's volumes that have all their files and are not bad. A name is not enough, since some stores go on
// listing a folder that has lost its objects. One with some doubted cursors must also be proven, as the replica has proven the rest.
func (m Move) sealedAmong(v *View, doubted []span, bad []string) (sealed []segment.Volume, _ error) {
	there := segment.NewArchive(objects.NewMount(m.Disk, m.Store), m.Store.URL(), Subject(m.Ledger))
	volumes, err := there.Volumes()
	if err != nil {
		return nil, err
	}
	shelf := segment.NewArchive(m.Disk, m.Folder, Subject(m.Ledger)) // It has the adoptions.
	shelf.Extend(objects.NewMount(m.Disk, m.Store), m.Store.URL(), slices.Clone(volumes), nil)
	if volumes, err = v.clipAll(shelf, volumes); err != nil {
		return nil, err
	}
	volumes = slices.DeleteFunc(volumes, func(one segment.Volume) bool { return slices.Contains(bad, one.Name) })
	faults := make([]error, len(volumes))
	inspecting, failed := errgroup.WithContext(context.Background())
	inspecting.SetLimit(inspectedAtOnce)
	for i := 0; i < len(volumes) && failed.Err() == nil; i++ {
		inspecting.Go(func() error {
			if _, faults[i] = there.Inspect(volumes[i], v.Signer, true, false); faults[i] == nil && overlaps(volumes[i], doubted) {
				faults[i] = shelf.CheckSeal(volumes[i], v.Signer)
			}
			if unsealed(faults[i]) {
				return nil
			}
			return faults[i]
		})
	}
	if err := inspecting.Wait(); err != nil {
		return nil, err
	}
	for i, one := range volumes {
		if faults[i] == nil {
			sealed = append(sealed, one)
		}
	}
	return sealed, nil
}
