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

## Locking in parallel

No attack made an honest connector lose money, charged a sender twice, or had an order called refused after money was locked. These broke other things.

| What broke | Test | Fix |
|---|---|---|
| A receiver's wallet restarted while a connector was down. A payment that it had offered could not be accepted, and the sender withdrew it. | `kept` and `standing` in the story `consents` | The ledger keeps an offer's consents (`Offered`). |
| A connector consented before it was paid, so the verdict passed a slow sender's ledger ahead of the escrow. The receiver was paid, the sender's receipt was left to the ledger's question at the deadline, and nobody was blamed. | `hasty` in `parallel` | A ledger remembers executes that matched nothing, as it did aborts. |
| A connector helped another wallet to fill the next connector's slot, in four ways, and the honest one was blamed and avoided. A wallet's own `Lock` from before a crash could spend the slot too. | `squatting`; `TestTheTermsThatFindTheirSlotSpentAreToldSo` | The connector says `key_reused`, and the payment goes hop by hop with no blame. |
| One receiver's wallet that ignored a payment stopped its connectors from locking early for every destination. | `bystander` in `parallel` | The penalty is for that destination, until there are three. |
| With 4,000 parked escrows, a wallet had a receiver's wallet send an honest connector 196,000 reminders in 10 s. | `TestRemindersAreBounded` | Reminders are limited by origin and sender. |
| A connector that said that its queue was full ended a payment that could have waited at another. | `TestAFullQueueAtOneConnectorDoesNotEndTheWaitAtAnother` | Only that connector is dropped. |

An offer does not wait for `Offered` to commit, since that would add a commit to every payment that a customer accepts at once. So a small gap remains, which the threat model names.
Putting the origin into the onward slot's key would stop squatting outright. But two wallets could then have one link locked twice under one consent, unless the link named the origin as well. The fix above changes no rule about money.

**What held.** An early escrow that reached its ledger after the abort came back at once (`overtaken` in `parallel`).

**Not fixed.** A stalling connector, with a receiver's wallet that ignores withdrawals, emptied the sender's wallet's allowance at the next connector with two payments, each 15% of that account and held for 19 s.
That costs speed and no money. A bucket for each destination would let a hostile origin multiply its own allowance.

**The simulator rarely locked in parallel.** 6,000 ordinary seeds locked 3,113 escrows early. The seeds of `--locks` let wallets learn first that commits are slow: 9,000 of them locked 20,061, and all passed.
After the fixes, 5,000 more of those and 4,000 ordinary ones passed.

**Real processes,** on 8 cores shared with the simulator at low priority. Each run lasted 150 s, with 40 ms added to every commit. In `amnesia` one receiver in seven took 3 to 5 s, and two thirds of `treachery` was atomic.

| Workload | Network | Code | Result |
|---|---|---|---|
| `chaos` | Meridian's, 150,000/h | before the fixes | Passed. All 6,250 honest payments were paid. |
| `race` | the same | before | Passed. |
| `treachery` | the same | before | Passed. 99.5% of honest payments were paid. |
| `amnesia` | the same | before | **Failed** after the power cut: 23 escrows were held too long, and 91.5% were paid where the mark asks for 99.5%. All 470 processes restart there, and their first start took 18 s on that machine. That is the likely cause, and was not proved. |
| `amnesia` | `corridor`'s, 400,000/h | all but the last fix | Passed. All 16,667 were paid. |
| `treachery` | the same | with the fixes | Passed. |

**Seen in passing.** When all of a ledger's replicas lose power and come back at once, a connector with an idle link to it notices only by TCP's keep-alive. In the simulator that took longer than three attempts, so a payment failed and two honest connectors were blamed.
