package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
)

// This file puts volumes in an object store, where nothing can be renamed or replaced. So each copy there is a folder of its own,
// named for its volume and its seal, and that seal is written last. A folder without one is an upload that has not ended.

const (
	copyMark = "_"
	// adoptionFile is a stored copy's adoption, so that a replica with an empty disk can read it.
	adoptionFile = "adoption"
	// maxCopies is how many damaged copies of one volume are passed over.
	maxCopies = 8
	// goneFolder is a volume that is being deleted.
	goneFolder = ".gone"
)

// original is the name of the volume that a name may be a stored copy of.
func original(name string) string {
	base, mark, _ := strings.Cut(name, copyMark)
	if len(mark) == 8 && strings.Trim(mark, "0123456789abcdef") == "" {
		return base
	}
	return name
}

// IsCopy reports whether a volume's name is that of a copy that was made for a store.
func IsCopy(name string) bool { return original(name) != name }

// A beyond is the part of an archive that is in a store, as it was last listed.
type beyond struct {
	folder
	volumes []Volume
	err     error
}

// Extend has Volumes also return those of a store, or the error for which they are not known. Any goroutine may call it.
func (a *Archive) Extend(disk vfs.FS, dir string, volumes []Volume, err error) {
	if was := a.beyond.Swap(&beyond{folder{disk, dir}, volumes, err}); was == nil || !slices.Equal(was.volumes, volumes) {
		a.changes.Add(1)
	}
}

// Changes rises whenever a volume has been found in the store, or has left the folder for it.
func (a *Archive) Changes() uint64 { return a.changes.Load() }

// volume returns the folder of one, here or in the store.
func (a *Archive) volume(name string) folder {
	here := a.within(name)
	if b := a.beyond.Load(); b != nil && IsCopy(name) {
		if _, err := a.disk.Stat(here.dir); errors.Is(err, fs.ErrNotExist) {
			return b.within(name)
		}
	}
	return here
}

// CopyName is what a volume of this folder is called in a store, unless a copy of that name has been damaged.
func (a *Archive) CopyName(v Volume) (string, error) {
	sealed, adoption, err := a.marks(v)
	return copyName(v, sealed, adoption, 0), err
}

func copyName(v Volume, sealed, adoption []byte, number int) string {
	sum := sha256.Sum256(slices.Concat(sealed, adoption, []byte{byte(number)}))
	return fmt.Sprintf("%s%s%x", original(v.Name), copyMark, sum[:4])
}

func (a *Archive) marks(v Volume) (sealed, adoption []byte, err error) {
	if sealed, err = files.Read(a.disk, a.within(v.Name).path(sealFile)); err == nil {
		adoption, err = a.readAdoption(v.Name)
	}
	return sealed, adoption, err
}

// Store copies a sound volume of this folder to a store, reads every byte of it back, and returns its name there. It is safe to repeat.
func (a *Archive) Store(v Volume, by Signer, to objects.Store) (name string, _ error) {
	d := a.within(v.Name)
	s, err := a.ownSeal(d, v.Name, by)
	if err != nil {
		return "", err
	}
	sealed, adoption, err := a.marks(v)
	names, unlisted := d.disk.List(d.dir)
	if err = errors.Join(err, unlisted, d.checkFiles(s, true)); err != nil {
		return "", err
	}
	keep := func(file string, data []byte) error {
		return objects.Keep(to, name+"/"+file, bytes.NewReader(data), int64(len(data)))
	}
	for number := range maxCopies {
		name, err = copyName(v, sealed, adoption, number), nil
		for _, f := range s.Files {
			if err == nil && (slices.Contains(names, f.Name) || !isExtra(f.Name)) {
				err = objects.KeepFile(to, name+"/"+f.Name, d.disk, d.path(f.Name))
			}
		}
		if err == nil && adoption != nil {
			err = keep(adoptionFile, adoption)
		}
		if err == nil {
			err = keep(sealFile, sealed)
		}
		if !errors.Is(err, objects.ErrDiffers) {
			break
		}
	}
	return name, err
}

// Discard deletes a volume of this folder. A crash leaves all of it or, under a hidden name until the next, some.
func (a *Archive) Discard(v Volume) error {
	defer a.changes.Add(1)
	if err := a.disk.RemoveAll(a.path(goneFolder)); err != nil {
		return err
	}
	if err := a.rename(v.Name, goneFolder); err != nil {
		return err
	}
	return a.disk.RemoveAll(a.path(goneFolder))
}

// Inspect finds whether a volume has all its files, and if it is to read them, whether those are as they were sealed.
// It returns the names of the extras that the volume has.
func (a *Archive) Inspect(v Volume, reader Signer, mayBeShed, read bool) (extras []string, _ error) {
	d := a.volume(v.Name)
	s, err := a.ownSeal(d, v.Name, reader)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missing(d.path(sealFile))
	} else if err != nil {
		return nil, err
	}
	names, err := d.disk.List(d.dir)
	if err != nil {
		return nil, err
	}
	for _, f := range s.Files {
		if !slices.Contains(names, f.Name) && !(mayBeShed && isExtra(f.Name)) {
			return nil, missing(d.path(f.Name))
		}
	}
	if read {
		err = d.checkFiles(s, mayBeShed)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !isExtra(name) }), err
}
