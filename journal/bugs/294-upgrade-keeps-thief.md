# 294. A thief's Open Payments grant outlives the change of token if the store comes from an earlier release

- State: fixed
- Class: A
- Takes: a thief with a token
- Found by: a tester of the fix of bug 245
- Tests: `TestAnUpgradeSuspendsWhatItCannotVouchFor`

**How it showed.** A provider upgraded and changed its leaked token in one restart. The stolen token got 401, and the grant that the thief had allowed itself then emptied the account. A backup from before the upgrade brought the grant back in the same way.

**Cause.** `store.adopt` took a store with no fingerprint to belong to whichever token it first met.

**The fix.** A missing fingerprint counts as a different one.

**What it costs.** At the upgrade, and after restoring a backup from before it, applications must publish their keys and ask for consent again. Bills, quotes and payments stay.

**The tests.** Without the fix the grant was still in the store. With it, it is gone. In reruns of both forms with real processes, in which the thief published a new key at its own wallet, its payment got 401 and nothing moved.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
