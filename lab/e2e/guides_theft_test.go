package e2e

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestAThiefCannotIssueAfterTheGuidesStepsForAnOperatorsKey(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.run("mkdir thief && cp -R kenya.operator directory.json thief")
	theft := "relay issue kenya:ada 5 --config thief/kenya.operator/node.toml --timeout 3s"
	t.run(theft)
	t.follow("keys", "After the theft of an operator's key")
	t.expect(1, theft, "did not answer")
	t.run("relay issue kenya:ada 5 --config kenya.operator/node.toml")
}
