package attacks_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Three wallets ask for committees, and two of them ask for their last two at once.
// In the control they ask one at a time. Then a fourth wallet, which has no seat, asks for a committee with N0.
func TestWalletsThatFoundTwoAtOnceCannotTakeAllSeats(t *testing.T) {
	slow.Heavy(t)
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("two at once ", together), func(t *testing.T) {
			t.Parallel()
			wallets, more := []string{"W/wallet", "X/wallet", "Y/wallet", "Z/wallet"}, `"ledgers": [`
			for _, w := range wallets {
				more += `{"id": "` + w[:1] + `", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`
			}
			s := strings.Replace(spec, `"ledgers": [`, more, 1)
			s = strings.Replace(s, `{"id": "N3"}`, `{"id": "N3"}, {"id": "N4"}, {"id": "N5"}, {"id": "N6"}`, 1)
			n := start(t, s, wallets...)
			var hs []*holder
			for _, w := range wallets {
				hs = append(hs, newHolder(t.Context(), must(n.Config(w))))
			}
			found := func(h *holder, set, asked uint) protocol.CommitteeID {
				var c protocol.Committee
				for i := range 7 {
					if set&(1<<i) != 0 {
						c.Members = append(c.Members, n.Directory.Member(fmt.Sprint("N", i)).Seat(0))
					}
				}
				slices.SortFunc(c.Members, protocol.Member.Compare)
				for i := range 7 {
					if asked&set&(1<<i) != 0 {
						h.mesh.Send(fmt.Sprint("N", i), &protocol.Found{Committee: c})
					}
				}
				return c.ID()
			}
			pass := func(d time.Duration) {
				ctx, stop := context.WithTimeout(t.Context(), d)
				defer stop()
				done := make(chan bool)
				for _, h := range hs {
					go func() {
						serve(ctx, h.mesh, func(string, any) {}, 10*time.Millisecond, func(int) {})
						done <- true
					}()
				}
				for range hs {
					<-done
				}
			}
			flush := func(d time.Duration) {
				for _, h := range hs {
					h.mesh.Flush()
				}
				pass(d)
			}
			var fours []uint
			for set := uint(1); len(fours) < 16; set += 2 {
				if bits.OnesCount(set) == 4 && set != 15 { // A's wallet may have founded that one.
					fours = append(fours, set)
				}
			}
			next := 0
			for wallet, batches := range [][]int{{2, 2, 2, 2}, {1, 2, 2}, {1, 2}} {
				for _, batch := range batches {
					for range batch {
						found(hs[wallet], fours[next], fours[next])
						if next++; !together {
							flush(2 * time.Second)
						}
					}
					if together {
						flush(4 * time.Second)
					}
				}
			}
			flush(4 * time.Second)
			wanted := found(hs[3], 127, 127)
			flush(3 * time.Second)
			status := string(must(json.Marshal(must(must(admin.ClientOf(n.Path("N0", local.ConfigFile))).Status(t.Context())))))
			t.Logf("N0 has %d seats", strings.Count(status, `"committee"`))
			if !strings.Contains(status, wanted.String()) {
				t.Errorf("a wallet with no seat gets no committee with N0")
			}
		})
	}
}
