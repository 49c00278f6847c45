package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

var wrongClocks = []time.Duration{-25 * time.Hour, -time.Hour, -10 * time.Minute, -45 * time.Second, 45 * time.Second, 10 * time.Minute, time.Hour, 25 * time.Hour}

func newPairStory(t *testing.T, replicas int) *story {
	s := newStory(t, lines(t, fmt.Sprintf("automatic\nledger A replicas=%d\nledger B\nconnector c on=(A,B)", replicas)))
	s.playLines("pay first\nsettle\nwait 1s")
	return s
}

// order places a payment whose deadline may be left to its wallet. The audit expects each escrow to have the deadline that its order has.
func (s *story) order(request client.Order) *order {
	o := s.byKey[request.Key]
	if o == nil {
		o = &order{Order: request, action: "accept"}
	}
	s.listener = func(_ *machine, e node.Envelope) {
		if r, ok := e.Message.(*protocol.Request); ok {
			if m, ok := r.Body.(*protocol.Prepare); ok && m.Key == protocol.KeyOf(o.Key) {
				o.Deadline = m.Terms.Deadline.Time()
			}
		}
	}
	s.place(o, request)
	return o
}

// expect tells the audit of an order that the test places itself.
func (s *story) expect(key string, mode client.Mode) *order {
	o := &order{action: "accept"}
	o.Order = client.Order{Key: key, Memo: key, Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: mode, Deadline: s.now.Add(30 * time.Second).Time()}
	o.asked = []client.Order{o.Order}
	s.orders, s.byKey[key], s.bySlot[protocol.KeyOf(key)] = append(s.orders, o), o, o
	return o
}

func paid(o *order) func() bool {
	return func() bool { return o.answer != nil && o.answer.State == client.Paid }
}

// For 5 s one clock is wrong. An order that comes meanwhile is paid, at the latest when it is sent again.
// A connector or a receiver whose own clock keeps it from doing its part fails the payment, and the answer must then be true.
func TestNoOrderIsRefusedForGoodByOneWrongClock(t *testing.T) {
	slow.Medium(t)
	for _, whose := range []string{"A/wallet", "c", "B/wallet"} {
		for _, by := range wrongClocks {
			for _, terms := range []string{"no deadline", "a deadline", "a quote"} {
				t.Run(fmt.Sprint(whose, " ", by, " ", terms), func(t *testing.T) {
					t.Parallel()
					s := newPairStory(t, 3)
					defer s.close()
					request := client.Order{Key: "k", Memo: "k", Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Universal}
					if terms == "a quote" {
						q, _ := s.quote(request)
						request.Quote = q.ID
					} else if terms == "a deadline" {
						request.Deadline = s.now.Add(30 * time.Second).Time()
					}
					s.playLines("skew %s %v\nwait 1s", whose, by)
					o := s.order(request)
					if s.playLines("wait 5s\nheal\nwait 3s"); o.refusal != nil {
						s.order(request)
					}
					s.await(time.Minute, func() bool { return o.answer != nil && o.answer.State.Final() })
					switch told, _, _ := strings.Cut(s.tell(o), "\n"); {
					case paid(o)():
					case whose == "c" && by < 0 && told == "k: refunded, stalled by c":
					case whose == "B/wallet" && by > 0 && told == "k: refunded, deadline_passed" && s.now.Time().After(o.Deadline):
					default:
						t.Error(s.tell(o))
					}
				})
			}
		}
	}
}

func TestARepeatIsAnsweredWhateverItsWalletsClockSays(t *testing.T) {
	for _, by := range wrongClocks {
		s := newPairStory(t, 3)
		s.playLines("skew A/wallet %v\nwait 1s", by)
		for name, repeat := range map[string]func(*wallet.Wallet, client.Order, wallet.Answer[client.Payment]){
			"an order": func(w *wallet.Wallet, o client.Order, done wallet.Answer[client.Payment]) {
				if refusal := w.Pay(o, done); refusal != nil {
					done(client.Payment{}, refusal)
				}
			},
			"a check": func(w *wallet.Wallet, o client.Order, done wallet.Answer[client.Payment]) { w.Repeat(nil, o, done) },
		} {
			var told any
			s.named["A/wallet"].call(func(_ *process, w *wallet.Wallet) {
				repeat(w, s.byKey["first"].Order, func(p client.Payment, refusal *client.Error) {
					if told = p.State; refusal != nil {
						told = refusal
					}
				})
			})
			if s.playLines("wait 2s"); told != client.Paid {
				t.Errorf("with a clock that is %v ahead, %s is told %v", by, name, told)
			}
		}
		s.close()
	}
}

// The order has been answered, and waits for its connector, when its wallet's clock leaps.
func TestAnOrderThatWasTakenOutlastsALeapOfItsWalletsClock(t *testing.T) {
	slow.Medium(t)
	for _, by := range wrongClocks {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			s := newPairStory(t, 3)
			defer s.close()
			s.playLines("kill c\nwait 1s")
			o := s.expect("k", client.Atomic)
			s.named["A/wallet"].call(func(_ *process, w *wallet.Wallet) { w.Pay(o.Order, nil) })
			s.playLines("wait 3s\nskew A/wallet %v\nwait 4s\nheal\nwait 1s\nstart c\nwait 5s\nrepeat k", by)
			if !s.await(5*time.Second, paid(o)) {
				t.Error(s.tell(o))
			}
		})
	}
}

func TestADeadlineThatHasPassedOrIsTooFarByEveryClockIsRefused(t *testing.T) {
	s := newPairStory(t, 3)
	defer s.close()
	if s.playLines("pay late deadline=-1s\nwait 1s"); s.tell(s.byKey["late"]) != "late: refused, too_little_time" {
		t.Error(s.tell(s.byKey["late"]))
	}
	var told *client.Error
	s.named["A/wallet"].call(func(_ *process, w *wallet.Wallet) {
		far := client.Order{Key: "far", Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 101, Deadline: s.now.Add(61 * time.Minute).Time()}
		told = w.Pay(far, func(_ client.Payment, refusal *client.Error) { told = refusal })
	})
	if s.playLines("wait 1s"); told == nil || told.Code != string(protocol.TooMuchTime) {
		t.Errorf("an order with 61 minutes is told %v", told)
	}
}

func TestALoneReplicasSlowClockDoesNotUseUpATimelyKey(t *testing.T) {
	s := newPairStory(t, 1)
	defer s.close()
	s.playLines("skew A -10m\nwait 6m")
	var told any
	o := s.expect(client.KeyAt(s.now.Time(), [10]byte{}), client.Universal)
	s.named["A/wallet"].call(func(_ *process, w *wallet.Wallet) {
		w.Pay(o.Order, func(p client.Payment, refusal *client.Error) {
			if told = p.Failure; refusal != nil {
				told = refusal.Code
			}
		})
	})
	if s.playLines("wait 5s"); told != string(protocol.Unavailable) {
		t.Errorf("it is told %v", told)
	}
}
