# 395. Turning the wallet's default of `auto_accept` on accepts older offers at the next start

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestARestartDoesNotAcceptAnOfferFromBeforeTheDefaultWasTurnedOn`

**How it showed.** A customer left an offer unanswered. The provider turned `auto_accept` on and restarted the wallet, which signed for that offer.

**Promise broken.** Automatic acceptance is for future offers.

**Cause.** A customer's choice has the cursor from which it holds, but the default has none.

**The fix.** An offer's record on the ledger says whether its receiver was being asked when it came. A starting wallet goes by that, for an older offer that only the default would accept.

**What it costs.** The record has one more byte. No release has had records, so its version is the same. After a start, such an acceptance waits for its record, which is one commit; a prompt payment does not.
The first offer to an account that seems to be asked is recorded one read later, once its choice is known.

**The tests.** The test failed without the fix, and passes with it.
