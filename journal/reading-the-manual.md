# The manual, read by a newcomer

**Problem.** The pages were exact, and too compressed to read. Each fix had added a clause to a sentence whose words only its author knew. Commands, settings and limits were listed by hand, in several places or in none, and releases were named by commits.

**Decision.** A reader who had seen none of the code read each concept page, and explained it back in a few lines. Only the passages that it could not explain were rewritten, and each was then checked against the code's comments or constants. What can be looked up is [written from the code](../docs/reference/commands.md).
The reader was a model, and it also did the rewriting, so nobody has read the new passages cold.

| Page | Explained back as | Could not explain |
|---|---|---|
| Architecture | A payment is a chain of escrows. One verdict settles them all, or claims run backwards within gaps. A connector is safe by equal terms, or by its gap. | What a beat is, and who acts on it. "`prices` and `claims` are what they say." |
| Protocol | Canonical hashes, identities and grants, slots, letters, certificates, each role's duties, and reconciling. | "Only a starved one waits for two." How an `Echo` adds up. The fields of `Room`, in one paragraph. Gathered votes, which came before plain ones. Spares. Why a waiver concerns a key's time. |
| Ledger | Raft, in which every start is suspect. Signed heads catch a ledger that has gone back. Claims have time reserved. | The beat: "of which up to eight need not wait", and a "they" three sentences from its noun. "Only in a member's first word." |
| Notary | The first side to have f+1 observations wins. All n votes are a seal at once. Closings prove old verdicts. | Why there are deputies. "Four kinds of trust." "Rations the questions that bring nothing." Most of winding up. |
| Wallet | Its state is on its ledger. A key fills a slot once. Credits limit what is under way. | The table of targets, which used *usual time*, *surge* and *full* undefined. The *scout*. "It seldom asks once a thousand in a row have not." |
| Liquidity | A corridor may hold a share of the money that is still free, and the share goes by reputation. | Who a *party* is, and what earns it a record. "Would pay the difference to save two of its ledger's beats." |
| Promises | Sixteen promises, under three assumptions. | Promise 7's "only way without a word from its operator". Promise 11's "bears it". |
| Threats | Trust your own ledger and wallet, and all but f notaries. | "With the rows, a wallet's gives the keys that it replaced." |

The mechanisms were all clear, and nearly every failure was in the latest work: the beat, credits and gathered votes. Three faults recurred.

- **One word had several meanings.** A *line* was a queue, a network link and a line of credit, and a wallet had both *credits* and lines of credit. The wallet's page now says *queue*, and the connector's tells the two credits apart.
- **A rule came without its reason,** so there was nothing to hang it on. One clause of *why* usually did more than a longer *what*.
- **Several rules shared a sentence.** They are now lists and tables.

## What was wrong, and not only hard

- The wallet's data folder was "only a cache", though a restore may need the signatures in it.
- No concept page said that a late universal payment's origin may claim the earlier hops together.
- The table of secrets lacked an object store's key, a gateway's files and the desk's token. `[bank]` was missing from the settings that need a restart.
- Nothing said how settlement differs from a hub's.

A script also looked up in the code every command, flag and one-word name that the manual quotes. None was stale. Nothing on the page of plans has been built.

## The reference

| Page | Its source | Why not another |
|---|---|---|
| Commands | The program's own tree of commands | |
| Settings | The tags on the structs that are read. A setting with no meaning fails the test, and 52 had none. | Go's comments give reasons and history, and not meanings. The tag `comment` is written into every file, once for each pair, so the missing meanings went into a second tag, `help`. |
| Limits | A list of constants, whose values the type checker works out | To import them would reach only public ones, and a rename would break the build of `lab/`. To list every `Max…` would bury the 44 that a user can meet. |
| Refusals | The OpenAPI document, which a test already holds to the source | Many constants have no comment, and the wallet's messages are halves of sentences. |

The list of limits is chosen by hand, so a new limit does not appear by itself. Limits that follow the load stay on the concept pages.

## Installing

An archive now has `docs/`, `deploy/` and each file that the manual links to. The journal's own links may lead nowhere there, since all of it would add 6.6 MB.
Installed from a `file://` clone that was then deleted, the demo ended in 12.9 s, on one core. A test runs the demo from an archive and from such an install. `go install` by the module's name cannot work while that is `example.com/relay`.

One check of reproducibility failed, because the tree was edited between its two builds. Run it on a tree that is left alone.
