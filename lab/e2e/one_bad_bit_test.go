package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// transfers makes a thousand, and waits for the last of each sender.
func (b bank) transfers(round int) {
	wallet, err := b.net.Client("A")
	b.check(err)
	var orders []client.Order
	for i := range 1000 {
		orders = append(orders, client.Order{Key: fmt.Sprint(round, "-", i), Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1, Memo: strings.Repeat("m", 100)})
	}
	done := make(chan error, len(orders))
	for worker := range 20 {
		go func() {
			for _, o := range orders[worker*50:][:50] {
				_, err := wallet.Pay(b.Context(), o)
				done <- err
			}
		}()
	}
	for range orders {
		b.check(<-done)
	}
}

// One bit flips in the store of one stopped replica of three. Started again, as often as it exits, it must come back.
func TestAReplicaComesBackFromOneBadBit(t *testing.T) {
	slow.Heavy(t)
	for _, c := range []struct {
		name, pattern string
		place, back   int // Which of those files, counting from the last if negative; and how far from its end.
	}{
		{"none", "", 0, 0},
		{"history", "history/*.open", 0, 2000},
		{"state", "*.sst", -1, 60},
		{"manifest", "MANIFEST-*", -1, 3}, // Its last record, which alone holds the sequence number.
	} {
		t.Run(c.name, func(test *testing.T) {
			b, round := newBank(test), 0
			files := func(pattern string) []string {
				found, _ := filepath.Glob(filepath.Join(b.data("A/2"), "replica", "state", pattern))
				return found
			}
			transfers := func(thousands int) {
				for range thousands {
					round++
					b.transfers(round)
				}
			}
			b.check(b.net.Up(b.Context()))
			b.wait(bankReplicas...)
			b.run("relay issue A:1 1,000,000")
			for len(files("*.sst")) < 3 { // The founding, and two checkpoints.
				transfers(1)
			}
			transfers(2)
			for range 2 {
				time.Sleep(time.Second)
				b.down("A/2")
				b.up("A/2")
				b.wait("A/2")
			}
			b.down("A/2")
			if found := files(c.pattern); c.pattern != "" {
				path := found[(c.place+len(found))%len(found)]
				data, err := os.ReadFile(path)
				b.check(err)
				data[len(data)-c.back] ^= 4
				b.check(os.WriteFile(path, data, 0o600))
			}

			replica, err := admin.ClientOf(b.net.Path("A/2", local.ConfigFile))
			b.check(err)
			starts, steady := 0, 0
			for began := time.Now(); steady < 10; {
				if b.net.PID("A/2") == 0 {
					starts, steady = starts+1, 0
					b.up("A/2")
				}
				if err := replica.Ready(b.Context()); err == nil {
					steady++
					transfers(1)
				} else if starts > 5 || time.Since(began) > time.Minute {
					b.Fatalf("after %d starts and %s it is not back: %v", starts, time.Since(began).Round(time.Second), err)
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}
