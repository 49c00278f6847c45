package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

func TestAnArchiveThatLacksItsLastVolumeDoesNotPass(t *testing.T) {
	b := &bench{T: t}
	cold, by := t.TempDir(), segment.Signer{Firm: new(protocol.Entry), Key: protocol.KeyFromSeed([32]byte{1})}
	log, err := segment.Open(vfs.Default, t.TempDir(), segment.End{}, func([]byte) ([]uint64, error) { return nil, nil })
	b.check(err)
	defer log.Close()
	archive := segment.NewArchive(vfs.Default, cold, "ledger A")
	for number := uint64(1); number <= 6; number++ {
		log.Add(segment.Block{Number: number, Time: 1e15, Data: []byte("a payment")})
		log.Seal()
		for more := true; more; b.check(err) {
			more, err = archive.Take(log, number, by)
		}
		log.Release()
		_, err = log.Flush()()
		b.check(err)
	}
	volumes, err := archive.Volumes()
	b.check(err)
	last, verify := volumes[len(volumes)-1], fmt.Sprint("archive verify ", cold, " --trust ", by.Key.Public())
	b.must(fmt.Sprint(verify, " --through ", last.Last))
	b.check(os.RemoveAll(filepath.Join(cold, last.Name)))
	for flags, phrase := range map[string]string{"": "its end may be missing", fmt.Sprint(" --through ", last.Last): "the last volumes are missing"} {
		if _, _, err := execute(t.Context(), verify+flags); err == nil || !strings.Contains(err.Error(), phrase) {
			t.Errorf("with the flags %q, it ends with %v", flags, err)
		}
	}
	b.must(verify + " --through 0")
}
