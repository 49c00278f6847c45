package openpayments_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memdisk"
)

func TestABillStaysCompleteThoughARestoreUndidPartOfItsPay(t *testing.T) {
	bugs.Open(t, 918, bugs.Always)
	c := newApp(t)
	bill := c.bill(yen(100))
	backup := c.Backup("B/0")
	c.wantEnd(c.offer(bill, 60), client.Paid)
	c.awaitReceived(bill, "60")
	c.restore("B", backup, nil)
	c.wantEnd(c.offer(bill, 40), client.Paid)
	c.awaitReceived(bill, "100")
	c.fetch(bill).want(200, "relay.open=false")
	c.restartWith("B/wallet", memdisk.New())
	c.fetch(bill).want(200, "relay.open=false")
}
