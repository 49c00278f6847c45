#!/bin/bash
# Profile every node of a running network at once: profile.sh NETWORK SECONDS FOLDER
# With "heap" for SECONDS it profiles their memory, if they were started with GODEBUG=memprofilerate=524288.
# Then, for instance: go tool pprof -top FOLDER/N*
mkdir -p "$3"
[ "$2" = heap ] && profile="heap?gc=1" || profile="profile?seconds=$2"
find "$1/nodes" -name admin-token -not -path '*standby*' | while read -r token; do
  node=$(dirname "$token")
  address=$(sed -n '/^\[admin\]/,$ s/.*listen = .\(.*\).$/\1/p' "$node"/*.toml | head -1)
  echo "url = \"http://$address/debug/pprof/$profile\""
  echo "header = \"Authorization: Bearer $(cat "$token")\""
  echo "output = \"$3/$(basename "$node")\""
  echo next
done | sed '$d' > "$3/.requests"
curl --no-progress-meter --parallel --parallel-immediate --parallel-max 300 --config "$3/.requests"
