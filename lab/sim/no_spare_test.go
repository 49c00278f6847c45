package sim

import (
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// The receiver's wallet is back, and in touch with everybody, long before the first hop expires.
func TestAnOriginClaimsThoughTheReceiversWalletDiedBeforeTheNewsOfItsClaim(t *testing.T) {
	s := newStory(t, lines(t, oneConnector))
	s.keepsFiles = true
	defer s.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Error(err)
		}
	}()
	s.playAll("spares\npay k from=A:0 to=C:1 mode=universal deadline=4s after=1s\nwait 800ms\npause c0")
	receiver := s.named["C/wallet"]
	die := sync.OnceFunc(func() {
		heal := s.partition(s.replicas("C"), []*machine{receiver}, true)
		s.after(50*ms, func() { receiver.kill(kept); heal() })
		s.after(time.Second, receiver.start)
	})
	s.listener = func(from *machine, e node.Envelope) {
		if m, ok := e.Message.(*protocol.Request); ok && from == receiver {
			if _, ok := m.Body.(*protocol.Claim); ok {
				die()
			}
		}
	}
	s.playAll("wait 40s")
	if o := s.byKey["k"]; o.slots[0].State != o.slots[0].onward[0].State {
		t.Errorf("the receiver was paid at a connector's expense:\n%s", s.tell(o))
	}
}

func TestAPaymentWhoseOriginIsDownThroughTheOutageIsBorneByItsSender(t *testing.T) {
	longOutage.play(t, func(d *disaster) {
		d.keepTheOriginDown()
		d.awaitBooks()
		d.unaudited = true
		if d.available("D", "1") != customerBalance+100 {
			t.Fatal("set-up: the receiver is not paid")
		}
		if sender, c3 := d.available("A", "1"), d.available("C", "c3"); sender == customerBalance || c3 != 100_102 {
			t.Errorf("the receiver is paid, the sender has paid %d, and c3 has got %d of its 102", customerBalance-sender, c3-100_000)
		}
	})
}

// The connector is cut off from the ledger on which it has paid, and the origin is down, until long after every expiry.
func TestAConnectorThatIsCutOffClaimsWithTheReceiversSignature(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
	defer s.close()
	s.playAll("spares\npay k from=A:0 to=B:1 mode=universal deadline=2s after=1s\nwait 800ms\ncut B c")
	s.named["A/wallet"].pause()
	s.playAll("wait 30s")
	if first := s.byKey["k"].slots[0]; first.State != protocol.Executed || first.onward[0].State != protocol.Executed {
		t.Errorf("it has not executed on both hops:\n%s", s.tell(s.byKey["k"]))
	}
}
