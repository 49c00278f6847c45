package ledger

import (
	"fmt"
	"log/slog"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// Nobody sets a machine's uptime, so it is a second clock for as long as the machine stays up.
// A lone replica notes when the machine booted, and so needs nobody's word after a restart of its process.

// bootFile has the boot's name and its time. It is not synced, since a power cut makes it useless anyway.
const bootFile = "boot"

// A Boot is one run of a machine's kernel. The zero value is one of which nothing is known.
type Boot struct {
	Name   string
	Uptime func() time.Duration
}

// A bootClock tells the time by a Boot.
type bootClock struct {
	Boot
	began protocol.Instant // By a clock that was believed. Zero if that is not known.
}

// now is zero if the time is not known.
func (b *bootClock) now() protocol.Instant {
	if b.began == 0 {
		return 0
	}
	return b.began.Add(b.Uptime())
}

// recallBoot takes up the note of an earlier process, if the machine has stayed up since.
func (d *disk) recallBoot(b Boot) bootClock {
	var name string
	var began int64
	note, _ := files.Read(d.fs, d.path(bootFile))
	if _, err := fmt.Sscanf(string(note), "%s %d\n", &name, &began); err != nil || name != b.Name {
		return bootClock{Boot: b}
	}
	return bootClock{b, protocol.Instant(began)}
}

// forgetBoot keeps this process, and the next, from telling the time by an uptime that has run fast.
func (r *Replica) forgetBoot() {
	r.leap.boot.began = 0
	if err := files.ReplaceUnsynced(r.fs, r.path(bootFile), nil); err != nil {
		slog.Warn("cannot note that the machine's uptime is wrong", "error", err)
	}
}

// noteBoot takes a clock that is believed, and returns the time to count from. A note that agrees is kept, or small errors would add up over restarts.
func (r *Replica) noteBoot() protocol.Instant {
	b := &r.leap.boot
	if counted := b.now(); counted != 0 && r.clock.Sub(counted).Abs() <= r.clockSlack() {
		return counted
	}
	if b.Name != "" && r.lag.clocks == nil {
		b.began = r.clock.Add(-b.Uptime())
		if err := files.ReplaceUnsynced(r.fs, r.path(bootFile), fmt.Appendf(nil, "%s %d\n", b.Name, int64(b.began))); err != nil {
			slog.Warn("cannot note when the machine booted, so the next start must have its clock confirmed", "error", err)
		}
	}
	return r.clock
}
