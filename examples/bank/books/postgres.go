package books

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"example.com/relay/client/banking"
)

//go:embed schema.sql
var schema string

// Postgres is a banking.Core. Any number of them may share a database.
type Postgres struct{ *pgxpool.Pool }

// Open connects to a database, and makes the tables that it lacks.
func Open(ctx context.Context, url string) (Postgres, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return Postgres{}, err
	}
	maps.Copy(config.ConnConfig.RuntimeParams, map[string]string{
		"synchronous_commit":                  "on",
		"idle_in_transaction_session_timeout": "10s", // A core that hangs must not keep its locks from the next.
		"enable_seqscan":                      "off", // A plan that was made while the tables were empty is kept as they grow.
		"jit":                                 "off",
		"client_min_messages":                 "warning",
	})
	config.ConnConfig.OnNotice = noteWarning
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, 5*time.Second) // Then the URL's next server is tried.
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }  // transact finds a dead one, and drops them all.
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return Postgres{}, err
	}
	if _, err := pool.Exec(ctx, schema); err != nil {
		pool.Close()
		return Postgres{}, err
	}
	return Postgres{pool}, nil
}

// Do carries out all the calls in one transaction, so that they share its sync.
func (p Postgres) Do(ctx context.Context, calls []banking.Call) ([]banking.Answer, error) {
	answers := make([]banking.Answer, len(calls))
	err := p.transact(ctx, func(tx pgx.Tx) error {
		round, err := read(ctx, tx, calls)
		if err != nil {
			return err
		}
		before := maps.Clone(round.Reservations)
		for i, c := range calls {
			answers[i] = round.Do(c)
		}
		maps.DeleteFunc(round.Reservations, func(id string, r Reservation) bool { return r == before[id] })
		return write(ctx, tx, round)
	})
	return answers, err
}

// transact succeeds only if the standbys have the commit. It gives up when its caller does, and the caller's repeat finds out what happened.
func (p Postgres) transact(ctx context.Context, f func(pgx.Tx) error) error {
	conn, err := p.Acquire(ctx)
	if err != nil {
		return err
	}
	notes := conn.Conn().PgConn().CustomData()
	delete(notes, warning)
	err = pgx.BeginFunc(ctx, conn, f)
	if conn.Conn().IsClosed() {
		// Its server may hang, and another have taken over. The pool must neither wait for it to close, nor use the others that go there.
		conn.Hijack()
		p.Reset()
		return cmp.Or(err, net.ErrClosed)
	}
	defer conn.Release()
	// A commit whose wait for a standby is cancelled reports success with a warning, and can be gone after a failover.
	if text, warned := notes[warning]; warned && err == nil {
		return fmt.Errorf("the commit may not be safe: %s", text)
	}
	return err
}

const warning = "warning"

func noteWarning(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.SeverityUnlocalized == "WARNING" {
		conn.CustomData()[warning] = notice.Message
	}
}

