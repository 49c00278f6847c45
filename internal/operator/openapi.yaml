openapi: 3.1.0
info:
  title: relay ledger's book
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    "relay book serve" serves this for a ledger's operator. Every call is safe to repeat, and none creates money.
    Amounts are in the ledger's smallest unit, but for those in CSV. Money that is locked in a payment counts as its payer's.
    A report that cannot be finished breaks the connection, and lacks its last line.
servers: [{url: .., description: The process that serves this document.}]
security: [{token: []}]
paths:
  /v1/totals:
    get:
      operationId: getTotals
      summary: Read what has been issued, and where it is.
      responses:
        "200": {description: The totals., content: {application/json: {schema: {$ref: "#/components/schemas/Totals"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trial-balance:
    get:
      operationId: getTrialBalance
      summary: Get every account's balance at a cut-off.
      parameters:
        - {name: at, in: query, schema: {type: string}, description: "The cut-off: a day in UTC, whose start is meant, or an RFC 3339 time. The present if absent."}
      responses:
        "200": {description: "The columns are line, account, balance, asset and standing. A line is an account, and the last two are total and issued, which are equal. The standing is the present one.", content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      summary: Read any account.
      parameters:
        - {name: account, in: path, required: true, schema: {type: string}, example: "kenya:savanna"}
      responses:
        "200": {description: The account., content: {application/json: {schema: {$ref: "#/components/schemas/BookAccount"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/statement:
    get:
      operationId: getStatement
      summary: Get all that has moved an account's money in a period.
      parameters:
        - {name: account, in: path, required: true, schema: {type: string}, example: "kenya:savanna"}
        - {name: from, in: query, schema: {type: string}, description: "A day in UTC, or an RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: "Likewise. It is not included, and must have passed on the ledger."}
      responses:
        "200": {description: "The columns are line, time, id, counterparty, debit, credit, balance, asset and reference. A line is opening, payment, fee, transfer, issue, redeem or closing.", content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/journal:
    get:
      operationId: getJournal
      summary: Read the operator's issues, redemptions and freezes, newest first.
      parameters:
        - {name: before, in: query, schema: {type: integer}, description: "From the previous page."}
      responses:
        "200": {description: A page. The last has no before., content: {application/json: {schema: {$ref: "#/components/schemas/JournalPage"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/journal.csv:
    get:
      operationId: getJournalCSV
      summary: Get those of a period, oldest first.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: "A day in UTC, or an RFC 3339 time."}
        - {name: until, in: query, schema: {type: string}, description: "Likewise. It is not included, and must have passed on the ledger."}
      responses:
        "200": {description: "The columns are line, time, id, account, amount, outstanding, asset and reference. A line is opening, an action or closing.", content: {text/csv: {schema: {type: string}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/freezes:
    post:
      operationId: freeze
      summary: Freeze any account, or lift that.
      description: |
        A freeze stops new locks and transfers from the account, and a connector withdraws its prices.
        It stops no held escrow from settling, and nothing that follows a restore. It is apart from the provider's own freeze.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FreezeOrder"}}}}
      responses:
        "200": {description: The account as it then is., content: {application/json: {schema: {$ref: "#/components/schemas/BookAccount"}}}}
        4XX: {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The token in the operator's [admin] token_file."}
  responses:
    Error:
      description: 400 malformed; 401 not_authorized; 404 not_found; 409 key_reused; 429 busy; 503 unavailable or disk_full; 422 any other refusal, such as unknown_account or archived.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Totals:
      type: object
      properties:
        ledger: {type: string}
        asset: {type: string}
        scale: {type: integer}
        issued: {type: string, description: "In digits, less what has been redeemed."}
        available: {type: string}
        held: {type: string, description: "In escrows."}
    BookAccount:
      type: object
      properties:
        account: {type: string}
        available: {type: string, description: "In digits."}
        held: {type: string}
        standing: {enum: [active, frozen, closed]}
        by_operator: {type: boolean, description: "The operator has frozen it, whatever its provider has done."}
    JournalEntry:
      type: object
      properties:
        time: {type: string, format: date-time}
        id: {type: string}
        action: {enum: [issue, redeem, freeze, unfreeze]}
        account: {type: string}
        amount: {type: integer}
        reference: {type: string, description: "Or a freeze's reason."}
    JournalPage:
      type: object
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/JournalEntry"}}
        before: {type: integer}
    FreezeOrder:
      type: object
      required: [key, account, reason]
      properties:
        key: {type: string, description: "An account is frozen at most once, and unfrozen at most once, for each key. At most 128 bytes."}
        account: {type: string}
        lift: {type: boolean, description: "Unfreeze it."}
        reason: {type: string, description: "For the journal, in at most 256 bytes. The account's holder is not shown it."}
