# Reading it as an attacker

**Problem.** The fault tests assume that members fail. A member may also study the code. So somebody who had written none
of it read it as a customer, a wallet, a connector, f notaries, a stranger's ledger and a stranger. Everything below was
found by reading. Each fix has a test, in a `hostile_test.go` or beside it, and we saw each test fail with its fix, or one
of its fixes, taken out. What is left is in [the threat model](../docs/threat-model.md#not-defended).

## Found and fixed

| Who | Could | Now |
|---|---|---|
| A sender that leaves the directory, or has its key replaced | **Be paid by a connector for nothing.** After a restart the connector could not read the escrow, and ignored it or handed it back while its own could still execute. | It looks for the outgoing escrow on every ledger that it could be on. |
| Any connector | **Fail every payment from a ledger** by listing the best price there and having no account. Nobody was blamed. | It is shunned, and the same slot gets another route. |
| One faulty notary | **Keep any new committee that it sits on off every ledger,** with 256 committees of its own. | A charter needs room with one member, not with all. |
| Any member | Fill every notary's seats for good. | Only a wallet's own request gets a signature, and for at most half of them. |
| A customer | **Break the provider's events and history for good,** with a deadline in the year −1, which JSON cannot write. | Refused. |
| A customer | Take every stream, read or unsaved payment that the wallet has. | 64 calls at once; no more unsaved payments than there is room left for. |
| A wallet | Have another keep 4 MiB for each of 16,384 withdrawals, spend its quota with the notaries, or spend its reads on made-up receivers. | Names are checked; 1,000 withdrawals a second; 128 lookups at once. |
| A wallet | Fill all that a ledger holds for a connector, with some 36,000 padded escrows of one unit. | 96 MB for each origin. |
| A wallet or connector | Have forged charters, or new listings, checked without end. | One forgery a second; ten listings. |
| A connector named like a customer | Hide offers to that customer from others on its ledger. | The name plays no part. |
| A connector on the route | Crash a restarted wallet, by having it ask about a route that the slot turned out not to hold. | Answers about another route are dropped. |
| The owner of an account that a wallet watches | Crash it with a forged note. | A note must fit its escrow. |
| A member listed with a key of zeros | Read every account that has no watcher. Anybody can sign for that key. | The directory refuses it. |
| A ledger that is only probed | Have 8,192 requests repeated for each `Leading`. | Once a round. |
| Any member | Gain a turn in a ledger's queue with each new link. | Only its last link's commands are kept. |
| A stranger | Keep all members out with 512 silent sockets. | The oldest handshake makes way. |

## Tried, and found sound

An escrow shorter or smaller than proposed (the connector judges it again). A letter moved to another escrow, and an account
name that is the same on two ledgers (the escrow's ID, which names the ledger, is sealed in). A certificate from an overlapping
committee. A second escrow with the same terms. Prices that overflow or divide by zero. A reply from before a link was reset
(its tag holds the turn). Another member's name or address. A reader that never reads. One customer's token on another's
account, on each kind of call. Key URLs that point into the provider's network.

## Wrong guesses

- We expected a flood of 4 MiB messages to queue gigabytes, and gave each link a window of 128 KB. On real processes, on a very
  busy machine, the victim peaked at 304 MB with it and 317 MB without, and all 20 payments were paid either way: decoding
  was slower than handling, so no queue formed. The window stays, for messages that are cheap to decode and dear to handle,
  but we have only a unit test for that.
- We first dropped a caller's queued commands as soon as its link ended. Two stories failed: what a connector sent just before it
  died was lost. So the last link's commands are still carried out.

## Fuzzing

The wallet and the connector had no target. Theirs record a node's life in the simulator, and replay it with one message of the
fuzzer's. Besides not crashing, the node must pay out or accept nothing new unless its own ledger spoke. **No target found
anything.** The machine was busy, and they ran at idle priority for 150 to 350 s each, so the notary's were barely exercised.

| Target | Runs | Target | Runs |
|---|---|---|---|
| `FuzzSendersWallet` | 69,162 | `FuzzHostileMember` (notary) | 12,340 |
| `FuzzReceiversWallet` | 62,594 | `FuzzPacket` (its log) | 4,177 |
| `FuzzConnector` | 78,117 | `FuzzMessage` (ledger) | 509,825 |
| `FuzzMessages`, `FuzzReceipt` | 3.7 and 1.6 million | `FuzzPrice` | 5.6 million |

`lab/hostile` sets a connector, a wallet and a notary, with their real keys, on a network of real processes. Before
the second fix above, its first payment was refused.

# A second reading

By somebody else again, of what the first passed over or came too early for: the log's engine, the unanimous path, founding,
snapshots, retries, streams, webhooks, Open Payments, the console and the admin endpoint. Again all was found by reading, this time of
CometBFT too. **Nothing was found that steals or pays twice with every assumption kept; one attack could strand money.**

| Who | Could | Now | Test |
|---|---|---|---|
| One faulty notary, on its turn to propose | **Stop any other member, and so the committee.** A block's hash covers neither its encoding nor its last commit's round. Given a second form of the block that the rest decide, CometBFT panics. | The engine sees only whole blocks, encoded afresh, with the last commit checked. | `TestATraitorInsideConsensusOnlyCostsTime` |
| The same | Have a member keep a block of 690 bytes as 3 MB, and pass it on so. | Encoded afresh. | `TestAFetchedBlockIsKeptInItsOwnForm` |
| One faulty notary and a wallet | **Strand money.** Hold back a founding until one honest member is full, start the committee without it, and fall silent once money is locked. | A signature is a seat, whatever the limit. Signatures are bounded instead. | `TestANotarySitsWhereverItHasSigned`, `TestAWalletCannotHoardSignatures` |
| Any member | Fill each of a ledger's entries with one large command, leaving a connector **one claim in each**. In universal mode a late claim is a loss. | A turn is 64 KB, not one command. | `TestLargeCommandsDoNotThrottleOthersClaims` |
| A faulty collector | Hold every payment for 2 s, by repeating its batch. | A batch puts an observation off once. | `TestACollectorGainsNoTimeByRepeatingItsBatch` |
| A silent connector | Stop every fallback of `auto`, for good. | See below. | `auto.txt` |
| A few wallets | Take every seat. | Only if the notary lists no `founders`. | `TestOnlyListedFoundersTakeSeats` |
| A customer | Have the core build and sort a view of everyone's offers, with each call. | Only its own. | `TestAConnectorCannotTakeACustomersName` |
| Another firm's ledger | Spoil a trace, with a date that JSON cannot write. | Dropped. | `TestAnotherLedgerCannotSpoilATrace` |

Open Payments also told a client whose request timed out to repeat it, which for a payment with no quote paid twice: see the third part.

## `auto` and a silent connector

A wallet cannot tell a connector that offers nothing from one that is down and offers the only atomic route. A time limit alone
brings back the weakening, for longer outages: with the other wallets' answers ignored, the story `auto.txt` pays universal.
Keeping listings on disk fails with the disk. But listings are signed, so a wallet asks the others, and gives up only on a connector
of which six rounds, each to at least half of them, brought nothing. What remains is every wallet restarting during one long outage.

## Seats

We found no rule that is sound by default. A seat reserved for each wallet breaks the operator's limit. Giving up an unused seat
needs proof that no money is locked under it, which a notary does not have. So the operator may name whom it serves.

## Tried, and found sound

**Against the real engine,** a member that votes differently to different members, dates its votes in 2200, and proposes garbage,
an empty block, two transactions, too many bytes, evidence with no fields, or a different block to each. We had guessed that the
evidence, or a vote with no body, would panic a decoder; neither does in this version. `FuzzDecoders` found nothing in 314,538 runs. The fault runs' liars still vote honestly there.

**By reading only.** A seal's lines reordered or repeated; a forged item in a batch; a false deputy; a withheld entry from a member's
earlier life; a member that rejoins without end; a false checkpoint or page; a count that differs during a restore. Withdrawing a payment
that has arrived; a second escrow for a paid one; putting a connector in debt to its ledger so that its claims are refused; a replaced
replica's old link. In Open Payments: another client's grant, quote or name, a limit outrun by racing or by its periods, consent from
another site. A customer's stream or history showing another's payment. Escapes in a memo, in the terminal or a spreadsheet. The
console from another origin or name, and the admin endpoint without its token.

# Against a running network

A script sent the demo network 1,026 requests, as a stranger and as one customer against another: 15 wrong tokens on every call,
18 spellings of another's account, others' offers and streams, path tricks, foreign hosts and origins, broken signatures, and
huge bodies. Chromium opened payments whose keys and memos were markup. **None read or moved what was not its own, and no
script ran.** Requests left unfinished were dropped within 60 s, and 900 of them kept nobody else waiting. These were fixed:

| Who | Could | Now | Test |
|---|---|---|---|
| A customer | **Take a wallet to 2.6 GB** with 16 batches of empty orders, 1 MB each. | Values are counted before decoding: 40 MB. | `TestABodyCannotSwellWhenDecoded` |
| Whoever reads a signed request | **Have a payment with no quote made again** (known from the second reading). | Its idempotency key comes from what was signed. | `TestAReplayedRequestPaysOnce` |
| A stranger | Use up all of Open Payments' places (known too). | Half. Keys are free, so a share for each would bound nothing. | `TestNoClientCanTakeTheRoomOfOthers`, which has replaced this entry's test now that [each address has a share](sharing-a-wallet.md) |
| Any client | Get a 504 for an expiry in the zone +24:00, which JSON reads but cannot write. | Kept in UTC. | `TestAnExpiryInAnyZoneIsKept` |

A request that is signed afresh is a new payment: nothing tells it from a second that was meant. Webhooks were left for
[later](#what-had-been-left).

## Lost packets in a committee's log

`TestLostPacketsOnlyCostTime` took from 8 to 120 s, and the fault was the log's. Its tempo counted the wait for a repeat as slow
voting, and then put the next repeat off 3.6 times as long, so a few losses took every timeout to its ceiling. On a
simulated clock, with four members and a quarter of packets lost, in six runs of 100 entries (20 for the last row):

| Repeated after 300 ms, whatever the tempo | Mean time for an entry |
|---|---|
| Nothing | 12 to 16 s |
| Votes | 1.6 to 2.5 s |
| Votes, and the block by every member | 0.6 to 0.8 s |
| Votes, and the block by its proposer | 0.8 to 1.2 s |

We chose the last, because each copy of a block is written to disk, and slow disks are why the tempo exists. The test is unchanged. It
took 4 to 13 s in 12 runs on a busy machine, and at worst 15 s in 400 on the simulated clock. `TestLossesDoNotCompound` guards this.

# What had been left

We went back to what the readings had listed as undefended. Working out how to slow a flood turned up something worse, the first row.
We saw each test fail without its fix; the last row has a benchmark instead.

| Who | Could | Now | Test |
|---|---|---|---|
| Any member | **Stop a committee's log deciding, for good,** if f ≥ 2, and so lock money. Tell each member of 32,768 payments of its own: all run out of room in the count, and a second observation needed room too. | Only the first needs room. | `TestMembersWithNoRoomStillDecideWhatIsOpen` |
| A faulty notary | Delay every verdict by seconds, with made-up payments. | See below. | `flood_test.go` |
| The same | Leave the others an entry or two each in a block, with two large ones that cost it 10 tokens. | A block is shared by bytes, and only the collector's seals are cheap. | `TestLargeEntriesDoNotCrowdOutSmallOnes`, `TestSealsAreNoCheapPadding` |
| Whoever is first with a verdict | Put it behind 32 MB of its own commands, or of one verdict repeated, while the ledger dropped all other copies. | Verdicts queue apart, each once. | `TestAVerdictDoesNotWaitBehindWhatItsBearerQueued` |
| A busy or hostile peer | Have its messages arrive with a gap and no `Down`, when its turn back from a detour was beyond its allowance. | That turn still ends the old session. | `TestATurnBeyondTheAllowanceHidesNoGap` |
| Whoever finds a memo that an endpoint chokes on | Stop all later webhooks, with one payment. | It takes 1,024. | `TestOutcomesOvertakeThoseThatTheEndpointChokesOn` |
| 64 customers | Make each event cost the wallet's core 49 µs, by opening every stream. | 0.5 µs: streams are indexed by customer. | `BenchmarkPublish` |

We played the first on seven real cores over the modelled log, asking each about 49,152 payments. With IDs at random, all were
decided. With IDs that each member would speak of first, **none was in 4 s**; with the fix, all were in 1.2 s.

## Made-up payments

`BenchmarkFlood` has four real members, 556 honest payments a second, and a collector that makes up 20,000 a second and seals
nothing. These are the honest payments' times in ms, one 5 s run each, at idle priority on a very busy machine. The last column also has
other changes to the log, made meanwhile.

| The collector sends them | Median, p99 before | With rumours paced | And batches bounded |
|---|---|---|---|
| Not at all | 145, 322 | 145, 341 | 148, 332 |
| In batches | 2,969, 4,774 | 939, 2,407 | 154, 348 |
| As `Submit`s | 954, 1,740 | 151, 354 | 145, 344 |
| In entries | 354, 535 | 232, 514 | 207, 417 |
| In entries, with forged signatures | 246, 576 | 291, 606 | 224, 445 |
| As false seals of 500 KB | 183, 405 | 171, 379 | 163, 342 |

We had expected the trouble to be the liar's share of each block. It was the honest members, who each took up its payments and
queued them with the real ones. They cannot just ignore them: a tally that nobody joins stays open, and an honest member's may look
the same. So they join slowly, until a wallet or a ledger speaks. That was not enough for batches, probably because checking 20,000
signatures a second filled the core, so the collector may now be only so far ahead of the wallets.

The honest log is no slower. With one of seven dead and 5,556 payments a second, in four runs by turns on the same busy machine, a
payment took 1.02 to 1.12 ms of CPU without the pace and 1.02 to 1.10 with it; p99 was 456 to 821 ms, and 438 to 680.
We did not try two flooders, or a flood on a committee that is already full. A wallet's flood would need a queue for each caller, which we did not build.

## Webhooks

To drop an outcome after a 4xx would lose outcomes whenever an endpoint is misconfigured. To remember those that are owed needs a
bound, and whoever can make one such outcome can make enough to reach it. We had taken that as a reason to do nothing. But the likelier
cause is an accident, one odd memo, and that need not stop a provider. Only cursors are saved; the ledger's history has the rest.
