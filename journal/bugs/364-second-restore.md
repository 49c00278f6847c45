# 364. Following the guide's restore a second time starts the ledger from genesis

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide`

**How it showed.** A first backup was refused as corrupt, and the operator followed the section again with a sound one. Its commands printed errors and went on. All the nodes were then ready, with no accounts. It showed in 2 runs of 2 on real processes. The backup itself was unharmed.

**Cause.** The folder `given-up/replica` was already there, so `mv` left `data/replica` in place, and `cp` put the backup inside it. Three empty disks then began a new ledger.

**The fix.** The guide moves the old data to a new folder each time, and starts nothing unless the backup has been copied to the right place.

**What it costs.** Nothing.

**The tests.** The test now follows the section twice. It failed with the old text, and passes with the new. The case that first showed it was rerun once, and had its balance.
