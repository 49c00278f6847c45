#!/bin/sh
# Runs peak.py with its nodes short of CPU: check/starve.sh LOOPS [peak.py's arguments]. Run it under taskset, to choose the cores.
# The nodes share them with so many busy loops, each as important as a notary. The checker comes first, so that its record is sound.
loops=$1 bin=$(mktemp -d) pids=
shift
trap '[ -z "$pids" ] || kill $pids; rm -r "$bin"' EXIT
trap 'exit 1' INT TERM

# peak.py starts each node through chrt. This one takes back the checker's priority.
printf '#!/bin/sh\nexec nice -n 15 %s "$@"\n' "$(command -v chrt)" >"$bin/chrt"
chmod +x "$bin/chrt"
for _ in $(seq "$loops"); do
	sh -c 'while :; do :; done' &
	pids="$pids $!"
done
PATH=$bin:$PATH nice -n -15 "$(dirname "$0")/peak.py" "$@"
