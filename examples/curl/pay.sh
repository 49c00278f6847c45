#!/bin/sh
# Quote, pay, wait for the outcome, and read the statement. Source ../env.sh first.
set -eu
api() {
  path=$1; shift
  curl --fail-with-body -sS -H "Authorization: Bearer $SENDER_TOKEN" "$SENDER_WALLET/v1$path" "$@"
}

order=$(jq -n '{sender: env.SENDER, receiver: env.RECEIVER, amount: 500, memo: "tea"}')
cost=$(api /quotes -d "$order" | jq -e .cost)

# One key pays at most once, so after a timeout it is safe to send the same order again.
key=tea-$(date +%s)-$$
api /payments -d "$(echo "$order" | jq --arg key "$key" ". + {key: \$key, max_cost: $cost}")" | jq -c '{state, mode, cost}'
api "/accounts/$SENDER/payments/$key?wait=true" | jq -ce '{state, mode, cost, failure}, .state == "paid"'

api "/accounts/$SENDER/statement" | grep "$key"
