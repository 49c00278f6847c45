# Stale and false prices

**Problem.** Listing the lowest price costs nothing, and puts a connector on every route and in every quote. One connector could use that
to block or delay other people's payments for as long as it liked. An honest one could block its own corridor, by changing prices quickly.

**Decision.** A wallet always ends up with a connector's latest list, and keeps a [record](../docs/liquidity.md#connectors-that-let-payments-down)
of how each lives up to it. The record changes which route is tried first and which is quoted. It never refuses a payment, and never changes its mode.

These figures are from `internal/wallet/conduct_test.go`, which plays proposals against the real wallet on a simulated clock.

| One connector lists the lowest price, and | Before | Now |
|---|---|---|
| refuses everything; senders take `max_cost` from the quote | every payment fails | the first payment of the first two senders fails, every 10 minutes |
| answers 730 ms late (1,000 payments, half a second apart) | 1,000 wait | 9 wait |
| lets each proposal time out, and then speaks again | 500 wait | 8 wait |
| answers 200 ms late, as a distant one would | all use it | all use it |
| agrees, but its gap or its rates make the honest connector before it refuse | the payment fails | it goes by the honest one, a round later |

The threat model had said that a false price "cannot keep a payment from going another way". The last row shows that it could: the wallet blamed
whoever refused, and left that connector out of every later route for the payment. We also found that a timeout's one second of rest
counted as a penalty, so a staller that let one proposal time out at the right moment never earned a longer one.

## The latest list

A wallet checks at most ten lists a second from one connector, after a burst of 32. It used to drop the rest, the newest included. Now the
last to arrive waits its turn, which costs one list of memory for each peer. Asking again later would also work, but adds a round trip, and a timer that can be lost with the link.

On a connector's own link the order of arrival says which is latest, so its clock does not matter. Hearsay has only the date. So a connector
dates each list after the one before, and keeps the last date on its disk; hearsay never replaces what a connector said itself; and a wallet goes on
asking while all that it has is hearsay. Before, a hostile wallet could end the asking with one old list, and so make `auto` go universal.

## Options that we did not build

- **Quote a price that survives the loss of any one connector.** It needs no record, and has no first victim. But where there are only two,
  the dearer would choose everybody's `max_cost`.
- **Punish only refusals that contradict the list,** such as `price_too_low`. A liar would say `no_liquidity`.
- **Judge lateness by the clock.** When the wallet or the machine is overloaded every connector is late, and all would be penalized. The
  receiver's answer to the same round suffers the wallet's own delays too, so we measure from that.
- **Let `auto` fall back when the only atomic route keeps refusing.** Then whoever can exhaust that connector's money can make other
  people's payments universal. A refused payment is the smaller harm.

A connector can still be a little slow, since distance looks the same. That needs routes chosen by measured delay as well as by price.
