package e2e

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// By the time that the connector listens, wallets dial it only once or twice a second.
func TestTheGuidePaysThroughAConnectorThatIsSlowToStart(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Start", "L=japan ASSET=JPY SCALE=0 PORT=7200")

	t.run(`mkdir prompt && mv relay prompt/relay && cat >relay <<END && chmod +x relay
#!/bin/sh
[ "\$1" != connector ] || sleep 2
exec "$PWD/prompt/relay" "\$@"
END`)
	t.follow("connector", "Start")
	t.follow("connector", "Pay through it")
}
