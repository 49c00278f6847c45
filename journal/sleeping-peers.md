# Peers that sleep

**The problem.** Four Meridians took twelve times the memory of one, and two minutes to start. Every wallet had a link with every connector and every other wallet, which made 205,000. Every process parsed and held the whole directory.

**The decision.** Wallets [pass signed listings to each other](../docs/protocol.md#passing-listings-on), and in a large network link only to the peers that they use.
A node maps a table of the directory, and decodes only the firms that it deals with. An idle node sleeps on one timer of the kernel's.

**The table.** This is `regional` at 800,000 an hour, for 30 s and not its full five minutes, on 32 cores. Every run passed its audit. Each figure is one run. The last column is from another machine than the other two.

| | Must | 0f8143a6 | Links, table and timers | With all of this page |
|---|---|---|---|---|
| Ready in | 30 s | 120 s | 78, 73 s | **17.4, 16.5 s** |
| Memory | 16 GiB | 73.9 GiB | 18.7, 18.6 GiB | 18.1, 17.9 GiB: **missed** |
| A connector; a replica; a notary, in MB | | 21; 20; 35 | 7.6; 11; 27 | 7.3; 10.6; 28 |
| A wallet, in MB | | 247 | 25, 25 | 27, 30 |
| The same, against one Meridian's wallet | 1.5x | 9.1x | 1.2x | **1.3, 1.4x** |
| And against one that also lets its peers sleep | | | 1.9, 2.0x | 2.0, 2.2x |
| CPU | 4 cores | 12.4 | 10.2, 10.5 | 11.7, 12.1: **missed** |
| p50; p99, in ms | | 25; 283 | 20; 171, 220 | 26, 28; 302, 210 |

The last column had a tighter collector, which [was then taken out](#options). The product was not measured again, and should be near the middle column in memory and CPU.

## What stands in the way

**The CPU goes to the payments, and not to the network's size.** One Meridian at a quarter of the rate takes 2.3 to 2.4 cores, before and after. That is 45 ms a payment: 22 at replicas, 12 at notaries, and 5 each at connectors and wallets.
With no payments at all it takes about 0.5. At this rate nothing is batched, so a payment is some hundred rounds in cold caches, each with its own sync or signature. The profiles are flat: a replica's largest items are sending, at 12%, and syncs, at 10%.
Four cores would need 18 ms a payment, and so fewer messages and syncs in [a payment's path](one-loop.md#wrong-guesses).

**The memory is that of 1,880 Go processes.** A connector has 7 MB, of which 2.3 are live. Another 2.1 are the unused parts of its heap's spans, and 2.4 are the runtime's own tables.
About half of what is live comes from libraries that it never uses, as they start: CometBFT's message types, and others' regular expressions. A program for connectors alone is the next thing to try.

## Links, and the first payment

Each figure is one run, on 32 cores. `meridian` ran at 20 million an hour for 10 s, and `world` at 2 million for 20 s. The last two columns have everything else that changed meanwhile too.

| p50; p99, in ms | 0f8143a6 | Linked to all | Peers asleep |
|---|---|---|---|
| `meridian` | 125; 246 | 123; 234 | 126; 407 |
| Its p99 in the first second; in the second | 337; 203 | 289; 199 | 519; 191 |
| `world` | 542; 1,196 | 543; 1,232 | 552; 1,312 |
| Its p99 in the first second; in the fourth | 1,359; 1,144 | 1,677; 1,156 | 1,627; 1,319 |
| A wallet's memory in `meridian`, in MB | 36 | 28 | 19 |

So a wallet still links to everybody while that takes at most 384 links, as in Meridian. They cost it 8 MB, and spare each first payment three round trips.
`world`'s p99 is 3% worse in this one run, nearly all of it in the first second. Its distances appear only at time zero, and a wallet now routes by changed delays up to a second later. That may be the cause, and was not tested.

## Options

| Option | Result |
|---|---|
| Fetch listings through ledgers | Not built. A leader would keep and check every listing, and a wallet would still need a link with each ledger, or ledgers with each other. Wallets must hold all listings anyway. |
| Each wallet passes on its own connectors' listings to all the rest | Not built. It leaves a link between every two wallets, which is 80,000 in `national`. |
| Link ahead only where peers are measured to be far | Not built. Delays that are measured while thousands of processes start look like distance, and would have every wallet dial everybody. |
| The same gap of 5 s for every change | Built first. Under load every ledger's delays keep changing, which on paper sent each wallet of `national` 1.4 MB a second. Changes that make or end a route now have an allowance of their own. |
| A quiet node's collector has room for 5 s of garbage, in place of 15 | Commit a157b2f6 has it. `regional` had 0.6 GiB less, and took 1.5 cores more, though on another machine and with other changes. Taken out. |
| Start with `GOGC=25`, so that less garbage is left among the libraries' tables | One connector had 10.5 MB, against 10.0. Not kept. |
| Let idle followers skip ticks, or slow Raft's heartbeats | Not built. It could save at most the 1.2 cores or so that idle replicas take, and every timeout of a ledger counts ticks. A dead leader is noticed as soon as ever. |

## What each change gave

| Change | By itself |
|---|---|
| Sleeping peers | On one Meridian, a wallet went from 20.6 to 12.8 MB, and all nodes' CPU until the load began from 79 to 45 s. |
| The directory's table | A node of one Meridian held 0.95 MB of entries. A connector of `regional` now holds 0.09. |
| A `timerfd`, no ticker in Pebble's scheduler, and reading a roomy disk less often | An idle replica went from 79 context switches a second to 23, and 120 of them from 0.52 cores to 0.35. A timer of Go's wakes a process four times, and the kernel's once. |
| Less room for a quiet node's collector, and huge pages only once it is busy | An idle connector went from 7.9 to 7.0 MB once the room was given back. The rest was not measured alone. |
| Operators share the checked directory; files are written and nodes started several at a time | Ready in 17 s, from 75. |

## Wrong guesses

We took the idle links to be the 11 cores. They were two at most.
After the links had gone, the start still took 75 s, and we blamed 14,000 synced files. But the driver was also verifying the whole directory again for each of 160 operators. We mended both at once, so their shares are not known.
The first collector gave its room back, judged the forced collection as a burst of garbage, and took the room again.

## Trying the commands for many machines

[The commands](../docs/scale.md#running-it) were tried with Meridian on six network namespaces, with two drivers in two more, and the audit read one part over HTTP. `national` was generated and placed on 27 hosts, which took a minute, and was not started.

The first try never began, since the drivers were ready 5 s after their time. The second applied `outage` at 50,000 an hour, with kills for power cuts. **It failed, and was not repeated.**
Of the payments before 110 s, 76.8% were paid, where 80% must be. From 160 s, 41% were paid within a second, where 99% must be. And 193 escrows were held too long, with no other breach.
All 470 processes had four cores, on a machine whose load was about 400, and took over 30 s to come back from the last cut. The second driver also spun on one of those cores, which is mended. So it shows that the steps work, and leaves the power-cut test open.

## What is left

- A change of the directory travels alone, and is held beside the table. But each node then writes its whole copy again, which is 8 MB in `national`, and a wallet decodes all its peers again.
- A connector that has restarted keeps 12 kB for each ledger in the network, and visits them all in each round.
- Each leader measures every notary. It should measure those that its wallet trusts, and those that vote.
- Only a watch ever ends a link. Those made for a consent, for a question to another ledger, or by a standby that takes over, stay.
- The choice of a route, and the refusal `too_expensive`, rest on hearsay. If prices keep changing, that can be minutes old in `national`.
- A notary divides its reserve among all the network's wallets, so each has a tenth as much in `national`. The room that they share is unchanged.
- `national` has 6,901 firms. Beyond 8,192, only the directory's file can add one.

## An independent trial

This was by reading, by three stories in the simulator, and by [the outside check](promises-checked.md#after-the-redesign) with `link_to_all = 1`. That has five wallets, so only its connectors sleep.

| Question | Finding |
|---|---|
| Can a quote through a sleeper be false? | Yes. It had [a price that had been replaced](bugs/1900-quote-on-hearsay.md), and `firm_ms` was refused for ever. Both are fixed. No firm time rested on hearsay. |
| Can a wallet forge a price? | No. Each listing is checked under a current key of its lister. |
| Can it hide one, or roll it back? | Yes, with [a listing that is dated ahead, or a thief's](bugs/1901-false-listing-outlasts-its-cause.md). That is fixed, but for a replay once the date has passed. |
| Does a revocation reach a sleeper? | By reading, yes: it keeps its links with its ledgers and with two wallets. There are more steps, and promise 10 allows 20 s for each. |
| Does a node read the empty `Members`? | No. Each reader is a command, the console or the lab, and has a whole directory. |

The mapped table was not attacked with damaged files, and no network of over 100 processes was run.

## A thousand ledgers, on paper

That is 25 Meridians, with 7,500 connectors, at a billion payments an hour. Each Meridian then carries 40 million.

| What | Would need | Because |
|---|---|---|
| CPU | About 560 cores, and 50 to 100 for the drivers | A payment took [2 ms at that rate](one-loop.md), and touches only its route and its committee. |
| Committees | One or two for each Meridian | One has carried 48 million an hour on one machine. |
| Links | At most some 400 for a wallet, if it pays as few ledgers as now | They follow its traffic. A leader's 250 links with notaries would not. |
| A wallet's memory | About 40 MB of entries and listings | It routes by all of them. |
| Hearsay | The same 40 listings a second | A restless price would take four minutes at each of five or six steps. Routing in two levels, by way of hubs, would end that. |
| The directory | **A change** | It has 17,000 firms, which is twice what spreads by itself, and each change would write 20 MB at every node. |
| Routes and trust | Hubs | A route has at most six hops, and a party trusts at most 64 notaries. |

## Tests that were replaced

`Inquiry` is gone. `TestAWalletThatAsksAgainIsSentEachListingOnce` takes the place of `TestAnInquiryIsAnsweredOnceForEachConnector`, and `TestNewEntriesDoNotProlongTheWaitForPrices` that of `TestNewEntriesDoNotPutOffInquiries`.

## How listings spread, and what a source can withhold

A wallet's *sources* are the four wallets that pass listings on to it. Numbers marked † are our wallet's policy.

In a network of up to 384† connectors and wallets (`link_to_all`), a wallet also watches them all. In a larger one it always watches only its notaries, its sources and a share of the connectors, such that each connector has two† such wallets.
Every other peer *sleeps* until a quote or a payment needs it, and again after five minutes† without one. A sleeping peer is taken to be up, but is watched and asked before any money is locked for it. If its own listing differs from the hearsay, the payment is planned again.
A quote waits for its connectors to wake, and is then priced again, for up to four† routes in turn. No peer sleeps while its listing is under a revoked key, or is dated over 5 s† ahead.

A source cannot forge a price, or bring an older one back. It can withhold one, which has no effect unless all four do. Even then:

- A wallet watches up to four† peers every 5 s† of which it has no listing. Until it has one from every connector, or has sought it for 30 s†, it neither says `no_route` nor lets an `auto` payment fall back to universal mode.
  The same holds while a listing is only hearsay and some source has yet to send `Informed`, for up to 10 s†.
- Every 30 s† each wallet watches one sleeping connector, chosen at random, and passes on what it hears. So a connector's changes spread even if both of its wallets fail.