// read locks all that some calls may change. Rounds take turns by the mirror's row. They
// write it, so that one which only repeats an answer still waits until the standbys have that.
func read(ctx context.Context, tx pgx.Tx, calls []banking.Call) (*Round, error) {
	round := &Round{Accounts: map[string]*Account{}, Reservations: map[string]Reservation{}}
	names := append(column(calls, func(c banking.Call) string { return c.Account }), Mirror, Suspense)
	ids := column(calls, func(c banking.Call) string { return c.ID })
	var batch pgx.Batch
	batch.Queue(`INSERT INTO accounts (name) VALUES ($1) ON CONFLICT (name) DO UPDATE SET balance = accounts.balance`, Mirror)
	batch.Queue(`INSERT INTO accounts (name) VALUES ($1), ($2) ON CONFLICT DO NOTHING`, Suspense, banking.Pool) // They may have gone with other empty accounts.
	batch.Queue(`SELECT name, balance, reserved, frozen, holder FROM accounts WHERE name = ANY($1) ORDER BY name FOR UPDATE`, names).Query(func(rows pgx.Rows) error {
		var name string
		var a Account
		_, err := pgx.ForEachRow(rows, []any{&name, &a.Balance, &a.Reserved, &a.Frozen, &a.Holder}, func() error { round.Accounts[name] = new(a); return nil })
		return err
	})
	batch.Queue(`SELECT id, state, account, amount, ticket, cursor FROM reservations WHERE id = ANY($1)`, ids).Query(func(rows pgx.Rows) error {
		var id string
		var r Reservation
		_, err := pgx.ForEachRow(rows, []any{&id, &r.State, &r.Account, &r.Amount, &r.Ticket, &r.Cursor}, func() error { round.Reservations[id] = r; return nil })
		return err
	})
	batch.Queue(`SELECT entry FROM watchlist`).Query(func(rows pgx.Rows) (err error) {
		round.Watched, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return round, tx.SendBatch(ctx, &batch).Close()
}

func write(ctx context.Context, tx pgx.Tx, r *Round) error {
	var batch pgx.Batch
	names, ids := slices.Collect(maps.Keys(r.Accounts)), slices.Collect(maps.Keys(r.Reservations))
	batch.Queue(`UPDATE accounts a SET balance = n.balance, reserved = n.reserved
		FROM unnest($1::text[], $2::bigint[], $3::bigint[]) n (name, balance, reserved)
		WHERE a.name = ANY($1) AND a.name = n.name AND (a.balance, a.reserved) <> (n.balance, n.reserved)`, names,
		column(names, func(name string) int64 { return r.Accounts[name].Balance }),
		column(names, func(name string) int64 { return r.Accounts[name].Reserved }))
	batch.Queue(`INSERT INTO reservations SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bigint[], $5::text[], $6::bigint[])
		ON CONFLICT (id) DO UPDATE SET state = excluded.state, amount = excluded.amount, ticket = excluded.ticket, cursor = excluded.cursor`, ids,
		column(ids, func(id string) string { return string(r.Reservations[id].State) }),
		column(ids, func(id string) string { return r.Reservations[id].Account }),
		column(ids, func(id string) int64 { return r.Reservations[id].Amount }),
		column(ids, func(id string) string { return r.Reservations[id].Ticket }),
		column(ids, func(id string) uint64 { return r.Reservations[id].Cursor }))
	batch.Queue(`INSERT INTO postings (id, debit, credit, amount, counterparty, memo, key, payment)
		SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bigint[], $5::text[], $6::text[], $7::text[], $8::text[])`,
		column(r.Postings, func(p Posting) string { return p.ID }),
		column(r.Postings, func(p Posting) string { return p.Debit }),
		column(r.Postings, func(p Posting) string { return p.Credit }),
		column(r.Postings, func(p Posting) int64 { return p.Amount }),
		column(r.Postings, func(p Posting) string { return p.Counterparty }),
		column(r.Postings, func(p Posting) string { return p.Memo }),
		column(r.Postings, func(p Posting) string { return p.Key }),
		column(r.Postings, func(p Posting) string { return p.Payment }))
	return tx.SendBatch(ctx, &batch).Close()
}

func column[R, V any](rows []R, of func(R) V) []V {
	values := make([]V, len(rows))
	for i, row := range rows {
		values[i] = of(row)
	}
	return values
}

// Reservations lists the open ones.
func (p Postgres) Reservations(ctx context.Context, after string) (open []banking.Reservation, err error) {
	err = p.transact(ctx, func(tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, `SELECT id, ticket FROM reservations WHERE state = 'reserved' AND id > $1 ORDER BY id LIMIT $2`, after, banking.MaxCalls)
		open, err = pgx.CollectRows(rows, pgx.RowToStructByPos[banking.Reservation]) // It reports the query's error.
		return err
	})
	return open, err
}
