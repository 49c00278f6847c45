# 683. A committee of one whose engine has lost its log certifies none of the verdicts that it has filed

- State: fixed
- Class: A
- Takes: a bug in the engine, of which none is known
- Found by: a tester of the notaries
- Tests: `TestACommitteeOfOneThatHasLostItsLogStillCertifiesItsPages`

**How it showed.** A lone member files a verdict, and its modelled log then forgets that block. The member halts, and a ledger that asks gets no certificate. The fix of [bug 410](410-all-members-halted.md) had missed this size of committee.

**Cause.** A muster was concluded only when a reply arrived, and a lone member has nobody to call.

**The fix.** Where the quorum is one, the member's own synced pages are the muster's result.

**What it costs.** Nothing. A lone member trusts its own disk already, since its own signature is all that it needs to catch up.

**The tests.** The test fails without the fix. It was not run on real processes.
