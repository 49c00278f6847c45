package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/lab/testkit/memdisk"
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

// Escrows are held from before the log names the wallet, which waits for the directory to.
func TestEscrowsAreCountedAfreshOnceTheWalletIsNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.genesis = config.LedgerSettings{Accounts: []config.Account{
		{Name: "ada", Owner: pub("wallet"), Balance: opening}, {Name: "carol", Owner: pub("carol"), Balance: opening},
	}}
	expiry := epoch.Add(time.Minute)
	c.directory.Ledger("L").Wallet = ""
	leader := c.up().leader()
	wallet, carol := c.member("wallet"), c.member("carol")
	wallet.prepareMany(30, "ada", "carol", expiry)
	carol.prepareMany(30, "carol", "ada", expiry)
	if leader.replica.book.Named() {
		t.Fatal("it is named while the directory has no wallet")
	}

	c.directory.Ledger("L").Wallet = "wallet"
	wallet.prepareMany(30, "ada", "carol", expiry+1) // Enough for a checkpoint to follow.
	carol.prepareMany(100, "carol", "ada", expiry+1)
	restarted, wiped := c.follower(), c.leader()
	c.kill(restarted)
	c.up().kill(wiped)
	wiped.disk = memdisk.New()
	c.wantAgreement(190)
	for _, h := range c.replicas {
		if _, due := h.replica.book.FallingDue(expiry, 0); due != 60 || !h.replica.book.Named() {
			t.Errorf("%s counts %d escrows as paying a member, where 60 do", h.name, due)
		}
	}
	c.pass(time.Minute)
	for _, h := range c.replicas {
		if due := len(h.replica.book.DueTo(pub("carol"), epoch, c.now.Add(time.Minute))); due != 0 || h.replica.book.HeldCount() != 0 {
			t.Errorf("%s still counts %d after their expiry", h.name, due)
		}
	}
}
