package ledgerclient

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A ledger cannot tell that all its disks have gone back together. So its callers keep the furthest that they have seen it go, and show that to each leader.

// hearHead takes the leader's word. A signature is not checked here: only the ledger is judged by it, and only by itself.
func (c *Client) hearHead(from string, head protocol.Head, signed *protocol.SignedHead) {
	h := &c.history
	if from != c.leader || head.Era != h.era {
		return
	}
	h.lacking = false
	if head.Index > h.witness.Seen.Index {
		h.witness.Seen, h.unsaved = head, true
	}
	if signed != nil && len(signed.Eras) <= protocol.MaxSignedEras && (h.witness.Signed == nil || head.Index >= h.witness.Signed.Index) {
		h.witness.Signed, h.unsaved = signed, true
		if h.lists(signed.Key) {
			h.witness.Listed = h.firm
		}
	}
}

// lists reports whether the ledger's present entry has a node with a key.
func (h *history) lists(key protocol.PublicKey) bool {
	return h.firm != nil && slices.ContainsFunc(h.firm.Nodes, func(n protocol.Node) bool { return n.Key == key })
}

func (c *Client) hearLacking(from string) {
	h := &c.history
	if from != c.leader && (h.offer == nil || h.offer.from != from) {
		return
	}
	c.lose(from)
	if h.lacking = true; c.now.Sub(h.alarmed).Abs() >= time.Minute {
		h.alarmed = c.now
		slog.Error(c.Refusal().Error())
	}
}

// Refusal says why we will not deal with the ledger as it is, or is nil.
func (c *Client) Refusal() error {
	h := &c.history
	if !h.lacking {
		return nil
	}
	seen := h.witness.Seen
	return fmt.Errorf(`ledger %s has gone back without declaring it: we saw entry %d of era %s, at %s, and it lacks that: its operator must see "The ledger has gone back" in the ledger's guide`,
		c.Ledger.ID, seen.Index, seen.Era, seen.Time.Time().Format(time.RFC3339))
}

// Refused names the ledgers that have a Refusal.
func (s *Set) Refused() (ledgers []string) {
	for _, c := range s.all {
		if c.history.lacking {
			ledgers = append(ledgers, c.Ledger.ID)
		}
	}
	return ledgers
}

const (
	headsFile = "heads"
	// saveEvery keeps syncs off a disk that a ledger may share. The file counts only after a crash, and backups are older than this.
	saveEvery = 5 * time.Second
)

// A cache keeps a set's heads across restarts. Nothing waits for it, and to lose it only leaves the ledgers with one witness fewer.
type cache struct {
	disk    vfs.FS // Nil if there is none.
	path    string
	heads   map[string]protocol.Witness // By ledger.
	saved   protocol.Instant
	writing sync.Mutex
	behind  atomic.Bool // The last write failed, or was not made.
}

type listedHeads struct{ Heads []savedHead }

type savedHead struct {
	Ledger string
	protocol.Witness
}

func init() { wire.Stored[listedHeads]("heads of ledgers, with their entries", 2) }

func (s *listedHeads) Code(c *wire.Coder) { c.Fields(wire.List(&s.Heads)) }
func (s *savedHead) Code(c *wire.Coder)   { c.Fields(&s.Ledger, &s.Witness) }

// KeepHeads recalls the heads in a data folder, and keeps them there from now on. It must be
// called before the first step. Call save once the last step is over.
func (s *Set) KeepHeads(disk vfs.FS, folder string) (save func()) {
	k := &s.cache
	k.disk, k.path, k.heads = disk, disk.PathJoin(folder, headsFile), map[string]protocol.Witness{}
	var saved listedHeads
	data, err := files.Read(disk, k.path)
	if err == nil && (len(data) < 4 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:])) {
		err = errors.New("it fails its checksum")
	} else if err == nil {
		saved, err = decodeHeads(data[4:])
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("carrying on without the heads of ledgers", "file", k.path, "cause", err)
		saved.Heads = nil
	}
	for _, h := range saved.Heads {
		k.heads[h.Ledger] = h.Witness
	}
	for _, c := range s.all {
		k.recall(c)
	}
	return func() {
		if write := s.gatherHeads(); write != nil {
			// A disk that hangs must not keep the node from stopping.
			done := make(chan struct{})
			go func() { write(); close(done) }()
			select {
			case <-done:
			case <-time.After(time.Second / 2):
			}
		}
	}
}

func (k *cache) recall(c *Client) {
	c.history.witness = k.heads[c.Ledger.ID]
	c.history.era = c.history.witness.Seen.Era
}

// saveHeads starts a write, if one is due.
func (s *Set) saveHeads(now protocol.Instant) {
	k := &s.cache
	switch {
	case k.disk == nil:
	case now.Sub(k.saved).Abs() >= saveEvery:
		if write := s.gatherHeads(); write != nil {
			k.saved = now
			s.out.Do(func() (any, error) { write(); return nil, nil })
		}
	case k.behind.Load(), slices.ContainsFunc(s.all, func(c *Client) bool { return c.history.unsaved }):
		s.out.WakeAt(k.saved.Add(saveEvery + time.Second + time.Second/4)) // A busy ledger's next signed head brings a round before that.
	}
}

// gatherHeads returns what writes them as they are now, or nil if none has changed.
func (s *Set) gatherHeads() (write func()) {
	k := &s.cache
	changed := k.behind.Load()
	for _, c := range s.all {
		if c.history.unsaved {
			k.heads[c.Ledger.ID], c.history.unsaved, changed = c.history.witness, false, true
		}
	}
	if !changed {
		return nil
	}
	var saved listedHeads
	for _, ledger := range slices.Sorted(maps.Keys(k.heads)) {
		saved.Heads = append(saved.Heads, savedHead{ledger, k.heads[ledger]})
	}
	data := wire.Encode(&saved)
	return func() {
		if !k.writing.TryLock() {
			k.behind.Store(true)
			return // The disk hangs, and writes must not pile up behind it.
		}
		defer k.writing.Unlock()
		err := files.Replace(k.disk, k.path, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...))
		if was := k.behind.Swap(err != nil); err != nil && !was {
			slog.Warn("cannot save the heads of ledgers, and will try again", "file", k.path, "cause", err)
		}
	}
}
