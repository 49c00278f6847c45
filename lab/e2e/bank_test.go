package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/local"
)

const bankNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 400, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 3, "customers": 5, "balance": 0, "trust": "none"}],
 "notaries": [], "trust": {"none": {"notaries": [], "f": 0}}, "connectors": []}`

var bankReplicas = []string{"A/0", "A/1", "A/2"}

// A bank is one ledger of three replicas and its wallet, with its operator at a terminal.
type bank struct {
	terminal
	net *local.Network
}

func newBank(test *testing.T) bank {
	t := newTerminal(test)
	t.write("network.json", bankNetwork)
	t.run("relay init network.json")
	return bank{t, t.network()}
}

func (b bank) up(names ...string) {
	b.Helper()
	for _, name := range names {
		b.check(b.net.Start(name))
	}
}

func (b bank) down(names ...string) {
	for _, name := range names {
		b.net.Stop(name)
	}
}

func (b bank) wait(names ...string) {
	b.Helper()
	for _, name := range names {
		b.run("relay admin wait " + b.net.Path(name, local.ConfigFile))
	}
}

func (b bank) data(name string) string { return b.net.Path(name, local.DataFolder) }

// balance asks the wallet, and reports whether it answered in time.
func (b bank) balance(account string, within time.Duration) (available int64, answered bool) {
	wallet, err := b.net.Client("A")
	b.check(err)
	ctx, cancel := context.WithTimeout(b.Context(), within)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if a, err := wallet.Account(ctx, account); err == nil {
			return a.Available, true
		}
	}
	return 0, false
}

// A longLine stands for the network between the replicas.
type longLine struct {
	delay time.Duration // Each way.
	rate  atomic.Int64  // Bytes a second on each connection. Zero for no limit.
}

// carry has the replicas reach each other by the line, with [addresses]. Call it before they start.
func (b bank) carry(line *longLine) {
	addresses := "\n[addresses]\n"
	for _, name := range bankReplicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		b.check(err)
		b.Cleanup(func() { listener.Close() })
		go line.serve(listener, b.net.Directory.Member(name).Address)
		addresses += fmt.Sprintf("'%s' = '%s'\n", name, listener.Addr())
	}
	for _, name := range bankReplicas {
		path := b.net.Path(name, local.ConfigFile)
		text, err := os.ReadFile(path)
		b.check(err)
		b.check(os.WriteFile(path, append(text, addresses...), 0o644))
	}
}

func (l *longLine) serve(listener net.Listener, address string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			var both sync.WaitGroup
			both.Go(func() { l.pass(near, far); far.Close() })
			both.Go(func() { l.pass(far, near); near.Close() })
			both.Wait()
		}()
	}
}

func (l *longLine) pass(from io.Reader, to io.Writer) {
	type packet struct {
		due  time.Time
		data []byte
	}
	packets := make(chan packet, 64)
	go func() {
		defer close(packets)
		for {
			data := make([]byte, 16<<10)
			n, err := from.Read(data)
			if packets <- (packet{time.Now().Add(l.delay), data[:n]}); err != nil {
				return
			}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		if rate := l.rate.Load(); rate != 0 {
			time.Sleep(time.Duration(len(p.data)) * time.Second / time.Duration(rate))
		}
		to.Write(p.data) // If that end has gone, this one soon will.
	}
}
