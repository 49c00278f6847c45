package era

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

func begun() *History {
	h := new(History)
	h.Begin(Beginning{Era: protocol.Era{ID: protocol.EraID{1}}})
	return h
}

// add notes an entry, and returns its head.
func (h *History) add(reign uint64, entry string) protocol.Head {
	index := h.head.Index + 1
	h.Note(index, reign, []byte(entry), index, protocol.Instant(index))
	return h.head
}

// A leader whose machine is put back with its memory goes on in the same reign.
func TestTwoCoursesOfOneReignAreToldApart(t *testing.T) {
	lost, again := begun(), begun()
	shared := lost.add(7, "a")
	again.add(7, "a")
	lost.add(7, "b")
	again.add(7, "c")
	later := lost.add(7, "d")
	for range recentSums {
		again.add(7, "d")
	}
	if !again.Has(shared) || again.Has(later) || !lost.Has(later) {
		t.Errorf("it has the shared head: %v, and the lost one: %v", again.Has(shared), again.Has(later))
	}
}

func TestItsStateIsBoundedAndNoTrueHeadIsEverLacked(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "state")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	h, rows := begun(), map[string][]byte{}
	var heads []protocol.Head
	for i := range uint64(5 * maxReigns * 2) {
		heads = append(heads, h.add(1+i/5, fmt.Sprint(i)))
		if i%1000 == 999 || i == 5*maxReigns*2-1 {
			for _, p := range h.Save('h') {
				if rows[string(p.Key)] = p.Value; p.Value == nil {
					delete(rows, string(p.Key))
				}
			}
		}
	}
	loaded := new(History)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if !loaded.Load(s, []byte(key[1:]), rows[key]) {
			t.Fatal(s.Err())
		}
	}
	if len(rows) != maxReigns+1 || len(h.recent) > 2*recentSums || !slices.Equal(loaded.reigns, h.reigns) || loaded.Head() != h.Head() {
		t.Fatalf("it has %d rows and %d sums", len(rows), len(h.recent))
	}
	for i, head := range heads {
		other := head
		other.Reign += 1 << 40
		if !h.Has(head) || !loaded.Has(head) || i >= len(heads)/2 && loaded.Has(other) {
			t.Fatalf("it is wrong about %+v", head)
		}
	}
}

func BenchmarkNote(b *testing.B) {
	h, entry := begun(), make([]byte, 64<<10)
	b.SetBytes(int64(len(entry)))
	for b.Loop() {
		h.Note(h.head.Index+1, 1, entry, 0, 0)
	}
}
