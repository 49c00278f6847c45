package ledger

import (
	"log/slog"
	"strconv"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/intake"
	"example.com/relay/internal/space"
	"example.com/relay/protocol"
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

// levelFor is the level of space by which a command is judged.
func (l *leader) levelFor(c *intake.Command, level space.Level) space.Level {
	s, disk := &l.lastSpace, l.gauge.Last
	if disk.Free >= tightFloors*disk.Floor() || disk.Free == 0 || max(level, l.gauge.Level) != space.Ample {
		if s.top != 0 && disk.Free >= tightFloors*disk.Floor() {
			*s = lastSpace{}
		}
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
		if slot = &m.Slot; caller.connector {
			within = []string{m.Route.Origin, strconv.FormatUint(m.Sender, 10)}
		}
	case *protocol.Transfer:
		slot = &m.Slot
	case *protocol.Void:
		slot, within = &m.Slot, []string{"", ""}
	}
	switch {
	case slot == nil || caller.operator:
		return "", nil
	case caller.wallet:
		return slot.Payer, nil
	}
	return "member " + caller.name, within
}
