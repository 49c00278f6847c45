package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A volume that an earlier release left may be a trial's, or have what a restore gave up, and its seal does not say.
// One that was sealed in an era that is not in the lineage, by a drill or by a restore that was abandoned, is true only up to where that branched off.
// Neither is read until it is proven, in one of three ways:
//
//   - A digest covers all the history before it. So a volume is proven if the replica's store, or a proven volume, follows from it.
//   - A peer offers a volume of the same name, which has that digest in it. Peers offer only what is proven.
//   - The operator vouches for it.
//
// Until then its cursors count as lacking. See journal/earlier-releases.md.

// unprovenFile names the history and its era, and then the volumes that wait. Without it, every volume is looked at.
const unprovenFile = ".unproven"

// A proof says how far a volume can be believed.
type proof struct {
	segment.Provenance
	sound   bool // Its seal is.
	foreign bool // That names an era which is not in the lineage.
	// The latest eras, by their places, in which it is known to be true, and in which the operator says so. Each is -1 if there is none.
	era, vouched int
}

func (v *View) proofOf(shelf *segment.Archive, one segment.Volume) (proof, error) {
	p, err := shelf.ProvenanceOf(one, v.Signer)
	if errors.Is(err, segment.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return proof{era: -1, vouched: -1}, nil // It is never read.
	}
	found, tied := proof{p, true, p.Era != "" && !v.Signer.Knows(p.Era), -1, -1}, p.Named || p.Adopted.History != ""
	if found.foreign {
		tied = v.Signer.Knows(p.Adopted.Era)
	}
	for i, e := range v.Eras {
		id := e.ID.String()
		if tied && (i == 0 || one.Last > e.Cursor) || id == p.Era || id == p.Adopted.Era && !p.Adopted.Vouched {
			found.era = i
		}
		if id == p.Adopted.Era && p.Adopted.Vouched {
			found.vouched = i
		}
	}
	return found, err
}

// doubt returns the cursors for which a volume is not read, only because it is unproven.
func (v *View) doubt(one segment.Volume, p proof) span {
	// One that goes on into another era's own cursors is false, so not even the operator may vouch for it.
	if !p.sound || p.foreign && p.era < 0 && (one.Last > v.From || clip(one.Last, v.Eras) != one.Last) {
		return span{}
	} else if p.era < 0 {
		return span{one.After, one.Last}
	}
	for i, e := range v.Eras {
		if sure, recorded := v.sure(i); e.Restored() && !recorded && max(p.era, p.vouched) < i && sure < one.Last && one.Last <= e.Last {
			return span{max(one.After, sure), one.Last}
		}
	}
	return span{}
}

// A suspect is a volume with cursors in doubt.
type suspect struct {
	span
	name string
}

func (k *Keeper) suspects(v *View, among func(segment.Volume) bool) (suspects []suspect, _ error) {
	volumes, err := k.shelf.Volumes()
	for _, one := range volumes {
		if !among(one) {
			continue
		}
		p, err := v.proofOf(k.shelf, one)
		if err != nil {
			return nil, err
		}
		if doubt := v.doubt(one, p); !doubt.empty() {
			suspects = append(suspects, suspect{doubt, one.Name})
		}
	}
	return suspects, err
}

// followChains adopts each volume in doubt from which the store, or a proven volume, follows.
func (k *Keeper) followChains(v *View) error {
	ancestors, err := v.Log.Ancestors()
	if err != nil {
		return err
	}
	eraAfter := map[protocol.Hash]int{} // The latest in which something that follows a digest is true.
	for _, digest := range ancestors {
		eraAfter[digest] = len(v.Eras) - 1
	}
	volumes, err := k.shelf.Volumes()
	for _, one := range slices.Backward(volumes) {
		p, err := v.proofOf(k.shelf, one)
		if err != nil {
			return err
		}
		if era, followed := eraAfter[p.Digest]; p.sound && followed && era > p.era {
			if !v.doubt(one, p).empty() {
				if err := k.shelf.Adopt(one.Name, segment.Adoption{History: v.Signer.History, Era: v.Eras[era].ID.String()}); err != nil {
					return err
				}
			}
			p.era = era
		}
		if p.era >= 0 {
			eraAfter[p.Previous] = max(eraAfter[p.Previous], p.era)
		}
	}
	return err
}

