package node

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"example.com/relay/internal/link"
	"example.com/relay/internal/node/counts"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A loop is a running shell. It sleeps in one place, and then reads, decides and writes on one goroutine.
type loop struct {
	*Shell
	core Core
	mesh *link.Mesh
	jobs *jobs

	inbox  Inbox[input]
	queued []Queued // What the core has yet to be told.
	// now is read after each input, and stamps the next. A round can last seconds if the process is starved
	// or paused, and with the time of its start a signature that came late would pass for timely.
	now protocol.Instant

	// When the next round, tick, reading and lazy message are due. Zero for never.
	wakeAt, tickAt, gaugeAt, flushAt time.Time
	ticked                           time.Duration

	came      time.Duration // When what is being gathered came, as far as we can tell.
	waits     WaitMeter
	pacer     *pacer
	load      load
	loan      loan
	busySince time.Time // Since when each round has left input for the next.
}

// An input is an event of a link, or else something local.
type input struct {
	event link.Event
	local any
	came  time.Duration // Since the process started. Zero unless its wait counts.
}

// A tick shares any round that comes this part of its period before it is due, and so seldom needs a wake-up of its own.
const tickLeeway = 4

func newLoop(s *Shell, core Core, mesh *link.Mesh, jobs *jobs) *loop {
	now := time.Now()
	l := &loop{Shell: s, core: core, mesh: mesh, jobs: jobs, pacer: newPacer(), wakeAt: now, gaugeAt: now, ticked: Uptime(), load: load{since: now}}
	if s.TickEvery > 0 {
		wall := s.world.Now().Sub(0)
		l.tickAt = now.Add(s.TickEvery - (wall-s.TickPhase-s.TickEvery/(tickLeeway+1))%s.TickEvery)
		l.inbox.Overdue = func() bool { return time.Since(l.tickAt) > 0 } // Ticks bring heartbeats.
	}
	if s.Shortcut != nil || s.Timed != nil { // These need the links to be read during a round.
		l.load.least = link.HelpReading
	}
	mesh.SetHelp(l.load.least)
	return l
}

func (l *loop) run(ctx context.Context) error {
	defer l.loan.end()
	for now := time.Now(); ; {
		l.mesh.Wait(now, l.nextDue())
		if failure := l.jobs.failure.Load(); failure != nil {
			return *failure
		}
		if ctx.Err() != nil {
			return nil
		}
		now = time.Now()
		counts.WakeUps.Add(1)
		l.gather(now)
		switch {
		case l.inbox.Len() > 0 || due(l.wakeAt, now) || due(l.tickAt, now):
			now = l.round(ctx, now)
		case due(l.flushAt, now):
			l.flushAt = l.mesh.Flush()
		}
	}
}

func due(t, now time.Time) bool { return !t.IsZero() && !t.After(now) }

func (l *loop) nextDue() (next time.Time) {
	for _, t := range [...]time.Time{l.wakeAt, l.tickAt, l.flushAt} {
		if next.IsZero() || due(t, next) {
			next = t
		}
	}
	return next
}

// gather moves all that is waiting into the inbox.
func (l *loop) gather(now time.Time) {
	l.came = now.Sub(started)
	l.mesh.Gather(now, l.admit)
	if len(l.posted) > 0 {
		came := cmp.Or(time.Duration(l.oldest.Swap(0)), l.came)
		for room := maxLocal - l.inbox.Len(""); room > 0 && len(l.posted) > 0; room-- {
			l.inbox.Add(input{local: <-l.posted, came: came}, "", true, 0)
		}
	}
}

func (l *loop) admit(e link.Event) {
	from, urgent := e.From()
	in := input{event: e}
	if l.Metered && Metered(l.config, from) {
		in.came = l.came
	}
	if e.Ahead() {
		from = AheadOf(from)
	}
	for i := 0; l.Timed != nil && i < e.Len(); i++ {
		if m, read := e.Message(i); l.Timed(m) {
			l.queued = append(l.queued, Queued{m, read})
		}
	}
	l.inbox.Add(in, from, urgent, e.Weight())
}

// round returns when it ended.
func (l *loop) round(ctx context.Context, began time.Time) time.Time {
	l.now = l.world.Now()
	ticked := due(l.tickAt, began)
	if ticked {
		l.tick(began)
	}
	if l.Gauge != nil && !l.gaugeAt.After(began) {
		l.gaugeAt = l.gaugeAt.Add((began.Sub(l.gaugeAt)/l.GaugeEvery + 1) * l.GaugeEvery)
		l.step("", l.Gauge())
	}
	l.tellQueued()
	if wait, due := l.waits.Report(began.Sub(started)); due && l.Metered {
		l.step("", wait)
	}
	l.inbox.Round(l.take)
	if !ticked && due(l.tickAt, began.Add(l.TickEvery/tickLeeway)) {
		l.tick(began) // It follows the inputs, as it would have when it was due.
	}
	l.pacer.report(l.step)
	behind := l.inbox.Len() > 0
	if l.Timed != nil { // No deadline may fire while what came before it is unknown to the core.
		l.gather(began)
		l.tellQueued()
	}
	effects := l.core.Ready(l.now)
	l.act(ctx, began, &effects)

	ended := time.Now()
	l.waits.Ended(ended.Sub(started))
	l.setAlarm(ended, effects.Wake)
	l.review(began, ended, behind)
	if l.pacer.rest(ended, ended.Sub(began), l.lull(ended, effects.Lull)) {
		return time.Now()
	}
	if due(l.wakeAt, ended) {
		runtime.Gosched() // We shall not sleep, and on one thread the jobs and the front end must still run.
	}
	return ended
}

