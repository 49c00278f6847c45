# The signature inside a verdict

**Problem.** The threat model said that even more than f notaries cannot execute a payment without the receiver's signature. An execute
verdict carries that signature, but no ledger looked at it, so a quorum could put in any 64 bytes.

**Decision.** A ledger's leader checks it before the verdict is logged: in one batch for each message, and once for each payment.
Followers trust the leader, as they do for seals. That adds about 25 µs to an escrow, or 0.1 ms to a payment of four hops, which is under 4% of its 2.7 ms.

| `BenchmarkEscrow`, three replicas, µs for each escrow | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without the check | 121 | 137 | 98 |
| With it | 146 | 148 | 140 |

Those are three runs of each, by turns, on a busy machine. The checks alone are steadier:

| Signatures in a batch | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| µs for each, with the key in the cache | 32 | 25 | 19 | 17 | 14 |
| … and with a key never seen | 45 | 32 | 26 | 24 | 21 |

A receiver's key is its wallet's, so it is nearly always in the cache. One batch for a whole log entry might save a few µs more, and was not built:
a false verdict would then hold its payment's place in the queue, and shut out a true one meanwhile. To skip the
check under a unanimous seal would make it nearly free, and the claim false.

**A false signature** costs only its own verdict. The others under the seal settle, the sender is charged as for a forgery, and the
leader logs that the committee has more than f faulty members. The escrow stays held and is asked about as before, so an abort or
a true execute still settles it. Such a committee can also say nothing, so the money is no more locked than it could be anyway.

**A verdict that is ahead of its escrow** cannot be checked, since the escrow holds the receiver's key. One that came in a `Request` used to be logged
anyway, and an escrow in an earlier entry could commit before it. Now it is dropped, as one that a notary pushes always was.

**What it does not stop.** A ledger cannot tell when a signature was made. More than f notaries can execute on one that came late, or that followed a decline.
