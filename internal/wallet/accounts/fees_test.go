package accounts_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

func TestOfTwoChangesToFeesNeitherIsLost(t *testing.T) {
	slow.Medium(t)
	f, ctx := newFirm(t), t.Context()
	for fixed := range int64(10) {
		var clerks sync.WaitGroup
		for _, to := range []string{"", "A", "B"} {
			clerks.Go(func() {
				if _, err := f.api.SetTariff(ctx, client.Tariff{To: to, Fixed: fixed}); err != nil {
					t.Error(err)
				}
			})
		}
		clerks.Wait()
		if all, err := f.api.Tariffs(ctx); len(all) != 3 || all[0].Fixed+all[1].Fixed+all[2].Fixed != 3*fixed {
			t.Fatalf("each was set to %d, and they are %v (%v)", fixed, all, err)
		}
	}
	f.refuses("unknown_ledger", second(f.api.RemoveTariff(ctx, "b")))
	url, token, _ := f.Local.API("A")
	for _, path := range []string{"/v1/fees", "/v1/fees/A"} {
		call, _ := http.NewRequestWithContext(ctx, "PUT", url+path, strings.NewReader("null"))
		call.Header.Set("Authorization", "Bearer "+token)
		answer, err := http.DefaultClient.Do(call)
		if f.Check(err); answer.Body.Close() != nil || answer.StatusCode != http.StatusBadRequest {
			t.Errorf("null at %s gets %s", path, answer.Status)
		}
	}
	for range 2 {
		if all, err := f.api.RemoveTariff(ctx, "B"); len(all) != 2 {
			t.Errorf("without B's they are %v (%v)", all, err)
		}
	}
}
