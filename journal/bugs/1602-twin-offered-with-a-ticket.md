# 1602. A merchant that asks for tickets can be offered an ID that has ended, and is never told that this offer is over

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: the trial of the wallet and the loop
- Tests: `TestAnIDThatHasEndedIsNotOfferedAgainWithATicket`, `TestAWalletIsToldWhichPaymentsItHasRecorded`

**How it shows.** A sender's wallet makes a second escrow with the terms of a payment that was paid. A stream with tickets tells of it as `offered`, under that ID, and tells nothing more under it.
A merchant that keeps the last state of each ID then has a paid payment as `offered` for good. An acceptance that comes before the filing's reply succeeds, and any money comes as a plain transfer.

It takes a restart of the receiver's wallet, or another payment in the same one of 131,072 places of `seen`. At 15,000 payments a second that is a wait of some nine seconds.

The harm of [bug 79](079-one-id-refunded-and-paid.md), two final states for one ID, does not come back. Its rule that only one escrow is ever offered under an ID no longer held for tickets.

**Cause.** A ticket is given before the ledger has said whether the ID has a record.

**The fix.** The leader looks for the record as it shows a last hop to its wallet, and says so if there is one. Such an offer gets no ticket, and waits for its filing as any other would. That adds no round trip, but two digests and one lookup for each payment.
