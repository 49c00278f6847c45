package liquidity

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

const capital = 100_000

// An account is a pool with its money and a clock.
type account struct {
	*Pool
	now   protocol.Instant
	free  protocol.Amount
	open  []*Allotment
	fresh uint64
}

func newAccount() *account {
	return &account{Pool: New(config.Limits{}, protocol.Hash{1}), now: 1e15, free: capital}
}

// stranger is a payment between two accounts that have never been seen.
func (a *account) stranger(origin, destination string, amount protocol.Amount) Request {
	a.fresh++
	return Request{Origin: origin, Destination: destination, Sender: a.fresh, Receiver: a.fresh, Amount: amount, Wait: 10 * time.Second}
}

func (a *account) propose(r Request) *Allotment {
	if r.Amount > a.free {
		return nil
	}
	c := a.Admit(a.now, r, a.free).Allotment
	if c != nil {
		a.free, a.open = a.free-r.Amount, append(a.open, c)
	}
	return c
}

func (a *account) lock(r Request) bool {
	c := a.propose(r)
	if c != nil {
		c.Lock(a.now)
	}
	return c != nil
}

// fill locks all that it can, down to the last unit, and returns how much that was.
func (a *account) fill(next func(protocol.Amount) Request) protocol.Amount {
	before := a.free
	for amount := protocol.Amount(256); amount > 0; amount /= 2 {
		for a.lock(next(amount)) {
		}
	}
	return before - a.free
}

func (a *account) besiege(origin, destination string) protocol.Amount {
	return a.fill(func(amount protocol.Amount) Request { return a.stranger(origin, destination, amount) })
}

// settle ends every allotment. What is paid out is replaced.
func (a *account) settle(after time.Duration, executed bool) {
	a.now = a.now.Add(after)
	for _, c := range a.open {
		c.End(a.now, executed)
	}
	a.open, a.free = nil, capital
}

func (a *account) expect(t *testing.T, admitted bool, what string, r Request) {
	t.Helper()
	if a.lock(r) != admitted {
		t.Errorf("%s: admitted is %v", what, !admitted)
	}
}

func near(t *testing.T, what string, got protocol.Amount, percent protocol.Amount) {
	t.Helper()
	if got/1000 < percent-1 || got/1000 > percent {
		t.Errorf("%s got %d of %d, and should get %d%%", what, got, capital, percent)
	}
}

func TestASiegeStaysInItsCorridor(t *testing.T) {
	a := newAccount()
	near(t, "fresh accounts", a.besiege("W", "L"), 37)
	a.expect(t, false, "a newcomer on that corridor", a.stranger("W", "L", 100))
	a.expect(t, true, "the same wallet, paying elsewhere", a.stranger("W", "M", 100))
	a.expect(t, true, "another wallet, paying there", a.stranger("V", "L", 100))
	slow := a.stranger("W", "L", 100)
	slow.Wait = time.Minute
	a.expect(t, true, "a long deadline on that corridor", slow)
	if a.settle(0, false); len(a.parties) != 0 {
		t.Errorf("%d holdings outlived their allotments", len(a.parties))
	}
	for k, h := range a.shared {
		if h.amount != 0 || h.heavy != 0 || h.allotments != 0 {
			t.Errorf("%+v is left with %+v", k, h)
		}
	}
}

func TestBucketsThatHoldNothingAreForgotten(t *testing.T) {
	a := newAccount()
	near(t, "fresh accounts", a.besiege("W", "L"), 37)
	for i := range 3 * maxLanes {
		a.Admit(a.now, a.stranger("V", fmt.Sprint("M", i), 1), a.free).Allotment.End(a.now, false)
	}
	if len(a.shared) > 3*maxLanes {
		t.Errorf("it has %d buckets", len(a.shared))
	}
	a.expect(t, false, "a newcomer on the besieged corridor", a.stranger("W", "L", 100))
}

