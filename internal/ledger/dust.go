package ledger

import (
	"cmp"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The last of a disk's space, before it is short, is shared. Its use is laid to the senders in proportion to what they have had
// recorded meanwhile, and none may use more than it leaves. So whoever fills a disk is refused first, and the horizon then frees it.

// tightFloors is the free space at which that begins, in the disk's floors. It is short at one and a half.
const tightFloors = 3

type lastSpace struct {
	room   flow.Room // In the bytes of commands.
	top    uint64    // What was free when the counting began. Zero while there is plenty.
	began  int       // The tick at which it did.
	warned bool
}

// A Tight is a replica's reading of its disk. It tells the others of each one that is under tightFloors.
type Tight struct{ space.Reading }

func init() { wire.Register[Tight](107) }

func (m *Tight) Code(c *wire.Coder) { c.Fields(&m.Free, &m.Total) }

func tight(disk space.Reading) bool { return disk.Free != 0 && disk.Free < tightFloors*disk.Floor() }

// A tightPeer is the last such word, which holds for tightFor.
type tightPeer struct {
	space.Reading
	heard protocol.Instant
}

const tightFor = 5 * time.Second

// decidingDisk returns the reading of the fullest disk that a commit needs, if that is tight.
func (l *leader) decidingDisk() (_ space.Reading, isTight bool) {
	if len(l.tightPeers) == 0 && !tight(l.gauge.Last) {
		return space.Reading{}, false
	}
	disks := []space.Reading{l.gauge.Last}
	for _, name := range l.group.Following() {
		disks = append(disks, l.tightPeers[name].Reading)
	}
	spare := max(len(disks)-l.group.Size()/2-1, 0)
	if disks = slices.DeleteFunc(disks, func(d space.Reading) bool { return !tight(d) }); len(disks) <= spare {
		return space.Reading{}, false
	}
	floors := func(d space.Reading) float64 { return float64(d.Free) / float64(d.Floor()) }
	slices.SortFunc(disks, func(a, b space.Reading) int { return cmp.Compare(floors(a), floors(b)) })
	return disks[spare], true
}

// levelFor is the level of space by which a command is judged.
func (l *leader) levelFor(c *intake.Command, level space.Level) space.Level {
	s := &l.lastSpace
	disk, isTight := l.decidingDisk()
	if !isTight || level != space.Ample { // The space that an operator then adds is shared afresh.
		*s = lastSpace{}
		return level
	}
	name, within := senderOf(c)
	if name == "" {
		return level
	}
	if s.top == 0 || l.ticks-s.began > int(l.ageing.horizon/TickEvery) {
		*s = lastSpace{top: disk.Free, began: l.ticks}
	}
	size, used, left := book.Size(c.Body), s.top-min(disk.Free, s.top), disk.Free-min(disk.Floor()*3/2, disk.Free)
	if used >= left/2 && s.room.Total() > 0 {
		s.room.Size = int(float64(s.room.Total())*float64(used+left)/float64(max(used, 1))) + 8*size
		if !s.room.Fits(name, size, within...) {
			if !s.warned {
				s.warned = true
				slog.Error("the disk is filling: give it more space. Those who have added most are refused as disk_full", "first", name, "free_mb", disk.Free>>20)
			}
			return space.Short
		}
	}
	s.room.Take(name, size, within...)
	return level
}

// senderOf names whoever a new record is laid to. It is empty for a command that makes none, or only ends other work.
func senderOf(c *intake.Command) (name string, within []string) {
	caller, _ := c.Asker.(*caller)
	var slot *protocol.Slot
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		if slot = &m.Slot; caller.Connector {
			within = []string{m.Route.Origin, strconv.FormatUint(m.Sender, 10)}
		}
	case *protocol.Transfer:
		slot = &m.Slot
	case *protocol.Void:
		slot, within = &m.Slot, []string{"", ""}
	}
	switch {
	case slot == nil || caller.Operator:
		return "", nil
	case caller.Wallet:
		return slot.Payer, nil
	}
	return "member " + caller.Name, within
}
