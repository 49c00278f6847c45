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

`internal/lab/hostile` sets a connector, a wallet and a notary, with their real keys, on a network of real processes. Before
the second fix above, its first payment was refused.
