package prices

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// If a restore loses a payout, only its price tells it from a letter that asks for a fortune, and our disk may be lost too.
// So each price that is in use leaves a sealed trace on the ledger that pays us. No payment waits for that.

const (
	// tracePeriod is how long one series of slots serves. A reader finds them by the time alone.
	tracePeriod = 10 * time.Minute
	// MaxTraces bounds a series.
	MaxTraces = 2048
	// tracePause is the least time before we write that a price has ended.
	tracePause = time.Second
	// longestTraced is beyond any deadline that we accept.
	longestTraced = 4 * time.Hour
)

// A Series is the slots that trace the prices of payouts to one ledger in one period. They are filled in order.
type Series struct {
	account, to string
	period      protocol.Instant
}

func (d *Desk) seriesAt(t protocol.Instant, to string) Series {
	return Series{d.config.Name, to, t - t%protocol.Instant(tracePeriod.Microseconds())}
}

// Slot is the nth.
func (s Series) Slot(n int) protocol.Slot {
	return protocol.Slot{Payer: s.account, Key: protocol.Digest("trace of a price", &s.to, new(uint64(n))), Time: s.period}
}

// A tracer writes one pair's.
type tracer struct {
	direction
	ledger *ledgerclient.Client
	latest list             // Of one price, or of none if the pair is withdrawn.
	failed bool             // The ledger may lack that.
	retry  protocol.Instant // When a mark that has failed is written again.
	queue  lists
	busy   bool
	series Series // Of the first in the queue,
	next   int    // and the slot that it is trying.
}

// Trace is for a payout that we are making. It is given the incoming hop's ledger.
func (d *Desk) Trace(now protocol.Instant, ledger *ledgerclient.Client, in, out protocol.Hop) {
	key := direction{in.Ledger, out.Ledger}
	i := slices.IndexFunc(d.tracers, func(t *tracer) bool { return t.direction == key })
	if i < 0 {
		i, d.tracers = len(d.tracers), append(d.tracers, &tracer{direction: key, ledger: ledger})
	}
	covers := func(p protocol.Pair) bool {
		price, ok := p.Price(out.Amount)
		return ok && price <= in.Amount && p.From == key.from && p.To == key.to
	}
	t := d.tracers[i]
	if d.inForce(now, t) && slices.ContainsFunc(t.latest.Pairs, covers) {
		return
	}
	var prices []protocol.Pair
	for _, l := range slices.Backward(d.lists) {
		if i := slices.IndexFunc(l.Pairs, covers); i >= 0 {
			prices = append(prices, l.Pairs[i])
			break
		}
	}
	for _, p := range d.promises[key] {
		prices = append(prices, p.Pair)
	}
	if i := slices.IndexFunc(prices, covers); i >= 0 {
		d.trace(now, t, &prices[i])
	}
}

// runs stands for the destination in the series that marks when each run began.
const runs = ""

// MarkRun writes that this run has begun, which ends every price that an earlier one traced on a ledger.
func (d *Desk) MarkRun(ledger *ledgerclient.Client) {
	mark := list{Issued: d.pledging.run}
	d.tracers = append(d.tracers, &tracer{direction: direction{ledger.Ledger.ID, runs}, ledger: ledger, latest: mark, queue: lists{mark}})
}

// keepMark writes a run's mark until its ledger has it, for as long as an earlier run's traces can count. It returns when it must next be called, or zero.
func (d *Desk) keepMark(now protocol.Instant, t *tracer) protocol.Instant {
	if t.failed && now >= t.retry {
		t.queue, t.failed, t.retry = lists{t.latest}, false, now.Add(tracePause)
	}
	if d.writeTrace(now, t); t.failed {
		return t.retry
	}
	return 0
}

// RunsAt names the series that has the marks of the runs which may have ended a price before some time.
func (d *Desk) RunsAt(t protocol.Instant) Series { return d.seriesAt(t, runs) }

func (d *Desk) inForce(now protocol.Instant, t *tracer) bool {
	return d.seriesAt(now, t.to) == d.seriesAt(t.latest.Issued, t.to)
}

// KeepTraces writes those that wait, and what has replaced each traced price. It returns when it must next be called, or zero.
func (d *Desk) KeepTraces(now protocol.Instant) (next protocol.Instant) {
	wakeAt := func(due protocol.Instant) {
		if next == 0 || due != 0 && due < next {
			next = due
		}
	}
	d.tracers = slices.DeleteFunc(d.tracers, func(t *tracer) bool { return len(t.queue) == 0 && !d.inForce(now, t) })
	for _, t := range d.tracers {
		if t.to == runs {
			wakeAt(d.keepMark(now, t))
			continue
		}
		d.writeTrace(now, t)
		pair, pause := d.Pair(t.from, t.to), tracePause
		if !t.failed && (len(t.latest.Pairs) == 0 || pair != nil && asLow(pair, &t.latest.Pairs[0])) {
			continue
		}
		if setting := d.settingOf(t.from, t.to); t.failed || setting != nil && setting.Fed {
			pause = fedTogether
		}
		if due := t.latest.Issued.Add(pause); now.Sub(t.latest.Issued).Abs() >= pause {
			d.trace(now, t, pair)
		} else {
			wakeAt(due)
		}
	}
	return next
}

