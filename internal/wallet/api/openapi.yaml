openapi: 3.1.0
info:
  title: relay wallet
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Sends and receives payments for one provider's customers. Amounts are integers in the
    smallest unit of the ledger concerned. Every call is safe to repeat, but a token's secret is given only once. A field or a query
    parameter that a call does not take, or that comes twice, is refused as `malformed`.

    Every amount and cursor is below 2^53, so JavaScript reads it exactly. Only an account's
    balance can be larger, and that is also given as a string.

    After the error `unavailable`, or none, the call may have taken effect. Any other error means that it
    changed nothing but perhaps the audit log. No error says what became of an
    earlier call with the same key: only a payment's `state` does. After the error `busy`,
    `unavailable` or `disk_full`, send the same order again. A payment's `failure` is final,
    whatever its code, and another try needs a new key.

    No key pays twice, unless an operator waives unknown keys after a restore.
    A ledger keeps a day or more at hand, and answers for what is older
    from its archive. If that part of the archive is out of reach, the error is `archived`. An order
    whose key is a UUIDv7 from before then gets its first answer, or else the error `too_old`.
    Neither error says that the order was not paid.

    A customer's token is paced: its calls wait once it asks for more than some 900 orders, 300
    quotes or 10 pages of history a second. It may have 64 calls and streams open, and the provider 1,024 streams. With any token,
    one account may have some 8,400 payments under way, 4,096 of them not yet saved. Beyond those
    bounds the answer is `busy`. Accounts with over 256 under way share that room, and others are not affected.

    GET /readyz takes no token, and answers 200 only while this node serves. A wallet may have a second node, which then does not.
    A node that is cut off from its ledger says 503 once the ledger's published bounds are up, which takes about 3 s by default.

    When many accounts together order more than can be paid, the excess gets `busy` at once, with
    `retry_after_ms`. Reads of a payment then wait their turn for up to a second, and may get
    `busy` too, unless they have `wait=true`. Events and answers to offers are never held back.
    A call with orders in it waits for the ledger, so do not have an acceptance wait for that call.

    A wallet may also speak Open Payments 1.3 under /op/, which has a specification of its own.