func (l *loop) tick(now time.Time) {
	last := l.ticked
	l.ticked = Uptime()
	l.tickAt = l.tickAt.Add((now.Sub(l.tickAt)/l.TickEvery + 1) * l.TickEvery)
	l.step("", Tick{Passed: l.ticked - last})
}

func (l *loop) step(from string, input any) {
	l.core.Step(l.now, from, input)
	l.now = l.world.Now()
}

// take steps a local input, or a slice of a link's batch, and returns the time to charge for it.
func (l *loop) take(in input) time.Duration {
	start, charged := l.now, time.Duration(0)
	goOn := func(m wire.Value) bool {
		if m != nil && l.Timed != nil && l.Timed(m) {
			l.step("", Dequeued{m})
		}
		charged, start = charged+l.pacer.strain.discount(l.now.Sub(start)), l.now
		return charged < slice
	}
	if in.came != 0 {
		l.waits.Took(in.came)
	}
	if in.local != nil {
		l.step("", in.local)
	} else if rest := l.mesh.HandleWhile(in.event, l.step, goOn); rest.Len() > 0 {
		l.inbox.PutBack(input{event: rest, came: in.came})
	}
	goOn(nil)
	return charged
}

// tellQueued leaves the time as it is, so that all that was read before it has been told.
func (l *loop) tellQueued() {
	for _, q := range l.queued {
		l.core.Step(l.now, "", q)
	}
	clear(l.queued)
	l.queued = l.queued[:0]
}

// act does what a round has asked for.
func (l *loop) act(ctx context.Context, began time.Time, effects *Effects) {
	l.inbox.Favour(effects.Favoured)
	brisk := time.Since(began) < longRound // What waits does so for a later round, which on a starved machine can be seconds.
	for _, e := range effects.Send {
		switch {
		case e.Ahead:
			l.mesh.SendAhead(e.To, e.Message)
		case brisk:
			l.mesh.SendWithin(e.To, e.Message, e.Wait)
		default:
			l.mesh.Send(e.To, e.Message)
		}
	}
	l.flushAt = l.mesh.Flush()
	if len(effects.Notify) > 0 && l.Notify != nil {
		l.Notify(effects.Notify)
	}
	for _, job := range effects.Jobs {
		l.jobs.start(ctx, job)
	}
	// The outbox uses these again, and would keep a whole checkpoint alive until the next.
	clear(effects.Jobs)
	clear(effects.Send)
}

// setAlarm says when the next round is due. A core that is waiting for a time looks at the wall clock every second, in case that has been stepped.
func (l *loop) setAlarm(now time.Time, wake protocol.Instant) {
	switch {
	case l.inbox.Len() > 0 || len(l.posted) > 0:
		l.wakeAt = now
	case wake == 0:
		l.wakeAt = time.Time{}
	default:
		l.wakeAt = now.Add(min(max(wake.Sub(l.world.Now()), 0), time.Second))
	}
	if l.Gauge != nil && l.TickEvery == 0 && !due(l.wakeAt, l.gaugeAt) {
		l.wakeAt = l.gaugeAt
	}
}

// lull is when a core's Lull ends, or zero if it has none. A sleep would stop the jobs too, which have the same thread.
func (l *loop) lull(now time.Time, until protocol.Instant) time.Time {
	if until == 0 {
		return time.Time{}
	}
	end := now.Add(min(until.Sub(l.world.Now()), LongestLull))
	switch {
	case end.After(now) && l.jobs.busy.Load() > 0:
		return time.Time{}
	case due(l.wakeAt, end):
		return l.wakeAt
	}
	return end
}

// review gives a node that is busy more threads, if it can.
func (l *loop) review(began, ended time.Time, behind bool) {
	if l.busySince.IsZero() {
		l.busySince = began
	}
	if l.Bottleneck {
		l.loan.review(l.busySince, ended)
	}
	if !behind {
		l.busySince = time.Time{}
	}
	if help, judged := l.load.judge(began, ended); judged {
		l.mesh.SetHelp(help)
		SetBusy(help == link.HelpBothWays)
	}
}
