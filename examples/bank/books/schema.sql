-- An account's balance is its credits less its debits, so all the balances add up to zero.
CREATE TABLE IF NOT EXISTS accounts (
    name     text COLLATE "C" PRIMARY KEY,
    balance  bigint NOT NULL DEFAULT 0,
    reserved bigint NOT NULL DEFAULT 0 CHECK (reserved >= 0),
    frozen   boolean NOT NULL DEFAULT false,
    holder   text NOT NULL DEFAULT '' -- The name against which senders' are checked.
) WITH (fillfactor = 50);

-- No address has a space, so no payment can name the last three.
INSERT INTO accounts (name) VALUES
    ('pool'),        -- The bank's own share of its pooled account.
    ('gl relay'),    -- Mirrors the pooled account: its debits less its credits are what the ledger has there.
    ('gl suspense'), -- Money that the ledger moved for a name that is no customer's.
    ('gl cash')
ON CONFLICT DO NOTHING;

-- Each posting is one debit and one credit. None is ever changed.
CREATE TABLE IF NOT EXISTS postings (
    id           text COLLATE "C" NOT NULL,
    at           timestamptz NOT NULL DEFAULT now(),
    debit        text NOT NULL,
    credit       text NOT NULL,
    amount       bigint NOT NULL CHECK (amount > 0),
    counterparty text NOT NULL DEFAULT '',
    memo         text NOT NULL DEFAULT '',
    key          text NOT NULL DEFAULT '',
    payment      text NOT NULL DEFAULT ''
);

-- Where each of the wallet's IDs stands. A row is kept for good, since a call may be repeated at any time.
CREATE TABLE IF NOT EXISTS reservations (
    id      text COLLATE "C" PRIMARY KEY,
    state   text NOT NULL CHECK (state IN ('reserved', 'released', 'committed')),
    account text NOT NULL,
    amount  bigint NOT NULL, -- What is set aside.
    ticket  text NOT NULL,
    cursor  bigint NOT NULL DEFAULT 0 -- The greatest that its commits have had.
);

-- An older table has no cursor. ALTER TABLE waits for every reader, such as a dump, even if it has nothing to do,
-- and all other use of the table queues behind it. So it runs only if it must, and never waits for long.
DO $$ BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'reservations'::regclass AND attname = 'cursor') LOOP
        BEGIN
            SET LOCAL lock_timeout = '100ms';
            ALTER TABLE reservations ADD COLUMN IF NOT EXISTS cursor bigint NOT NULL DEFAULT 0;
            SET LOCAL lock_timeout TO DEFAULT;
            EXIT;
        EXCEPTION WHEN lock_not_available THEN
            PERFORM pg_sleep(1);
        END;
    END LOOP;
END $$;
CREATE INDEX IF NOT EXISTS open_reservations ON reservations (id) WHERE state = 'reserved';

-- The postings that a restored ledger has lost, and has not had back. "relay ledger restore" prints the two cursors.
CREATE OR REPLACE FUNCTION lost_postings(kept bigint, new_after bigint) RETURNS SETOF postings LANGUAGE sql AS $$
    SELECT p.* FROM postings p JOIN reservations r USING (id) WHERE r.cursor > kept AND r.cursor <= new_after ORDER BY r.cursor;
$$;

-- Those, and the postings that only their time shows: a commit may have had no cursor, or one that the backup gave to another change.
-- The command also prints when the loss began. Such a posting is not sure, and is lost only if the wallet's export lacks its payment.
-- The contract allows the clocks to be five minutes apart.
CREATE OR REPLACE FUNCTION lost_postings(kept bigint, new_after bigint, lost_from timestamptz) RETURNS TABLE (
    sure boolean, id text, at timestamptz, debit text, credit text, amount bigint, counterparty text, memo text, key text, payment text
) LANGUAGE sql AS $$
    SELECT r.cursor > kept, p.id, p.at, p.debit, p.credit, p.amount, p.counterparty, p.memo, p.key, p.payment
    FROM postings p JOIN reservations r USING (id)
    WHERE r.cursor <= new_after AND (r.cursor > kept OR p.at >= lost_from - interval '5 minutes') ORDER BY p.at, r.cursor;
$$;

-- Addresses and names with which the bank does no business.
CREATE TABLE IF NOT EXISTS watchlist (entry text PRIMARY KEY CHECK (entry <> ''));

-- Cash over the counter. It opens the account if there is none.
CREATE OR REPLACE PROCEDURE deposit(account text, sum bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (name, balance) VALUES (account, sum), ('gl cash', -sum)
        ON CONFLICT (name) DO UPDATE SET balance = accounts.balance + excluded.balance;
    INSERT INTO postings (id, debit, credit, amount, memo) VALUES (gen_random_uuid(), 'gl cash', account, sum, 'cash');
$$;
