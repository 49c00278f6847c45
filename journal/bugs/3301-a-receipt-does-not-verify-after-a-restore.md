# 3301. A paid sender's receipt lacks its committee if a reply overtakes the ledger's stream

- State: fixed
- Class: B
- Takes: a read or a repeat of one of a committee's first payments, while the wallet's stream lags
- Found by: the long tests
- Tests: `TestAPaidAnswerWaitsForItsCommittee`

**How it showed.** At d8bfab04, `relay-lab sim --restore --seed 1283` ended with `a paid sender has a receipt: p2: "bad_certificate"`. It counted as class A until it was traced. No money was wrong.

**Cause.** A receipt takes its committee from the charters that the ledger's stream has shown. In that seed one `Reinstate` adopted the charter and executed the escrow, and the reply to a `Find` left before the changes did. The wallet said `paid`, with no committee and no certificate.
Any lagging stream can do that, although 450 seeds with the stream delayed by 0.6 or 2 s did not.

**The fix.** A read that finds such an escrow is made again each time that the stream moves. A ledger never forgets a charter, and shows all of them at the start of each stream, so the wait ends.

**What was not chosen.** A first patch kept the reply, and used it once the charter came. If a restore came between, it would have waited for a charter that the ledger had lost, or have acted on a reply from the old era. To send the charter with every reply would add it to each read of a paid order.
