# 451. A thief that left a record before its key was revoked can pay in another's name afterwards

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a tester of the clients
- Tests: `TestARecordThatIsOlderThanItsEscrowProvesNothing`

**How it showed.** With a wallet's stolen key, a member wrote the wallet's record of an incoming payment for an escrow that did not exist. After the revocation it made that escrow, and the customer was shown a payment from a sender that had sent nothing. That got round the fix of [bug 55](055-revoked-key-forges-letters.md), in 2 runs of 2 on real processes.

**Cause.** The wallet believed any record that named the escrow.

**The fix.** A record counts only if the ledger dates it no earlier than its escrow. Nor can it vouch for records beyond its own cursor.

**What it costs.** Nothing in ordinary use. If a lone replica's time is put back between an escrow and its record, that escrow is handed back, or is shown as a transfer if it has executed. That needs a wallet that also stopped between the two.

**The tests.** The test fails without the fix. The tester's case was rerun once on real processes, and showed a transfer from the thief.

**A sibling.** See [bug 521](521-mark-older-than-escrow.md).
