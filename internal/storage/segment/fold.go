package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A lender's file has both what must last and what may be shed. So a volume that has any is shed by making a copy of it, in which each
// gives way to a file of the segment's blocks with all that must last in them. The segments, and so the volume's digest, stay as they are.

// A Folder returns the data of the block after a number, such that it needs no loans and no extra, and that block's number.
type Folder func(after uint64) (data []byte, number uint64, _ error)

// A fold is such a copy that is being made.
type fold struct {
	move
	from   Volume
	left   []sealedFile // Of the original's.
	blocks Folder
}

// Fold works on the oldest volume that ends before a time and has a lender's file. It does one file, and reports whether there may be more to do.
func (a *Archive) Fold(before protocol.Instant, by Signer, folderOf func(*Log) Folder) (more bool, err error) {
	key := by.Key.Public()
	to := a.within(fmt.Sprintf(".%x.fold", key[:4]))
	if a.fold == nil {
		if a.fold, err = a.nextFold(before, by); a.fold == nil {
			return false, err
		}
		a.fold.blocks, err = folderOf(a.fold.log), a.begin(to)
	}
	f := a.fold
	if err == nil && len(f.left) > 0 {
		if err = f.step(to); err == nil {
			return true, nil
		}
	} else if err == nil {
		err = a.finishFold(f, to, by)
	}
	f.log.Close()
	if a.fold = nil; errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) { // It may also have been moved away.
		slog.Warn("a volume keeps its evidence until the next start, since it cannot be read", "volume", f.from.Name, "cause", err)
		a.unfolded[f.from.Name], err = true, nil
	}
	return err == nil, errors.Join(err, a.disk.RemoveAll(to.dir))
}

func (a *Archive) nextFold(before protocol.Instant, by Signer) (*fold, error) {
	volumes, err := a.volumesHere()
	if a.unfolded == nil {
		a.unfolded = map[string]bool{}
	}
	for _, v := range volumes {
		if v.Latest >= before || a.unfolded[v.Name] {
			continue
		}
		s, err := a.provenSeal(v, by)
		if err != nil && !errors.Is(err, ErrUnproven) && !files.Damaged(err) && !errors.Is(err, wire.ErrTooNew) {
			return nil, err
		}
		// A new seal must not vouch for what a thief may have signed.
		if err == nil && !by.Firm.Revoked(s.Key.Key()) && slices.ContainsFunc(s.Files, sealedFile.isLender) {
			if log, err := a.Open(v, by); err == nil {
				return &fold{move: move{log: log, seal: seal{Subject: s.Subject, First: s.First, Summary: s.Summary}}, from: v, left: s.Files}, nil
			} else if !files.Damaged(err) {
				return nil, err
			}
		}
		a.unfolded[v.Name] = true
	}
	return nil, err
}

func (f sealedFile) isLender() bool { return strings.HasSuffix(f.Name, entriesSuffix) }

func (f *fold) step(to folder) error {
	file := f.left[0]
	if f.left = f.left[1:]; isExtra(file.Name) {
		return nil
	}
	if sum, err := f.log.hash(file.Name); err != nil {
		return err
	} else if sum != file.SHA256 {
		return damaged(f.log.path(file.Name), "is not the file that was sealed")
	}
	if !file.isLender() {
		return f.put(file.Name, to)
	}
	name := strings.TrimSuffix(file.Name, entriesSuffix)
	if err := f.writeWhole(name, to); err != nil {
		return err
	}
	sum, err := to.hash(name + wholeSuffix)
	f.seal.Files = append(f.seal.Files, sealedFile{name + wholeSuffix, sum})
	return err
}

// writeWhole writes a closed segment with no keys, which has the place of another.
func (f *fold) writeWhole(name string, to folder) (err error) {
	lent, err := f.log.openClosed(name + closedSuffix)
	if err != nil {
		return err
	}
	lent.close()
	file, err := to.disk.OpenReadWrite(to.path(name+wholeSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	p, t := newPart(Summary{Index: lent.Index, After: lent.After, Last: lent.After}), trickle{file: file}
	for p.Last < lent.Last {
		b, at := Block{Time: lent.Latest}, p.Size
		if b.Data, b.Number, err = f.blocks(p.Last); err != nil {
			return err
		}
		frame := appendFrame(nil, &b, 0)
		p.add(b)
		p.Digest, p.unwritten = chain(p.Digest, frame), nil
		if _, err := file.WriteAt(frame, int64(at)); err != nil {
			return err
		}
		if err := t.reached(p.Size); err != nil {
			return err
		}
	}
	return p.writeIndexes(file, p.Size)
}

// finishFold deletes the original only once its copy is in the archive.
func (a *Archive) finishFold(f *fold, to folder, by Signer) error {
	sealed, adoption, err := a.marks(f.from)
	if err == nil && adoption != nil {
		err = files.Replace(a.disk, to.path(adoptionFile), adoption)
	}
	if err == nil {
		err = f.seal.write(to, by)
	}
	if err == nil {
		err = a.finish(to, copyName(f.from, sealed, adoption, maxCopies))
	}
	if err != nil {
		return err
	}
	return a.Discard(f.from)
}
