# 277. A choice about auto-accept that was made before an upgrade is still lost with the wallet's disk

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 56
- Tests: `TestEveryChoiceOutlivesAnUpgradeThatIsKilledAgainAndAgain`

**How it showed.** An earlier release's `choices.json` said off. The new wallet read it, later lost its disk, and signed for a payment unasked.

**Promise broken.** As in bug 56: a confirmed write was lost.

**Cause.** Nothing copied the file to the ledger.

**The fix.** A wallet that finds such a file copies it once it serves, one account at a time, and logs when it has finished. It tries only an account's first slot, so the file overrules no later choice. The file that `WriteChoices` makes for a benchmark is marked `unchosen`, and is not copied.

**What it costs.** A read and a commit for each account in the file, in the background, and the reads again at each start until the file is removed. Not measured. A choice is safe from a lost disk only once it has been copied. One that the ledger refuses is logged, and tried at the next start.

**The tests.** Without the fix the test gave up waiting for the copy. With it, it passed 5 runs of 5, for either default. On real processes the choice outlived the disk, in 1 run of 1.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