servers: [{url: .., description: The wallet that serves this document.}]
security: [{token: []}]
paths:
  /v1/info:
    get:
      operationId: getInfo
      summary: Describe the wallet and the ledgers that it knows.
      responses:
        "200": {description: The wallet., content: {application/json: {schema: {$ref: "#/components/schemas/Info"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/quotes:
    post:
      operationId: quote
      summary: Find an order's mode, route and cost. Nothing is locked, and key and max_cost are optional.
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200": {description: The quote., content: {application/json: {schema: {$ref: "#/components/schemas/Quote"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/name-checks:
    post:
      operationId: checkName
      summary: Ask a receiver's provider whether the account is in some name.
      description: The answer never has the name. After 30 wrong names or accounts, a sender is answered busy, and has one more try each 10 s.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NameCheck"}}}}
      responses:
        "200": {description: The result., content: {application/json: {schema: {$ref: "#/components/schemas/NameResult"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fees:
    get:
      operationId: listFees
      summary: List what the provider charges for a payment.
      responses:
        "200": {description: The tariffs., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Tariff"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setFees
      summary: Replace them all.
      description: Only the provider's own token may. An order that has been taken, or a quote that has been given, keeps its fee.
      requestBody: {required: true, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Tariff"}}}}}
      responses:
        "200": {description: They are saved., content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fees/{to}:
    parameters: [{name: to, in: path, required: true, schema: {type: string}, description: "The receiver's ledger, or * for all that have no tariff of their own."}]
    put:
      operationId: setFee
      summary: Replace one tariff, and leave the others as they are. Only the provider's own token may.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Tariff"}}}}
      responses:
        "200": {description: All the tariffs., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Tariff"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeFee
      summary: Likewise take one off the list.
      responses:
        "200": {description: All the tariffs., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Tariff"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/repeats:
    post:
      operationId: findRepeat
      summary: Read the payment that an order's key already has, if that is the same order. Nothing is ever started.
      description: |
        This is for a caller that has not kept the limits that it chose. Each of deadline, mode, max_cost, min_amount,
        max_lock_ms and urgency that is left out counts as the first order's. A free key gets not_found, and any other order key_reused.
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments:
    get:
      operationId: listPaymentsUnderWay
      summary: List the outgoing payments that are pending, including those that still wait for a route.
      parameters: [{name: account, in: query, schema: {type: string}, description: Only those from this account. A customer's token may name only its own.}]
      responses:
        "200":
          description: The newest 10,000, newest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Payment"}}
                  count: {type: integer, description: "Of all of them, listed or not."}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: pay
      summary: Pay. Answers once the sender's ledger has saved the payment, or its refusal.
      description: |
        The same key with a different order is refused as key_reused. An order from an account that
        is not open gets the error unknown_account. Nothing is then saved, and its key stays free.
        An order that still has no route after 2 s is saved as it is, and is pending with no id or hops.
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    post:
      operationId: batch
      summary: Hand over up to 1000 orders and answers.
      description: |
        The orders go ahead at once, and the call is answered when the ledger has saved them all. Each order
        that the answer does not name will end in a final state, whatever crashes, and that arrives as an event.
        An order whose key was used for a different one gets key_reused, and no event. Nor has an order from an
        account that is not open. A true repeat of an order that has ended gets that payment's last event again.
        If the call itself is cut short, send it again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                orders: {type: array, items: {$ref: "#/components/schemas/Order"}}
                accept: {type: array, items: {type: string}, description: "IDs of offers, or their tickets."}
                decline: {type: array, items: {type: string}}
      responses:
        "200":
          description: The items that were not taken in, by their place in each list.
          content:
            application/json:
              schema:
                type: object
                properties:
                  orders: {$ref: "#/components/schemas/Refusals"}
                  accept: {$ref: "#/components/schemas/Refusals"}
                  decline: {$ref: "#/components/schemas/Refusals"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: followEvents
      summary: Follow payments as server-sent events.
      description: |
        Starts with the payments that ended after the cursor, and every open offer. An event may
        come twice. To resume, pass the last id or the highest cursor seen, here or as Last-Event-ID.
        The first lines give an id, which is also in the header Relay-Cursor, so a stream can be resumed before it has had an event. For a caller that sends
        "Accept: text/event-stream", as an EventSource does, they are an event of the type place, with empty data.
        A wallet that is starting keeps the call open until it can serve it. An EventSource is never told busy or unavailable,
        which would close it for good. Its stream ends at once instead, or its connection is broken if it has no id yet, and it tries again.
        Open offers are told at every call. So, on a provider's stream, is the receiver's side of a payment between
        two of its customers that ended at that very cursor. It then has the next cursor.
        If the part of the ledger's archive that has the cursor is out of reach, the call is refused as archived, and nothing is skipped.
        If a restore of the ledger has lost that cursor, the stream goes back to the last point that is surely shared.
        If it has lost a whole era with it, as when one backup is restored twice, that point is before the ledger's first restore.
        What it then tells again may carry other cursors than at first. A cursor that the ledger has not reached is taken for 0.
        Offers and pending payments do not wait for a long past to be told, and then carry the cursor that it has reached.
        Once a stream has told how a payment ended, it tells no earlier state of it.
        A comment line comes every second. Treat three seconds of silence as a break.
      parameters:
        - {name: after, in: query, schema: {type: integer}, description: A cursor. Absent for now; 0 for the beginning.}
        - {name: tickets, in: query, schema: {type: boolean}, description: "Show offers one commit sooner, with tickets. Keep each until you have answered, since after a crash the wallet may not list that offer again."}
      responses:
        "200": {description: An Event in each data line., content: {text/event-stream: {schema: {$ref: "#/components/schemas/Event"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhooks:
    get:
      operationId: getWebhooks
      summary: See how webhooks are faring, and list the outcomes that the endpoint has yet to take. It needs the provider's token.
      parameters: [{name: after, in: query, schema: {type: integer}, description: From the previous page.}]
      responses:
        "200":
          description: A page, oldest first. The last has no after.
          content:
            application/json:
              schema:
                type: object
                properties:
                  delivered: {type: integer, description: "Tries that were answered 2xx, since the wallet started."}
                  failed: {type: integer}
                  last_error: {type: string}
                  owed_since: {type: string, format: date-time, description: When the oldest outcome ended that the endpoint has yet to take.}
                  paused_until: {type: string, format: date-time, description: Set while the endpoint has asked for a pause.}
                  owed:
                    type: array
                    items: {type: object, properties: {id: {type: string}, type: {$ref: "#/components/schemas/WebhookType"}, data: {$ref: "#/components/schemas/Payment"}}}
                  after: {type: integer}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offers:
    get:
      operationId: listOffers
      summary: List the incoming payments that await an answer.
      description: After a restart, the call waits until the wallet has read them all from its ledger. One account's list does not wait for the others'.
      parameters: [{name: account, in: query, schema: {type: string}, description: Only those to this account. A customer's token may name only its own.}]
      responses:
        "200": {description: Oldest first., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Payment"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offers/{id}/accept:
    post:
      operationId: acceptOffer
      summary: Sign for an offer.
      description: Give its ticket in place of its ID, if it came with one. The money has arrived only when an event says paid. The signature leaves at once, and the call returns when no crash of the wallet could lose it.
      parameters: [{$ref: "#/components/parameters/id"}]
      responses:
        "200": {description: "Signed, sent and saved."}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offers/{id}/decline:
    post:
      operationId: declineOffer
      summary: Refuse an offer, which refunds every hop.
      description: It has ended only when an event says refunded. After a 200 the offer is never shown again, even if the wallet crashes. If an earlier accept got no answer and is paid all the same, this gets key_reused.
      parameters: [{$ref: "#/components/parameters/id"}]
      responses:
        "200": {description: Sent and saved.}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      summary: Read a balance, linearizably.
      parameters: [{$ref: "#/components/parameters/account"}]
      responses:
        "200": {description: The account., content: {application/json: {schema: {$ref: "#/components/schemas/Account"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/history:
    get:
      operationId: getHistory
      summary: Read ended payments, newest first.
      parameters:
        - $ref: "#/components/parameters/account"
        - {name: before, in: query, schema: {type: integer}, description: From the previous page.}
        - {name: from, in: query, schema: {type: string}, description: "A day in UTC, or an RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: Likewise. It is not included.}
        - {name: least, in: query, schema: {type: integer, minimum: 1}, description: "The least that the account paid or was paid, in its own asset and with fees."}
        - {name: most, in: query, schema: {type: integer, minimum: 1}, description: The most.}
        - {name: counterparty, in: query, schema: {type: string}, description: "The address at the other end, or only its ledger."}
      responses:
        "200":
          description: A page. The last has no before.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  before: {type: integer}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/token:
    get:
      operationId: getAccountToken
      summary: Get a token that acts for this account only.
      parameters: [{$ref: "#/components/parameters/account"}]
      responses:
        "200": {description: The token., content: {application/json: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeAccountToken
      summary: Revoke that token.
      description: Only the provider's own token may. The next that is asked for is another.
      parameters: [{$ref: "#/components/parameters/account"}]
      responses:
        "200": {description: It is revoked., content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/auto-accept:
    put:
      operationId: setAutoAccept
      summary: Choose whether future offers are accepted without asking.
      description: The choice is kept on the ledger. An offer that was made before it was turned on still waits for an answer. After a restore of the ledger, or a theft of the wallet's key, it is off, until it is chosen again or the provider confirms it.
      parameters: [{$ref: "#/components/parameters/account"}]
      requestBody: {required: true, content: {application/json: {schema: {type: boolean}}}}
      responses:
        "200": {description: Saved.}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/payments/{key}:
    get:
      operationId: getPayment
      summary: Read an outgoing payment.
      description: One that a restore has lost, and that a bank's core has posted, is refused as `already_debited` or `already_posted`.
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/keyInQuery"
        - {name: wait, in: query, schema: {type: boolean}, description: "Answer only once the payment is final. After 20 s the answer begins with blank lines, so that no proxy gives up. If nothing follows them, ask again."}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/payments/{key}/trace:
    get:
      operationId: tracePayment
      summary: Read an outgoing payment, with each hop as its own ledger sees it.
      parameters: [{$ref: "#/components/parameters/account"}, {$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/keyInQuery"}]
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/payments/{key}/receipt:
    get:
      operationId: getReceipt
      summary: Get the receipt of a payment that was paid.
      parameters:
        - $ref: "#/components/parameters/account"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/keyInQuery"
        - {name: wait, in: query, schema: {type: boolean}, description: "Answer only once the payment is final. A proxy may give up sooner, so wait for a slow payment itself, and then ask for its receipt."}
      responses:
        "200": {description: The receipt., content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/payments/{key}/parties:
    get:
      operationId: getSentParties
      summary: Read the party data of a payment that an account has sent.
      description: It needs the provider's token, or the scope audit.
      parameters: [{$ref: "#/components/parameters/account"}, {$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/keyInQuery"}]
      responses:
        "200": {description: The party data., content: {application/json: {schema: {$ref: "#/components/schemas/PartyData"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/received/{id}:
    get:
      operationId: getReceived
      summary: Read a payment that has been made to an account.
      parameters: [{$ref: "#/components/parameters/account"}, {$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/searchFrom"}]
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/received/{id}/parties:
    get:
      operationId: getReceivedParties
      summary: Read its party data.
      description: It needs the provider's token, or the scope audit.
      parameters: [{$ref: "#/components/parameters/account"}, {$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/searchFrom"}]
      responses:
        "200": {description: The party data., content: {application/json: {schema: {$ref: "#/components/schemas/PartyData"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/statement:
    get:
      operationId: getStatement
      summary: Get the payments that have ended as CSV, oldest first.
      description: |
        The columns are time, id, state, counterparty, debit, credit, asset, key, memo, failure, balance, fee, other_amount, other_asset, description, returns and returned.
        The balance follows the payment, and is empty for an account that a bank's core keeps. The fee is part of the debit.
        The other amount is what the receiver got on another ledger, or was to get from a payment that failed.
        A return has its original's id under returns, and the original has the sum of its returns under returned.
        Amounts are decimals in whole units. Text that a spreadsheet would take for a formula follows an
        added apostrophe, at the start of a field or after a semicolon, a tab or a line break in it.
        If the statement cannot be finished, the connection is broken.
        HTTP/1.0 cannot show that, so there the wallet first reads the whole statement, to send its Content-Length.
      parameters:
        - $ref: "#/components/parameters/account"
        - {name: from, in: query, schema: {type: string}, description: "A day in UTC, or an RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: "Likewise. It is not included, and must have passed on the ledger."}
        - {name: balances, in: query, schema: {type: boolean}, description: "Fill in balance and returned, and add a first line with the state opening and a last with the state closing. That reads all that has happened since the period began."}
      responses:
        "200": {description: The statement., content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/keys/{id}:
    parameters: [{$ref: "#/components/parameters/account"}, {$ref: "#/components/parameters/id"}]
    put:
      operationId: publishKey
      summary: Publish an Open Payments client's key at the account's wallet address. It gives no right to spend.
      parameters: [{$ref: "#/components/parameters/idInQuery"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
      responses:
        "200": {description: The wallet address., content: {application/json: {schema: {type: string, format: uri}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: withdrawKey
      summary: Withdraw a key.
      parameters: [{$ref: "#/components/parameters/idInQuery"}]
      responses:
        "200": {description: It is gone.}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/grants:
    get:
      operationId: listGrants
      summary: List the Open Payments grants that the account's holder has allowed.
      parameters: [{$ref: "#/components/parameters/account"}]
      responses:
        "200": {description: Oldest first., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Grant"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/grants/{id}:
    delete:
      operationId: revokeGrant
      summary: Revoke a grant. Payments already under way go on.
      parameters: [{$ref: "#/components/parameters/account"}, {$ref: "#/components/parameters/id"}]
      responses:
        "200": {description: The ledger has saved the revocation.}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/suspended:
    get:
      operationId: listSuspended
      summary: List what waits to be confirmed after a restore of the ledger.
      description: Automatic acceptance is suspended, and so is each Open Payments grant, key and open bill from before, since they may have been ended in what was lost. The first is the item `auto-accept`, which only the provider sees and confirms. After the wallet's key is stolen or lost, the provider also has the items `fees` (none is charged until it is confirmed), `names` (no older name of a holder matches until then), `holders` (until the wallet has checked them against the audit log) and `deletions` (which cannot be listed), `bill/shelved` if there are old bills (for all of them at once), and `auto-accept` if any customer had chosen that.
      parameters:
        - {name: account, in: query, schema: {type: string}, description: Only those of this account. A customer's token may name only its own.}
        - {name: after, in: query, schema: {type: string}, description: The next of the page before.}
      responses:
        "200":
          description: A page. It may be empty though it has a next.
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Suspended"}}
                  next: {type: string}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/suspended/confirm:
    post:
      operationId: confirmSuspended
      summary: Put suspended things back in force. It is safe to repeat.
      parameters: [{name: account, in: query, schema: {type: string}, description: Refuse the call if any is not of this account.}]
      requestBody: {required: true, content: {application/json: {schema: {type: array, maxItems: 1000, items: {type: string}, description: Their IDs.}}}}
      responses:
        "200": {description: "How many of them still exist, and are now in force.", content: {application/json: {schema: {type: integer}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: listAccounts
      summary: List the accounts that the wallet owns. Like all the calls below, it is refused to a customer's token.
      parameters: [{name: after, in: query, schema: {type: string}, description: The next of the page before.}]
      responses:
        "200":
          description: A page of up to 1000.
          content:
            application/json:
              schema:
                type: object
                properties:
                  accounts: {type: array, items: {$ref: "#/components/schemas/ListedAccount"}}
                  next: {type: string}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeAccounts
      summary: Open, rename, freeze, unfreeze, close or reopen up to 1000 accounts.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AccountChange"}}}}
      responses:
        "200":
          description: The ledger has saved every change but those that are refused, as account_exists, lookalike, name_taken, not_empty, frozen or unknown_account, for example.
          content:
            application/json:
              schema:
                type: object
                properties:
                  refused: {type: object, additionalProperties: {$ref: "#/components/schemas/Error"}, description: "By place in the list, from 0."}
                  unchanged: {type: array, items: {type: integer}, description: "The places of those that an earlier call had left just as this one would."}
                  put_back:
                    type: object
                    additionalProperties: {type: array, items: {$ref: "#/components/schemas/Payment"}}
                    description: "For a close before freezes are confirmed, which needs the scope read too: by place, the payments that reconciling has put back on each account. They are in the history of the holder who has left, though some may be the next one's."
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/deposits:
    parameters: [{$ref: "#/components/parameters/account"}]
    post:
      operationId: deposit
      summary: Move money from the account provider-float to this one.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Cash"}}}}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/withdrawals:
    parameters: [{$ref: "#/components/parameters/account"}]
    post:
      operationId: withdraw
      summary: Move money from this account to provider-float.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Cash"}}}}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    get:
      operationId: export
      summary: Close a period, with each account's opening and closing balance and every entry between them.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: "The first day in UTC, or an RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: The first day or time that is left out. The present if absent.}
        - {name: after, in: query, schema: {type: integer}, description: "In place of from, the closing cursor of the export before."}
        - {name: through, in: query, schema: {type: integer}, description: "In place of until, the cursor to close at."}
      responses:
        "200":
          description: |
            CSV, with the columns line, cursor, account, opening, debit, credit, closing, asset, time, id, counterparty, key and memo.
            A line is a balance or an entry. The last is the total, without which the export is incomplete.
          content: {text/csv: {schema: {type: string}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}:
    get:
      operationId: findPayment
      summary: Find a payment by the id that a statement or a receipt shows.
      description: |
        A transfer, and a payment that the account has received, are found at once. For any other the ledger reads from
        the present back, or from until, so give its day if the history is long.
        The id of an earlier attempt finds the sender's payment as it is now. An incoming one is pending between its answer and its end.
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: account, in: query, schema: {type: string}, description: "The account to look in. Without it, all that the token can read."}
        - {name: from, in: query, schema: {type: string}, description: "It need not look at what ended before this day in UTC, or RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: "Nor at what ended then or later."}
      responses:
        "200": {description: "The payment, twice if both its ends are the caller's.", content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Payment"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/sweeps:
    post:
      operationId: sweep
      summary: Move all that a connector's treasury account has free into the connector's own account.
      description: |
        It moves nothing while the account has an order under way. A connector makes this call by itself.
      parameters:
        - $ref: "#/components/parameters/account"
      responses:
        "200": {description: What was moved., content: {application/json: {schema: {$ref: "#/components/schemas/Swept"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/counterparties:
    get:
      operationId: getCounterparties
      summary: Read the lists of connectors and of transit ledgers.
      responses:
        "200": {description: Both lists., content: {application/json: {schema: {$ref: "#/components/schemas/Counterparties"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/counterparties/connectors:
    put:
      operationId: setConnectors
      summary: Replace the list of connectors.
      description: |
        Once this is answered, no quote, attempt or retry takes a route that breaks the list.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
      responses:
        "200": {description: Both lists., content: {application/json: {schema: {$ref: "#/components/schemas/Counterparties"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/counterparties/transit:
    put:
      operationId: setTransit
      summary: Replace the list of the ledgers that a payment may cross on its way.
      description: |
        Once this is answered, no quote, attempt or retry takes a route that breaks the list.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
      responses:
        "200": {description: Both lists., content: {application/json: {schema: {$ref: "#/components/schemas/Counterparties"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/originators:
    put:
      operationId: identify
      summary: Replace what the provider has verified about some accounts' holders.
      requestBody: {required: true, content: {application/json: {schema: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Originator"}}}}}
      responses:
        "200": {description: It is saved.}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/originator:
    get:
      operationId: getOriginator
      summary: Read what the provider has verified about an account's holder.
      parameters:
        - $ref: "#/components/parameters/account"
      responses:
        "200": {description: The data., content: {application/json: {schema: {$ref: "#/components/schemas/Originator"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank/orders:
    get:
      operationId: listPooledOrders
      summary: List every order of a pooled account that has not ended, as the bank's core needs when it has been restored.
      description: It needs the provider's token. Each order is shown as it was given, even if it has not been answered, since the core may have approved it.
      responses:
        "200":
          description: All of them, in no order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Payment"}}
                  count: {type: integer}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank/reposts:
    post:
      operationId: repost
      summary: Tell the bank's core again of the payments that ended after a cursor, as it needs when it has been restored.
      description: It needs the provider's token. It goes on for a few seconds, so call it again with its answer for as long as that has more.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Repost"}}}}
      responses:
        "200": {description: How far the core has answered., content: {application/json: {schema: {$ref: "#/components/schemas/Repost"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/travel-rule:
    get:
      operationId: getTravelRule
      summary: Read whether a sender needs verified data.
      responses:
        "200": {description: The rule., content: {application/json: {schema: {$ref: "#/components/schemas/TravelRule"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setTravelRule
      summary: Say whether a sender needs verified data.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TravelRule"}}}}
      responses:
        "200": {description: The rule., content: {application/json: {schema: {$ref: "#/components/schemas/TravelRule"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/travel-rule/export:
    get:
      operationId: exportTravelRule
      summary: Get every payment that was made in a period, with its parties, amounts and route.
      description: |
        The columns are line, time, id, sender, receiver, sent, sent_asset, received, received_asset, fee, route, memo, returns and parties.
        A line is outgoing or incoming. The last is the total, with the count under id, and without it the export is incomplete.
        An incoming payment's amount sent and earlier hops are the word of its sender's provider. If it has no party data, it lacks that amount
        and has "..." for the earlier connectors. Parties is "lost" if the wallet can no longer read it.
        Where a spreadsheet could take part of it for a formula, its JSON is compacted and its semicolons are escaped, which changes no value.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: "A day in UTC, or an RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: "Likewise. It is not included, and must have passed on the ledger."}
      responses:
        "200": {description: The export., content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: getAuditLog
      summary: Read what the provider and its staff did, newest first.
      parameters: [{name: before, in: query, schema: {type: integer}, description: From the page before.}]
      responses:
        "200":
          description: A page. It may be empty though it has a before.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
                  before: {type: integer}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the named tokens. Only the provider's own token may list, issue or revoke them.
      parameters: [{name: after, in: query, schema: {type: string}, description: The last name of the page before.}]
      responses:
        "200": {description: "Up to 1000, by name, and none only at the end.", content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/NamedToken"}}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: issueToken
      summary: Issue a named token.
      description: An active token's name is refused as name_taken. So if the answer is lost, revoke the name and ask again.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}}
      responses:
        "200": {description: "The token, with its secret.", content: {application/json: {schema: {$ref: "#/components/schemas/NamedToken"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: revokeToken
      summary: Revoke a named token. Its open calls and streams end within a second.
      responses:
        "200": {description: It is revoked., content: {application/json: {schema: {type: object}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
webhooks:
  payment:
    post:
      operationId: paymentWebhook
      summary: An offer or an outcome, posted to the endpoint in the wallet's configuration.
      description: Signed as Standard Webhooks specifies. It may come twice, with the same webhook-id, and in any order.
      security: []
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                type: {$ref: "#/components/schemas/WebhookType"}
                timestamp: {type: string, format: date-time}
                data: {$ref: "#/components/schemas/Payment"}
      responses:
        2XX: {description: "Delivered. After any other answer, or none in 20 s, it is sent again. 410 pauses all webhooks for an hour, and so does a 429 or 503 for as long as its Retry-After says. A reload of the wallet ends a pause."}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The provider's token, one customer's, or a named one that has the scope for the call."}
  parameters:
    account: {name: account, in: path, required: true, schema: {type: string}, example: "L00:7"}
    key: {name: key, in: path, required: true, schema: {type: string}, description: "The payment's key, or - if the query has it."}
    keyInQuery: {name: key, in: query, schema: {type: string}, description: "The payment's key. Give it here if it may have a slash or a NUL, since a proxy may change or refuse those in a path."}
    idInQuery: {name: id, in: query, schema: {type: string}, description: "The key's ID, with - in the path. Give it here if it may have a slash."}
    id: {name: id, in: path, required: true, schema: {type: string}}
    searchFrom: {name: from, in: query, schema: {type: string}, description: "A day in UTC, or an RFC 3339 time, from which the ledger's archive is searched."}
  requestBodies:
    Order: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}}
  responses:
    Payment: {description: The payment., content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}}
    Error:
      description: |
        400 malformed or bad_amount; 401 unauthenticated; 403 not_authorized; 404 not_found,
        unknown_account or no_such_call; 409 key_reused; 410 too_old or archived; 429 busy; 503 unavailable or disk_full; 422 any other refusal.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Order:
      type: object
      additionalProperties: false
      description: To pay, give amount and max_cost, or send and min_amount, or quote. For a quote, amount or send is enough. Only a return may leave out its receiver.
      required: [sender]
      properties:
        key: {type: string, x-maxBytes: 128, description: 'A sender pays at most once for each key. Required to pay. Any text of at most 128 bytes in UTF-8, but not ".", ".." and "/".'}
        sender: {type: string, examples: ["L00:7"]}
        receiver: {type: string, examples: ["L03:12"]}
        amount: {type: integer, minimum: 1, maximum: 9007199254740991, description: Exactly what the receiver gets.}
        max_cost: {type: integer, minimum: 1, maximum: 9007199254740991, description: "The most that the sender pays, fees included."}
        send: {type: integer, minimum: 1, maximum: 9007199254740991, description: "Exactly what the sender pays, fees included."}
        min_amount: {type: integer, minimum: 1, maximum: 9007199254740991, description: The least that the receiver may get for that.}
        quote: {type: string, description: "The id of a quote for the same sender and receiver. The payment has exactly its amount and cost, or is refused as price_moved or quote_expired."}
        firm_ms: {type: integer, minimum: 1, maximum: 3600000, description: "Asks for a quote that is firm for at least this long, or the refusal not_firm. It has no effect on an order, which is at a firm price only if it names such a quote."}
        returns: {type: string, description: "The id of a payment that the sender has received, and is sending back. Its returns may cost no more in all than it paid. Outside a batch, receiver may be left out, and so may send if all of it goes back."}
        receiver_name: {type: string, x-maxBytes: 256, description: "Has the order refused as close_match, no_match or no_name unless the receiver's provider has this name for the account. At most 256 bytes in UTF-8."}
        parties: {type: object, description: "Who the sender and the receiver are, as in IVMS 101, in at most 2,048 bytes of UTF-8 without spaces. Only the two providers can read it, and the receipt commits to it."}
        mode: {enum: [atomic, universal, auto], default: auto, description: "Auto is atomic if a route with a committee fits max_cost. A quote says which. A payment that stays on one ledger cannot split, and is universal while its wallet cannot reach a quorum of notaries. It waits, rather than being made universal, while the wallet lacks the prices of a connector that might offer one. A connector that no wallet has heard from is given up after 30 s."}
        deadline: {type: string, format: date-time, description: "For the receiver's signature: within an hour, and in 30 s if absent."}
        max_lock_ms: {type: integer, minimum: 1, maximum: 3600000, description: "The longest that a universal payment may keep the sender's money locked after the deadline, on any attempt. If absent, the wallet's own limit, as a rule 2 minutes. The wallet takes the best route within it, and refuses as lock_too_long if there is none. It does not limit an atomic payment, which waits for its verdict."}
        urgency: {type: integer, minimum: 0, maximum: 1000000, default: 100, description: "How many hundredths of a percent the sender would pay to save a second. The wallet takes the route within max_cost that has the least cost × (1 + urgency × seconds ÷ 10,000), so 0 asks for the cheapest."}
        memo: {type: string, x-maxBytes: 256, description: Any text of at most 256 bytes in UTF-8.}
    Quote:
      type: object
      properties:
        id: {type: string, description: For an order's quote.}
        expires: {type: string, format: date-time, description: When that stops being taken.}
        unchecked: {allOf: [{$ref: "#/components/schemas/Error"}], description: "Present if the receiver's wallet has not said whether the account exists, and says why."}
        firm_until: {type: string, format: date-time, description: "If present, every connector has undertaken to hold its price until then. No money is set aside."}
        mode: {enum: [atomic, universal]}
        amount: {type: integer, description: What the receiver gets.}
        cost: {type: integer, description: "What the sender pays, with all the fees."}
        rate: {type: string, description: "How much of the receiver's asset one whole unit of the sender's buys, fees apart, to six figures."}
        fees: {type: array, items: {$ref: "#/components/schemas/Fee"}}
        min_send: {type: integer, description: The least that would deliver anything on this route.}
        locked_until: {type: string, format: date-time, description: "When the money is back at the latest, if an order made now fails. In atomic mode that needs a quorum of the notaries."}
        delay_ms: {type: integer, description: "How long distance and commits should take on this route, if the receiver accepts at once. It is an estimate, and leaves out load."}
        lock_ms: {type: integer, description: "In universal mode, the longest that this route can keep the sender's money locked after the deadline."}
        max_lock_ms: {type: integer, description: "In universal mode, the same for any route that the order allows."}
        hops: {type: array, items: {$ref: "#/components/schemas/Hop"}}
    Fee:
      type: object
      properties:
        by: {type: string, description: "The sender's wallet, or a connector."}
        ledger: {type: string, description: In whose asset the amount is.}
        amount: {type: integer}
    Tariff:
      type: object
      additionalProperties: false
      properties:
        to: {type: string, description: "The receiver's ledger. If absent, any that has no tariff of its own."}
        fixed: {type: integer, minimum: 0}
        basis_points: {type: integer, minimum: 0, maximum: 10000, description: "Hundredths of a percent of the rest of the cost, rounded up."}
        most: {type: integer, minimum: 0, description: "A cap on the two together, unless zero."}
    NameCheck:
      type: object
      additionalProperties: false
      required: [sender, receiver, name]
      properties:
        sender: {type: string}
        receiver: {type: string}
        name: {type: string, x-maxBytes: 256, description: At most 256 bytes in UTF-8.}
    NameResult:
      type: object
      properties:
        result: {type: string, enum: [match, close_match, no_match, no_name], description: "An account that does not exist is no_match. With no_name, its provider has no name to compare, or has yet to confirm it after a theft."}
    PartyData:
      type: object
      properties:
        salt: {type: string, description: 'With this, "relay verify --parties" ties the data to the receipt.'}
        data: {type: string, description: "The text of the order's parties, with its fields in order and no spaces."}
    Hop:
      type: object
      properties:
        ledger: {type: string}
        payee: {type: string}
        amount: {type: integer}
        expiry: {type: string, format: date-time}
        state: {enum: [absent, prepared, executed, refunded, unknown], description: Only in a trace.}
        prepared_at: {type: string, format: date-time}
        settled_at: {type: string, format: date-time}
    Payment:
      type: object
      required: [state, sender, receiver, amount]
      properties:
        id: {type: string, description: "Of the latest attempt, the same at both ends."}
        incoming: {type: boolean}
        state:
          enum: [pending, offered, paid, refunded, refused]
          description: |
            The last three are final. Refunded money was locked, or may have been, and all came back; refused money was never locked.
            In universal mode a connector may have paid the receiver all the same, at its own expense.
        sender: {type: string, description: "Empty for an incoming payment whose key the wallet has lost."}
        receiver: {type: string}
        amount: {type: integer, description: "What the receiver gets. For an order with send that has had no route, it is min_amount."}
        mode: {enum: [atomic, universal]}
        deadline: {type: string, format: date-time}
        memo: {type: string}
        updated: {type: string, format: date-time}
        key: {type: string}
        cost: {type: integer, description: All that the sender pays.}
        fee: {type: integer, description: Its provider's part of that.}
        returns: {type: string, description: The id of the payment that this one sends back.}
        earlier_id: {type: string, description: "Another id, under which an earlier release may have told of this incoming payment before its ledger was restored. Credit only one of the two."}
        attempt: {type: integer, description: How many attempts were refunded before this one.}
        hops: {type: array, items: {$ref: "#/components/schemas/Hop"}}
        failure: {$ref: "#/components/schemas/Error"}
        receipt: {$ref: "#/components/schemas/Receipt"}
        timeline: {$ref: "#/components/schemas/Timeline"}
    Timeline:
      type: object
      description: Only in a trace. It has the time that no ledger saw.
      properties:
        ordered: {type: string, format: date-time, description: "When the wallet took the order, if that is known."}
        waits: {type: array, items: {$ref: "#/components/schemas/Wait"}, description: "The wallet keeps these in memory, for its latest few thousand payments that have had any."}
    Wait:
      type: object
      properties:
        for: {type: string, description: In words.}
        by: {type: string, description: "Who was awaited, if that is known."}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time, description: Absent while it lasts.}
    Receipt:
      type: object
      description: Checked offline by "relay verify". docs/protocol.md specifies it.
      required: [terms, details, acceptance, grant]
      properties:
        terms: {type: object}
        details: {type: object}
        acceptance: {type: object, description: "The receiver's signature, and the path to it in a batch."}
        grant: {type: object, description: "The receiver's firm's word that the key in the terms is its own."}
        committee: {type: object}
        grants: {type: array, items: {type: object}, description: The same for each member of the committee.}
        certificate: {type: object}
        parties: {$ref: "#/components/schemas/PartyData", description: "The wallet leaves this out. A provider may add it, for a reader who needs it."}
    Event:
      type: object
      properties:
        cursor: {type: integer}
        ticket: {type: string, description: "Of an offer, on a stream that asked for tickets. Accept by it in place of the ID. It can be 12,000 characters long, and none needs escaping. A proxy may refuse a path of over 8,000, so answer such a ticket in a batch."}
        payment: {$ref: "#/components/schemas/Payment"}
    Account:
      type: object
      properties:
        account: {type: string}
        asset: {type: string}
        scale: {type: integer}
        available: {type: integer}
        held: {type: integer, description: Locked in outgoing payments.}
        auto_accept: {type: boolean}
        name: {type: string, description: "Its holder's, against which senders' are checked."}
        standing: {type: string, enum: [active, frozen, closed], description: "On the ledger. A bank's core does not show its own freezes here."}
        available_text: {type: string, description: "The same as available, in digits. A balance can pass 2^53, beyond which JavaScript rounds a number."}
        held_text: {type: string, description: "The same as held, in digits."}
    ListedAccount:
      type: object
      properties:
        account: {type: string}
        standing: {type: string, enum: [active, frozen, closed]}
        available: {type: integer}
        held: {type: integer}
    AccountChange:
      type: object
      additionalProperties: false
      required: [action, accounts]
      properties:
        action: {type: string, enum: [open, rename, freeze, unfreeze, close, reopen], description: "A frozen account can be paid, but can neither pay nor withdraw. Only an empty one that is not frozen and has no orders can be closed. To reopen it gives it to a new holder, who gets nothing of the last one's, and key_reused for its keys."}
        accounts: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
        names: {type: array, items: {type: string}, description: "With open, reopen or rename, the name of each account's holder. Only rename needs them."}
        key: {type: string, x-maxBytes: 128, description: "With close, a name for the closing. Each account is closed at most once under it, and a repeat after a restore gives a pooled account the same next holder again. At most 128 bytes in UTF-8."}
        lost: {type: boolean, description: "With close, before freezes are confirmed: a restore has lost these closings, so a bank's core may have new holders."}
        reason: {type: string, x-maxBytes: 256, description: For the audit log. At most 256 bytes in UTF-8.}
    Cash:
      type: object
      additionalProperties: false
      required: [key, amount]
      properties:
        key: {type: string, x-maxBytes: 128, description: "An account has at most one deposit, and one withdrawal, for each key. At most 128 bytes in UTF-8."}
        amount: {type: integer, minimum: 1}
        reference: {type: string, x-maxBytes: 256, description: "The memo in statements, events and webhooks. At most 256 bytes in UTF-8."}
        paid_out: {type: boolean, description: "Marks the repeat of a withdrawal whose cash left before a restore of the ledger. It is taken while all else is halted."}
    Swept:
      type: object
      properties:
        amount: {type: integer}
    List:
      type: object
      additionalProperties: false
      description: Give allow or refuse. With neither, all are allowed.
      properties:
        allow: {type: array, maxItems: 2000, items: {type: string}, description: "The only ones that are allowed. If it is empty, none is."}
        refuse: {type: array, maxItems: 2000, items: {type: string}}
    Counterparties:
      type: object
      properties:
        connectors: {$ref: "#/components/schemas/List"}
        transit: {$ref: "#/components/schemas/List"}
    Originator:
      type: object
      additionalProperties: false
      required: [account, parties]
      properties:
        account: {type: string}
        parties: {type: [object, "null"], description: "At most 1,024 bytes, with an object originator in it. Its members replace those of like names in the parties of every order from the account. Null removes it."}
    Repost:
      type: object
      additionalProperties: false
      required: [after]
      properties:
        after: {type: integer, minimum: 0, description: The cursor up to which the core has every payment.}
        more: {type: boolean, description: Payments have ended after it.}
    TravelRule:
      type: object
      additionalProperties: false
      required: [required]
      properties:
        required: {type: boolean, description: "An order is refused as no_originator unless the provider, or its core, has given data about the sender."}
    TokenRequest:
      type: object
      required: [name, scopes]
      properties:
        name: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}
        scopes: {type: array, minItems: 1, items: {type: string, enum: [read, pay, receive, accounts, freeze, cash, audit, comply]}}
        account: {type: string, description: "The one that it acts for, with only the first three scopes. All if absent."}
        expires: {type: string, format: date-time, description: Within five years. In 90 days if absent.}
    NamedToken:
      allOf:
        - $ref: "#/components/schemas/TokenRequest"
        - type: object
          properties:
            state: {type: string, enum: [active, expired, suspended], description: It is suspended once the ledger has been restored or the provider's token has changed. Issue it again then.}
            secret: {type: string, description: What its holder sends. It is shown only when it is issued.}
    AuditEntry:
      type: object
      properties:
        cursor: {type: integer}
        time: {type: string, format: date-time}
        by: {type: string, description: "A token's name, or provider."}
        action: {type: string, enum: [open, rename, freeze, unfreeze, close, reopen, deposit, withdraw, issue-token, revoke-token, set-fee, set-list, set-travel-rule, identify, confirm]}
        subject: {type: string, description: "An account, a token's name, a fee's ledger, or what was confirmed."}
        amount: {type: integer}
        key: {type: string}
        text: {type: string, description: "The reason, the reference, or what a token may do."}
    Info:
      type: object
      properties:
        ledger: {type: string}
        ready: {type: boolean}
        restored: {type: boolean, description: "Its ledger has at some time been restored from a backup, and so may have forgotten keys."}
        scopes: {type: array, items: {type: string, enum: [read, pay, receive, accounts, freeze, cash, audit, comply]}, description: "Those of the caller's token, if that is a named one."}
        unheard: {type: integer, description: "Connectors, wallets and notaries that it has tried in vain to reach, or knows nothing of."}
        ledgers:
          type: array
          items: {type: object, properties: {id: {type: string}, asset: {type: string}, scale: {type: integer}}}
    Key:
      type: object
      required: [kty, crv, x]
      properties:
        kty: {const: OKP}
        crv: {const: Ed25519}
        x: {type: string}
        kid: {type: string, description: Taken from the path.}
        alg: {const: EdDSA}
        use: {const: sig}
    Grant:
      type: object
      properties:
        id: {type: string}
        client: {type: string, description: The application's wallet address.}
        created: {type: string, format: date-time}
        allows: {type: array, items: {type: string}, description: In the words of the consent page.}
        suspended: {type: boolean, description: It does not work until it is confirmed.}
    Suspended:
      type: object
      properties:
        id: {type: string, description: "It starts with grant/, key/ or bill/, or names one of the provider's items."}
        account: {type: string}
        description: {type: string}
    WebhookType: {enum: [incoming.offered, incoming.paid, incoming.refunded, outgoing.paid, outgoing.refunded, outgoing.refused, transfer.paid, incoming.restored, outgoing.restored]}
    Refusals: {type: object, additionalProperties: {$ref: "#/components/schemas/Error"}}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {$ref: "#/components/schemas/Code"}
        message: {type: string}
        by: {type: string, description: "The member that refused, stalled or did not answer. If there are several, this is the first, and the message names the others."}
        reason: {type: string, description: "With not_approved, the word that the provider's screening has given, if any, such as daily_limit."}
        retry_after_ms: {type: integer, description: "Comes with busy when there was no room for an order or a read. The call had no effect, and may be repeated after so long. If a whole call is refused, the header Retry-After says the same in seconds."}
    Code:
      type: string
      description: The stable name of an error, or of a payment's failure.
      anyOf:
        # Of the call itself.
        - {const: malformed, description: "The call, or a field of it, is not as this document says."}
        - {const: bad_amount, description: "An amount is out of range, or would cost more than one payment can move."}
        - {const: unauthenticated, description: "The token is missing, unknown, expired or revoked."}
        - {const: not_authorized, description: "The token may not do that, or the ledger has not let the wallet act for the account."}
        - {const: no_such_call, description: "The API has no such method and path."}
        - {const: not_found, description: "There is no such payment, offer or other thing."}
        - {const: key_reused, description: "The key was used for a different order, or the offer has had the opposite answer."}
        - {const: busy, description: "There is no room just now."}
        - {const: unavailable, description: "A node that is needed does not answer."}
        - {const: disk_full, description: "A ledger or a committee of notaries is short of disk space."}
        - {const: too_old, description: "The key, or the payment to be returned, is from beyond the ledger's horizon. It may have paid then."}
        - {const: archived, description: "The answer is in a part of the ledger's archive that is out of reach."}
        # Of accounts and tokens.
        - {const: unknown_account, description: "There is no such account."}
        - {const: unknown_ledger, description: "No wallet serves the receiver's ledger."}
        - {const: account_exists, description: "An account has that name already."}
        - {const: lookalike, description: "The name can be mistaken for that of another account."}
        - {const: name_taken, description: "The name is another's, or was."}
        - {const: frozen, description: "The account is frozen."}
        - {const: not_empty, description: "The account has money or orders, and so cannot be closed."}
        - {const: insufficient_funds, description: "The sender's balance is too low."}
        - {const: overflow, description: "A balance would be larger than a ledger can hold."}
        # Of an order's terms.
        - {const: clocks_differ, description: "The clock of a wallet or a connector was wrong for as long as the order could wait."}
        - {const: key_ahead, description: "The key is a UUIDv7 whose time is over 5 minutes ahead."}
        - {const: too_expensive, description: "Every route costs more than max_cost."}
        - {const: too_little, description: "After the fees, what is sent would deliver nothing, or less than min_amount."}
        - {const: lock_too_long, description: "Every route within max_cost could lock the money for longer than max_lock_ms."}
        - {const: too_little_time, description: "The deadline is too near."}
        - {const: too_much_time, description: "The deadline is too far away."}
        - {const: price_moved, description: "Prices have moved since the quote."}
        - {const: quote_expired, description: "The quote has expired."}
        - {const: bad_quote, description: "This wallet did not give that quote for this sender and receiver."}
        - {const: not_firm, description: "No route's prices are firm for as long as firm_ms."}
        - {const: no_original, description: "The sender has received no such payment from the receiver, or it is too old to return."}
        - {const: holder_in_doubt, description: "The account has changed hands, and its wallet has lost which holder the original belongs to. Send an ordinary payment instead."}
        - {const: over_return, description: "The payment's returns would come to more than was received, or would number more than 16."}
        - {const: no_match, description: "The receiver's provider has no such account in that name."}
        - {const: close_match, description: "The account's name is close to that, and not the same."}
        - {const: no_name, description: "The receiver's provider has no name to compare."}
        # Of the route.
        - {const: no_route, description: "No chain of connectors joins the two ledgers in this mode, among those that the provider and the connectors allow."}
        - {const: no_committee, description: "No route's parties trust enough of the same notaries."}
        - {const: no_charter, description: "No committee of notaries is running whose charter covers the deadline."}
        - {const: untrusted_committee, description: "A party does not trust the committee."}
        - {const: no_such_pair, description: "A connector does not trade between those ledgers."}
        - {const: price_too_low, description: "A connector asks more than was offered."}
        - {const: no_liquidity, description: "The payment is beyond a connector's free money, its ceiling or its largest payment."}
        - {const: over_limit, description: "A connector will tie up no more money for this sender, receiver or corridor just now."}
        - {const: ledger_slow, description: "A ledger on the route is slow or out of reach."}
        - {const: revoked, description: "A key that the payment names was revoked."}
        - {const: unsupported, description: "A party cannot do what this payment needs."}
        # Of how a payment ended.
        - {const: declined, description: "The receiver declined."}
        - {const: needs_approval, description: "The receiver has stopped accepting payments automatically."}
        - {const: withdrawn, description: "The payment was stuck on its way, and was called off."}
        - {const: reason_unknown, description: "It was declined or called off, and the receiver's ledger could not show which."}
        - {const: stalled, description: "A party did not pass on the payment, or its signature. In universal mode the receiver may have been paid."}
        - {const: deadline_passed, description: "The receiver did not sign in time, and was not paid."}
        - {const: expired, description: "The deadline passed before any money was locked."}
        # Of a bank's core.
        - {const: originator_changed, description: "The provider changed its data about the sender after its core had agreed. Order it again with a new key."}
        - {const: no_originator, description: "The provider has no verified data about the sender, and requires it."}
        - {const: parties_too_long, description: "The order's parties and the provider's data about the sender have over 2,048 bytes together."}
        - {const: not_approved, description: "The sender's provider has not approved the payment."}
        - {const: pool_short, description: "The sender's bank has too little money in its pooled account."}
        # After a ledger is restored from a backup.
        - {const: halted, description: "The ledger was restored, and its provider has yet to let payments go on."}
        - {const: lost_in_restore, description: "How the payment ended may have been lost, so it was refunded."}
        - {const: already_debited, description: "The bank has debited the sender for a lost payment with this key. Ask it before you pay again."}
        - {const: already_posted, description: "The bank has posted a lost payment with this key, or a return of the same payment."}
        - {const: already_ended, description: "An order with this key ended unpaid, and the reason is lost."}
        - {const: possible_repeat, description: "The receiver's bank may have posted this order before the restore. Ask the receiver before you pay again."}
        # Between nodes. A wallet passes these on only when some party is faulty.
        - {const: bad_terms, description: "The payment's terms are not valid."}
        - {const: bad_signature, description: "A signature does not verify."}
        - {const: bad_certificate, description: "A committee's certificate does not verify."}
        - {const: bad_letter, description: "An escrow came with a letter that does not open."}
        - {const: wrong_receiver, description: "The terms name a key that is not the receiver's."}
        - {const: wrong_mode, description: "The command is for a payment in the other mode."}
        - {const: attempt_out_of_order, description: "The attempt does not follow the one before."}
        - {const: already_executed, description: "The escrow has been executed."}
        - {const: already_refunded, description: "The escrow has been refunded."}
        - {const: deposed, description: "Another process of the firm has taken over."}
        - {const: out_of_order, description: "A write of the wallet's rows does not follow the last."}
        - {const: holder_changed, description: "A payment that a restore had lost is not put back, since one of its accounts has been closed."}
        - {description: "Another firm may give a name that is not listed. Take it for a plain no."}
