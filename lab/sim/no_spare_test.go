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
