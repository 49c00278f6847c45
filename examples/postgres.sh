# shellcheck shell=bash
# The examples that need a PostgreSQL server source this. It starts one, and makes the folder $scratch. Both go when the script ends, with all its jobs.

for bin in /usr/lib/postgresql/*/bin; do PATH=$bin:$PATH; done # Debian keeps the server off the PATH.
if ! command -v initdb >/dev/null; then
  echo 'This needs a PostgreSQL server. Install one with "sudo apt-get install postgresql", or on macOS "brew install postgresql".' >&2
  exit 1
fi

scratch=$(mktemp -d)
PGHOST=$(mktemp -d /tmp/relay-bank.XXXXXX) # The server has only a socket, which is in here.
export PGHOST PGPORT=5432 PGUSER=bank PATH=$scratch:$PATH RELAY_NET=$scratch/net PSQL_PAGER=cat
server() { # It refuses to run as root.
  if [ "$(id -u)" = 0 ]; then (cd / && runuser -u nobody -- "$(command -v "$1")" "${@:2}"); else "$@"; fi
}
finish() {
  # shellcheck disable=SC2046
  kill $(jobs -p) 2>/dev/null || true
  wait
  server pg_ctl stop -D "$PGHOST/data" -s -m immediate || true
  rm -rf "$scratch" "$PGHOST"
}
trap finish EXIT
show() { printf '\n$ %s\n' "$*"; "$@"; }
await() {
  for _ in $(seq 1800); do "$@" && return; sleep 0.1; done
  echo "gave up waiting for: $*" >&2
  tail "$scratch"/*.log >&2
  exit 1
}

[ "$(id -u)" != 0 ] || chown nobody "$PGHOST"
server initdb -D "$PGHOST/data" -U bank -A trust -E UTF8 --no-locale --no-sync >/dev/null
server pg_ctl start -D "$PGHOST/data" -s -l "$PGHOST/log" -o "-h '' -k $PGHOST"
