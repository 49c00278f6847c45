# 7425. A hub gets an invalid pacs.008 when a wallet sends its return back

- State: fixed
- Class: B
- Takes: a wallet with no gateway returns a hub's return
- Found by: an independent trial
- Tests: `TestAReturnOfAReturnIsKnownWhateverItsPartyDataSays`, `TestAReturnOfWhatTheHubNeverOrderedIsAValidTransfer`

**How it showed.** A hub returned a payment, and its sender sent that back. The hub was offered a pacs.008 with an `OrgnlTxRef`, which its schema forbids.

**Cause.** A row had one alias, and a return's was its UETR. So the fix of [7407](7407-a-return-of-a-return-is-declined-unseen.md) sought such an original by the UETR in the party data, which only a hub writes. With no original the gateway made a transfer, and still added a return's element to it.

**The fix.** Each settled outgoing payment is found by the network's ID, in a column of its own, and party data plays no part in that. A return of something that the hub never ordered is a plain pacs.008. No return is taken for that while the rows may be a backup's.

**Cost.** The table of payments has one more column and index. An incoming return no longer reads its UETR's other returns.

**Why it was missed.** The simulator, `lab/life` and `lab/check` run no gateway, and the audit sees sound ledgers. The test of 7407 had a hub at each end, and no fault.
