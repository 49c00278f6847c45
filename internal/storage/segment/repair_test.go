package segment

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

// firstSegment returns a disk with a closed segment that has loans and extras, and the contents of its files.
func firstSegment(t *testing.T) (vfs.FS, map[string][]byte) {
	disk := vfs.NewMem()
	m := newModel(disk, 2, 200)
	lender, at := m.Collect(), uint64(0)
	for number := uint64(1); number <= 3; number++ {
		lent := fmt.Append(nil, "loan of ", number)
		m.Add(Block{
			Number: number, Data: order.AppendUint64(nil, number), Keys: []uint64{number}, Extra: fmt.Append(nil, "extra of ", number),
			Lender: lender, Loans: []Loan{LoanOf(at, lent)}, Brings: [][]byte{lent},
		})
		at += uint64(len(lent))
	}
	m.Seal()
	must(m.Flush()())
	m.Close()
	sound := map[string][]byte{}
	for _, suffix := range []string{closedSuffix, extraSuffix, entriesSuffix} {
		path := dir + "/" + nameOf(0, 0, suffix)
		if sound[path] = must(files.Read(disk, path)); len(sound[path]) == 0 {
			t.Fatalf("%s is empty", path)
		}
	}
	return disk, sound
}

// repaired harms a file, and returns what Repair makes of it.
func repaired(disk vfs.FS, path string, harmed []byte) []byte {
	check(files.Replace(disk, path, bytes.Clone(harmed))) // Under the race detector, a disk in memory spoils what it is given.
	must(Repair(disk, dir, keysIn))
	return must(files.Read(disk, path))
}

func TestAnyOneBadByteBeforeTheFooterIsCorrected(t *testing.T) {
	t.Parallel()
	disk, all := firstSegment(t)
	for path, sound := range all {
		end := len(sound)
		if strings.HasSuffix(path, closedSuffix) {
			end -= footerTail + int(order.Uint32(sound[end-footerTail:]))
		}
		for at := range end {
			for _, wrong := range []byte{1, 0x80, 0xff} {
				harmed := bytes.Clone(sound)
				if harmed[at] ^= wrong; !bytes.Equal(repaired(disk, path, harmed), sound) {
					t.Fatalf("byte %d of %s stays wrong, after a change by %#x", at, path, wrong)
				}
			}
		}
	}
}

// The checksum alone would have the first byte changed, after which a read would take the rest for sound.
func TestARepairWritesNothingThatNoDigestConfirms(t *testing.T) {
	t.Parallel()
	disk, all := firstSegment(t)
	for path, sound := range all {
		harmed, at := bytes.Clone(sound), 0
		if strings.HasSuffix(path, closedSuffix) {
			at = headerSize
		}
		for i, wrong := range order.AppendUint32(nil, castagnoli[1]) {
			harmed[at+1+i] ^= wrong
		}
		if !bytes.Equal(repaired(disk, path, harmed), harmed) {
			t.Errorf("%s is changed", path)
		}
		check(files.Replace(disk, path, sound))
	}
}