func TestWiderBuckets(t *testing.T) {
	for what, c := range map[string]struct {
		request func(a *account, name string, amount protocol.Amount) Request
		percent protocol.Amount
	}{
		"a wallet that invents destinations": {func(a *account, n string, v protocol.Amount) Request { return a.stranger("W", n, v) }, 54},
		"one receiving wallet":               {func(a *account, n string, v protocol.Amount) Request { return a.stranger(n, "L", v) }, 70},
		"all newcomers":                      {func(a *account, n string, v protocol.Amount) Request { return a.stranger(n, n, v) }, 75},
		"one next hop": {func(a *account, n string, v protocol.Amount) Request {
			r := a.stranger(n, n, v)
			r.NextHop = "C"
			return r
		}, 70},
	} {
		a := newAccount()
		near(t, what, a.fill(func(v protocol.Amount) Request { return c.request(a, string(rune('a'+a.fresh%26)), v) }), c.percent)
	}
}

func TestQuietCorridorsGetPastFullBuckets(t *testing.T) {
	a := newAccount()
	a.expect(t, true, "one huge payment", a.stranger("W", "L", 60_000))
	a.expect(t, true, "its wallet, paying elsewhere", a.stranger("W", "M", 1000))
	a.expect(t, true, "another wallet", a.stranger("V", "L", 1000))
	a = newAccount()
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		a.besiege(name, name)
	}
	a.expect(t, true, "beside five sieges", a.stranger("W", "L", 1000))
}

func TestAGangLeavesRoomInItsCorridor(t *testing.T) {
	a := newAccount()
	gang := func(amount protocol.Amount) Request {
		r := a.stranger("W", "L", amount)
		r.Sender, r.Receiver = 1<<32+r.Sender%4, 1<<32+r.Receiver%4
		return r
	}
	near(t, "a gang of four", a.fill(gang), 26)
	if share := a.Admit(a.now, gang(100), a.free).Share; share < 1000 {
		t.Errorf("a griefer's refusal tells its wallet that newcomers can have only %d", share)
	}
	a.expect(t, true, "a newcomer beside it", a.stranger("W", "L", 1000))
	a.settle(15*time.Second, false)
	near(t, "the gang, once its payments have timed out,", a.fill(gang), 9)
	a.settle(0, false)
	a.now = a.now.Add(time.Hour)
	near(t, "the gang, an hour later,", a.fill(gang), 26)
}

func regular(amount protocol.Amount, receiver uint64) Request {
	return Request{Origin: "W", Destination: "L", Sender: 1 << 40, Receiver: 1<<40 + receiver, Amount: amount, Wait: 10 * time.Second}
}

func TestARecordIsGoodForWhatItCovers(t *testing.T) {
	a := newAccount()
	a.lock(regular(100, 0))
	a.settle(0, true)
	a.besiege("W", "L")
	a.expect(t, false, "more than the record covers", regular(400, 1))
	other := regular(100, 1)
	other.Origin = "V"
	a.besiege("V", "L")
	a.expect(t, false, "the same pseudonym from another wallet", other)
	a.expect(t, true, "a regular, under siege", regular(250, 1))
	a.expect(t, false, "the same record twice over", regular(250, 2))
	a.settle(11*time.Second, false)
	a.besiege("W", "L")
	a.expect(t, false, "a record that has been spent", regular(250, 3))
}

func TestSigningAtTheLastMomentEarnsNoRecord(t *testing.T) {
	a := newAccount()
	for range 100 {
		a.lock(regular(1000, 0))
		a.settle(9*time.Second, true)
	}
	a.besiege("W", "L")
	a.expect(t, false, "a pair that always signs late", regular(100, 0))
}

func TestASinkRuinsNoSender(t *testing.T) {
	a := newAccount()
	a.lock(regular(100, 0))
	a.settle(0, true)
	a.lock(regular(20_000, 1))
	a.settle(15*time.Second, false)
	a.besiege("W", "L")
	a.expect(t, false, "paying the sink again", regular(100, 1))
	a.expect(t, true, "paying another", regular(100, 2))
}