// survey proves what it can, in a job, and returns the rest. It looks at the volumes that were waiting, and those that have some wanted cursors.
func (k *Keeper) survey(v *View, wanted []span, follow bool) ([]suspect, error) {
	listed, err := ReadUnproven(k.Disk, k.Folder)
	if err != nil {
		return nil, err
	}
	first := listed.History != v.Signer.History || listed.Era != v.Eras.Current().ID.String()
	among := func(one segment.Volume) bool {
		return first || overlaps(one, wanted) || slices.Contains(listed.Volumes, one.Name)
	}
	suspects, err := k.suspects(v, among)
	if err != nil || len(suspects) == 0 || !first && !follow {
		return suspects, err
	}
	if err := k.followChains(v); err != nil {
		return nil, err
	}
	return k.suspects(v, func(segment.Volume) bool { return true }) // Others may have come back too, and one vouch is to cover them all.
}

// listUnproven writes down the suspects that have some of what is lacking, and returns how many those are.
func (k *Keeper) listUnproven(v *View, suspects []suspect, lacks []span) (int, error) {
	was, err := ReadUnproven(k.Disk, k.Folder)
	now := Unproven{History: v.Signer.History, Era: v.Eras.Current().ID.String()}
	for _, s := range suspects {
		if s.meets(lacks) {
			now.Volumes = append(now.Volumes, s.name)
		}
	}
	if err == nil && was.text() != now.text() {
		err = files.Replace(k.Disk, k.Disk.PathJoin(k.Folder, unprovenFile), []byte(now.text()))
	}
	return len(now.Volumes), err
}

// Unproven names the volumes of an archive that its replica needs and does not read, as of some era of its history.
type Unproven struct {
	History, Era string // Empty if no replica has looked.
	Volumes      []string
}

func (u Unproven) text() string {
	return fmt.Sprintln(strings.Join(append([]string{u.History, u.Era}, u.Volumes...), "\n"))
}

// ReadUnproven returns what an archive's replica last found, but for volumes that have since been moved away.
func ReadUnproven(disk vfs.FS, folder string) (Unproven, error) {
	text, err := files.Read(disk, disk.PathJoin(folder, unprovenFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Unproven{}, err
	}
	words := strings.Fields(string(text))
	if len(words) < 2 {
		return Unproven{}, nil
	}
	present, err := files.List(disk, folder)
	gone := func(name string) bool { return !slices.Contains(present, name) && !segment.IsCopy(name) }
	return Unproven{words[0], words[1], slices.DeleteFunc(words[2:], gone)}, err
}

// Vouch gives the operator's word for them. The replica may be running, and then reads them at once.
func (u Unproven) Vouch(disk vfs.FS, folder string) error {
	shelf := segment.NewArchive(disk, folder, "")
	for _, name := range u.Volumes {
		if err := shelf.Adopt(name, segment.Adoption{History: u.History, Era: u.Era, Vouched: true}); err != nil {
			return err
		}
	}
	return nil
}

// claim is what a lender says of a volume.
func (v *View) claim(p proof) (era protocol.EraID, vouched bool) {
	return v.Eras[max(p.era, p.vouched, 0)].ID, p.vouched > p.era
}

// adoptOffered takes a peer's claim for a volume that is here and in doubt, and reports whether that was any help.
func (k *Keeper) adoptOffered(v *View, m *Lent) (bool, error) {
	volumes, err := k.shelf.Volumes()
	i := slices.IndexFunc(volumes, func(one segment.Volume) bool { return one.Name == m.Piece.Volume })
	if i < 0 {
		return false, err
	}
	p, err := v.proofOf(k.shelf, volumes[i])
	era := slices.IndexFunc(v.Eras, func(e protocol.Era) bool { return e.ID == m.Era })
	if err != nil || v.doubt(volumes[i], p).empty() || era <= max(p.era, p.vouched) {
		return false, err
	}
	return true, k.shelf.Adopt(m.Piece.Volume, segment.Adoption{History: v.Signer.History, Era: m.Era.String(), Vouched: m.Vouched})
}
