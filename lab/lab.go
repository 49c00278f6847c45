// Package lab is all that only tests and measures.
package lab

import (
	"example.com/relay/internal/cli"
	"example.com/relay/lab/bench"
	"example.com/relay/lab/faults"
	"example.com/relay/lab/flood"
	"example.com/relay/lab/place"
	"example.com/relay/lab/sim"
)

// Main runs the relay-lab program, and returns its exit status.
func Main() int {
	return cli.Main(bench.Command(faults.New), bench.WorkloadCommand(), place.Command(), bench.AuditCommand(), sim.Command(), flood.Command(), faults.Command(cli.Runners))
}
