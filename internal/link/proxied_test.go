package link_test

import (
	"io"
	"net"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/protocol"
)

func TestBothEndsAreToldOfAProxyBetweenThem(t *testing.T) {
	if !link.TellsStalls {
		t.Skip("this system always pings")
	}
	for _, proxied := range []bool{false, true} {
		front, back := listen(t), listen(t)
		address := back.Addr().String()
		if back.Close(); proxied {
			go passOn(front, address)
		}
		d := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L", Operator: "caller"}}, Members: []config.Member{
			{Name: "L/0", Role: config.Replica, Ledger: "L", Address: map[bool]string{true: front.Addr().String(), false: address}[proxied]},
			{Name: "caller", Role: config.Client, Ledger: "L"},
		}}
		keyOf := func(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }
		for i := range d.Members {
			d.Members[i].Key = keyOf(d.Members[i].Name).Public()
		}
		if err := d.Index(); err != nil {
			t.Fatal(err)
		}
		replica, _ := link.New(t.Context(), keyOf("L/0"), d)
		caller, _ := link.New(t.Context(), keyOf("caller"), d)
		replica.Stalls, caller.Stalls = true, true
		if err := replica.Listen(address); err != nil {
			t.Fatal(err)
		}
		// tell has one end hear two echoes in turn, since a write's ports follow its messages.
		tell := func(from, to *link.Mesh, name string) {
			told := false
			for range 2 {
				from.Send(name, &protocol.Echo{})
				from.Flush()
				for heard := false; !heard; {
					var e link.Event
					select {
					case e = <-to.Urgent():
					case e = <-to.Events():
					}
					to.Handle(e, func(_ string, m any) {
						switch m.(type) {
						case *link.Proxied:
							told = true
						case *protocol.Echo:
							heard = true
						default:
							t.Fatalf("%s has %T", name, m)
						}
					})
				}
			}
			if told != proxied {
				t.Errorf("there is a proxy: %v, and %s is told of one: %v", proxied, name, told)
			}
		}
		tell(caller, replica, "L/0")
		tell(replica, caller, "caller")
	}
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// passOn is a proxy for one connection.
func passOn(front net.Listener, address string) {
	in, err := front.Accept()
	if err != nil {
		return
	}
	defer in.Close()
	out, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer out.Close()
	go func() { _, _ = io.Copy(in, out) }()
	_, _ = io.Copy(out, in)
}
