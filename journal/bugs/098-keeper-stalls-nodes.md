# 98. The keeper can make every payment take seconds, with idle ledgers that list their keys twice

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTheKeepersEntriesCannotStallTheNodes`, `TestANodeKeepsItsKeyAndNamesTheThiefThatListsIt`

**Seen at ccfae1d** (real processes): "with two entries a second, a payment between honest firms took 4.851s"; 3 of 3 runs on 4 cores (2.6 to 4.9 s), 52 s. In the control none took over 0.12 s.

**How it showed.** The keeper admits 1,000 ledgers that never run, each with 16 nodes that share their keys in pairs. One member passes that to one node, and then two changed entries a second. It spreads with no operator asked. Payments were slow but still made in these runs.

**Promise broken.** threat-model.md lets the keeper "be many members", but not stall the nodes. Such stalls eat into the delays that promise 2 assumes.

**Cause.** Each new entry made the node rebuild its whole directory in the core's turn. `settleKeys` then verified again the proof of every node whose key was listed twice: 16,000 signatures. Entries were limited for each firm, but not in all.

**The fix.** A directory takes the results of those checks from the one before it, so each proof is checked once. Rebuilds also share an allowance of 50,000 members a second. Changes that come faster are gathered into the next rebuild.

**What it costs.** With 16,000 members, a change can take effect a third of a second late. A network of 500 can have 100 changes at once with none put off. The first sight of such ledgers still costs their 16,000 signatures, once, which was part of [bug 445](445-rebuilds-starve-a-slow-node.md). No format changes.

**The tests.** On two cores, a payment took 4.3 s without the fix. With it the slowest of five took 135 ms, and the control's 150 ms. A higher rate of entries than the test's two a second was not run.
