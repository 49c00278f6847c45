-- The one row of the gateway's own: its ledger, how far it has that ledger's history, and the pool's balance.
CREATE TABLE book (
    only_one boolean PRIMARY KEY DEFAULT true CHECK (only_one),
    format   integer NOT NULL,
    record   json NOT NULL
);
INSERT INTO book (format, record) VALUES (2, '{}');

-- Each transaction as the hub knows it. A row is kept for good, since a UETR may be repeated at any time.
-- One is open until it has ended and the hub has taken its last message, so the open rows are the outbox.
CREATE TABLE payments (
    name   text COLLATE "C" PRIMARY KEY,
    alias  text COLLATE "C",
    paid   text COLLATE "C", -- The network's ID, if it is outgoing and settled.
    open   boolean NOT NULL,
    record json NOT NULL
);
CREATE INDEX aliases ON payments (alias) WHERE alias IS NOT NULL;
CREATE INDEX paid_payments ON payments (paid) WHERE paid IS NOT NULL;
CREATE INDEX open_payments ON payments (name) WHERE open;

-- Where each of the wallet's IDs stands, also for good.
CREATE TABLE ends (
    id     text COLLATE "C" PRIMARY KEY,
    state  text NOT NULL CHECK (state IN ('reserved', 'released', 'committed')),
    ticket text NOT NULL,
    cursor bigint NOT NULL
);
CREATE INDEX open_ends ON ends (id) WHERE state = 'reserved';

-- The movements of the pool, from which statements are made. None is ever changed.
CREATE TABLE entries (
    day           date,
    number        bigint,
    end_id        text COLLATE "C" NOT NULL,
    amount        bigint NOT NULL,
    balance       bigint NOT NULL,
    payment       text NOT NULL,
    account       text NOT NULL,
    counterparty  text NOT NULL,
    memo          text NOT NULL,
    end_to_end_id text NOT NULL,
    uetr          text NOT NULL,
    tx_id         text NOT NULL,
    PRIMARY KEY (day, number)
);
