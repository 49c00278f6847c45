# 558. The upgrade counts a payment twice against a grant that lost a race for its quote

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the fixes
- Tests: `TestWhatOnlyTheLedgerKnowsOfOpenPaymentsStands`, `TestAnUpgradeKeepsEverything`

**How it showed.** Under the last release two grants race for one quote of 40, and both show 40. After the upgrade the loser shows 80.

**Promise broken.** A grant's total is true.

**Cause.** The fix of [bug 511](511-limit-after-restore-and-old-disk.md), before it was released, counted each act again unless the store noted it as shared. The last release wrote no such note.

**The fix.** When it reads an act that an earlier release has applied, the wallet writes that note (`recount`). The loser keeps the 40 that the earlier release charged it.

**What it costs.** Nothing.

**The tests.** The test fails if the note is not written, and passes with it. The case that first showed the bug was rerun once on real processes, and came out right.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
