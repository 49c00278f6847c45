#!/usr/bin/env bash
# Plays a workload for 70 s. Meanwhile it backs up a replica of L00 twice, adds an empty follower, and restarts that.
# It prints when each of those ran, and each second's p99 in ms.
#
#   lab/scripts/upkeep.sh FOLDER_OF_PROGRAMS WORKLOAD RATE SEED OUT
set -euo pipefail
relay=$(realpath "$1")/relay
mkdir -p "$5" && cd "$5"
"$relay-lab" bench "$2" --rate "$3" --seed "$4" --seconds 70 --out . >bench.log 2>&1 &
bench=$!
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
until grep -qs Playing bench.log; do kill -0 $bench; sleep 0.1; done
zero=$EPOCHREALTIME
cd network

now() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $zero }"; }
at() {
  sleep "$(awk "BEGIN { wait = $1 - $(now); print (wait > 0 ? wait : 0) }")"
  local began
  began=$(now)
  $2
  echo "$2 from $began s to $(now) s"
}
backup() { "$relay" ledger backup nodes/L00.1/node.toml ../backup | grep -o 'Copied.*'; }
start() {
  "$relay" ledger nodes/L00.9/node.toml 2>>../follower.log &
  follower=$!
  "$relay" admin wait nodes/L00.9/node.toml >/dev/null
}
copy() {
  "$relay" keygen ledger L00/9 --follower --address "127.0.0.1:${PORT:-9411}" --folder nodes/L00.9 --config nodes/L00.1/node.toml >/dev/null 2>&1
  "$relay" directory add identities/L00.json >/dev/null
  start
}
restart() { kill "$follower"; wait "$follower"; start; }

at 12 backup
at 24 backup
at 38 copy
at 58 restart
wait $bench || true
grep -E '^(PASSED|FAILED|That took)' ../bench.log
python3 -c 'import json; print([round(s.get("p99_ms") or 0) for s in json.load(open("../report.json"))["series"]])'
