// Relay-lab tests and measures relay. It has all of relay's commands, so that
// the nodes of a test network are this same program, and adds benchmarks, the
// audit, the simulator, and nodes that fail or cheat on purpose.
package main

import (
	"os"

	"example.com/relay/internal/cli"
	"example.com/relay/lab/bench"
	"example.com/relay/lab/faults"
	"example.com/relay/lab/flood"
	"example.com/relay/lab/sim"
)

func main() {
	os.Exit(cli.Main(bench.Command(faults.New), bench.AuditCommand(), sim.Command(), flood.Command(), faults.Command(cli.Runners)))
}
