# What an earlier release left, and three sites

**Problem.** Five open bugs had one shape. An earlier release left something that could be sound or spoilt, nothing on the disk said which, and the code guessed "sound". Each page argued that no guess could be right, and stopped there.

**Decision.** What an earlier release left is unproven until it is checked, or the operator vouches for it. Until then the answer is `unavailable` or `archived`, and the log and the status say what ends that. A healthy ledger checks itself.

| Bug | What was guessed | The check | Otherwise |
|---|---|---|---|
| [2945](bugs/2945-keys-that-no-disk-has.md) | No old key is lost. | Read the first volumes. | `relay ledger waive --old-keys` |
| [2950](bugs/2950-trials-archive-taken-over-before-the-upgrade.md) | A nameless volume is ours. | The store follows from its digest, or a peer has proven it. | `relay archive adopt --vouch` |
| [3240](bugs/3240-old-volume-in-a-widened-window.md) | An old volume has nothing that a restore gave up. | The restore records where its backup was committed. For an earlier release's restore, the chain of digests. | The same |
| [2761](bugs/2761-an-earlier-release-left-no-trace.md) | Every lost order left a mark. | The backup is in format 4.3. | `relay ledger waive --unknown-keys` |
| [2980](bugs/2980-an-old-forgery-in-the-lost-window.md) | A payment under a stolen key had a payment's ID. | Ask the bank's core which ID it has. | An endpoint is given both IDs. |

We upgraded three replicas from 4ac16274 on real processes, with 19 or 20 nameless volumes each, once for each row:

| The archives | A new key with no time, just after the start | What it took |
|---|---|---|
| Whole | Paid, in 73 ms | Nothing |
| Three volumes moved away from the middle of each | `unavailable` | One `adopt --vouch`. The other two replicas followed within 8 s. |
| The first volume gone from each | `unavailable` | One `waive --old-keys` |

An archive of real size was not measured. The first start reads each seal about twice, and syncs a small file for each nameless volume.

## Proving a volume

**The proof was there all along.** The page of 2950 said that replicas would have to compare their volumes' records, by a new message, and the plan was a command that did so. But each segment's digest covers all the history before it, and the store knows the digest that it began from.
So the store proves the last volume, and that proves the one before. A trial's volume is on no such chain. That needs no peer, no command and no reading of records, so a lone replica upgrades by itself too.

A replica that was ever filled from a peer has a hole in its chain, and volumes of that peer's. A peer offers only what it has proven, and a name has 32 bits of the digest, so an offer of the same name is taken as proof with no copying. Replicas trust each other already.

| Option | Why not |
|---|---|
| Compare records with a peer's | It reads both archives whole. It does nothing for a lone replica, and two replicas that share a trial's volumes would agree. |
| Seal the volumes again, with a name | What is signed must never change, and copies on tape would keep the old seal. |
| Keep the proof in the volume's folder | It would travel with the volume, but a volume never changes, and a copy from before the upgrade would lack it. The proofs are in `.adopted`, beside the volumes. |
| Follow the chain at each read | An operator may move any volume away, which would then hide all before it. |

The rule replaced four guesses: a volume's date against the ledger's founding, the file `inherited`, the setting aside of nameless volumes, and the test of whether a window was widened. The packages `archive` and `segment` still grew, by about 260 lines.

**A wrong first design.** An offer at first proved only that a volume was of this history. By reading, a new replica of a ledger that an earlier release had restored would then fetch one volume for ever: it is believed only once a later one follows from it, and the lender always offers the earliest that is lacking. So an offer now says in which era the lender has proven it.

## Telling that a release has run

The plan for 2761 was to ask whether the backup predates the wallet's marks. But the ledger cannot read the wallet's rows, and that would cover only one of the bug's three cases, since the sender's wallet may be another firm's.
No earlier release can link to this one. So a backup in format 4.3 shows that every node which made a lost payment was of this release, and one test covers all three.

That test is coarser than it need be: the last release left marks too, but its format does not show that every wallet had been upgraded. So a bank's ledger that is restored from that release's backup needs one more command. Other ledgers need it only if they waive a connector.

For 2980 the plan was to post a doubtful payment to the pool, and credit no customer. That would leave honest customers uncredited, and the core's mirror too high by each forgery. The core can simply be asked, as it already is for marks.

## No final answer on one clock

[3402](bugs/3402-slow-leader-clock-refuses-orders.md) was a check that read the leader's clock. We read every other use of a replica's own, and found one more that decides anything for good: the end of a lost window, [3540](bugs/3540-slow-clock-ends-the-lost-window-early.md).
A restore is offline, so the first leader puts that right. It cannot tell a slow clock from a late start, and prolongs the window for either.

## Three sites, and no witness

**Problem.** Twenty of 31 open bugs of classes A and B needed a ledger that had gone back, which takes the loss of a majority of its voters' disks. The guide asked only for "separate machines", so one fire could do that.

**Decision.** Prevent the restore. Three voters at three sites lose nothing with a site, so they are the documented default. The entry names each replica's site, and an alert fires when one site has a majority. That ends no bug, but a forced restore now takes two destroyed sites.

| Option | Why, or why not |
|---|---|
| Voters at three sites | It needs no new mechanism. Each commit costs a round trip to the nearest other site, which was not measured here. |
| A follower at another site | It is asynchronous, so the lost window is short but never empty. It stays, for the loss of two sites. |
| Outside witnesses that sync each head | A second layer of replication on every commit, which fails in the same way as the first. |
| Refuse to start with a majority at one site | A site is only the operator's word, and trials and existing ledgers would stop. |

A site is one of an entry's free-form features, as a replica's duty is, so no signed structure changed. A replica with none counts as being at its host, so an existing ledger on one machine gets the alert unasked. One on three machines in one room does not, until its operator says so.

What is left is [2412](bugs/2412-a-ledger-that-went-back-serves-on.md), an open bug by which a key can pay twice with no word from an operator.
