# Identities, and keys that change

**Problem.** A member was its key. A wallet, connector or notary could never change it, so a theft was for good. The directory was an unsigned file, so its
keeper could list its own key as a ledger's replica, or publish false bounds.

**Decision.** A firm is an offline key that signs its own entry, and the keeper only admits and expels. Entries spread from node to node, and each node keeps them on disk.
[The protocol](../docs/protocol.md#identity) has the rules, and [the guide](../docs/guides/keys.md) the commands.

| `meridian`, 470 processes on 8 cores, 500,000 an hour for 20 s, seed 4127 | Ready after | CPU for each payment | Memory |
|---|---|---|---|
| Before entries were signed | 16.9 s; 15.6 s | 36.5 ms; 36.9 ms | 7,019 MB; 6,984 MB |
| Signed, and each node checks them all at its first start | 21.5 s; 21.4 s | 37.1 ms; 28.6 ms | 6,526 MB; 6,520 MB |
| **Signed, and `relay init` gives each node the checked copy** | 16.5 s; 19.8 s | 36.8 ms; 36.3 ms | 6,368 MB; 6,454 MB |

The first two rows are neighbouring commits, run by turns. The third is from a later tree, with other changes in it. We do not know why memory fell: a node holds about 0.9 MB for these 691 firms.
At this rate most CPU goes on waking, so the table cannot show a small cost for each payment. We did not measure the top rate. There, grants add about 150 bytes to the sender's note, and some 2.5 kB to a receipt's JSON with seven notaries.

## What was tested

- `TestAStolenKeyIsRefusedOnceItIsRevoked` steals the keys of both wallets, a connector, a notary and a replica in turn, on real processes, while eight customers pay in both modes. In five runs, every node
  refused each stolen key from the first look after the owner's reload. All 8,880 payments were paid, among them those that were locked before a revocation and accepted after it.
- The guides' test changes and revokes keys of each kind under load, and requires every payment to be paid.
- `relay-lab sim --keys` changes keys amid faults and cheats, and each node hears at its own moment. Seeds 70,001 to 73,000 broke no promise. It catches two planted bugs: a ledger that refuses a claim under a revoked key, and a receipt with the wrong grant.
  It does not simulate links' keys or the spreading, which have tests of their own in `internal/directory` and on real processes.

## Where we left the design

| The design had | We built | Why |
|---|---|---|
| One key for each use | One key at a time for links, signing and letters | They would lie in one file and be stolen together. The format still allows separate keys, and the simulator uses them. |
| Grants for link and operator keys | `Entry.nodes` grants them | Those grants never travel alone, and would add half again to the directory. |
| `Route.writer`, and X25519 keys | Neither | A letter's commitment already ties it to one pair of keys, so a reader can try the origin's few. |
| A whole charter in a receipt | The committee and its grants | Founders and renewers prove nothing about one verdict, and change at each renewal. |
| Every link compares every 10 s | Only peers that differ do | A link loses nothing without saying so, and idle links would wake their processes for nothing. |
| Expulsions spread | Only the operator's file expels | The keeper could cut a connector off between its paying out and its claiming. |
| Revocations add up | Only the latest entry counts | Only the identity can sign a later one. |
| A standby is a node of its connector's firm | It is a firm of its own | It must not be able to spend. |

We added three things. A node's link key signs its place in the entry, or a firm could list another's key and be taken for it. A node's certificate carries its entry, or a peer that slept
through a change of keys could never hear of it. And the sender's note keeps the receiver's grant, or a receiver could spoil old receipts by dropping that from its entry.

## Wrong guesses

- **That no money should be locked under a committee with a revoked key.** We built that, and then saw that a faulty notary could revoke its key, found nothing, and so stop atomic payments. A revoked key is now one of the
  f faults, and the committee serves until a successor runs. The price is that a thief and f other faulty members are too many, until then. The strict rule is removed by "notary, wallet: keep one member's revocation from ending a committee".
- **That changing a notary's key costs only that notary.** Each change takes a seat at every other member, for good. They now sit with only a few keys of one notary. Retiring committees will remove the need.
- **That a receiver should turn away an escrow that names its revoked key.** The guides' test then had atomic payments wait for their deadline, since the receiver ignored the withdrawal too. The money is already locked, so it now accepts.
  A sender also withdraws any attempt that a revocation has stopped, and tries again.
- **That checking signatures in batches would be quick enough.** The 1,732 signatures take a node's start from 32 to 88 ms. That is nothing for one node, and five seconds for 470 on eight cores. A node checks only what it has not seen.

## Left open

`relay keys change` needs the identity and the node's key file on one machine for a moment. `relay verify` knows of no revocations. Nothing reads a ledger's abilities beyond its bounds.
The keeper can admit any number of firms of its own, and nodes take them without asking their operators.