func TestProposalsThatComeToNothing(t *testing.T) {
	a := newAccount()
	flood := func() protocol.Amount {
		for a.propose(a.stranger("W", string(rune('a'+a.fresh%26)), 100)) != nil {
		}
		defer a.settle(2*time.Second, false)
		return capital - a.free
	}
	for range 2 {
		near(t, "the start of a flood", flood(), 37)
	}
	flood()
	near(t, "the rest of it", flood(), 9)
	for a.propose(a.stranger("V", "L", 1)) != nil {
	}
	if len(a.open) != maxProposals {
		t.Errorf("one wallet has %d proposals open", len(a.open))
	}
}

func TestRecordsSurviveAndStayBounded(t *testing.T) {
	a := newAccount()
	a.lock(regular(100, 0))
	a.settle(0, true)
	for range 3 * pages * perPage {
		a.lock(a.stranger("W", "L", 1))
		a.settle(time.Millisecond, true)
	}
	snapshot := a.Snapshot()
	if n := len(snapshot.credit.lines) / lineSize; n > pages*perPage || n < pages*perPage/3 {
		t.Errorf("%d parties have credit", n)
	}
	data := snapshot.Encode()
	if !bytes.Equal(data, snapshot.Encode()) || a.Snapshot() != nil {
		t.Error("the same records were saved in two ways, or twice")
	}
	damaged := bytes.Clone(data)
	damaged[len(data)/2] ^= 1
	for _, saved := range [][]byte{data, damaged, data[:len(data)/2], nil} {
		b, whole := newAccount(), bytes.Equal(saved, data)
		b.now, b.fresh = a.now, a.fresh
		if err := b.Restore(saved); (err == nil) != whole {
			t.Errorf("restoring %d bytes: %v", len(saved), err)
		}
		b.besiege("W", "L")
		b.expect(t, whole, "a regular, after dust and a restart", regular(100, 1))
	}
}

func TestNumbersFadeAndAreThenForgotten(t *testing.T) {
	fading, start := tally{halfLife: time.Second}, protocol.Instant(1e15)
	old, busy := party(1), party(2)
	fading.add(start, old, 1<<20)
	for i := range 18 {
		now, want := start.Add(time.Duration(i)*time.Second), float64(int(1)<<(20-i))
		fading.add(now, busy, 100)
		if rest := fading.take(now, busy, 130); math.Abs(rest-30) > 0.01 {
			t.Errorf("after %d s, taking 130 from 100 left %v to pay", i, rest)
		}
		if got := fading.get(now, old); math.Abs(got/want-1) > 1e-5 {
			t.Errorf("after %d s: %v, and should be %v", i, got, want)
		}
	}
	if fading.age(start.Add(time.Minute)); !reflect.DeepEqual(fading.pages, [pages]page{}) {
		t.Error("what has faded away still takes memory")
	}
}

// BenchmarkPayment is one payment's whole cost, among 10,000 regulars and with 100 others under way.
func BenchmarkPayment(b *testing.B) {
	a := newAccount()
	var open [100]*Allotment
	for i := uint64(0); b.Loop(); i++ {
		if a.now += 1000; open[i%100] != nil {
			open[i%100].End(a.now, true)
		}
		r := Request{"L03/wallet", "L17", i * 7 % 10_000, i * 13 % 10_000, "C042", 10, 10 * time.Second, 0, false, false}
		open[i%100] = a.Admit(a.now, r, capital).Allotment
		open[i%100].Lock(a.now)
	}
}

// On a ledger with 18 decimal places, the largest payment is under a hundredth of a coin.
func TestSharesArePercentagesOfMoreThanOnePaymentCanMove(t *testing.T) {
	for _, money := range []protocol.Amount{100 * protocol.MaxAmount, math.MaxInt64} {
		a := newAccount()
		a.free = money
		for a.lock(a.stranger("W", "L", protocol.MaxAmount)) {
		}
		if locked := money - a.free; locked < money/5 || locked > money/5*2 {
			t.Errorf("a corridor got %d of %d", locked, money)
		}
		a.expect(t, true, "another corridor", a.stranger("V", "M", protocol.MaxAmount))
		if share := a.Line(a.now, "U", a.free).Any; share != protocol.MaxAmount {
			t.Errorf("another origin is told to expect %d", share)
		}
	}
}

