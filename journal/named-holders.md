# Holders are named, and not counted

**Problem.** A payment's nonce has a mark of its sender's holder, which was made of a count of the account's holders. For a pooled account the count was a guess, since a core gives a name to its next holder without a word to the wallet.
A restore that lost a closing made the wallet guess twice, before and after, and the guesses differed. Each rule for counting mended one history and broke another ([2778](bugs/2778-a-repeated-pooled-closing-counts-twice.md), then 3045 and 3105, each in 2 runs of 2 on real processes).

**Decision.** A closing takes a key, and the next holder's number is that key's digest. A closing with no key leaves the number with the bank's core, as a [mark](marks-in-the-core.md), and its repeat reads the number back. Nothing is inferred from an account's activity.

| History, with no key unless it says so | Count active holders, as before | Keys alone, and a second `--lost` does nothing | Keys, and the core as witness |
|---|---|---|---|
| Any closings with keys | There were none. | Right | Right |
| A closing made twice, lost, and repeated once (2778) | Right | The holder's own payments are in doubt. | Right |
| The lost closing of an idle holder (3045) | In doubt | Right | Right |
| One lost closing, repeated twice (3105) | In doubt | Right | Right |
| Two lost closings, each repeated once | In doubt | **The last holder is paid the returns of the one before.** | Right |

The middle column was reasoned, and not built. The last is `TestTwoLostClosingsGiveTheLastHolderItsOwnPaymentsAlone` and the tests of those three bugs.

**A wrong guess.** The plan was the middle column, which needs no witness. But its last two rows look the same to the wallet: one lost closing is repeated, and then another call comes. Scripts that follow the last release's guide have no keys, so that design would have traded a refusal for money paid to the wrong person.
The core is the one party that sees no restore, and its contract already has it remember IDs. So no core has to change.

**What each part gains.**

- The key makes a closing happen once. Its deed has a slot that is named by the account and the key, so a late repeat is answered `unchanged`, even when the account has a new holder. That holds for accounts on the ledger too.
- The witness makes closings with no key as good after a restore. It costs one call to the core at each, and on a restored ledger one more for each lost number and one to find the end.
- `holder_in_doubt` replaces two false answers to a return, "there is no such account" and "no such payment".
- The list of what was put back ends the silence of [2597](bugs/2597-a-lost-reopening.md). It only lists: to settle from such a list [moved money wrongly](settling-lost-postings.md).

**What stays.** An account on the ledger gets its next holder by a reopening, which the ledger records, so a count of those is exact. A closing with no key takes the number after the last, as it did, so rows and marks that exist keep their meaning. A key's digest is above 2^62, where no count or cursor reaches.
The core knows nothing of closings that the last release made. So each repeat of those counts, and the core is not told the count. At first a second repeat changed nothing, which paid the wrong holder ([3720](bugs/3720-two-lost-closings-of-the-last-release.md)).

| Other options | Why not |
|---|---|
| The client makes up a key, as it does for cash. | Nobody would have it after the restore, and every documented repeat would name another holder. |
| Require a key. | It breaks every script, and the witness makes that needless. |
| The witness alone. | A late repeat would still close a later holder's account. |
| Take the number from the marks of the payments that are put back. | They show who paid, and not whether an idle holder came after. |
