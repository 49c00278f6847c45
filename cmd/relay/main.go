// Relay makes payments across separate ledgers. It is every kind of node, and
// the commands that people use with them. Start with "relay demo".
package main

import (
	"os"

	"example.com/relay/internal/cli"
)

func main() { os.Exit(cli.Main()) }
