# Secrets, amounts and names: refusing by default

**Problem.** A trial from the guides found five faults at the edges, each under default settings. `init --host` had wallets take permanent
tokens over plain HTTP on every interface, and `relay check` passed that. A reload said "reloaded" and kept the old token. `5.000 JPY` paid five yen.
`relay verify` said only "Valid" beside a directory that showed the key as stolen. `amina` and `Amina` could both be opened.

**Decision.** Each is now refused by name, or does what was meant. The question each time was where to refuse, since a node that will not start costs money too.

| Fault | A start | A reload | `relay check` |
|---|---|---|---|
| Plain HTTP beyond loopback, without `plain_http` | refuses | refuses | refuses |
| A token or TLS key that every user can read | refuses | refuses | refuses |
| A node key or webhook secret that every user can read | warns | goes on | refuses |
| An expired certificate | warns | refuses it if it is new | refuses |

The first draft refused all four at a start. But the earlier guide made the webhook secret with a plain `>`, so everybody who had followed it would have had a wallet that did not
come back from the upgrade. And a wallet with an expired certificate leaks nothing, while one that stays down leaves its customers' incoming payments to lapse.
A reload goes on beside a certificate that has lapsed in use, because the reload may carry a revocation.

## Certificates for `init --host`

The options were to leave the API on loopback, which makes the commands useless from any other machine; a small authority, whose key must then be kept or thrown away;
and a self-signed certificate for each wallet, with all of them in one file. We chose the last. There is no further key, and a stolen one passes only for its own host.

## A new token at a reload

A certificate is swapped under the listener, since renewals are routine. A provider's token is not: every customer's token, every open stream and the sealing of Open Payments' tokens derive from it.
Swapping it live would need each of those to notice. So the node begins again inside its process, which is always safe, and took 2 ms on a network of one ledger.
The admin token has a different trouble: `relay admin reload` reads the new one from the file, so the node would refuse the very call that should tell it. It therefore reads that file again before it refuses anybody.

## Amounts

One separator before exactly three digits reads two ways. `5.000` is always refused, with both readings. `5,000` is how the commands print five thousand and the guides write it, so it passes
unless the asset has three decimals or more, where it could as well be five. The price is that `1.234` in such an asset must be written `1.2340`. Reading the locale from the environment was rejected: the same script would pay different amounts on different machines.

## Names

Folding case everywhere would have merged twins that are already stored, and changed the IDs of their escrows. So names stay exact, and a new one is refused if it is like an old one.
One skeleton for both case and shape made `alia` a twin of `aila`, since `i` goes to `I`, and `I` to `l`. There are therefore two: how a name is typed, and how it looks.
The ledger decides this as it applies the command, so two opens in one entry cannot both pass. A log that an earlier release wrote must replay as it did, so the old command's number now means
"open it all the same", which is also the operator's way round, and the careful command has a new number. That needed no migration.
