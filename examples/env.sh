# Source this while "relay demo" runs. It sets what two of the demo's customers
# would be given by their providers: their wallet's URL, and a token of their own.
net=${RELAY_NET:-relay-net}
wallet_of() { jq -r --arg name "$1/wallet" '.entries[].nodes[] | select(.name == $name).api' "$net/directory.json"; }
token_of() {
  curl -fsS -H "Authorization: Bearer $(cat "$net/nodes/$1.wallet/token")" "$(wallet_of "$1")/v1/accounts/$1:$2/token" | jq -r .
}
export SENDER=kenya:1 SENDER_WALLET="$(wallet_of kenya)" SENDER_TOKEN="$(token_of kenya 1)"
export RECEIVER=japan:2 RECEIVER_WALLET="$(wallet_of japan)" RECEIVER_TOKEN="$(token_of japan 2)"
