package liquidity

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestAPrivilegeDrainsOnlyWhileItsUseIsOverdue(t *testing.T) {
	const money = 1000
	var p Privilege[string]
	at := func(d time.Duration) protocol.Instant { return protocol.Instant(1e15).Add(d) }
	allows := func(d time.Duration, key string, want bool) {
		t.Helper()
		if p.Allows(at(d), key, money) != want {
			t.Errorf("after %v, %s has the privilege: %v", d, key, !want)
		}
	}
	allows(0, "slow", true)
	prompt, slow := p.Begin("prompt", 100*money, at(time.Second)), p.Begin("slow", money, at(time.Second))
	prompt.End(at(time.Second - 1000))
	allows(5*time.Second, "slow", true)
	allows(7*time.Second, "slow", false) // Before it has ended.
	allows(7*time.Second, "prompt", true)
	slow.End(at(8 * time.Second))
	slow.End(at(9 * time.Second))
	allows(200*time.Second, "slow", false) // It overdrew by 1.93 seconds of the account.
	allows(202*time.Second, "slow", true)
	allows(time.Hour, "slow", true)
	if len(p.buckets) > 0 {
		t.Errorf("%d full buckets are kept", len(p.buckets))
	}
}
