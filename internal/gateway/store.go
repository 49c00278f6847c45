package gateway

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/relay/client/banking"
	"example.com/relay/internal/gateway/clearing"
)

//go:embed schema.sql
var schema string

const (
	format = 2
	// silence is how long a gateway or its database may leave the other waiting. A standby takes over from a frozen gateway after that.
	silence = 5 * time.Second
)

// A store is one session with the database. Only the session that has the lock reads or writes, so a
// gateway that has lost it can do neither. After any error, a write may have happened, and the store must be closed.
type store struct {
	mu      sync.Mutex
	conn    *pgx.Conn
	warning string
}

func connect(ctx context.Context, url string) (*store, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	limit := fmt.Sprint(silence.Milliseconds())
	maps.Copy(config.RuntimeParams, map[string]string{
		"synchronous_commit": "on", "idle_session_timeout": limit, "idle_in_transaction_session_timeout": limit, "tcp_user_timeout": limit,
		"enable_seqscan": "off", // A plan that was made while the tables were empty is kept as they grow.
		"jit":            "off", "client_min_messages": "warning",
	})
	s := new(store)
	config.ConnectTimeout = silence
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { s.warning = notice.Message }
	s.conn, err = pgx.ConnectConfig(ctx, config)
	return s, err
}

func (s *store) close() {
	_ = s.use(context.Background(), s.conn.Close) // The server ends the session in any case.
}

func (s *store) use(ctx context.Context, f func(context.Context) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	s.warning = ""
	// A commit whose wait for a standby is cancelled reports success with a warning, and can be gone after a failover.
	if err := f(ctx); err != nil || s.warning == "" {
		return err
	}
	return errors.New("the commit may not be safe: " + s.warning)
}

// lock reports whether this session has become the one.
func (s *store) lock(ctx context.Context) (ours bool, _ error) {
	err := s.use(ctx, func(ctx context.Context) error {
		return s.conn.QueryRow(ctx, `SELECT pg_try_advisory_lock(20022)`).Scan(&ours)
	})
	return ours, err
}

// found makes the tables, unless they are there. Even an index that exists would wait for a vacuum.
func (s *store) found(ctx context.Context) error {
	if encoding := s.conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return fmt.Errorf("it has the encoding %s, and must have UTF8", encoding)
	}
	var exists bool
	err := s.conn.QueryRow(ctx, `SELECT to_regclass('book') IS NOT NULL`).Scan(&exists)
	if err == nil && !exists {
		_, err = s.conn.Exec(ctx, schema)
	}
	return err
}

// open returns what a term begins with. It writes the book, and so waits until the standbys have all that an earlier session wrote.
func (s *store) open(ctx context.Context) (book clearing.Book, open []*clearing.Payment, _ error) {
	err := s.use(ctx, func(ctx context.Context) error {
		var has int
		if err := s.found(ctx); err != nil {
			return err
		} else if err := s.conn.QueryRow(ctx, `UPDATE book SET format = format RETURNING format, record`).Scan(&has, &book); err != nil {
			return err
		} else if has != format {
			return fmt.Errorf("its tables have format %d, and this program reads only %d", has, format)
		}
		rows, _ := s.conn.Query(ctx, `SELECT record FROM payments WHERE open`)
		all, err := pgx.CollectRows(rows, pgx.RowTo[clearing.Payment]) // It reports the query's error.
		for i := range all {
			open = append(open, &all[i])
		}
		return err
	})
	return book, open, err
}

// read gives a round the rows that it needs.
func (s *store) read(ctx context.Context, needs clearing.Needs, r *clearing.Round) error {
	r.Ends, r.Payments = map[string]clearing.End{}, map[string]*clearing.Payment{}
	var batch pgx.Batch
	batch.Queue(`SELECT id, state, ticket, cursor FROM ends WHERE id = ANY($1)`, needs.Ends).Query(func(rows pgx.Rows) error {
		var e clearing.End
		_, err := pgx.ForEachRow(rows, []any{&e.ID, &e.State, &e.Ticket, &e.Cursor}, func() error { r.Ends[e.ID] = e; return nil })
		return err
	})
	batch.Queue(`SELECT record FROM payments WHERE name = ANY($1) UNION ALL SELECT record FROM payments WHERE paid = ANY($4) UNION ALL
		SELECT p.record FROM unnest($2::text[]) wanted, LATERAL (SELECT record FROM payments WHERE alias = wanted LIMIT $3) p`,
		needs.Payments, needs.Aliases, clearing.MaxAliased, needs.Paid).Query(func(rows pgx.Rows) error {
		all, err := pgx.CollectRows(rows, pgx.RowTo[clearing.Payment])
		for i := range all {
			r.Payments[all[i].Name] = &all[i]
		}
		return err
	})
	return s.use(ctx, func(ctx context.Context) error { return s.conn.SendBatch(ctx, &batch).Close() })
}

