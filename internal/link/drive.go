package link

import (
	"sync/atomic"
	"time"
)

// This file says who turns the pump. To wake a second thread costs more than to read a few messages, so an owner
// with time to spare does it all. One that is busy, and has cores to spare, hands the same work to goroutines beside it.

// A Help is how much of a mesh's work is done beside its owner.
type Help int

const (
	// NoHelp has the owner read in Gather, and write in Flush.
	NoHelp Help = iota
	// HelpReading has a goroutine read, decrypt and decode, whatever the owner is doing. A new mesh has that.
	HelpReading
	// HelpBothWays also has others encode, encrypt and write what each Flush sends.
	HelpBothWays
)

type driver struct {
	help    Help
	pump    *pump       // Nil on a system that has none.
	helped  atomic.Bool // The owner does not turn it.
	retired chan struct{}

	bell  chan struct{} // For an owner that is helped,
	alarm *time.Timer   // as is this.
}

// SetHelp changes who does the work.
func (m *Mesh) SetHelp(help Help) {
	if m.pump == nil {
		help = HelpReading
	}
	was := m.help
	m.help = help
	m.helped.Store(help != NoHelp)
	switch {
	case m.pump == nil:
	case was == NoHelp && help != NoHelp:
		go m.turnBeside()
		signal(m.bell) // A Wake may have gone to the pump.
	case was != NoHelp && help == NoHelp:
		m.pump.wake()
		<-m.retired
		m.pump.wake() // And here to the bell.
	}
}

func (m *Mesh) turnBeside() {
	defer signal(m.retired)
	emitted := false
	emit := func(e Event) bool {
		select {
		case e.conn.events <- e:
			emitted = true
			return true
		default:
			return false
		}
	}
	for m.helped.Load() && m.ctx.Err() == nil {
		m.pump.turn(time.Now(), 1, func() {}, emit)
		if emitted {
			emitted = false
			signal(m.bell)
		}
		m.pump.sleep(time.Now(), time.Time{})
	}
}

// Wait returns when there may be something to Gather, after a Wake, or at a time unless that is zero. It may return sooner.
func (m *Mesh) Wait(now, until time.Time) {
	switch {
	case m.help == NoHelp:
		m.pump.sleep(now, until)
	case until.IsZero():
		<-m.bell
	case until.After(now):
		m.alarm.Reset(until.Sub(now))
		select {
		case <-m.bell:
		case <-m.alarm.C:
		}
	}
}

// Wake ends the present Wait, or the next. Any goroutine may call it.
func (m *Mesh) Wake() {
	if m.helped.Load() {
		signal(m.bell)
	} else {
		m.pump.wake()
	}
}

// Gather gives admit all the events that there are, for a later Handle. Each link's window bounds what it can add.
func (m *Mesh) Gather(now time.Time, admit func(Event)) {
	posted := func() {
		for range len(m.urgent) {
			admit(<-m.urgent)
		}
		for range len(m.events) {
			admit(<-m.events)
		}
	}
	if m.help != NoHelp {
		posted()
		return
	}
	// A connection's arrival is posted, and must come before its messages.
	m.pump.turn(now, urgentWindow/readSize, posted, func(e Event) bool {
		admit(e)
		return true
	})
}