func (d *Desk) trace(now protocol.Instant, t *tracer, pair *protocol.Pair) {
	if len(t.queue) >= MaxTraces {
		return
	}
	if t.latest, t.failed = (list{Issued: now}), false; pair != nil {
		t.latest.Pairs = []protocol.Pair{{From: t.from, To: t.to, Num: pair.Num, Den: pair.Den, Fee: pair.Fee}}
	}
	t.queue = append(t.queue, t.latest)
	d.writeTrace(now, t)
}

func (d *Desk) writeTrace(now protocol.Instant, t *tracer) {
	if t.busy || len(t.queue) == 0 {
		return
	}
	t.busy = true
	if series := d.seriesAt(t.queue[0].Issued, t.to); series != t.series {
		t.series, t.next = series, 0
	}
	slot, key := t.series.Slot(t.next), traceKey(d.config.Key)
	note := key.Seal([]byte{protocol.InscriptionMark}, wire.Encode(new(t.queue[:1])), protocol.Binding{Escrow: slot.On(t.from)})
	m := &protocol.Void{Slot: slot, Note: note, Deadline: slot.Time} // A later one would keep the ledger from archiving anything until then.
	t.ledger.DoFor(now, ledgerclient.Party{Account: slot.Payer}, m, func(r *protocol.Reply) {
		e, _ := r.Body.(*protocol.Escrow)
		if e != nil && t.next+1 < MaxTraces {
			t.next++
		} else {
			e = nil
		}
		switch {
		case e == nil:
			slog.Warn("a ledger has not kept a copy of a price", "ledger", t.from, "to", t.to, "refusal", r.Refusal)
			t.queue, t.failed = nil, true
		case bytes.Equal(e.Note, note): // Otherwise an earlier run has filled it.
			t.queue = t.queue[1:]
		}
		t.busy = false
	})
}

func traceKey(k protocol.PrivateKey) *protocol.SealingKey {
	return new(protocol.NewSealingKey(k.Secret("trace key")))
}

// SeriesBetween names those that may have the price of a payout which was made between two times.
func (d *Desk) SeriesBetween(to string, from, until protocol.Instant) (all []Series) {
	for s := d.seriesAt(from, to); s.period <= until && len(all) < int(longestTraced/tracePeriod); s.period = s.period.Add(tracePeriod) {
		all = append(all, s)
	}
	return all
}

// Traced is Covered by the prices in the slots of one series. Each lasted until the next, until another run began, or until a list of ours was in force.
func (d *Desk) Traced(slots, marks []protocol.Escrow, in, out protocol.Hop, from, until protocol.Instant) (covered protocol.Amount) {
	traces, begun := d.openTraces(slots), d.openTraces(marks)
	for i, t := range traces {
		replaces := func(l list) bool { return t.Issued < l.Issued && l.Issued < from }
		ours := func(l list) bool { return replaces(list{Issued: d.inForceBy(l)}) }
		if len(t.Pairs) == 1 && t.Issued <= until && !slices.ContainsFunc(traces[i+1:], replaces) && !slices.ContainsFunc(d.lists, ours) && !slices.ContainsFunc(begun, replaces) {
			covered = max(covered, buys(&t.Pairs[0], in.Amount, out.Amount))
		}
	}
	return covered
}

// inForceBy is when a list, or a later one, was surely in force. Before this run we may have been the standby, while our partner traded at other prices.
func (d *Desk) inForceBy(l list) protocol.Instant {
	if d.config.Partnered() {
		return max(l.Issued, d.pledging.run)
	}
	return l.Issued
}

func (d *Desk) openTraces(slots []protocol.Escrow) (all lists) {
	for i := range slots {
		all = append(all, d.openTrace(&slots[i])...)
	}
	return all
}

func (d *Desk) openTrace(e *protocol.Escrow) (l lists) {
	if !e.IsInscription() {
		return nil
	}
	for _, k := range d.config.Held() {
		if plain, ok := traceKey(k).Open(nil, e.Note[1:], protocol.Binding{Escrow: e.ID}); ok && wire.Decode(plain, &l) == nil {
			if d.config.Self().Firm.Stolen(k.Public().Key(), e.SettledAt) {
				for i := range l {
					l[i].Pairs = nil // A thief may have written it, so it can end a price but not set one.
				}
			}
			return l
		}
	}
	return nil
}
