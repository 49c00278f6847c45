# 222. Long after a slow spell, a faulty notary is still given seconds for its turn

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a developer of the notaries' log
- Tests: `TestASlowSpellIsForgottenByAnIdleLog`, `TestASlowSpellIsForgottenThoughProposersAreSkipped`

**How it showed.** It was found while deriving the bound on a verdict again. Packets take a second for a while, and then 1 ms. A minute later a proposer withholds its block, and an entry waits 6 s.

**Cause.** The timeouts follow the (f+1)-th slowest proposer's last round, however old that is. An idle log times no rounds. In a busy one, faulty members can skip an honest proposer for good, so that its one slow round and their own f keep the timeouts long.

**The fix.** A round that is 30 s old gives way to any quicker one. An idle log with stretched timeouts decides a few empty blocks every 30 s, so that it has such rounds.

**What it costs.** Those blocks, in a committee whose votes take over 50 ms. At first an idle log simply forgot its timeouts, and we expected at most f+1 rounds to fail while it learned them again. With f = 2, five to seven did, which was [bug 289](289-slow-after-idle.md).

**The tests.** With forgetting turned off, the entry waited 6.03 s, and the skipped proposers' 2 s was still in force after a minute. With it both pass, five runs of five.
