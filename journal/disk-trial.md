# A trial of the ledger's disk

**The question.** Can [segments](segments.md), the new checkpoints and log, backups or the conversion from format 3 lose data, or give a wrong answer? The tester wrote none of them, and had half an hour.

**They could, in four ways, which are fixed.** None took a crash. Each was where the code trusted something that its own tests had made.

| Bug | What went wrong | State |
|---|---|---|
| [1560](bugs/1560-old-open-does-not-decode.md) | An old log with an `Open` could not be converted, and then neither release opened the folder. | fixed |
| [1561](bugs/1561-upgrade-loses-lookalike.md) | The conversion lost a lookalike account, and its confirmed payments. | fixed |
| [1562](bugs/1562-peers-file-hides-slots.md) | A peer's index or segment made filled slots seem empty. | fixed |
| [1563](bugs/1563-damaged-copy-replaces-backup.md) | A damaged copy replaced a sound backup. | fixed |
| [1564](bugs/1564-chosen-name-reads-a-history.md) | A chosen name made one page read a busy account's whole history. | fixed |
| [1565](bugs/1565-backup-keeps-rotten-file.md) | A backup keeps a file that has rotted in it. | open |
| [1566](bugs/1566-two-names-with-one-key.md) | Two chosen names can still do as 1564 did, to their owner's own history. | open |

## What held

These were real processes, on `corridor` and four shared cores. The new build's runs under load had segments of 48 KB, so that replicas were always closing and merging them.

| Trial | Result |
|---|---|
| 701b10d5 fills a network, with escrows held, and is killed. The wallets' answers and receipts are compared. | All 192 checks passed, once 1560 was fixed. |
| The same from ccfae1d, stopped in order | 182 passed. The other ten are of Open Payments, where the check skips the changelog's steps: `private_wallets`, and confirming grants and keys. |
| Each release is killed under load. The new one is started and killed 15 times on each of the nine folders, after 30 ms to 3 s. | Every escrow, with its certificate, was as 701b10d5's code read it. Where replicas went on, they had only caught up, or refunded escrows. |
| `amnesia`, seed 15601, 300 s, with nine snapshots installed | No breach, and all nine histories verified. The run **failed** one mark: 94.2% within a second, of 95%. Tests were running on its cores, and we did not repeat it. |
| `amnesia`, seed 15604, 100 s, on tmpfs | It passed. |
| Ten power cuts of all nine replicas in 80 s, with a checkpoint every 128 KB of log | No breach, 85 files torn, 17 snapshots installed, and no disk set aside. All nine histories verified. |
| Under load, one replica is given a peer's indexes, one has its closed files zeroed, and one loses two segments. Each is then restarted twice. | No breach. Each named the file, set its data aside and copied afresh. None stopped before its first restart, though two logged the damage. |
| 69 backups under load, each after one that was killed at 0.1 to 0.5 s unless it had ended | All succeeded. The last of each ledger was restored, and each of its settled escrows was as in the final history. |
| A backup of a restored replica into the same folder, and a second restore | The same escrows and balances. A replica of the earlier era was refused. |

## What was not tried

- A disk that is really full. `TestNoWriteThatFailsIsOverlooked` fails each write of the segments in turn, on a simulated one.
- `retention` on real processes, since its least is a day. By reading, no command uses what it sheds.
- The fixes of bugs 1303 and 1200. We read part of each, and found nothing.
- We did not measure what SHA-256 for accounts' keys costs. It is two or three short hashes a record.

**The lesson.** An old log is applied under today's rules. Any new refusal of an old command must be undone in `internal/migrate`, and be tested with bytes that the release wrote.
