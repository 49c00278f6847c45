# 2482. An empty argument is taken for none, so `relay pay --key ""` pays at each run

- State: fixed
- Class: A
- Takes: a script with an unset variable
- Found by: an independent trial
- Tests: `TestAnEmptyArgumentIsAMistake`

**How it showed.** `--key ""` made a new key each time, and `relay accept ACCOUNT ""` accepted the one open offer. By reading, an empty amount made a return of everything, and an empty `--name` checked nobody.

**Cause.** The commands use the empty string for "not given".

**The fix.** Before any command runs, an empty argument or flag is a mistake in usage. Only a memo, a reason and a reference may be empty.

**Cost.** A script that passes an empty flag on purpose must leave it out.