// write saves a round's rows in one transaction.
func (s *store) write(ctx context.Context, r *clearing.Round) error {
	var names, aliases, paid, records, ids, states, tickets []string
	var open []bool
	var cursors []uint64
	for _, p := range r.Payments {
		record, _ := json.Marshal(p) // Its times have been checked.
		names, aliases, paid = append(names, p.Name), append(aliases, p.Alias()), append(paid, p.Paid())
		open, records = append(open, p.Open()), append(records, string(record))
	}
	for _, e := range r.Ends {
		ids, states, tickets, cursors = append(ids, e.ID), append(states, string(e.State)), append(tickets, e.Ticket), append(cursors, e.Cursor)
	}
	var batch pgx.Batch
	batch.Queue(`UPDATE book SET record = $1`, r.Book)
	if names != nil {
		batch.Queue(`INSERT INTO payments SELECT name, nullif(alias, ''), nullif(paid, ''), open, record::json
			FROM unnest($1::text[], $2::text[], $3::text[], $4::boolean[], $5::text[]) n (name, alias, paid, open, record)
			ON CONFLICT (name) DO UPDATE SET alias = excluded.alias, paid = excluded.paid, open = excluded.open, record = excluded.record`,
			names, aliases, paid, open, records)
	}
	if ids != nil {
		batch.Queue(`INSERT INTO ends SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bigint[])
			ON CONFLICT (id) DO UPDATE SET state = excluded.state, ticket = excluded.ticket, cursor = excluded.cursor`, ids, states, tickets, cursors)
	}
	if r.Entries != nil {
		batch.Queue(`INSERT INTO entries SELECT * FROM json_populate_recordset(NULL::entries, $1)`, r.Entries)
	}
	return s.use(ctx, func(ctx context.Context) error { return s.conn.SendBatch(ctx, &batch).Close() })
}

func (s *store) reservations(ctx context.Context, after string) (open []banking.Reservation, _ error) {
	err := s.use(ctx, func(ctx context.Context) (err error) {
		rows, _ := s.conn.Query(ctx, `SELECT id, ticket FROM ends WHERE state = 'reserved' AND id > $1 ORDER BY id LIMIT $2`, after, banking.MaxCalls)
		open, err = pgx.CollectRows(rows, pgx.RowToStructByPos[banking.Reservation])
		return err
	})
	return open, err
}

// page reads one of a day's statement. A day has a first page even if it has no entries.
func (s *store) page(ctx context.Context, day string, number int64) (*clearing.Page, error) {
	p, before := &clearing.Page{Day: day, Number: number}, (number-1)*clearing.PageSize
	var batch pgx.Batch
	batch.Queue(`SELECT coalesce((SELECT balance FROM entries WHERE (day, number) <= ($1::text::date, $2::bigint) ORDER BY day DESC, number DESC LIMIT 1), 0)`,
		day, before).QueryRow(func(row pgx.Row) error { return row.Scan(&p.Opening) })
	batch.Queue(`SELECT to_json(e) FROM entries e WHERE day = $1::text::date AND number > $2 ORDER BY number LIMIT $3`,
		day, before, clearing.PageSize+1).Query(func(rows pgx.Rows) (err error) {
		p.Entries, err = pgx.CollectRows(rows, pgx.RowTo[clearing.Entry])
		return err
	})
	err := s.use(ctx, func(ctx context.Context) error { return s.conn.SendBatch(ctx, &batch).Close() })
	p.Last, p.Entries = len(p.Entries) <= clearing.PageSize, p.Entries[:min(len(p.Entries), clearing.PageSize)]
	return p, err
}
