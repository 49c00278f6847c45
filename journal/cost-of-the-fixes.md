# What the fixes cost

**Problem.** [Over a hundred bugs](bugs/README.md) were fixed with no regard to speed. We had to know what that cost.

**Result.** On one machine a payment takes a tenth more CPU, and some 10 ms longer. Across continents it is a third slower, and `world` now misses its marks for speed.
A universal payment of six hops can lock its money for 41 s, where it was under 30. We did no work to win any of this back.

| Median, and range, of three runs | ccfae1d | 7de372b |
|---|---|---|
| `meridian`: CPU for each payment, ms | 23.5 (21.4–23.7) | 26.0 (25.1–26.0) |
| `meridian`: p50, ms | 34 (29–40) | 48 (38–63) |
| `meridian`: p99, ms | 65 (62–111) | 152 (92–248) |
| `grief`: paid | 77.7% | 77.7% |
| `grief`: p50, ms | 31 (31–31) | 44 (39–48) |
| `grief`: p99, ms | 66 (64–73) | 127 (90–384) |
| `world`: p50, ms | 546 (544–548) | **695** (689–914) |
| `world`: p99, ms | 1,150 (1,145–1,169) | **1,529** (1,522–1,705) |
| Marks | all met | met, but for **`world`'s two for speed** |

The two commits ran by turns on a virtual machine of 32 cores, at 2 million payments an hour on seed 9701: `meridian` for 20 s, `grief` for 60 s and `world` for 15 s. No run had a breach.
The host was busy during two of the newer commit's runs and one of the older's, so the upper ends overstate the cost. In the quietest run of each, `meridian`'s p50 was 29 and 38 ms, and its p99 62 and 92 ms.

At e4e4e4f, before [bug 52](bugs/052-history-rewritten.md)'s fix added a ledger command to every incoming payment, `meridian` was as quick as at ccfae1d, and `world` had a p50 of 668 ms.
We did not trace `world`'s delay. The likely part is [bug 74](bugs/074-offer-before-consents-are-stored.md)'s fix, which shows an offer one commit later. The highest rate was not measured again.

Over a hundred fixes later, `meridian` and `world` ran again in the same way. Again no run had a breach, and the host was busy during one run of each commit. The fixes after bd3c8e13 were not measured.

| Median, and range, of three runs | ccfae1d | bd3c8e13 |
|---|---|---|
| `meridian`: CPU for each payment, ms | 21.4 (21.3–22.2) | 24.2 (23.7–26.3) |
| `meridian`: p50, ms | 28 (28–31) | 36 (35–50) |
| `meridian`: p99, ms | 57 (54–57) | 78 (68–111) |
| `world`: p50, ms | 544 (539–556) | **731** (731–732) |
| `world`: p99, ms | 1,166 (1,155–1,172) | **1,564** (1,558–1,572) |
| Marks | all met | met, but for **`world`'s two for speed** |

With two of seven notaries lying, `world-seven` at 150,000 an hour had a p99 of 2,627 ms against 1,696, in one run each on eight cores, and missed its mark.
That is [bug 291](bugs/291-far-liars-get-turns.md).

## Longer locks

These are sums, and were not measured. [Bug 9](bugs/009-gap-counts-one-message.md) has the steps. The workloads' limits are unchanged, so they are missed.

| Bounds | A connector's gap | Six hops | The workload's limit |
|---|---|---|---|
| Usual | 4.8 s, now 7.75 s | 40.65 s | 30 s |
| `slow-ledger` | 12.3 s, now 32.5 s | 171 s | 75 s |

## Availability, and what an operator must do

Each bug's page has its own cost. These are the ones that an operator will meet.

