# 98. The keeper can make every payment take seconds, with idle ledgers that list their keys twice

- State: open
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTheKeepersEntriesCannotStallTheNodes`

**Seen at ccfae1d** (real processes): "with two entries a second, a payment between honest firms took 4.851s"; 3 of 3 runs on 4 cores (2.6 to 4.9 s), 52 s. In the control none took over 0.12 s.

**How it shows.** The keeper admits 1,000 ledgers that never run, each with 16 nodes that share their keys in pairs. One member passes that to one node, and then two changed entries a second. It spreads with no operator asked. Payments were slow but still made in these runs.

**Promise broken.** threat-model.md lets the keeper "be many members", but not stall the nodes. Such stalls eat into the delays that promise 2 assumes.

**Cause.** Each new entry makes `Updates.Step` (`node/directory.go`) rebuild the whole directory in the core's turn. `settleKeys` (`config/entries.go`) then verifies again the proof of every node whose key is listed twice: 16,000 signatures. Entries are limited for each firm, but not in all.

**A way to fix it.** Verify a proof once, and keep the result with its entry. A cache was tried in a rough trial: no payment took over 0.11 s. A rebuild still grows with the directory, and 1,000 firms may send 100 entries a second, so also gather changes into a few rebuilds a second.
