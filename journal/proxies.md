# Behind a proxy

**The problem.** Nearly every provider puts nginx or HAProxy before its wallet, and no test had. A trial with the real programs found events held back, an `EventSource` closed for good, a paid payment read as `not_found`, and a sound wallet taken out by its health check (bugs [3410](bugs/3410-balancer-closes-an-event-source.md), [3414](bugs/3414-api-behind-nginx.md) and [3415](bugs/3415-slow-line-unreadies-a-wallet.md)).

**The decision.** The wallet copes with a proxy's defaults wherever it can, and CI runs the real programs. Settings are asked for only where the wallet is down, and so can do nothing.

| What a proxy does by default | What the wallet or its client does |
|---|---|
| nginx buffers an answer, and HAProxy may compress it. | Streams have `X-Accel-Buffering: no` and `no-transform`. |
| Under a path, nginx decodes the path, merges slashes and resolves dots. It refuses a NUL there. | A key may come in the query. Bare slashes in a path are part of the key. |
| It gives up after 50 or 60 s of silence. | After 20 s, a wait for a payment sends a blank line each second. |
| nginx allows 8 KiB for a request's first line, and a ticket can have 12,000 characters. | The client answers such a ticket in a batch. |
| nginx 1.22 speaks HTTP/1.0, where a cut looks like the end. | An export has a length, as a statement had. It is read twice for that. |
| A broken connection becomes a 502. | A stream that cannot be served is opened at its reader's own place, and ended. |
| All strangers come from one address. | `/readyz` is outside their rate limit. |

## Keys

| Option | Why not, or why |
|---|---|
| Refuse keys that a path cannot carry. | It breaks callers whose keys are base64: one in 64 starts with a slash. It would also refuse the repeat of an order that an earlier release has paid. |
| Document an nginx setting that keeps the path raw. | The usual setting would still answer wrongly. |
| Only take bare slashes as part of the key. | It serves `2027/01/7`, but `a//b` arrives as `a/b`, and would be denied. |
| **The key in the query, and bare slashes too.** | No proxy changes a query. A key that came with bare slashes and is not found is `malformed`, with the cure, and never `not_found`. |

`/a` and `a/trace` in a path arrive as well-formed questions about `a`. Nothing at the wallet can tell, so only the query is right for every key. Before it denies `a`, though, it looks under the likely longer keys ([bug 3680](bugs/3680-a-proxy-shortens-a-paid-key.md)).

## Long waits

A redirect to the same URL needs a client that follows it, and Go's stops after ten. HTTP/1.0 has no interim answers. Blank lines before JSON need nothing of the client, but fix the status at 200.
So they begin only once the payment is known to be pending, and a wait for a receipt has none: its 200 would pass for "paid".

## An `EventSource`

The first idea was always to answer 200 and end the stream. But a reader with no place yet would see the stream open, act on that, and resume from a later present. So only one that has a place is sent back that way.
The guide's proxies close the connection while the wallet is down, which the standard treats as a passing failure.

## Readiness

A check of the wallet's term is one command, so it takes two messages and a commit. It may first wait for the check before it, or for an election. With the bounds that `relay init` publishes for a message of 250 ms, that is 2.8 s, and a balancer allows 1 or 2 s.

| Option | Checks passed within 1 s, at 230 ms each way | Cost |
|---|---|---|
| Wait for the ledger for 1.5 s, as before. | Half at most. | |
| Wait for as long as the bounds allow. | Not tried: the answers are no sooner. | Every balancer needs a timeout that follows the ledger's bounds. |
| **Answer within 0.5 s by the last finding, while the present probe is within its time.** | 22 of 23. | A node that is cut off is ready for those 2.8 s. |

That cost is only time. Such a node confirms nothing, one that is stopped or killed refuses connections at once, and one that any peer can reach is told that it has a successor.
