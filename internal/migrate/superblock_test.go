package migrate

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
)

func TestMarkerFilesBecomeASuperblock(t *testing.T) {
	numbers := func(list ...uint64) (body []byte) {
		for _, n := range list {
			body = binary.BigEndian.AppendUint64(body, n)
		}
		return body
	}
	sum, slots := sha256.Sum256(numbers(7, 8)), numbers(1, 2, 3, 4, 5) // The last is the time of a setback.
	founders := append(sum[:], numbers(7, 8)...)
	incarnations := append(binary.BigEndian.AppendUint32(nil, crc32.Checksum(slots, crc32.MakeTable(crc32.Castagnoli))), slots...)
	for name, test := range map[string]struct {
		markers map[string][]byte
		want    superblock.Block
		corrupt bool
	}{
		"none": {want: superblock.Block{}},
		"all": {
			markers: map[string][]byte{"founders": founders, "incarnations": incarnations, "unfilled": nil, "genesis": nil},
			want:    superblock.Block{Past: superblock.Past{Founders: []uint64{7, 8}, Unfilled: true}, Incarnations: []uint64{roster.ID("a"), 1, roster.ID("b"), 2, roster.ID("c"), 3}, Confirmed: 4},
		},
		"damaged": {
			markers: map[string][]byte{"founders": founders[:len(founders)-1], "incarnations": incarnations},
			want:    superblock.Block{Past: superblock.Past{Founders: []uint64{7}}}, corrupt: true,
		},
	} {
		disk := vfs.NewMem()
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		check(disk.MkdirAll("replica", 0o700))
		check(files.Touch(disk, "replica/log-0"))
		for marker, data := range test.markers {
			check(files.Replace(disk, "replica/"+marker, slices.Clone(data))) // Under the race detector, this disk garbles what it is given.
		}
		for range 2 {
			check(foldMarkersIn(disk, "replica", []string{"a", "b", "c"}))
		}
		got, err := superblock.Read(disk, "replica")
		if check(err); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: the superblock is %+v", name, got)
		}
		left, err := disk.List("replica")
		check(err)
		want := []string{"log-0", superblock.Name}
		if test.corrupt {
			want = append([]string{"corrupt"}, want...)
		}
		if slices.Sort(left); !slices.Equal(left, want) {
			t.Errorf("%s: the folder has %v", name, left)
		}
	}
}
