package attacks_test

// H is an ordinary member with an account on each of two ledgers. It is on no network path between the others, floods nobody,
// and holds no key but its own. Every other node is honest and up. H has each replica of A dial it, and passes those
// connections on to C's port. C takes them for that replica's, gives up its real link, and from then on writes to H's sockets.

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A borrowedDial is a handshake between two honest nodes that lacks only the dialler's last bytes.
type borrowedDial struct {
	hello, rest []byte
	victim      net.Conn
}

// borrowDials listens at H's own address. While onward is set it passes each connection on to that address, and keeps
// back what the dialler sends after its hello. Otherwise it hangs up.
func borrowDials(t *testing.T, own string, onward *atomic.Pointer[string]) <-chan borrowedDial {
	listener, borrowed := must(net.Listen("tcp", own)), make(chan borrowedDial, 1024)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	borrow := func(dialled net.Conn) {
		defer dialled.Close()
		to, hello := onward.Load(), make([]byte, 5)
		if _, err := io.ReadFull(dialled, hello); to == nil || err != nil {
			return
		}
		hello = append(hello, make([]byte, int(hello[3])<<8|int(hello[4]))...) // One TLS record.
		victim, err := net.Dial("tcp", *to)
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { victim.Close() })
		_, _ = io.ReadFull(dialled, hello[5:])
		_, _ = victim.Write(hello)
		go func() {
			_, _ = io.Copy(dialled, victim)
			_, _ = io.Copy(io.Discard, victim)
		}()
		rest, _ := io.ReadAll(dialled) // The dialler sees that this is not H, and hangs up.
		borrowed <- borrowedDial{hello, rest, victim}
	}
	go func() {
		for {
			dialled, err := listener.Accept()
			if err != nil {
				return
			}
			go borrow(dialled)
		}
	}()
	return borrowed
}

// haveThemDial asks a ledger's replicas something and hangs up, so that they may dial H with the answer.
func haveThemDial(ctx context.Context, c *config.Node, ledger string) {
	ctx, hangUp := context.WithTimeout(ctx, 50*time.Millisecond)
	defer hangUp()
	mesh := must(link.New(ctx, c.Key, c.Network))
	serve(ctx, mesh, ignore, 100*time.Microsecond, func(int) {
		for _, name := range c.Network.Ledger(ledger).Replicas {
			mesh.Send(name, &protocol.Echo{}, false)
		}
	})
}

func TestAMemberCannotRobAConnectorByPassingOnDials(t *testing.T) {
	bugs.Open(t, 1, bugs.Always)
	t.Run("control, it keeps them", func(t *testing.T) { robByPassingOnDials(t, false) })
	t.Run("it passes them on", func(t *testing.T) { robByPassingOnDials(t, true) })
}

func robByPassingOnDials(t *testing.T, attack bool) {
	n := start(t, spec, "H")
	c := must(n.Config("H"))
	var onward atomic.Pointer[string]
	borrowed := borrowDials(t, c.Self().Address, &onward)

	ctx, hangUp := context.WithCancel(t.Context())
	h := newHolder(ctx, c)
	total := func() (sum protocol.Amount) {
		for _, ledger := range []string{"A", "B"} {
			b := h.do(ledger, &protocol.GetBalance{Account: "H"}).Body.(*protocol.Balance)
			sum += b.Available + b.Held
		}
		return sum
	}
	before := total()

	// 1. A payment from H on A to H on B, through C. It is in order in every way.
	const amount = 30_000_000
	gap, expiry := 2*c.Network.Ledger("A").Bounds().Worst()+time.Second, now().Add(15*time.Second)
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: c.Key.Public().Key()}
	slot := protocol.Slot{Payer: "H", Key: protocol.KeyOf("big")}
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: amount, Expiry: expiry}, Destination: "B"}
	letter := protocol.NewPostbox(c.Key).Seal(c.Network.Member("C").Key, terms.ID(), slot.On("A"), leg)
	in := &protocol.Prepare{Slot: slot, Payee: "C", Amount: amount + 2, Terms: terms, Expiry: expiry.Add(gap), Route: protocol.Route{Origin: "H", Letters: [][]byte{letter}}}
	if r := h.do("A", in); r.Refusal != protocol.OK {
		t.Fatal(r.Refusal)
	}
	out := slot.On("A").Onward("C").On("B")
	sight := func(ledger string, id protocol.EscrowID) *protocol.Sighting {
		return h.do(ledger, &protocol.Probe{Escrow: id, Payment: terms.ID()}).Body.(*protocol.Sighting)
	}
	for i := 0; !sight("B", out).Found; i++ {
		if time.Sleep(50 * time.Millisecond); i > 100 {
			t.Fatal("C did not forward")
		}
	}
	hangUp()

	// 2. H borrows two handshakes from each of A's replicas. Its ticket shows whose each is. H then lets C have them all at once.
	onward.Store(&c.Network.Member("C").Address)
	replicas, held, passed := c.Network.Ledger("A").Replicas, map[string][]borrowedDial{}, 0
	lacking := func(name string) bool { return len(held[name]) < 2 }
	for end := time.Now().Add(8 * time.Second); slices.ContainsFunc(replicas, lacking) && time.Now().Before(end); {
		haveThemDial(t.Context(), c, "A")
		for time.Sleep(60 * time.Millisecond); len(borrowed) > 0; {
			d := <-borrowed
			for _, name := range replicas {
				if lacking(name) && bytes.Contains(d.hello, []byte(c.Network.Member(name).Key.String())) {
					held[name] = append(held[name], d)
				}
			}
		}
	}
	onward.Store(nil)
	for i := 0; i < 2 && attack; i++ {
		for _, dials := range held {
			if i < len(dials) {
				_, _ = dials[i].victim.Write(dials[i].rest)
				passed++
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(time.Second)

	// 3. H does nothing more to anyone. It claims on B, seconds before the expiry.
	h = newHolder(t.Context(), c)
	claimed := h.do("B", &protocol.Claim{Escrow: out, Signature: c.Key.Sign(terms.ID().Acceptance())})
	for end := in.Expiry.Add(15 * time.Second); now() < end && sight("A", slot.On("A")).State == protocol.Prepared; {
		time.Sleep(50 * time.Millisecond)
	}
	a, b := sight("A", slot.On("A")), sight("B", out)
	t.Logf("H passed on %d dials. Its claim: %q. C to H on B: %s, %v before its expiry. H to C on A: %s, %v later",
		passed, claimed.Refusal, b.State, expiry.Sub(b.SettledAt), a.State, a.SettledAt.Sub(b.SettledAt))
	for line := range strings.Lines(string(must(os.ReadFile(n.Path("C", local.LogFile))))) {
		if strings.Contains(line, "lost money") {
			t.Log("C: ", line)
		}
	}
	must(0, n.Err())
	if b.State != protocol.Executed {
		t.Fatal("set-up: H was not paid on B")
	}
	if gain := total() - before; gain > 0 {
		t.Fatalf("PROMISES 2 AND 5 BROKEN: H gained %d cents of honest C's money, and has all its own back", gain)
	}
}
