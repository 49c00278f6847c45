// Relay-lab tests and measures relay. It has all of relay's commands, so that
// the nodes of a test network are this same program, and adds benchmarks, the
// audit, the simulator, and nodes that fail or cheat on purpose.
package main

import (
	"os"

	"example.com/relay/lab"
)

func main() { os.Exit(lab.Main()) }
