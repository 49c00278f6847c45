# The gaps that had no page

**Problem.** The README and the threat model admitted defects that had no page and no test.

**Decision.** Each that breaks [a promise](../lab/check/PROMISES.md) is now a bug, from 410 to 420 in [the list](bugs/README.md). One of those is fixed.
The rest are in the threat model under [what costs only time or choice](../docs/threat-model.md#what-costs-only-time-or-choice). Two needed runs to decide, which follow.

## Overload and connectors' money

Starving a machine once [cost connectors 28 hops](acceptance.md#starved-on-purpose). We could not make that happen again, with the code of ad940a1. Each row is one run, and the nodes and the driver shared the cores.

| Workload | An hour | Cores | Paid | `connector_lost` | Other breaches |
|---|---|---|---|---|---|
| `universal`, seed 23, 20 s | 12 million | 8 | 79% | 0 | None |
| | 40 million | 8 | 11% | 0 | None |
| | 12 million | 3 | 19% | 0 | None |
| … with half the receivers signing 300 ms before the deadline | 12 million | 3 | 6% | 0 | None |
| … as generated | 12 million | 2 | 1% | 0 | 7 `timely_unpaid` |
| `tiny`, seed 1, 30 s, with 80 busy loops from 6 s on: the case that lost | 2 million | 1 | 9% | 0 | 52 `held_too_long`, 12 `timely_unpaid` |
| … with its honest atomic payments made universal | 2 million | 1 | 7% | 0 | 90 `held_too_long`, 44 `timely_unpaid` |

We read three of the last row's unpaid payments. The wallet had answered none of the calls to accept them before their deadlines, and had not said that they were signed. The other rows' were not read.

This was no proof, and 150 busy loops have since shown the loss again: [bug 862](bugs/862-starved-connector-loses.md). A process that gets no CPU is as good as paused, and no timeout is safe against a pause that outlasts it. The brief promises a connector its universal claim only within the published bounds for that reason.

## A notary that leaves a verdict out

The threat model said that this could make a refund take 2.1 s. That figure was from before a leader favoured any notary, and the attack had never been run.
We ran it in the simulator's floods, seeds 1 to 48, always with the largest dust, and with f notaries that have the quickest links and leave the honest payments out of their `Verdicts`.
No refund was late. The longest took 1.8 s, in a seed that takes 1.7 s with no faulty notary. Some thirty runs with more dust, or dust at other moments, were no worse.
`TestNotariesThatLeaveOutAVerdictDelayNoRefundUnderDust` keeps one seed.

## The attacks that shaped the protocol, and their tests

| The attack | What stops it | Tests |
|---|---|---|
| A griefer with endless new accounts keeps a corridor full. | A reserve for prompt payments, and a queue for the rest | `TestTheReserveFollowsPromptPayments`; `TestAProposalWaitsItsTurnAndHoldsNothing`; `TestAGriefersNewAccountsDoNotCrowdTheGate` |
| A connector is a little slow, or a ledger understates its delays. | Wallets time their own payments, and charge the excess. | `TestAConnectorThatIsSlowerThanItSeemsLosesItsPayments`; `TestALedgerGainsLittleByUnderstating` |
| One notary withholds or spoils the others' votes. | Each sends its own to the ledgers, and wallets leave a committee that lacks one. | `TestPromisesHoldWithACheatingCarrier`; `TestPaymentsLeaveACommitteeThatLacksAVote` |
| A thief uses a node's key. | Its firm revokes it. | `TestAStolenKeyIsRefusedOnceItIsRevoked`; `TestAStolenKeyStartsNoPayment` |
| A firm's home ledger tells its two nodes to take over from each other, or tells neither. | It can so keep a connector from trading, even on other pairs, so choose `home` with care. No money rests on which node is active, and a waiting one claims. | `TestOnlyItsHomeLedgerCanEndTheSpellOfANodeThatHearsFromIt` |
| The directory gives a firm false keys or bounds. | Each firm signs its own entry. | `TestTheKeeperCannotSpeakForAFirm`; `TestTheKeepersFileCannotPassForALedger` |
| A wallet has a connector lock early, and never pays it. | The payment needs the connector's consent. | `TestALockIsRefusedUnlessOurConsentGuardsIt`; `TestNoYesWithoutEveryConsent` |
| Members collude to make a connector's claim late. | The ledger reserves time for it, and it passes the connector's other requests by a second connection. | `TestManyMembersRobAConnector`; `TestManyMembersKeepAClaimFromBeingRead` |
| A ledger makes up escrows until a connector has no memory. | It keeps a bounded amount on one ledger's word. | `TestALiarCannotExhaustOurMemory` |

## Attacks that cost only time

- **Hundreds of members can slow a ledger.** With 600 flooding its replicas, a transfer took 2 to 5 s.
  With the network and 300 such members on two cores, it takes 3 to 5 s, whether or not they also have the followers relay. What a leader sends back by a detour is limited only for each member, and shares a link with the log.
  A pressing claim is not held up, since it passes its own link.
- **A starved node cannot tell a dear input from a wait for a CPU.** It charges each at most 50 µs and its bytes, so a sender of dear ones gets more than its share until the machine recovers.
- **A faulty notary or ledger can slow a committee.** A ledger that lies can keep the members' processors busy, though not out of turn. A notary has a share in each committee that it sits on.
  It can hold up a verdict's delivery by 200 ms, and as a slow source of a snapshot it adds seconds to a member's catching up.
- **A faulty notary can slow a refund under large dust.** A leader reads fastest from the notary that is furthest ahead. If that one leaves a verdict out, it is read from the others at equal shares. In simulated floods that stays within the 2 s, though narrowly: the longest took 1.8 s.
