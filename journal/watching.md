# What only watches a node, and what it is shown

**The problem.** A trial as an operator found two opposite faults. A log's reader could kill or stop every kind of node ([3413](bugs/3413-logs-reader-stops-a-node.md)). And a firm's business could stop with nothing in its log, status or metrics ([3409](bugs/3409-webhooks-paused-unnoticed.md), [3416](bugs/3416-feed-stops-unnoticed.md)).

**The decisions.** The log is written from a bounded queue, and a node gives it at most 1% of its time. Whatever can run out is one type, a shortage, which one piece of code logs, lists and counts.

## The log

| Option | A reader that has gone, or stalled | A reader that takes 9 ms a line | The last lines before a crash |
|---|---|---|---|
| Write from the core, as before. | The node dies, or stops. | It slows the core to 110 lines a second. | Kept. |
| `Restart=always` in the unit. | It dies at each start, or stops. | The same. | Kept. |
| A descriptor that does not block. | Fine for a pipe, but the mode is shared with whoever else has it, and a file on a hung disk still blocks. | Fine. | Kept. |
| A queue, with no waiting. | Fine. | Fine. | May be lost, and they are the ones that matter. |
| A queue, and a wait of up to 10 ms for each line. | Fine. | As before. | Kept. |
| **A queue, and waits within 1% of the time, 20 ms at once.** | Fine. | It costs 1% at most. | Kept while the reader keeps up. |

Only the first and the last were run; the rest is from reading. Each line is still one write, so nodes that share a pipe do not mix their lines.
The newest lines are dropped, and not the oldest, since the first lines of a trouble name its cause.

Readers of `/metrics` and `/status` could never stop a core, which only hands over a copy. But a stuck one kept its descriptor, and a trace's buffers, for ever. So each write there has 30 s.

## Shortages

Each earlier warning had its own field, metric and alert, and most lacked one of the four. That is why the list had holes: a connector's low money was only a webhook, and an expired certificate only a refused start.
Now a node returns a list, and adding a kind takes one line there and one row in the manual, which a test asks for.

- **The log is written by comparing lists,** every 2 s, and not where each thing happens. A certificate's expiry is no event, and the start and the end of each shortage would have needed a line apiece. The cost is one turn of the core in that time, and that a shortage of under 2 s may not be logged.
- **Metrics are counts by kind.** Pairs, tokens and committees as labels would come and go, and an alert needs its series from the start. The status has the names.
- **Money has a default mark,** a tenth of the most that has been seen. A mark that must be set warns nobody who has not thought of it. It starts afresh with the node, so a wallet that starts with an empty float takes itself for one that has no cash business.
- **A token counts only once it has been used.** To scan them all would read every customer's row, and would page for 30 days about each that was left to expire.
- **A charter is never out.** One lapses in the ordinary course, whenever a member leaves.

The first reading of the webhooks' fault was that a pause needs a metric. It did, but the metric of what is owed was wrong too: it waited for five failures, and so also lagged behind an endpoint that hangs.
