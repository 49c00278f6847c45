# 502. An upgrade that is undone, and made again after a disk was replaced, stops the ledger

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAFolderIsMarkedOrRefused`

**How it showed.** Three replicas were upgraded, and put back to a release without incarnations. One got an empty disk, and was upgraded first. Each of the others then stayed out after its upgrade, saying that the first had been superseded. Nothing was lost. It showed in 2 runs of 2 on real processes.

**Cause.** The earlier release cannot report the incarnations on its disk. So the new disk began again at 1, below what its peers remembered, and they discarded its answers.

**The fix.** A process whose survey is answered by such a release takes an incarnation whose upper half is at least the time in seconds, and surveys again. That is beyond those of the first upgrade, unless the clock is behind what it was then. A restart of that replica still mends that case.

**What it costs.** One more sync and round trip at a start beside a replica of that release. No format changes.

**The tests.** The test fails without the fix, and passes with it. One rerun on real processes passed.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
