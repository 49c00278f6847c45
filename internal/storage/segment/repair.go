package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A checksum shows where one bad byte is, and what it was. It could be misled by worse damage, so nothing is written until a digest confirms it.

// Repair corrects one bad byte in each frame, extra and loan of a folder's closed segments, and makes their damaged indexes again.
// It leaves what it cannot correct. It is for a scratch copy that nothing has open, and reports whether it may have changed anything.
func Repair(disk vfs.FS, dir string, keysOf KeysOf) (changed bool, _ error) {
	d := folder{disk, dir}
	found, err := d.list()
	if err != nil {
		return false, err
	}
	for _, index := range slices.Sorted(maps.Keys(found.afters)) {
		name := nameOf(index, found.afters[index], closedSuffix)
		f, err := d.openClosed(name)
		if err == nil {
			extras := found.spare[f.name(extraSuffix)]
			if err = d.verifySegment(f, keysOf, extras); errors.Is(err, ErrDamaged) {
				changed, err = true, d.repair(f, keysOf, extras)
			}
			f.close()
		}
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrMissing) {
			return changed, err
		}
	}
	return changed, nil
}

func (d folder) repair(f *file, keysOf KeysOf, extras bool) error {
	frames, digest := make([]byte, f.Size), f.Previous
	if err := f.read(frames, 0); err != nil {
		return err
	}
	for rest := frames; len(rest) > 0; {
		one := correctFrame(rest)
		if one == nil {
			return ErrDamaged
		}
		digest, rest = chain(digest, one), rest[len(one):]
	}
	if digest != f.Digest {
		return ErrDamaged
	}
	return d.rewrite(f.path, func(to vfs.File) error {
		if _, err := to.WriteAt(frames, 0); err != nil {
			return err
		}
		p, seen := newPart(f.Summary), map[Loan]bool{}
		err := f.scan(func(at uint64, header frame, body []byte, b *Block) (err error) {
			var keys []uint64
			if !f.isHole() {
				keys, err = keysOf(b.Data)
			}
			if p.index(b.Number, at, keys); err == nil && extras && header.extraSize() > 0 {
				err = d.correctPart(f.name(extraSuffix), header.extraAt(), header.extraSize(), header.extraSum(), body[len(body)-sha256.Size:])
			}
			for _, loan := range b.Loans {
				if err == nil && !seen[loan] {
					seen[loan], err = true, d.correctPart(f.name(entriesSuffix), loan.At, int(loan.Size), loan.Sum, loan.Digest[:])
				}
			}
			return err
		})
		if err != nil {
			return err
		}
		return p.writeIndexes(to, f.Frames.At)
	})
}

// correctPart is for bytes of another file, of which a sound frame has the checksum and the start of the digest.
func (d folder) correctPart(name string, at uint64, size int, sum uint32, digest []byte) error {
	from, err := d.openFile(name)
	if err != nil {
		return err
	}
	data := make([]byte, size)
	if err = errors.Join(readAt(from, d.path(name), data, at), from.Close()); err != nil || checksum(data) == sum {
		return err
	}
	correctByte(data, sum)
	if whole := sha256.Sum256(data); !bytes.HasPrefix(whole[:], digest) {
		return ErrDamaged
	}
	return d.rewrite(d.path(name), func(to vfs.File) error {
		_, err := to.WriteAt(data, int64(at))
		return err
	})
}

func (d folder) rewrite(path string, write func(vfs.File) error) error {
	f, err := d.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	damage := write(f)
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err // It must not pass for damage that may be left.
	}
	return damage
}

// correctFrame returns the frame with which some bytes begin, once that passes its checksum, or nil.
func correctFrame(data frame) frame {
	if len(data) < headerSize {
		return nil
	}
	// The result is nil if its lengths do not fit.
	measure := func() (_ frame, sound bool) {
		size := frameSize(data.dataSize(), data.extraSize())
		if size > len(data) {
			return nil, false
		}
		return data[:size], checksum(data[4:size]) == data.sum()
	}
	f, sound := measure()
	if sound {
		return f
	}
	for _, at := range []int{4, 5, 6, 7, 32, 33, 34, 35} { // A bad length changes what the checksum covers.
		for range 256 { // That ends with the byte as it was.
			data[at]++
			if f, sound := measure(); sound {
				return f
			}
		}
	}
	if f == nil {
		return nil
	}
	if wrong := checksum(f[4:]) ^ f.sum(); wrong>>(bits.TrailingZeros32(wrong)&^7) <= 0xff {
		order.PutUint32(f, f.sum()^wrong)
	} else if !correctByte(f[4:], f.sum()) {
		return nil
	}
	return f
}

// correctByte changes one byte so that some data has a checksum, if that can be done.
// A CRC is linear, so the difference of the two sums is that of the error alone. Each step takes one byte off its end.
func correctByte(data []byte, sum uint32) bool {
	var byTop [256]byte
	for i, entry := range castagnoli {
		byTop[entry>>24] = byte(i)
	}
	wrong := checksum(data) ^ sum
	for at := len(data) - 1; at >= 0; at-- {
		i := byTop[wrong>>24]
		if wrong = (wrong^castagnoli[i])<<8 | uint32(i); wrong <= 0xff {
			data[at] ^= byte(wrong)
			return true
		}
	}
	return false
}
