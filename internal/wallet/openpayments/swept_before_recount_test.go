package openpayments_test

import (
	"testing"
	"time"

	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// A bill is made, the disk is copied, and the bill is paid. Some time later the wallet goes back to that copy.
func TestAPaidBillOnAnOldDiskIsRecountedAndNotSweptAway(t *testing.T) {
	slow.Test(t)
	for name, later := range map[string]time.Duration{"control: an hour later": time.Hour, "two days later": 48 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := newApp(t)
			body := object{"walletAddress": c.receiver(), "incomingAmount": yen(100), "expiresAt": time.Now().Add(15 * time.Minute)}
			bill := c.call("POST", c.b+"/incoming-payments", c.token(c.b, "incoming-payment", "create"), body).want(201).at("id")
			old, grant := c.Backup("B/wallet"), c.spender(nil)
			c.outcome(grant, c.pay(grant, c.quote(bill, "receiveAmount", nil))).want(200, "failed=false")
			c.awaitReceived(bill, "100")

			c.Restart("B/wallet", func(n *pocket.Node) {
				n.Disk = old
				c.Stop("A/0") // A replica that is running doubts a clock that leaps.
				c.Stop("B/0")
				for _, every := range c.Nodes {
					every.Ahead.Store(int64(later))
				}
				c.Start("A/0")
				c.Start("B/0")
			})
			time.Sleep(2 * time.Second)
			c.fetch(bill).want(200, "receivedAmount.value=100")
		})
	}
}
