package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// startedByTheGuide is a ledger with the [ledger] section that "relay keygen ledger" writes, which is all zero.
// Its operator then opens each account, as "relay open" does. The control differs only in its customer_owner.
func startedByTheGuide(t *testing.T, control bool) *cluster {
	c := newCluster(t, 1, 0)
	c.options, c.trace, c.genesis = Options{}, nil, config.LedgerSettings{}
	if control {
		c.genesis.CustomerOwner = pub("wallet")
	}
	operator := c.up().member("operator")
	for account, owner := range map[string]string{"ada": "wallet", "eve": "wallet", "carol": "carol"} {
		operator.ok(&protocol.Open{Account: account, Owner: pub(owner)})
		operator.ok(&protocol.Transfer{Slot: slot(protocol.Mint, account), Payee: account, Amount: opening})
	}
	return c
}

func TestALedgerFromTheGuideSharesItsRoomAmongCustomers(t *testing.T) {
	bugs.Open(t, 115, bugs.Always)
	t.Parallel()
	expiry := epoch.Add(time.Minute)
	for name, control := range map[string]bool{"control": true, "as keygen writes it": false} {
		// "So one customer can have 2,048 with one deadline."
		t.Run(name+"/one customer's dust blocks only that customer", func(t *testing.T) {
			wallet := startedByTheGuide(t, control).member("wallet")
			dust := wallet.prepareMany(book.MaxDue/2+1, "eve", "carol", expiry)
			if len(wallet.prepareMany(1, "ada", "carol", expiry)) == 0 {
				t.Errorf("eve was allowed %d escrows with one expiry, and ada's first is refused as over_limit", len(dust))
			}
		})
		// "Escrows that pay the wallet's customers are not counted, since they have paid for nothing."
		t.Run(name+"/escrows that pay customers are not counted", func(t *testing.T) {
			carol := startedByTheGuide(t, control).member("carol")
			dust := carol.prepareMany(book.MaxDue/2+1, "carol", "eve", expiry)
			if len(carol.prepareMany(1, "carol", "ada", expiry)) == 0 {
				t.Errorf("after %d last hops to eve, the connector's first to ada is refused as over_limit", len(dust))
			}
		})
	}
}
