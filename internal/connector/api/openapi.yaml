openapi: 3.1.0
info:
  title: relay connector's desk
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    A connector's admin endpoint serves this. Amounts are integers in the smallest unit of the ledger concerned.
    Of the errors, only `unavailable` is worth repeating, and after it a call that moves money may have done so: repeat it with the same key.
    After `too_old` the ledger cannot say whether the key has moved money: look in the trades before you use a new one.
servers: [{url: .., description: The node that serves this document.}]
security: [{token: []}]
paths:
  /v1/admission:
    get:
      operationId: getAdmission
      summary: Say what the node waits for in joining the network.
      description: The admin endpoint of a node in any role serves this, and takes only its admin token.
      responses:
        "200": {description: How far it has come., content: {application/json: {schema: {$ref: "#/components/schemas/Admission"}}}}
        "401": {description: That is not the admin token., content: {text/plain: {schema: {type: string}}}}
        "503": {description: The node is still starting., content: {text/plain: {schema: {type: string}}}}
  /v1/prices:
    get:
      operationId: getPrices
      summary: List the prices that are offered now.
      responses:
        "200": {description: The prices., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Price"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: feed
      summary: Set the prices of some fed pairs for a time, all or none.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}}
      responses:
        "200": {description: All the prices that are then offered., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Price"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transfers:
    post:
      operationId: transfer
      summary: Move money from the connector's account to another on the same ledger.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}}
      responses:
        "200": {description: It has moved., content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/treasury:
    get:
      operationId: getPositions
      summary: See how much each account has, and how long that will last.
      responses:
        "200": {description: One for each ledger., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Position"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/treasury/{ledger}/payments:
    get:
      operationId: getPayments
      summary: Read the history of the treasury account on a ledger, newest first.
      parameters:
        - {name: ledger, in: path, required: true, schema: {type: string}}
        - {name: before, in: query, schema: {type: integer}, description: "From the previous page."}
      responses:
        "200": {description: "A page of history, as in the wallet's API.", content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/quotes:
    post:
      operationId: quote
      summary: Price a payout.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Payout"}}}}
      responses:
        "200": {description: "A quote, as in the wallet's API.", content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments:
    post:
      operationId: pay
      summary: Make an ordinary payment of the connector's own money, through other connectors.
      description: |
        The answer comes when the payment has ended, or as pending after a minute. Payouts from one ledger take turns.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Payout"}}}}
      responses:
        "200": {description: "A payment, as in the wallet's API. Only its state says whether it was made.", content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/wallets:
    get:
      operationId: getWallets
      summary: Read the list of wallets whose payments the connector carries.
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setWallets
      summary: Replace that list on this node.
      description: |
        The node writes wallets.json beside its node.toml, and reloads. Send it to both nodes if there is a standby.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trades.csv:
    get:
      operationId: getTrades
      summary: Get every trade and transfer of some days, newest first.
      parameters:
        - {name: first, in: query, schema: {type: string}, description: "The first day, in UTC. Today if absent."}
        - {name: last, in: query, schema: {type: string}, description: "The last day. Today if absent."}
      responses:
        "200": {description: "The columns are time, kind, id, from, payer, received, received_asset, to, payee, paid, paid_asset, unpaid, unpaid_asset and reference.", content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/profit:
    get:
      operationId: getProfit
      summary: Read the profit by pair and day.
      parameters:
        - {name: first, in: query, schema: {type: string}, description: "The first day, in UTC. Today if absent."}
        - {name: last, in: query, schema: {type: string}, description: "The last day. Today if absent."}
        - {name: rate, in: query, schema: {type: array, items: {type: string}}, description: "What payouts are worth, as in kenya/japan=87/1 or kenya/japan=0.87 KES per JPY."}
      responses:
        "200": {description: One for each pair and day with trades., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Profit"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/profit.csv:
    get:
      operationId: getProfitCSV
      summary: Get the same as CSV.
      parameters:
        - {name: first, in: query, schema: {type: string}, description: "The first day, in UTC. Today if absent."}
        - {name: last, in: query, schema: {type: string}, description: "The last day. Today if absent."}
        - {name: rate, in: query, schema: {type: array, items: {type: string}}, description: "What payouts are worth, as in kenya/japan=87/1 or kenya/japan=0.87 KES per JPY."}
      responses:
        "200": {description: The profit., content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The desk's token. The admin token can only read."}
  responses:
    Error:
      description: 400 malformed; 401 not_authorized; 404 not_found; 409 key_reused; 503 unavailable; 422 any other refusal, such as bad_price or one of a wallet's.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Admission:
      type: object
      required: [met]
      properties:
        met: {type: boolean, description: "Another firm's node has taken it for a member since it started."}
        waiting: {type: string, enum: [to be admitted, to reach another firm], description: "What for, if anything."}
        cause: {type: string, description: "Why, and what to do about it."}
        refused_by: {type: array, items: {type: string}, description: The peers that do not take it for a member.}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Price:
      type: object
      required: [from, to]
      properties:
        from: {type: string}
        to: {type: string}
        rate: {type: [array, "null"], items: {type: integer}, description: "To pay x on to, the connector asks ceil(x * rate[0] / rate[1]) + fee on from."}
        price: {type: string, description: "The same in whole units, such as 0.88 KES per JPY. A feed gives this or rate."}
        fee: {type: integer, description: "The pair's own if absent."}
        largest: {type: integer, minimum: 1, description: "The most that one payment may be on to."}
        expires: {type: string, format: date-time, description: "In an answer, if the price was fed."}
    Feed:
      type: object
      required: [prices, for_ms]
      properties:
        prices: {type: array, items: {$ref: "#/components/schemas/Price"}}
        for_ms: {type: integer, minimum: 1, maximum: 600000}
    Transfer:
      type: object
      required: [key, to, amount]
      properties:
        key: {type: string, description: "Money moves once for a key on one ledger. At most 128 bytes."}
        to: {type: string}
        amount: {type: integer}
        reference: {type: string, description: "Both sides see it. At most 256 bytes."}
    Position:
      type: object
      properties:
        ledger: {type: string}
        money: {type: string, description: "In digits, with what payments have locked."}
        floor: {type: string}
        hourly: {type: string, description: "What payments have lately taken out in an hour, less what they brought in."}
        hours: {type: [number, "null"], description: "How long the money above the floor will last. Null if the account is not draining."}
        low: {type: boolean, description: "That is less than the connector's cover."}
        frozen: {type: boolean, description: "By the ledger's operator."}
        treasury: {type: string, description: "The address at which anybody can pay the connector."}
        trouble: {type: string, description: "Why the money that is paid there does not come in."}
    Payout:
      type: object
      required: [from, to]
      properties:
        key: {type: string, description: "The connector pays at most once for a key from one ledger. A quote needs none."}
        from: {type: string, description: "A ledger on which it has a treasury account."}
        to: {type: string, description: "Any address. One with the connector's own name stands for its treasury account there."}
        amount: {type: integer, description: "Exactly what the receiver gets."}
        max_cost: {type: integer, description: "The most that the connector pays for that. Zero is refused. If absent, a hundredth more than its quote, and at most a tenth more than the amount is worth at its own price. With no such price it is required."}
        send: {type: integer, description: "In place of those two, exactly what the connector pays."}
        min_amount: {type: integer, description: "The least that the receiver may get for that. Zero is refused. If absent, a hundredth less than its quote."}
        mode: {enum: [atomic, universal, auto]}
        reference: {type: string, description: "The payment's memo."}
    List:
      type: object
      description: Give allow or refuse. With neither, all are served.
      properties:
        allow: {type: array, items: {type: string}, description: "The only ones that are served, such as kenya/wallet. If it is empty, none is."}
        refuse: {type: array, items: {type: string}}
    Profit:
      type: object
      properties:
        day: {type: string}
        from: {type: string}
        to: {type: string}
        trades: {type: integer}
        received: {type: string, description: "On from."}
        owed: {type: string, description: "On from, in escrows that are still held."}
        paid: {type: string, description: "On to."}
        profit: {type: [string, "null"], description: "On from. Null if no rate is known to value the payouts by."}
        estimated: {type: boolean, description: "Some trades have no record of their rate."}
