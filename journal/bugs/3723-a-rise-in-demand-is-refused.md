# 3723. A rise in demand that the network can carry is refused, if payments take half a second

- State: fixed
- Class: E
- Takes: a route of 0.3 s or more that its listings do not show as distant, and a tenfold rise in demand or a wallet's restart
- Found by: an independent trial
- Tests: `TestARiseInDemandThatMeetsNoQueueIsNotRefused`

**How it showed.** In the simulator, with up to 40 ms on each link and no node short of CPU, a wallet's demand rose from 50 to 1,000 orders a second, for 10 s. No release had this fault.

| Refused, and paid within a second | f2ee2c13 | With [credits](../credits.md) | Fixed |
|---|---|---|---|
| After a light load | 0, 10,000 | 3,646, 5,502 | 0, 9,365 |
| After the wallet's restart | 0, 4,908 | 2,652, 6,358 | 0, 8,033 |

**Cause.** Credits grow by the ratio of the target to what payments take, which is slowly on such a route. The line outgrew its room first. Refusing then shortened the target, and they grew more slowly still.

**The fix.** While a lane's payments are as quick as they were with no line, and the machine is not full, each ending counts twice and the lane's line is not taken for a surge.

**What failed.** To excuse that line, as a stall's is, left a backlog after the surge was found: 74% of a swamped road's capacity was prompt. To help quick routes too cost the simulator's surges 4 to 21% of their prompt payments, and they need no help.

**Cost.** A true surge on a slow route, on machines that do not show it, is found later by about one turnover of the credits. That was not measured.
