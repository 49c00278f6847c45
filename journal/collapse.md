# Why overload collapsed

**The problem.** Offered 1.4 times its capacity, `corridor` fell to a third of that capacity, with half of the cores idle. Nobody knew why.

**There are two causes, and only the first is removed. At full speed `corridor` still collapses,** by [the second](#the-second-cause-at-full-speed).

[A later page](overload.md) finds that one, and replaces the door and the window that are described here.

**The first cause.** The gate assumed that an order which waits costs nothing. It had come to cost about as much as a payment: after 50 ms a `Find` and a row, so that its batch can be answered,
and when its time runs out a `Void`, an event and the row's deletion. That work shares the wallet's one thread, and its queue to its ledger, with the payments that were let in, and makes them late.
The window reads lateness as too many moving, and shrinks. So more orders wait, and the others are later still. The rest of the network idles, because little is let in.

**The decision.** In a lasting overload the wallet does not take the excess. It answers `busy` at the door, which costs no read or write and leaves the key free.
And an order whose proposal is under way gets no row until the answers are overdue.

To see this on four shared cores, we made every step of one wallet take 16 times as long, and logged its gate each second. These are single runs of 12 s at 6 million an hour, by turns, on a busy machine.

| Seed | Without the door: paid of 20,000 | longest queue | With it: paid | longest queue |
|---|---|---|---|---|
| 772 | 10,573 | 1,079 | 17,577 | 166 |
| 773 | 14,884 | 1,485 | 18,196 | 116 |

Most of the gain is in refusals as `unavailable`, 7,955 and 3,372 without the door and none with it. We take those to be payments *to* the slow wallet, which had no time left to answer invitations.
The slow wallet's own payments arrived at about 160 and 180 a second without the door, and 230 and 250 with it.

## The collapse itself

This is the slow wallet at 8 million an hour, without the door. Each column is a second.

| | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 15 |
|---|---|---|---|---|---|---|---|---|
| Window | 347 | 169 | 135 | 98 | 91 | 63 | 48 | 260 |
| Waiting | 8,252 | 7,504 | 7,084 | 6,774 | 6,681 | 4,591 | 3,361 | 1,985 |
| Arrived | 586 | 458 | 169 | 89 | 75 | 77 | 47 | 553 |
| Their mean time, ms | 446 | 559 | 875 | 1,321 | 1,307 | 1,433 | 1,463 | 233 |

A seventh of the window took three times as long, so the window was not what made them late. It recovered as the last orders were voided.
In the first seconds, replies from the ledger took up to 40% of the thread, while `Find`s were being asked for the waiting orders.

## The door

It shuts once the queue has grown for 2 s while payments were arriving, or for half a second while the wallet's own thread was busy. It then takes an order only if fewer than half a window are waiting.
In a stall nothing arrives and the wallet is idle, so a failover still only delays orders.

**A first door failed.** It counted only time in which payments arrived, as 100 ms for each review. At 8 million an hour it never shut, and 2,580 of 26,667 were paid, against 7,997 with no door.
Rounds had become longer than a review, and within two seconds every payment was stuck and none arrived. The present door was not run at that rate.

## The second cause, at full speed

These are single runs of 9 s on 32 cores, by turns. The later commit has the door, the [new path](sending.md), and twenty minutes of changes to the other roles. The first run was on a fresh machine.

| Offered, million an hour | 7a2d7367: paid | 48d81953: paid |
|---|---|---|
| 70 | 42% | 100%, p99 276 ms |
| 100 | 40% | 51% |
| 150 | 28% | 38% |

So past its capacity it pays 51 to 58 million an hour, though it can carry 70. This is the busiest wallet at 150, with the door. Each column is a second.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Window | 10,552 | 22,774 | 8,708 | 320 | 102 | 68 | 4,576 | 9,129 | 8,512 |
| Moving | 10,552 | 22,483 | 8,127 | 239 | 34 | 8 | 4,576 | 9,129 | 8,031 |
| Waiting at the gate | 2,426 | 1,806 | 0 | 0 | 0 | 0 | 5,632 | 4,564 | 0 |
| Taken, and not yet saved | 10,054 | 22,340 | 14,879 | 8,479 | 8,225 | 6,628 | 10,644 | 13,523 | 9,391 |
| Arrived | 5,433 | 11,399 | 4,741 | 2,251 | 256 | 106 | 5,113 | 13,794 | 15,108 |

The window first overshoots: at 70 million, 2,000 moving carry 15,000 a second. Then for three seconds some 8,000 orders are neither moving nor waiting at the gate, and the wallet is 65 to 73% busy.
They fill the room for orders that are not yet saved, so new ones get `busy`, and the window is cut down to the few that move. The door sees an empty queue.

**We did not log those orders' stages.** They may be pausing after a peer's `busy` or `ledger_slow`, waiting their turn at a connector, or waiting for their voids. That is the next thing to find.
Then try counting them at the door, and stopping the window's growth once the rate of arrivals no longer rises.
The overshoot was about 12,000 before the room for unsaved orders was let grow with the window, and that change has not been measured by itself.

## What is left, for one model of overload

- **The wallet cannot see the time that `Ready` takes,** since a core is told the time only when a call begins. That was 25 to 68% of the slow wallet's thread. A full wallet then believes that it is 30 to 60% busy, and in the failed run its window opened to 4,000. The shell should report how long inputs wait.
- **Senders do not slow down for a full receiver,** unless their own machines are strained (bug 412).
- A payment that is stuck has its receiver doubted, so every later one is invited first. That adds load where there is too much.
- The orders that were taken before the door shut are still voided one by one, in the same queue as the `Prepare`s.
- The door is the same for all accounts. One account's flood does not shut it, since that waits in its own line, but a flood of new accounts does.
