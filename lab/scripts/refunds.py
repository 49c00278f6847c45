#!/usr/bin/env python3
"""Print how long after their deadlines a run's escrows were seen to refund: refunds.py OUT"""

import gzip
import json
import sys
from pathlib import Path


def refunded(ledger, name):
    path = next(ledger.glob(name + ".jsonl*"))
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        return {e["id"]: e for e in (json.loads(line) for line in lines if '"refunded"' in line)}


late, payments = [], set()
for ledger in (Path(sys.argv[1]) / "history/ledgers").iterdir():
    shown = refunded(ledger, "shown")
    for key, escrow in refunded(ledger, "escrows").items():
        if (after := shown[key]["at"] - escrow["terms"]["deadline"]) > 0:
            late.append(after // 1000)
            payments.add(escrow["payment"])
late.sort()
print(f"{len(payments)} payments, {len(late)} escrows refunded after the deadline:"
      f" median {late[len(late) // 2]} ms, last {late[-1]} ms")