// Nothing tells the griefer's new accounts from the honest ones. The honest payment may wait its turn for all of its time, but the griefer's stay for longer.
func TestAGriefersNewAccountsLeaveRoomForAPaymentThatWaitsForItsReceiver(t *testing.T) {
	bugs.Open(t, 420, bugs.Always)
	a := newAccount()
	waiting := func(wait time.Duration, amount protocol.Amount) Request {
		r := a.stranger("W", "L", amount)
		r.Wait = wait
		return r
	}
	a.fill(func(amount protocol.Amount) Request { return waiting(9*time.Minute, amount) })
	a.now = a.now.Add(2 * time.Minute)
	a.expect(t, true, "a newcomer's payment of a thousandth of the account", waiting(2*time.Minute, capital/1000))
}

func TestAFewHeavyPaymentsLeaveRoomForLightOnes(t *testing.T) {
	for name, hold := range map[string]func(*account){
		"the largest that is let in": func(a *account) { a.expect(t, true, "60%", a.stranger("W", "L", 60_000)) },
		"one within its limit, and then another class takes the free money": func(a *account) {
			a.lock(a.stranger("W", "L", 1))
			a.expect(t, true, "34%", a.stranger("W", "L", 34_000))
			long := a.stranger("W", "L", 39_000)
			long.Wait = time.Minute
			a.expect(t, true, "60% of the rest", long)
		},
		"one from before a restart": func(a *account) {
			a.Adopt(a.now, a.stranger("W", "L", 60_000))
			a.free -= 60_000
		},
	} {
		a := newAccount()
		hold(a)
		free := a.free
		a.expect(t, false, name+": another heavy one", a.stranger("W", "L", free/16))
		if got := a.besiege("W", "L"); got < free/18 || got > free/16 {
			t.Errorf("%s: light newcomers got %d of the %d that was free, and should get a 17th", name, got, free)
		}
	}
}

func TestAnOutageIsHeldAgainstNoParty(t *testing.T) {
	a := newAccount()
	a.lock(regular(1000, 0))
	a.settle(0, true)
	caught := regular(1000, 0)
	caught.Due = a.now.Add(caught.Wait)
	a.lock(caught)
	a.settle(3*time.Hour, false)
	a.besiege("W", "L")
	other := regular(100, 0)
	other.Sender++
	a.expect(t, true, "paying a receiver that had a record", other)
}

func TestARestartMakesNoMoreRoomForLightPayments(t *testing.T) {
	a := newAccount()
	a.expect(t, true, "38%", a.stranger("W", "L", 38_000))
	a.besiege("W", "L")
	restarted := newAccount()
	for _, c := range a.open {
		restarted.Adopt(a.now, restarted.stranger("W", "L", c.amount))
	}
	restarted.free = a.free
	if got := restarted.besiege("W", "L"); got > 0 {
		t.Errorf("a corridor that was full takes %d more after a restart", got)
	}
}

func TestTheRoomForLightPaymentsFollowsTheLimits(t *testing.T) {
	for known, most := range map[int]protocol.Amount{5: (capital - 4700) * 5 / 100, 300: 4700 + capital*5/100/8} {
		a := newAccount()
		a.SetLimits(config.Limits{Suspect: 1, Heavy: 3, Newcomer: 5, Known: known})
		a.expect(t, true, "the first", a.stranger("W", "L", 4700))
		if a.besiege("W", "L"); a.Held() > most {
			t.Errorf("with limits of 5%% and %d%%, a corridor's newcomers hold %d, and should hold %d at most", known, a.Held(), most)
		}
	}
}
