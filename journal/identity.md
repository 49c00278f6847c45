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

## Which entries a node takes, and how they spread

Numbers marked † are our nodes' policy.

An entry is **well formed** if all of these hold:

- A wallet's name is `LEDGER/wallet`. A client's may end in `/standby` or `/monitor`. No other firm's name has a slash.
- A ledger's nodes are named `LEDGER/X`, where X is none of those three words. `LEDGER/operator` is its operator, and the rest are its replicas. The feature `spare LEDGER/X` or `follower LEDGER/X` says that one is no voter. Callers greet them all, since any may lead. Any other firm has one node, of its own name. A wallet or a connector may list a standby after it, as `NAME/2`, with an address and no key.
- A ledger has abilities, with a scale of at most 18 and bounds of at most a day. No other firm has any.
- Each grant has the entry's identity and name, and an Ed25519 key. A wallet, connector or notary has a key for each use that has no end and is not revoked. No node's key is revoked.
- It has at most 16 nodes, 32 grants, 64 revocations and 32 features. No address, URL or feature is over 256 bytes. Each enum has a value that the protocol defines.

A wallet counts only if it and its ledger name each other's identity as `partner`. A node takes admissions and entries from anyone, and checks in this order:

| If | Then |
|---|---|
| an admission comes from a peer, and the node has one for that name and identity | Ignore it, unless it undoes an expulsion and has a higher serial. |
| an admission's signature is false | `bad_signature` |
| its name is already bound to another identity, by an earlier admission or by the node's configuration | `name_taken`, and an error in the log |
| an entry's name and identity have no admission | `not_authorized` |
| an entry is well formed and genuine, is not taken by the rules below, and revokes a key that the held one lists or grants | Keep it as a *rival*, and pass it on. Go by the revocations of both, and by their successors, until an entry follows both. A firm has three rivals at most, and none that would leave a node with no key. |
| the serial is no higher than the one that it holds | Ignore it. But an admission by the present keeper overrules an earlier keeper's, whatever their serials. |
| an entry is not well formed, or changes its role, its partner, or its ledger's asset or scale, or drops its ledger's operator or last voter, or lists or grants a key that the held one revokes and it does not | `malformed`. If such a change is in the operator's file, the node warns, keeps the earlier entry and takes the rest. |
| an entry's signature is false, or that of one of its grants for signing | `bad_signature` |
| otherwise | Keep it on disk, and pass it on. |

So the keeper can admit and expel, but cannot speak for a firm or roll its entry back. **An expulsion does not spread:** a node takes it only from its own operator's file. Otherwise the keeper could cut
a connector off from a ledger between its paying out and its claiming.

**Spreading.** When a node first hears from a peer on a link, it sends `Compare` with its digest alone. A peer whose digest differs answers with its lists, and is sent the firms that it lacks or whose marks differ, in pages of 64. It gets as many pages as its allowance pays for, and the pages take turns at being first.
The first time on a link it is also sent the rest, within 9 s, from a second allowance. That pays for the largest directory, and fills again in three minutes. What has changed since its last link but one began goes first, and is free.
Links that end can use all of that up. So a peer that lacks more than it is sent at once also gets a *sweep*: the firms that it lacks, in the order in which they changed, from the last page that it has confirmed on any link.
`PageSent` follows each page, and the peer confirms it with `PageHeard`. Each confirmation pays for two more pages, of which at most eight† are outstanding.
A process that has confirmed none says so before each list, and its sweep begins afresh: five† times at once, and then once in three minutes† ([583](bugs/583-confirmed-and-forgotten.md)).
A node that takes something sends the news and its new digest to every peer. Every 10 s it sends its lists to any peer that still differs. Peers that agree are silent.
The digest does not cover admissions. So a node also sends a new peer the expulsions that it holds, and is answered with any readmissions. One that takes a readmission sends it to every peer.
A node whose firm's serial is above 1 carries its latest entry in its TLS certificate, in protobuf, as the extension 2.999.2. So a peer that has not heard of its new key learns of it in the handshake. The entry counts only if it lists the certificate's key.

A node takes five† entries of one firm at once, and then one every 10 s†. Of those that come sooner it keeps the latest, which gets the firm's next turn. Anyone can use up those turns
by replaying old entries, so there are two ways past them. A node takes the first entry of a firm that each peer brings in an hour†. From handshakes it takes 16† of a firm's entries, and then one a second†.

A revocation is therefore in force after one message's delay for each step of honest links between a node and the firm,
or at worst 20 s for each step if the firm has used up that allowance. A node that is cut off from every honest peer does not learn of it.
In a directory of 2,000† nodes or more, a node passes news on at once, but acts on it only when it has rebuilt its directory in the background. It rests between rebuilds for ten times as long as the last took, and 5 s† at most.
