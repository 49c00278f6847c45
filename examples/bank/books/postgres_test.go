package books_test

import (
	"net/http/httptest"
	"testing"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/wallet/bank/conform"
	"example.com/relay/lab/banks"
	"example.com/relay/lab/testkit/slow"
)

func TestTheReferenceCoreKeepsTheContract(t *testing.T) {
	slow.Test(t)
	core, err := books.Open(t.Context(), banks.NewPostgres(t).Create("bank"))
	if err != nil {
		t.Fatal(err)
	}
	defer core.Close()
	if _, err := core.Exec(t.Context(), "CALL deposit('2541', 500)"); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(banking.Handler(core, []byte("secret")))
	defer server.Close()
	for rule, err := range conform.Check(t.Context(), banking.NewClient(server.URL, []byte("secret")), banking.NewClient(server.URL, []byte("guess")), "2541") {
		if err != nil {
			t.Errorf("%s %v", rule, err)
		}
	}
}
