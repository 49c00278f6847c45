package ledger

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// later is what a later release might write.
var later = []byte{200, 1, 2, 3}

func TestDataThatIsTooNewIsNotTakenForCorrupt(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*host){
		"a row": func(h *host) {
			s, err := store.Open(h.disk, "/data/replica/state")
			must(t, err)
			must(t, errors.Join(s.Checkpoint(s.Mark())([]store.Pair{{Key: []byte("acarol"), Value: later}}), s.Close()))
		},
		"a record of the log": func(h *host) {
			file, err := h.disk.OpenReadWrite("/data/replica/log-0", vfs.WriteCategoryUnspecified)
			must(t, err)
			header := binary.BigEndian.AppendUint32([]byte{0, 0, 0, byte(len(later))}, crc32.Checksum(later, crc32.MakeTable(crc32.Castagnoli)))
			_, err = file.WriteAt(append(header, later...), 0)
			must(t, errors.Join(err, file.Close()))
		},
	} {
		c := newCluster(t, 3, 0).up()
		c.pay(20)
		h := c.follower()
		c.kill(h)
		write(h)
		for range 2 { // The first try must not have marked it as corrupt.
			if _, err := c.open(h, c.options); !errors.Is(err, wire.ErrTooNew) {
				t.Errorf("%s: opening it gives %v", name, err)
			}
		}
	}
}

func TestALogEntryThatIsTooNewStopsTheReplica(t *testing.T) {
	t.Parallel()
	r := newCluster(t, 3, 0).up().follower().replica
	machine{r}.Apply(raftlog.Position{Index: 99, Term: 99}, 0, later)
	if err := r.store.Err(); !errors.Is(err, wire.ErrTooNew) || errors.Is(err, store.ErrCorrupt) {
		t.Errorf("applying it gives %v", err)
	}
}

func TestAnUnknownCommandIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.member("wallet").want(protocol.Unsupported, &wire.Unrecognized{Number: 17})
}

func TestAKindOfKeyThatItCannotCheckIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	p := escrow(protocol.Universal, slot("1", 1), "2", epoch.Add(time.Minute))
	p.Terms.Receiver = protocol.Key{Kind: protocol.Secp256k1, Value: [32]byte{1}}
	c.member("wallet").want(protocol.Unsupported, p)
}
