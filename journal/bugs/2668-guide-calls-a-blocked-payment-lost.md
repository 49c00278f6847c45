# 2668. The bank's guide calls a posting lost for good while its hop is only blocked

- State: fixed
- Class: B
- Takes: a restore that leaves an open break
- Found by: an independent trial
- Tests: `TestTheCoreNamesJustThePostingsThatARestoreLosesForGood`

**How it showed.** Every connector had finished, and `lost_postings` listed a debit of 5,000 whose receiver had been paid. Its hop came back once the pool's lost top-up was repeated. A bank that had reversed the debit would have lost it. No release had this bug.

**Cause.** The core lists what has not come back so far, and knows nothing of breaks. The guide gave too early a time at which that is final.

**The fix** is to the guide, which now also requires that no break is open, and that waived members have finished. The test covers the list when no break is open, and no test can fail for the old wording.
