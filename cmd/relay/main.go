// Relay makes payments across separate ledgers. It is every kind of node, and
// the commands that people use with them. Start with "relay demo".
package main

import (
	"os"

	"example.com/relay/internal/cli"
	"example.com/relay/internal/lab/bench"
)

func main() {
	// Each kind of node is a cli.Node(role, summary, Run).
	os.Exit(cli.Main(bench.Command(nil), bench.AuditCommand()))
}
