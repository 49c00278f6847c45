package segment

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol/wire"
)

// This file copies a volume from one archive to another, a piece at a time.

// A Place is where a piece of a volume begins.
type Place struct {
	Volume, File string // The first has no file.
	Offset       uint64
}

func (p *Place) Code(c *wire.Coder) { c.Fields(&p.Volume, &p.File, &p.Offset) }

// A Piece is some bytes of a volume's file.
type Piece struct {
	Place
	Data []byte
	Next Place // Zero after the last.
}

func (p *Piece) Code(c *wire.Coder) { c.Fields(&p.Place, &p.Data, &p.Next) }

// Lend reads up to so many bytes.
func (a *Archive) Lend(at Place, size int) (Piece, error) {
	if _, ok := parseVolume(at.Volume); !ok {
		return Piece{}, fmt.Errorf("%q is not the name of a volume", at.Volume)
	}
	d := a.volume(at.Volume)
	names, err := d.disk.List(d.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !inVolume(name) })
	slices.Sort(names)
	i := slices.Index(names, at.File)
	if at.File == "" && len(names) > 0 {
		i, at.File = 0, names[0]
	} else if i < 0 {
		return Piece{}, errors.Join(err, missing(d.path(at.File)))
	}
	f, err := d.openFile(at.File)
	if err != nil {
		return Piece{}, err
	}
	defer f.Close()
	p := Piece{Place: at, Data: make([]byte, size)}
	n, err := f.ReadAt(p.Data, int64(at.Offset))
	switch p.Data = p.Data[:n]; {
	case n == size:
		p.Next = Place{at.Volume, at.File, at.Offset + uint64(n)}
	case !errors.Is(err, io.EOF):
		return Piece{}, err
	case i+1 < len(names):
		p.Next = Place{Volume: at.Volume, File: names[i+1]}
	}
	return p, nil
}

func inVolume(name string) bool {
	a, b, suffix, ours := parseName(name)
	return name == sealFile || ours && name == nameOf(a, b, suffix)
}

// Put writes a piece, which must follow the last unless it is the first. The volume appears only once it is whole, and is
// found to be sealed by the receiver's own firm.
func (a *Archive) Put(p *Piece, first bool, receiver Signer) error {
	if _, ok := parseVolume(p.Volume); !ok || !inVolume(p.File) {
		return fmt.Errorf("%q in %q is not a file of a volume", p.File, p.Volume)
	}
	key := receiver.Key.Public()
	d := a.within(fmt.Sprintf(".%x.copy", key[:4]))
	if first {
		if err := a.begin(d); err != nil {
			return err
		}
	}
	f, err := d.disk.OpenReadWrite(d.path(p.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(p.Data, int64(p.Offset)); err == nil && p.Next.File != p.File {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil || p.Next != (Place{}) {
		return err
	}
	s, err := a.ownSeal(d, p.Volume, receiver)
	if err != nil {
		return err
	}
	if err := errors.Join(d.checkFiles(s, true), files.SyncDir(d.disk, d.dir)); err != nil {
		return err
	}
	return a.finish(d, p.Volume)
}
