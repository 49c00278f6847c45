package openpayments

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/lab/bugs"
)

func TestCallersWhoHangUpKeepTheirSourcesShare(t *testing.T) {
	bugs.Open(t, 901, bugs.Always)
	synctest.Test(t, func(t *testing.T) {
		s := bareServer(t, nil)
		s.requests.Size = maxRequests
		var reads int
		serve := s.serve(func(r *request) (any, error) {
			reads++
			<-r.ctx.Done() // The ledger has yet to answer.
			return nil, r.ctx.Err()
		})
		for range 2 * maxRequests {
			ctx, hangUp := context.WithCancel(context.WithValue(t.Context(), sourceKey{}, "stranger"))
			go serve(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
			synctest.Wait()
			hangUp()
			synctest.Wait()
		}
		if reads > maxRequests/2 {
			t.Errorf("one source has %d reads under way", reads)
		}
		time.Sleep(requestTime)
		synctest.Wait()
		if held := s.requests.Total(); held != 0 {
			t.Errorf("%d requests have outlived their time", held)
		}
	})
}
