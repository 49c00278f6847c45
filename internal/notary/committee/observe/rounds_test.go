package observe

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

const ms = time.Millisecond

// traffic is some wallets that submit on a notary's beat.
type traffic struct {
	Rounds
	now     protocol.Instant
	waiting float64
	set     time.Duration
}

// run returns the beat after so many answers a second have come for some time.
func (w *traffic) run(perSecond float64, wallets int, d time.Duration) time.Duration {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(125 * time.Microsecond) {
		if w.waiting += perSecond / 8000; w.Beat().Next(w.now) == w.now && w.waiting >= 1 {
			for wallet := range min(wallets, int(w.waiting)) {
				for left := (int(w.waiting) + wallets - 1 - wallet) / wallets; left > 0; left -= protocol.MaxAnswers {
					w.submitted(w.now, min(left, protocol.MaxAnswers))
				}
			}
			w.waiting -= float64(int(w.waiting))
		}
		w.End(w.now, w.set)
	}
	return w.Beat().Every
}

func TestTheBeatFollowsTheRate(t *testing.T) {
	for perHour, want := range map[float64]time.Duration{14_400: 0, 2e6: 25 * ms, 5e6: 50 * ms, 10e6: 100 * ms, 20e6: 200 * ms, 40e6: 100 * ms, 100e6: 50 * ms} {
		w := &traffic{now: 1e15}
		w.run(0, 40, time.Second)
		for range 10 {
			if got := w.run(perHour/3600, 40, 700*ms); got != want {
				t.Fatalf("at %.0f an hour the beat is %v, want %v", perHour, got, want)
			}
		}
	}
}

func TestTheBeatGrowsAtOnceAndOutlastsALull(t *testing.T) {
	w := &traffic{now: 1e15}
	w.run(0, 40, 1400*ms)
	if got := w.run(2800, 40, 100*ms); got != protocol.LongestLedgerBeat {
		t.Errorf("100 ms into a sudden load the beat is %v", got)
	}
	if got := w.run(0, 40, 2*time.Second); got != protocol.LongestLedgerBeat {
		t.Errorf("a lull of 2 s leaves %v", got)
	}
	if got := w.run(0, 40, 2*time.Second); got != 0 {
		t.Errorf("a quiet network is left with %v", got)
	}
}

func TestBatchesThatAreFullNeedNoLongBeat(t *testing.T) {
	w := &traffic{now: 1e15}
	if got := w.run(20_000, 1, 10*time.Second); got != denseBeat {
		t.Errorf("one busy wallet has a beat of %v", got)
	}
}

func TestABeatThatIsSetIgnoresTheRate(t *testing.T) {
	w := &traffic{now: 1e15, set: 60 * ms}
	if quiet, busy := w.run(0, 40, 10*time.Second), w.run(5000, 40, time.Second); quiet != 50*ms || busy != 50*ms {
		t.Errorf("the beat is %v and then %v", quiet, busy)
	}
}

func TestAStarvedNetworkKeepsItsBeatThoughItPassesFewerPayments(t *testing.T) {
	w := &traffic{now: 1e15}
	w.run(2800, 40, time.Second)
	w.Strain(3 * ms)
	if got := w.run(400, 40, 20*time.Second); got != protocol.LongestBeat {
		t.Errorf("the beat has fallen to %v", got)
	}
	w.Strain(0)
	if first, last := w.run(400, 40, 4*time.Second), w.run(400, 40, 10*time.Second); first != 100*ms || last != 25*ms {
		t.Errorf("once the strain has ended, the beat is %v and then %v", first, last)
	}
	w.Strain(2 * ms)
	if got := w.run(4, 40, 20*time.Second); got != 0 {
		t.Errorf("lone payments wait for a beat of %v", got)
	}
}

func TestStarvedLedgersGetABeatThoughFewPaymentsArrive(t *testing.T) {
	w := &traffic{now: 1e15}
	w.run(20, 40, time.Second)
	w.Starved = true
	if soon, later := w.run(20, 40, ms), w.run(20, 40, 10*time.Second); soon != protocol.LongestLedgerBeat || later != protocol.LongestBeat {
		t.Errorf("the beat is %v, and then %v", soon, later)
	}
	if got := w.run(30_000, 40, time.Second); got != denseBeat {
		t.Errorf("with full batches it is %v", got)
	}
}

func TestAStarvedNetworksNotaryHasNoMoreRoundsThanUnderTheLongestBeat(t *testing.T) {
	count := func(r Rounds) (rounds int) {
		for now := protocol.Instant(1e15); now < protocol.Instant(1e15).Add(time.Second); now = now.Add(ms / 2) {
			if r.next(now) <= now {
				r.since, rounds = 0, rounds+1
			}
		}
		return rounds
	}
	got := [...]int{count(Rounds{every: denseBeat}), count(Rounds{every: denseBeat, Starved: true}), count(Rounds{every: protocol.LongestBeat, Starved: true})}
	if got != [...]int{80, 40, 40} {
		t.Errorf("with answers always waiting, a second has %v rounds", got)
	}
}
