package api_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/files"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

// One bit of the wallet's note of its webhooks goes wrong on the disk. That may cost repeats, but no outcome.
func TestOneBadBitLosesNoWebhook(t *testing.T) {
	bugs.Open(t, 62, bugs.Always)
	for name, bit := range map[string]byte{"control": 0, "one bit": 8} {
		t.Run(name, func(t *testing.T) {
			n := pocket.New(t, local.Options{})
			e := newEndpoint(n)
			n.Restart("A/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
			for i := range 12 {
				pay(n, "before "+strconv.Itoa(i), "A:1", "A:nobody", 10)
			}
			e.await("outgoing.refused before 11", 1)
			time.Sleep(time.Second)

			n.Restart("A/wallet", func(node *pocket.Node) {
				path := node.Disk.PathJoin(node.Config.Resolve(node.Config.Data), "webhooks.json")
				data, err := files.Read(node.Disk, path)
				if n.Check(err); len(data) > 0 {
					at := len(data) / 2
					if found := regexp.MustCompile(`"cursor":`).FindIndex(data); found != nil {
						at = found[1]
					}
					data[at] ^= bit // So 12 becomes 92.
				}
				t.Logf("%s", data)
				n.Check(files.Replace(node.Disk, path, data))
			})
			pay(n, "after", "A:1", "A:nobody", 10)
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
				e.Lock()
				delivered := len(e.delivered["outgoing.refused after"]) > 0
				e.Unlock()
				if delivered {
					return
				}
			}
			t.Error("the outcome of a payment that was made after the restart has not been posted in 10 s")
		})
	}
}
