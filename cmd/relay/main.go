// Relay makes payments across separate ledgers. It is every kind of node, and
// the commands that people use with them. Start with "relay demo".
package main

import (
	"os"

	"example.com/relay/internal/cli"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/lab/bench"
	"example.com/relay/internal/lab/faults"
	"example.com/relay/internal/lab/flood"
	"example.com/relay/internal/lab/sim"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/wallet/api"
)

func main() {
	travelLight()
	os.Exit(cli.Main(
		cli.Node(config.Replica, "Run one replica of a ledger", ledger.Run, cli.Variant{
			Flag: "vouch", Role: config.Replica, Run: ledger.RunVouched,
			Usage: "give your word that this disk has all that it ever synced, so that it may rejoin while another replica is down",
		}),
		cli.Node(config.Notary, "Run a notary", notary.Run),
		cli.Node(config.Connector, "Run a connector", connector.Run, cli.Variant{
			Flag: "standby", Role: config.Client, Run: connector.RunStandby,
			Usage: "only claim for a connector, with a key that cannot spend",
		}),
		cli.Node(config.Wallet, "Run a wallet, and its public API", api.Run),

		bench.Command(faults.New),
		bench.AuditCommand(),
		sim.Command(),
		flood.Command(),
		faults.Command(map[config.Role]cli.Runner{
			config.Replica: ledger.Run, config.Notary: notary.Run, config.Connector: connector.Run, config.Wallet: api.Run,
		}),
	))
}