| Change | Bug |
|---|---|
| A replica that finds damage, another history or a later process of itself stays out, and says what to do. | 14 to 19, 235 |
| A notary is unready until nearly all the directory's notaries have answered it. | 27 |
| A notary with an empty data folder, which knows fewer than two others, is unready until 2 s after some other member has answered. | 628 |
| A lone replica waits after its clock leaps. | 92, 206 |
| A universal payment from a lone replica is not forwarded until the connector's link to that has cleared: up to a round trip, and longer in a flood. During a batch at 400 ms, such a hop took up to 1.2 s, against 0.4 s. | 800 |
| A connector that may have to claim sends a lone replica about 64 KiB in each round trip. That is fewer than 32 requests only if they average over 2 KiB, as escrows with long routes can. | 852 |
| A wallet whose clock is over a minute ahead has its orders refused. | 39 |
| A standby links to every ledger. A connector that has lost both its file and its disk must be reachable by its ledgers. | 260, 363 |
| If one replica is down or empty and all the others pause for 2 s, the ledger waits. | 286, 433 |
| A disk's last 1.5 GiB are not used for new work. | 350 |
| Wallets that restart on a starved machine pay about a third as much of a burst, and call the rest `busy`. | 109 |
| A restore has one more step, and cursors then jump far ahead. | 398 |
| A wallet needs `private_wallets` to reach other wallets at private addresses. | 83 |
| A change of a wallet's token ends its Open Payments grants. | 245 |
| A bill at a wallet of the earlier release cannot be quoted for. | 7 |
| A vouch makes a ledger's cursors jump, and its connectors read it again, with no room on it meanwhile. | 530, 562 |
| After a stop of over a minute, a lone replica waits while a payee disputes its time, and for a minute if that payee is down. | 661 |
| After disks are lost, a replica from before the last release stops at the skip if a majority can read it. Until the skip, an election among mixed releases took up to 3.8 s. | 721, 724 |
| After a ledger has lost changes, a stream that had seen some repeats the last minute before them. If the lost history had a skip of its own, as when one backup is restored twice or a vouch came after the backup, it repeats all: with 40,000 payments, new outcomes then waited 5 to 21 s. | 667, 740 |
| A stream whose cursor is from the minute before a skip repeats up to that minute, once, unless the wallet's `seen.json` shows that nothing was lost there. That file has two new fields. With a wiped wallet and 20,000 payments, open streams got 80,018 events against 10, new outcomes took 2.6 s against 0.04 s, and a client that takes 100 events at each call caught up in 30 s against 0.14 s. | 662 |
| A stream that comes to a new skip while it tells the past waits 200 ms, and tells its open offers again. | 905 |
| For about an hour after its ledger skips, a wallet reads the receiver's ledger before an order with a deadline of its own, and usually proposes it twice. It locks nothing while that ledger is silent. | 791, 793 |
| That read is now 2 to 8 probes, and as many again for each earlier skip in the hour, but the order is proposed once. At a start, and in that hour after a failover, it waits for the wallet to catch up. The wallet has a new file, `skips.json`. | 794, 840 |
| In that hour, such an order is proposed again and again until its deadline while its wallet cannot reach the receiver's ledger. It sends one more set of probes if its own ledger has gone back with no skip. | 842, 843 |
| After seven skips in an hour, a burst of such orders takes about 2 to 5 times the wallet's CPU time of the last release, and a large one is refused in part. After one skip it takes a fifth more. | 794, 840, 846, 847 |
| After a restore or a setback, a replicated ledger may log an empty batch, and its wallet's stream is live one commit later. | 841 |
| A committee with f or fewer stores left waits for an operator, and does not begin its log again. | 620 |
| In a distant committee, a member that stalls once is passed over for a minute. | 291 |
| A universal order whose last ledger is silent ends some 3 s later, as `stalled`. | 520, 760 |
| If the last ledger answers only at the end of the wait after a refund, a connector that would not claim can go unnamed. | 812 |
| Just after a ledger's break, a connector that stalls is gone round up to 500 ms and four round trips later, and is not named, unless it has carried a payment since. | 810, 813 |
| A busy leader sends a few echoes a second. If nobody answers in time, a connector that stalls is avoided but not named. | 811 |
| A starved wallet may hold a small batch for 3.5 s, where it said `busy`. | 209 |
| Each act of an Open Payments grant takes one more read of the ledger, and each payment of a quote one more sync. | 640, 618 |
| Changing an Open Payments key takes a commit, and needs space on the ledger. Each key is read from there once after a start. | 770 |
| Completing a bill by hand takes a commit and a slot on the ledger, even for a stranger. An open bill's first use after a start takes a read. | 771 |
| After a wallet's restart, an offer to a bill waits for the refund of any older one that competes for its room. An acceptance can get 503 meanwhile. | 772 |
| Making a bill takes a commit and a slot on the ledger, even for a stranger. The ledger sees its client, amount and dates. | 773 |
| An Open Payments grant with consent, and a new key ID, each take one more commit and slot. Slots grow by the metadata that fits in them. An unknown token costs a read, and after a lost disk an account's grants wait until all their acts are read. | 821 |
| An Open Payments key from an earlier release takes a few more reads at each start. A grant that is far behind its ledger makes up to 64 reads at once. A key's ID must be UTF-8. | 890, 895, 896 |
| Offers that compete for a bill from before a wallet's start may be answered in either order. Up to 16 reads of the ledger are under way for each receiver's offers. | 870, 871 |
| Bills and webhooks that are behind read overlapping pages of history, so some escrows are read twice. They can fill the wallet's window of 8 pages, and customers' reads then wait for a turn. A wallet that is killed meanwhile can repeat more webhooks. | 875 |
| At SIGTERM a wallet waits only a second for its disk, and then ends as if it were killed. | 873 |
| Rotating or revoking a token without consent takes a commit, space on the ledger, and up to half a second's wait. An old disk can end all such tokens. | 822 |
| The wallet syncs once more for each new Open Payments key ID, and for each batch of ended tokens without consent. Its store has a new kind of entry. | 823 |
| A list of an account's key IDs grows to 2 KB, and the first use of its keys after a start reads up to 31 slots at once. | 824 |
| Each account with Open Payments keys or grants takes up to one more slot, and a few more reads in the background at each start. | 825 |
| Publishing the same Open Payments key again takes a commit and a slot. A key's changes have a new format, and the store a new kind of entry. | 826 |
| Each request with a token without consent takes a read of the ledger, and fails while that is down. | 827 |
| With only named accounts, Open Payments waits after a start for the search for the wallet's anchor. A disk from before the upgrade can lose its tokens without consent. | 892 |
| The search for the anchor reads up to 63 balances too many. One account's lost grants are read ahead one at a time: five long ones took 17.5 s in place of 8.7 s. | 915, 916 |
| Each start reads the ledger once for each bill that has not expired, in the background. | 893 |
| Each start reads the keys and grants of 16 accounts at once. | 900 |
| An Open Payments key is served without any line breaks that it came with. A list reads its grant once more, and holds a snapshot of the store while it waits for its turn. It fetches its client's keys twice, so a wallet serves 200 lists a second to distant clients in place of 400. It gets 401 if its token, key or signature ends meanwhile. | 940, 941, 943, 944, 976, 977 |
| A ledger leaves a voided slot whose note starts with 0xff out of its account's `History`. A replica of an earlier release still lists it. | 776 |
| A wallet writes on its ledger at each start, so an older `relay-lab bench` takes a new network for a used one. | 515 |
| While a node's key is disputed, a revocation of another's lists its last successor by the clocks. If they are wrong, or `--stolen` has backdated that replacement, the node is shut out until the operator deals with it. | 750, 755 |
| A connector keeps up to 130 MB for each ledger that pays it, and writes a file a second there. After a restore it reads each of those payments from the ledger, for up to 100 s or more. | 709 |
| A connector keeps its latest 4,096 payouts on each ledger in memory, and up to twice as many after setbacks: by estimate 1 to 3 MB. After a setback it reads each from that ledger, and logs a lost one only after its deadline. | 792, 833 |
| A connector keeps up to 4,096 payouts on each ledger for which it was not paid, by estimate under 1 MB, and reads each again after a setback. | 836 |
| A connector's margin includes what it owes for payouts that a restore has lost. Those share the 4,096 places above. | 837 |
| After a setback a connector asks that ledger, one at a time, about each escrow that it has written off there. One that has come back is written to its takings again. | 906, 920 |
| A payout that is on its way at a change of leader takes one more place among a connector's latest payouts. | 886 |
| A universal payout that is refunded early takes a place among a connector's latest payouts, so many declines shorten its memory of the others. | 838 |
| A notary that has fallen far behind in a busy log may prevote nil for large blocks just after it has caught up. | 951 |
| A notary that has used up its share of another's answers is sent one block fewer in the last of them. | 952 |
| After a pause of its source, a replica's copy takes one more round trip, or more if the source is also slow. A `Fetch` has a field for the size of its answer, which an earlier release ignores. | 935 |
| On a slow line with large entries, a replica's copy can run out of time for a part more often: 47 s for 38 in the worst of 60 simulated copies. | 971 |
| While a notary is finding false signatures of a wallet's, that wallet's new payments wait there for up to 1.3 s, or for their deadlines. | 960 |
| A wallet that forges may get two jobs of checks a second from a notary in place of one. | 974 |
| For 30 s after a wallet meets a connector that stays silent, or for as long as it reaches under half of the other wallets, it says `unavailable` where it would have said `no_route`. | 983 |

## Formats

Data folders of ccfae1d are still read, and nodes can be upgraded one at a time. Messages have only gained fields at their ends. The new ones are `Shortage`, the directory's `PageSent` and `PageHeard` (470), and the notaries' `Call` and `Reply` (410).
A ledger keeps a row of its skips, where earlier releases do not look, and `Changes` and a snapshot's chunks each have a field for it (667).
**Some upgrades cannot be undone.** Once all its replicas are upgraded, a ledger writes entries that earlier releases refuse by name (115). A wallet's folder is refused by them likewise (362).

A replica, a connector and a wallet each have new small files, and a notary has new tables and a file for each seat. A wallet keeps its customers' choices, and a record of each incoming payment, on its ledger. Webhooks' IDs have a new form (280).
