package books_test

import (
	"context"
	"net/http/httptest"
	"net/url"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/slow"
)

func open(t *testing.T, url string, statements ...string) books.Postgres {
	core, err := books.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { go core.Close() }) // It waits for every connection.
	exec(t, core, statements...)
	return core
}

func exec(t *testing.T, core books.Postgres, statements ...string) {
	t.Helper()
	for _, sql := range statements {
		if _, err := core.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

func credit(do banking.Verb) []banking.Call {
	return []banking.Call{{Do: do, Account: "2541", ID: "in-1", Incoming: true, Amount: 5, Ticket: "t"}}
}

func TestACommitIsTakenAfterEveryEmptyAccountIsDeleted(t *testing.T) {
	slow.Test(t)
	core := open(t, banks.NewPostgres(t).Create("bank"), "INSERT INTO accounts (name) VALUES ('2541')")
	if _, err := core.Do(t.Context(), credit(banking.Reserve)); err != nil {
		t.Fatal(err)
	}
	exec(t, core, "DELETE FROM accounts WHERE balance = 0 AND reserved = 0")
	answers, err := core.Do(t.Context(), append(credit(banking.Commit), banking.Call{Do: banking.LookUp, Account: books.Suspense}))
	if err != nil || answers[0].State != banking.Committed || answers[1].Available != 5 {
		t.Errorf("it answers %+v, %v", answers, err)
	}
}

func TestTheCoreLeavesAPrimaryThatHangs(t *testing.T) {
	slow.Test(t)
	first, second := banks.NewPostgres(t), banks.NewPostgres(t)
	both, _ := url.Parse(first.Create("bank") + "&pool_max_conns=1")
	next, _ := url.Parse(second.Create("bank"))
	both.Host += "," + next.Host
	open(t, next.String())
	server := httptest.NewServer(banking.Handler(open(t, both.String()), []byte("secret")))
	defer server.Close()
	first.Signal(syscall.SIGSTOP)
	defer first.Signal(syscall.SIGCONT)
	eventually(t, "an answer from the second server", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := banking.NewClient(server.URL, []byte("secret")).Do(ctx, credit(banking.Commit))
		return err == nil
	})
}

func TestACommitWhoseWaitForAStandbyIsCancelledIsNotAnswered(t *testing.T) {
	slow.Test(t)
	postgres := banks.NewPostgres(t)
	core := open(t, postgres.Create("bank"), "ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	postgres.Kill()
	postgres.Start()
	core.Reset()
	ended := make(chan error, 1)
	go func() { _, err := core.Do(t.Context(), credit(banking.Commit)); ended <- err }()
	eventually(t, "the commit to be cancelled", func() bool {
		exec(t, core, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return len(ended) > 0
	})
	var posted int
	if err := core.QueryRow(t.Context(), "SELECT count(*) FROM postings").Scan(&posted); err != nil || posted != 1 {
		t.Fatalf("the primary has %d postings, %v", posted, err)
	}
	if <-ended == nil {
		t.Error("a commit that no standby has is answered")
	}
}

func TestAWatchedNameIsFoundHoweverItIsWritten(t *testing.T) {
	core := banks.NewMemory(nil)
	core.With(func(r *books.Round) { r.Watched = []string{"Smith & Sons", `OOO "Ромашка"`, "José O'Neil"} })
	server := httptest.NewServer(banking.Handler(core, []byte("secret")))
	defer server.Close()
	for name, watched := range map[string]bool{
		`Smith & Sons`: true, `SMITH \u0026  SONS Ltd`: true, `OOO \"Ромашка\"`: true, `Jose\u0301 O’Neil`: true, `Smith & Daughters`: false,
	} {
		call := banking.Call{Do: banking.Screen, Account: "1", Parties: client.Parties(`{"beneficiary":{"name":"` + name + `"}}`)}
		if answers, err := banking.NewClient(server.URL, []byte("secret")).Do(t.Context(), []banking.Call{call}); err != nil || (answers[0].State != banking.Approved) != watched {
			t.Errorf("%s is answered %+v, %v", name, answers, err)
		}
	}
}

func TestACoreThatStartsDuringADumpStopsNoOther(t *testing.T) {
	slow.Test(t)
	url := banks.NewPostgres(t).Create("bank")
	serving := open(t, url)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dump := func() (end func(context.Context) error) {
		tx, err := serving.Begin(ctx)
		check(tx, err)
		check(tx.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = 0; LOCK accounts, postings, reservations, watchlist IN ACCESS SHARE MODE"))
		return tx.Rollback
	}
	start := func() error {
		core, err := books.Open(ctx, url)
		if err == nil {
			core.Close()
		}
		return err
	}
	end := dump()
	check(nil, start())
	check(nil, end(ctx))

	exec(t, serving, "ALTER TABLE reservations DROP COLUMN cursor") // As 4ac16274 left it.
	end = dump()
	started := make(chan error, 1)
	go func() { started <- start() }()
	eventually(t, "the upgrade to want its lock", func() (wants bool) {
		check(nil, serving.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)").Scan(&wants))
		return wants
	})
	check(serving.Reservations(ctx, ""))
	check(nil, end(ctx))
	check(nil, <-started)
	check(serving.Do(ctx, credit(banking.Commit)))
}
