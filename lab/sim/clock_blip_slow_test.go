package sim

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// A node's clock is an hour ahead for one second, and is then put right. Nothing else is wrong, then or later.
func TestANodeWorksAgainOnceItsClockIsPutRight(t *testing.T) {
	bugs.Open(t, 90, bugs.Always)
	for _, node := range []string{"B/wallet", "c"} {
		for _, step := range []string{"0s", "1h"} {
			t.Run(fmt.Sprint(node, " ", step), func(t *testing.T) {
				s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
				defer s.close()
				play := func(format string, args ...any) {
					for _, l := range lines(t, fmt.Sprintf(format, args...)) {
						s.step(l)
					}
				}
				// On a busy node, some request to a ledger is always unanswered.
				play("pay before mode=universal\nuntil %s sends=Claim\nskew %s %s\nwait 1s\nheal\nsettle\nwait 10m", node, node, step)
				for i := range 10 {
					play("pay later%d deadline=2m\nsettle", i)
					if o := s.byKey[fmt.Sprint("later", i)]; o.answer.State != client.Paid {
						t.Errorf("ten minutes after the clock was put right: %s", s.tell(o))
					}
				}
			})
		}
	}
}
