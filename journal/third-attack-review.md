# The third attack review

Reviewers who wrote none of protocol 2 attacked it. Each finding has a test that failed before its fix, with a control that passed.

## Claims, the directory and the decoder

| What broke | Test | Fix |
|---|---|---|
| A lying ledger made up executions, and a standby or a new connector claimed them with false signatures. That used up the one reserved claim of a payment between two other ledgers, even while the connector itself was running. | `TestALiarCannotWasteAReservedClaimThroughAStandbyOrAStart` | They check the signature first, and the claim names the payment. |
| A connector put a name of 4 MB in its listing. An honest wallet passed that on in a message too long for a link, so its peer would hang up. | `TestAConnectorCannotCutTheLinksBetweenWallets` | Names in a listing are bounded. |
| A lying ledger did the same to a connector's links, with a refusal or a letter of 4 MB. | `TestALiarCannotCutOurOtherLinks` | Refusals are bounded as they are read, and a route before it is forwarded. |
| A firm gave the nodes one entry, and the keeper a later one that could not follow it. No node could start or reload on that file, so the firm could not be expelled. | `TestATwoFacedFirmStopsNoNodeAndCanBeExpelled` | The node keeps the earlier entry, and takes the rest of the file. |
| Each new entry made every wallet forget which committees it had asked for. A notary that refused its seat and signed an entry every 10 s was never passed over. Entries also put off inquiries about connectors that were down. | `TestNewEntriesDoNotKeepAWalletAskingTheSameNotaries`, `TestNewEntriesDoNotPutOffInquiries` | Both outlast a reload, and a founding is known by its members' names. |
| Seventy firms of 400, each within its limit, used up what honest peers allow each other. A revocation had not crossed one link after two minutes. Thirty were not enough. | `TestManyNoisyFirmsHoldUpNoRevocation` | A peer pays only for entries that are not taken, its list is answered every 10 s whatever it owes, and pages take turns. |

These tests drive real cores, and not processes. The first shows the reservation used up, and not the theft that a flood could then make of it.

**The floods had been blunted, but not by the ledger's cap.** With the cap ten times higher, the planted bug `news-in-order` was still missed on the first twelve seeds, and either way it was first caught at seed 25. The cause is that a connector now hands universal junk back
at once, so none is left to fall due. Dust that it must forward did not catch the bug in four seeds, and was slow. Atomic dust cannot be handed back, so the simulator now aims that at a connector in half of its seeds,
and half of `lab/flood`'s dust is atomic. The bug is caught at seeds 7 and 16 of the first 24, as a late refund, and the same seeds pass without it.

**The cap and honest use.** This is counted from a workload, and was not run. In `universal` at 30 million an hour, some 6,200 payments cross the busiest ledger in each period. Those that end there are not counted,
and the busiest wallet's own 1,700 count twice, so refusals would begin at about 35 to 40 million. One customer can have 2,048 universal payments through connectors with one deadline. `storm` is atomic, and is not affected.
A refusal for want of room costs nobody money.

**What held,** on reading unless a number is given. The keeper cannot speak for a firm or roll it back. A receipt needs grants by the identities that its verifier chose. An unknown enum value ends only its sender's link,
since no node of this release can decode one to pass it on. Members of one release all skip the same entries of a log. Neither is safe across releases, unless the later one waits until all can read what it writes.
The decoder agreed with the protobuf library on 154,000 fuzzed inputs.

**Not attacked:** a connector with few escrows due and a full link still waits its turn among hundreds of flooding members. The [threat model](../docs/threat-model.md#known-gaps) lists it.
