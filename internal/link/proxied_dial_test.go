package link_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A proxiedEnd runs one honest member's mesh, and counts the Echoes and the Downs that it has from each peer.
type proxiedEnd struct {
	do chan func(*link.Mesh)

	mu           sync.Mutex
	heard, downs map[string]int
}

func (e *proxiedEnd) send(to string) {
	e.do <- func(m *link.Mesh) { m.Send(to, &protocol.Echo{Number: 1}, false) }
}

func (e *proxiedEnd) counts(peer string) (heard, downs int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.heard[peer], e.downs[peer]
}

func startProxiedEnd(t *testing.T, ctx context.Context, name string, d *config.Directory) *proxiedEnd {
	mesh, err := link.New(ctx, protocol.KeyFromSeed(protocol.KeyOf(name)), d)
	if err == nil {
		err = mesh.Listen(d.Member(name).Address)
	}
	if err != nil {
		t.Fatal(err)
	}
	e := &proxiedEnd{do: make(chan func(*link.Mesh)), heard: map[string]int{}, downs: map[string]int{}}
	deliver := func(from string, m any) {
		e.mu.Lock()
		defer e.mu.Unlock()
		if _, down := m.(link.Down); down {
			e.downs[from]++
		} else {
			e.heard[from]++
		}
	}
	go func() {
		for ; ctx.Err() == nil; mesh.Flush() {
			select {
			case event := <-mesh.Urgent():
				mesh.Handle(event, deliver)
			case event := <-mesh.Events():
				mesh.Handle(event, deliver)
			case f := <-e.do:
				f(mesh)
			case <-ctx.Done():
			}
		}
	}()
	return e
}

// The member "mallory" is on no path between "wallet" and "notary". It holds no key but its own, and does not even use that.
// When the notary dials it, it passes the bytes on to the wallet's port, and then keeps that socket open.
func TestAMemberThatIsDialledCannotCutTwoOthersLink(t *testing.T) {
	bugs.Open(t, 1, bugs.Always)
	for _, attack := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, it hangs up", true: "it passes the dials on"}[attack], func(t *testing.T) {
			ctx := t.Context()
			d := new(config.Directory)
			var mallory net.Listener
			for _, name := range []string{"mallory", "notary", "wallet"} {
				l, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				key := protocol.KeyFromSeed(protocol.KeyOf(name)).Public()
				d.Members = append(d.Members, config.Member{Name: name, Role: config.Connector, Key: key, Address: l.Addr().String()})
				if name == "mallory" {
					mallory = l
					defer l.Close()
				} else {
					l.Close()
				}
			}
			if err := d.Index(); err != nil {
				t.Fatal(err)
			}
			notary, wallet := startProxiedEnd(t, ctx, "notary", d), startProxiedEnd(t, ctx, "wallet", d)
			gets := func() bool { // The wallet sends again and again, as it would after each Down.
				before, _ := notary.counts("wallet")
				for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
					if heard, _ := notary.counts("wallet"); heard > before {
						return true
					}
					wallet.send("notary")
				}
				return false
			}
			if !gets() {
				t.Fatal("the two have no link to begin with")
			}

			for range 2 {
				var dialled net.Conn
				for tries := 0; dialled == nil; tries++ { // A message that is sent before the last dial's Down is lost, and dials nothing.
					if tries == 20 {
						t.Fatal("set-up: the notary does not dial")
					}
					notary.send("mallory") // Any answer that is owed to a member that has hung up.
					_ = mallory.(*net.TCPListener).SetDeadline(time.Now().Add(time.Second))
					dialled, _ = mallory.Accept()
				}
				if attack {
					onward, err := net.Dial("tcp", d.Member("wallet").Address)
					if err != nil {
						t.Fatal(err)
					}
					defer onward.Close()
					go func() {
						_, _ = io.Copy(dialled, onward)
						_, _ = io.Copy(io.Discard, onward)
					}()
					_, _ = io.Copy(onward, dialled) // Until the notary sees that this is not mallory, and hangs up.
				}
				dialled.Close()
				time.Sleep(300 * time.Millisecond)
			}

			if _, downs := wallet.counts("notary"); downs > 0 {
				t.Errorf("a third member ended the link between the wallet and the notary")
			}
			if !gets() {
				t.Errorf("nothing that the wallet sent in 5 s reached the notary, and the wallet has no Down to tell it so")
			}
		})
	}
}
